// Polls the gateway's cumulative counters and displays their differences.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
const CHART_WINDOW_MS = 120_000;
const LATENCY_WINDOW_MS = 60_000;
const RATE_WINDOW_MS = 5000;
const LISTED_EVICTION_COUNT = 7;

let samples = [];
let displayedEvictionCount = null;

const formatNumber = (value, maximumFractionDigits = 0) =>
  Number.isFinite(value) ? value.toLocaleString("en", { maximumFractionDigits }) : "–";

const formatHash = (base64) =>
  [...atob(base64).slice(0, 4)]
    .map((character) => character.charCodeAt(0).toString(16).padStart(2, "0"))
    .join("") + "…";

const createElement = (tag, properties) => Object.assign(document.createElement(tag), properties);

const updateElement = (id, properties) => Object.assign(document.getElementById(id), properties);

function createShape(tag, attributes, textContent = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  return Object.assign(shape, { textContent });
}

function fillTable(id, rows, emptyMessage) {
  const body = updateElement(id, { textContent: "" });
  for (const cells of rows.length ? rows : [[emptyMessage]]) {
    const row = body.insertRow();
    for (const cell of cells) row.insertCell().append(cell);
  }
}

function fillTile(id, value, note) {
  updateElement(id, { textContent: value });
  updateElement(`${id}-note`, { textContent: note });
}

async function fetchText(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`HTTP ${response.status}`);
  return response.text();
}

/** Return the growth of a counter over the `windowMs` that end at `sample`. */
function computeIncrease(sample, readCounter, windowMs = RATE_WINDOW_MS) {
  const first = samples.find((other) => other.receivedMs >= sample.receivedMs - windowMs);
  return readCounter(sample) - readCounter(first);
}

const computeRatio = (sample, readNumerator, readDenominator) =>
  computeIncrease(sample, readNumerator) / computeIncrease(sample, readDenominator);

const computeRatePerMinute = (sample, name) =>
  60_000 * computeRatio(sample, (status) => status[name], (status) => status.receivedMs);

const computeSegmentMean = (sample, name) =>
  computeRatio(sample, (status) => status.counters[name], (status) => status.counters.segments);

/** `series` maps each of two labels to a function of a sample. */
function drawChart(id, series) {
  const chart = document.getElementById(id);
  const [left, right, top, bottom] = [56, chart.getBoundingClientRect().width - 8, 26, 168];
  const lines = Object.values(series).map((readValue) => samples.map(readValue));
  const peak = Math.max(4, ...lines.flat().filter(Number.isFinite));
  const magnitude = 10 ** Math.floor(Math.log10(peak / 4));
  const step = magnitude * [1, 2, 5, 10].find((factor) => 4 * factor * magnitude >= peak);
  const scaleY = (value) => bottom - ((bottom - top) * value) / (4 * step);
  const scaleX = (sample) =>
    right - ((right - left) * (samples.at(-1).receivedMs - sample.receivedMs)) / CHART_WINDOW_MS;
  const shapes = [0, 1, 2, 3, 4].flatMap((index) => {
    const [y, label] = [scaleY(index * step), formatNumber(index * step)];
    return [
      createShape("line", { x1: left, x2: right, y1: y, y2: y }),
      createShape("text", { x: left - 6, y: y + 4, "text-anchor": "end" }, label),
    ];
  });
  shapes.push(
    createShape("text", { x: left, y: bottom + 18 }, "2 minutes ago"),
    createShape("text", { x: right, y: bottom + 18, "text-anchor": "end" }, "now"),
  );
  Object.keys(series).forEach((label, seriesIndex) => {
    const [values, className] = [lines[seriesIndex], ["primary", "secondary"][seriesIndex]];
    const commands = values.map((value, index) => {
      const command = Number.isFinite(values[index - 1]) ? "L" : "M";
      return Number.isFinite(value) ? `${command}${scaleX(samples[index])},${scaleY(value)}` : "";
    });
    shapes.push(
      createShape("path", { d: commands.join(""), class: className }),
      createShape("text", { x: left + 130 * seriesIndex, y: 12, class: className }, `— ${label}`),
    );
  });
  chart.replaceChildren(...shapes);
}

function renderTiles(status) {
  const [certified, pending, rejected, unavailable, members, connected, dishonest, draws] = [
    status.certified_count,
    status.pending_count,
    status.response_counts[429] ?? 0,
    status.response_counts[503] ?? 0,
    status.member_count,
    status.serving_node_count,
    status.dishonest_count,
    6 * status.commit_count,
  ].map((count) => formatNumber(count));
  const rate = formatNumber(computeRatePerMinute(status, "certified_count"));
  const roundRate = formatNumber(computeRatePerMinute(status, "round") / 60, 1);
  const riskPercent = (100 * status.risk_budget_share).toExponential(1);
  fillTile("rate", rate, `${certified} in total, ${pending} pending`);
  const rejections = `${rejected} rejected here with HTTP 429, ${unavailable} with 503`;
  fillTile("refused", formatNumber(status.refused_count), rejections);
  fillTile("roster", formatNumber(status.roster_size), `${members} members, ${connected} serving`);
  fillTile("quorum", formatNumber(status.quorum_size), `if ${dishonest} nodes are dishonest`);
  fillTile("round", formatNumber(status.round), `${roundRate} a second, epoch ${status.epoch}`);
  fillTile("risk", `${riskPercent}%`, `${draws} committees drawn since genesis`);
}

function renderStages(status) {
  const computeGrowth = (readCounter) => computeIncrease(status, readCounter, LATENCY_WINDOW_MS);
  const requestCount = computeGrowth((sample) => sample.counters.requests);
  const computeMeanMs = (stage) =>
    computeGrowth((sample) => sample.stage_durations[stage].sum_ms) / requestCount;
  const stages = requestCount ? Object.entries(status.stage_durations) : [];
  const rows = stages.map(([stage, { bounds_ms: boundsMs }]) => {
    let cumulativeCount = 0;
    const p99Ms = boundsMs.find((_, index) => {
      cumulativeCount += computeGrowth((sample) => sample.stage_durations[stage].counts[index]);
      return cumulativeCount >= 0.99 * requestCount;
    });
    return [
      stage,
      `${formatNumber(computeMeanMs(stage), 1)} ms`,
      p99Ms ? `≤ ${formatNumber(p99Ms)} ms` : `> ${formatNumber(boundsMs.at(-1))} ms`,
      createElement("progress", { value: computeMeanMs(stage) / computeMeanMs("total") }),
    ];
  });
  fillTable("stages", rows, "No requests");
}

async function renderEvictions(evictionCount) {
  const first = Math.max(0, evictionCount - LISTED_EVICTION_COUNT);
  const text = await fetchText(`v1/log/evictions?first=${first}&count=${LISTED_EVICTION_COUNT}`);
  const proofs = text.split("\n").filter(Boolean).map((line) => JSON.parse(line));
  const rows = proofs.reverse().map(({ index, eviction: { entry }, settlement }) => [
    formatHash(entry.public_key),
    `${entry.draw ? "checker" : "worker"}, segment ${entry.execution.segment_index}`,
    formatHash(entry.execution.output_root),
    formatHash(settlement.entry.evidence.roots[entry.execution.segment_index + 1]),
    createElement("a", { href: `v1/log/evictions?first=${index}&count=1`, textContent: "Proof" }),
  ]);
  fillTable("evictions", rows, "None");
  updateElement("eviction-count", { textContent: `(${formatNumber(evictionCount)} in total)` });
  displayedEvictionCount = evictionCount;
}

function renderStatus(status) {
  const peers = status.unreachable_peers.join(", ");
  updateElement("name", { textContent: status.name });
  updateElement("peers", { textContent: peers && `Cannot reach ${peers}` });
  updateElement("readiness", {
    textContent: status.is_ready ? "Ready" : `Not ready: ${status.readiness_error}`,
    className: status.is_ready ? "success" : "failure",
  });
  renderTiles(status);
  renderStages(status);
  drawChart("rate-chart", {
    certified: (sample) => computeRatePerMinute(sample, "certified_count"),
    refused: (sample) => computeRatePerMinute(sample, "refused_count"),
  });
  drawChart("quorum-chart", {
    "in the quorum": (sample) => computeSegmentMean(sample, "signers"),
    asked: (sample) => computeSegmentMean(sample, "asked"),
  });
}

async function pollStatus() {
  try {
    const status = JSON.parse(await fetchText("v1/status"));
    status.receivedMs = performance.now();
    // A gateway's own counters start from zero when it restarts.
    samples = [...samples, status].filter(
      (sample) =>
        sample.receivedMs >= status.receivedMs - CHART_WINDOW_MS &&
        sample.counters.requests <= status.counters.requests,
    );
    renderStatus(status);
    if (status.eviction_count !== displayedEvictionCount) {
      await renderEvictions(status.eviction_count);
    }
    document.querySelector("main").className = "";
  } catch (error) {
    const textContent = `No response from the gateway: ${error.message}`;
    updateElement("readiness", { textContent, className: "failure" });
    document.querySelector("main").className = "stale";
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

pollStatus();
