// Lists the evictions, newest first.

const EVICTION_PAGE_SIZE = 100;
const EVICTION_TIMEOUT_MS = 30_000;

// The table holds the evictions with an index from `first` up to, but excluding, `stop`.
const evictionRange = { first: 0, stop: 0 };
let isLoadingEvictions = false;
let showsAllEvictions = false;

function createEvictionRow({ index, time_ms: timeMs, invite_key: inviteKey, eviction: { entry } }) {
  const action = entry.draw ? "As a checker, it voted for" : "As a worker, it signed";
  const { segment_index: first, inner_roots: innerRoots = [] } = entry.execution;
  const last = first + innerRoots.length;
  const segments = last > first ? `in segments ${first} to ${last}` : `segment ${first}`;
  return createRow([
    timeMs ? formatDateTime(timeMs) : "unknown",
    createElement("code", { textContent: formatKey(entry.public_key) }),
    inviteKey ? createElement("code", { textContent: formatKey(inviteKey) }) : "unknown",
    `${action} an output that a quorum contradicted (${segments}).`,
    createElement("a", {
      href: `v1/log/evictions?first=${index}&count=1`,
      download: `eviction-${index}.json`,
      textContent: "Proof",
    }),
  ]);
}

async function fetchEvictionRows(first, stop) {
  const path = `v1/log/evictions?first=${first}&count=${stop - first}`;
  let text;
  try {
    text = await fetchText(path, EVICTION_TIMEOUT_MS);
  } catch (error) {
    if (error.message !== "HTTP 410") throw error;
    // The first of these are pruned.
    if (stop - first === 1) return [];
    const middle = Math.floor((first + stop) / 2);
    const rows = await fetchEvictionRows(middle, stop);
    return rows.length < stop - middle ? rows : [...rows, ...(await fetchEvictionRows(first, middle))];
  }
  const lines = text.split("\n").filter(Boolean);
  if (lines.length < stop - first) throw new Error("the response is incomplete");
  return lines.reverse().map((line) => createEvictionRow(JSON.parse(line)));
}

async function loadEvictions(totalCount) {
  const [body, range] = [document.getElementById("evictions"), evictionRange];
  if (totalCount - range.stop > EVICTION_PAGE_SIZE) {
    body.replaceChildren();
    range.first = range.stop = totalCount - EVICTION_PAGE_SIZE;
  }
  if (totalCount > range.stop) {
    body.prepend(...(await fetchEvictionRows(range.stop, totalCount)));
    range.stop = totalCount;
  }
  while (showsAllEvictions && range.first) {
    const first = Math.max(range.first - EVICTION_PAGE_SIZE, 0);
    body.append(...(await fetchEvictionRows(first, range.first)));
    range.first = first;
  }
}

async function renderEvictions(totalCount) {
  if (!isLoadingEvictions) {
    isLoadingEvictions = true;
    const textContent = await loadEvictions(totalCount).then(
      () => `${formatNumber(totalCount)} in total`,
      (error) => `${formatNumber(totalCount)} in total; the list is incomplete (${error.message})`,
    );
    updateElement("eviction-count", { textContent });
    isLoadingEvictions = false;
  }
  const olderCount = evictionRange.first;
  updateElement("eviction-list", { hidden: !evictionRange.stop });
  updateElement("older", {
    hidden: !olderCount,
    textContent: `${showsAllEvictions ? "Loading" : "Show"} ${formatNumber(olderCount)} older`,
    onclick: () => {
      showsAllEvictions = true;
      renderEvictions(totalCount);
    },
  });
}
