// Runs the verification off the page's thread.

import { createReport } from "./report.js";

const PROGRESS_INTERVAL_MS = 100;
let nextProgressTimeMs = 0;

function reportProgress(completedCount, totalCount) {
  if (performance.now() < nextProgressTimeMs) return;
  nextProgressTimeMs = performance.now() + PROGRESS_INTERVAL_MS;
  postMessage({ progress: { completedCount, totalCount } });
}

// A rejected promise alone would not raise the Worker's error event.
onmessage = ({ data: inputs }) =>
  createReport(inputs, reportProgress)
    .then((report) => postMessage({ report }))
    .catch(reportError);
