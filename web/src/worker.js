// Runs the verification off the page's thread.

import { createReport } from "./report.js";

const PROGRESS_INTERVAL_MS = 100;
let nextProgressTimeMs = 0;

function reportProgress(completedCount, totalCount) {
  if (performance.now() < nextProgressTimeMs) return;
  nextProgressTimeMs = performance.now() + PROGRESS_INTERVAL_MS;
  postMessage({ progress: { completedCount, totalCount } });
}

/** WebKit lets no worker of a file: URL read a File, so the page reads it on request. */
function wrapFile(file) {
  const arrayBuffer = () =>
    new Promise((resolve, reject) => {
      const { port1, port2 } = new MessageChannel();
      port1.onmessage = ({ data: { buffer, message } }) =>
        buffer ? resolve(buffer) : reject(new Error(message));
      postMessage({ file }, [port2]);
    });
  return { name: file.name, size: file.size, arrayBuffer };
}

function wrapInputs(inputs) {
  const entries = Object.entries(inputs).map(([name, files]) => [name, files.map(wrapFile)]);
  return Object.fromEntries(entries);
}

// A rejected promise alone would not raise the Worker's error event.
onmessage = ({ data: inputs }) =>
  createReport(wrapInputs(inputs), reportProgress)
    .then((report) => postMessage({ report }))
    .catch(reportError);
