// Polls the gateway's overview and history, and displays them.

const OVERVIEW_INTERVAL_MS = 1000;
const HISTORY_INTERVAL_MS = 5000;
const HISTORY_TIMEOUT_MS = 15_000;
const ROLE_TITLES = {
  signers: "Signers",
  log_members: "Log members",
  gateways: "Gateways",
  light_gateways: "Light gateways",
  nodes: "Nodes",
  roster: "Invites in use",
};
const NODE_STATES = {
  offline: "offline or paused",
  suspected: "suspected after a timeout",
  backed_off: "backed off after repeated timeouts",
  quarantined: "quarantined for a wrong output or signature",
  reported: "reported as failed by another gateway",
};
// By the name of the error that `fetch` throws.
const FAILURE_CAUSES = {
  TimeoutError: "It is paused or overloaded, or the network to it drops packets.",
  TypeError: "It has stopped, or this browser cannot connect to it.",
};

let latestOverview = null;
let trafficHistory = [];

function renderDiagnosis({ severity, summary, causes }) {
  document.title = `${summary} · venire ${latestOverview?.name ?? ""}`;
  updateElement("diagnosis", { className: severity });
  updateChildren("summary", [summary]);
  const items = causes.map((cause) => {
    const item = createElement("li");
    item.append(...[cause].flat());
    return item;
  });
  updateChildren("causes", items);
}

function createGatewayLinks() {
  return Object.entries(latestOverview?.dashboard_urls ?? {}).map(([textContent, href]) =>
    createElement("a", { href, textContent }),
  );
}

// Returns null for a period of about a minute.
function formatShortPeriod(durationMs) {
  const durationS = Math.round(durationMs / 1000);
  return durationS < 50 ? `${durationS} s` : null;
}

function renderTiles({ last_minute: traffic, network, rejection_counts: rejectionCounts }) {
  const { duration_ms: localMs, outcome_duration_ms: outcomeMs } = traffic;
  updateChildren("stages-period", [`here, last ${formatShortPeriod(localMs) ?? "minute"}`]);
  for (const [id, durationMs, totalCount, period, className] of [
    ["certified", outcomeMs, network?.certified_count, "in total", ""],
    ["refused", outcomeMs, network?.refused_count, "in total", "critical"],
    ["unavailable", localMs, rejectionCounts[503], "since start-up", "critical"],
    ["overloaded", localMs, rejectionCounts[429], "since start-up", "warning"],
  ]) {
    const shortPeriod = formatShortPeriod(durationMs);
    const scope = shortPeriod ? `Over ${shortPeriod}; ` : "";
    const rate = traffic[id];
    updateElement(id, { textContent: formatNumber(rate), className: rate ? className : "" });
    const note = `${scope}${formatNumber(totalCount)} ${period}`;
    updateChildren(`${id}-note`, [rate === null ? "no current data" : note]);
  }
}

function createRoleRow(role, overview) {
  const { roles, is_current: isCurrent } = overview;
  const nodeCounts = { ...overview.node_state_counts, reported: overview.reported_node_count };
  const status = roles[role];
  if (!status) return createRow([ROLE_TITLES[role], "unknown", "–", "–", ""], "stale");
  const margin = status.healthy_count - status.required_count;
  const errors = Object.entries(status.errors).filter(([, error]) => error);
  const isAtRisk = errors.length || !margin || overview.low_margin_roles.includes(role);
  const nodeFaults = Object.entries(NODE_STATES)
    .filter(([state]) => role === "nodes" && nodeCounts[state])
    .map(([state, text]) => `${formatNumber(nodeCounts[state])} ${text}`);
  const cells = [
    ROLE_TITLES[role],
    `${formatNumber(status.healthy_count)} of ${formatNumber(status.total_count)}`,
    formatNumber(status.required_count),
    createElement("span", {
      textContent: margin < 0 ? `${formatNumber(-margin)} short` : formatNumber(margin),
      className: margin < 0 ? "critical" : isAtRisk ? "warning" : "ok",
    }),
  ];
  const faults = errors.map(([name, error]) => `${name}: ${error}`).join("\n");
  const isStale = !isCurrent && ["nodes", "roster"].includes(role);
  return createRow([...cells, faults || nodeFaults.join(", ")], isStale ? "stale" : "");
}

const formatDuration = (durationMs) => (durationMs === null ? "–" : `${formatNumber(durationMs)} ms`);

function renderModels(latencies) {
  const rows = latencies.map((item) =>
    createRow(
      [
        item.is_background ? `${item.model}, background` : item.model,
        ...[item.p50_ms, item.p99_ms, item.normal_p99_ms].map(formatDuration),
        item.slow_cause ?? "",
      ],
      item.slow_cause ? "warning" : "",
    ),
  );
  updateChildren("models", rows.length ? rows : [createRow(["None settled", "", "", "", ""])]);
}

function renderStages(latencies) {
  const rows = Object.entries(latencies).map(([stage, latency]) =>
    createRow([
      stage,
      ...[latency.p50_ms, latency.p99_ms].map(formatDuration),
      createElement("progress", { value: latency.mean_ms / latencies.total.mean_ms || 0 }),
    ]),
  );
  updateChildren("stages", rows.length ? rows : [createRow(["None settled"])]);
}

function renderLedger(network) {
  const format = (name) => formatNumber(network[name]);
  const quorum = `${format("quorum_size")} checkers, for ${format("dishonest_count")} dishonest`;
  const riskPercent = (100 * network.risk_budget_share).toExponential(1);
  const rows = [
    ["Log time", `${formatDateTime(network.time_ms)} UTC`],
    ["Beacon", `round ${format("round")}, epoch ${format("epoch")}`],
    ["Pending requests", format("pending_count")],
    ["Smallest quorum", network.quorum_size ? quorum : "none: the roster is too small"],
    ["Risk", `${riskPercent}% of one year's budget used since genesis`],
  ];
  updateChildren("ledger", rows.map((cells) => createRow(cells)));
}

function renderStaleness(textContent, { isPageStale }) {
  updateElement("staleness", { textContent, hidden: !textContent });
  updateElement("ledger-section", { className: textContent && !isPageStale ? "stale" : "" });
  document.querySelector("main").className = isPageStale ? "stale" : "";
}

function renderOverview(overview) {
  const { network, roles } = overview;
  document.querySelector("main").hidden = false;
  updateChildren("name", [overview.name]);
  updateChildren("updated", [`Updated ${formatTime(overview.time_ms)}`]);
  updateChildren("gateways", createGatewayLinks());
  renderDiagnosis(overview.diagnosis);
  const warning =
    "Stale: this gateway is not following the log. Its ledger, roster and evictions may be old.";
  renderStaleness(overview.is_current && network ? "" : warning, { isPageStale: false });
  renderTiles(overview);
  const shownRoles = Object.keys(ROLE_TITLES).filter(
    (role) => !["light_gateways", "roster"].includes(role) || roles[role]?.total_count,
  );
  updateChildren("roles", shownRoles.map((role) => createRoleRow(role, overview)));
  renderModels(overview.model_latencies);
  renderStages(overview.last_minute.latencies);
  if (network) renderLedger(network);
  if (network) renderEvictions(network.eviction_count);
  redrawCharts();
}

function renderFailure(error) {
  const links = createGatewayLinks().flatMap((link) => [link, ", "]);
  const causes = [
    FAILURE_CAUSES[error.name] ?? `Its reply is an error: ${error.message}.`,
    links.length ? ["Check ", ...links, "or run venire status."] : "Run venire status.",
  ];
  renderDiagnosis({ severity: "critical", summary: "This gateway does not respond", causes });
  if (latestOverview) {
    const time = formatDateTime(latestOverview.time_ms);
    renderStaleness(`Stale: everything below is from ${time} UTC.`, { isPageStale: true });
  }
}

function redrawCharts() {
  if (latestOverview) renderCharts(trafficHistory, latestOverview.time_ms);
}

async function pollOverview() {
  try {
    latestOverview = JSON.parse(await fetchText("v1/overview"));
  } catch (error) {
    return renderFailure(error);
  } finally {
    setTimeout(pollOverview, OVERVIEW_INTERVAL_MS);
  }
  renderOverview(latestOverview);
}

async function pollHistory() {
  const samples = await fetchText("v1/history", HISTORY_TIMEOUT_MS).then(JSON.parse).catch(() => null);
  setTimeout(pollHistory, HISTORY_INTERVAL_MS);
  trafficHistory = samples ?? trafficHistory;
  for (const chart of document.querySelectorAll("svg")) chart.classList.toggle("stale", !samples);
  redrawCharts();
}

addEventListener("resize", redrawCharts);
updateElement("window", { onchange: redrawCharts });
pollOverview();
pollHistory();
