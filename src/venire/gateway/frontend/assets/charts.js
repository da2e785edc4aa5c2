// Plots the gateway's history.

// Rounding can leave this much time between consecutive samples.
const MAX_SAMPLE_GAP_MS = 100;

const RATE_SERIES = [
  ["certified", "primary", (sample) => sample.certified],
  // Zeros are omitted, because their lines would hide each other.
  ["refused", "critical", (sample) => sample.refused || null],
  ["503", "secondary", (sample) => sample.unavailable || null],
  ["429", "warning", (sample) => sample.overloaded || null],
];
const LATENCY_SERIES = [
  ["p50", "primary", (sample) => sample.latencies.total?.p50_ms],
  ["p99", "secondary", (sample) => sample.latencies.total?.p99_ms],
];

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

/** Return the ranges of time that no sample of a current ledger covers. */
function listGaps(samples, startMs) {
  const gaps = [];
  let coveredMs = startMs;
  for (const { time_ms: timeMs, duration_ms: durationMs, certified } of samples) {
    const endMs = certified === null ? timeMs : timeMs - durationMs;
    if (endMs > coveredMs + MAX_SAMPLE_GAP_MS) gaps.push([coveredMs, endMs]);
    coveredMs = timeMs;
  }
  return samples.length ? gaps : [[startMs, Infinity]];
}

function drawChart(id, series, samples, startMs, endMs) {
  const chart = document.getElementById(id);
  const [left, top, bottom] = [56, 26, 168];
  const right = Math.max(chart.getBoundingClientRect().width - 2, left);
  const lines = series.map(([, , readValue]) => samples.map(readValue));
  const peak = Math.max(4, ...lines.flat().filter(Number.isFinite));
  const magnitude = 10 ** Math.floor(Math.log10(peak / 4));
  const step = magnitude * [1, 2, 3, 5, 10].find((factor) => 4 * factor * magnitude >= peak);
  const scaleY = (value) => bottom - ((bottom - top) * value) / (4 * step);
  const scaleX = (timeMs) =>
    left + (right - left) * Math.min(Math.max((timeMs - startMs) / (endMs - startMs), 0), 1);
  const shapes = listGaps(samples, startMs).map((gap) => {
    const [x, endX] = gap.map(scaleX).map(Math.round);
    return createShape("rect", { x, y: top, width: endX - x, height: bottom - top });
  });
  for (const value of [0, 1, 2, 3, 4].map((index) => index * step)) {
    const y = scaleY(value);
    shapes.push(
      createShape("line", { x1: left, x2: right, y1: y, y2: y }),
      createShape("text", { x: left - 6, y: y + 4, "text-anchor": "end" }, formatNumber(value)),
    );
  }
  const legend = createShape("text", { x: left - 12, y: 12 });
  series.forEach(([label, className], seriesIndex) => {
    const values = lines[seriesIndex];
    const steps = samples.map(({ time_ms: timeMs, duration_ms: durationMs }, index) => {
      if (!Number.isFinite(values[index])) return "";
      const isContinued =
        Number.isFinite(values[index - 1]) &&
        timeMs - durationMs <= samples[index - 1].time_ms + MAX_SAMPLE_GAP_MS;
      const command = isContinued ? "L" : "M";
      return `${command}${scaleX(timeMs - durationMs)},${scaleY(values[index])}H${scaleX(timeMs)}`;
    });
    shapes.push(createShape("path", { d: steps.join(""), class: className }));
    legend.append(createShape("tspan", { dx: 12, class: className }, `— ${label}`));
  });
  chart.replaceChildren(
    ...shapes,
    legend,
    createShape("text", { x: left, y: bottom + 18 }, formatTime(startMs)),
    createShape("text", { x: right, y: bottom + 18, "text-anchor": "end" }, formatTime(endMs)),
  );
}

function renderCharts(history, endMs) {
  const startMs = endMs - 60_000 * document.getElementById("window").value;
  const samples = history.filter((sample) => sample.time_ms > startMs);
  drawChart("rate-chart", RATE_SERIES, samples, startMs, endMs);
  drawChart("latency-chart", LATENCY_SERIES, samples, startMs, endMs);
}
