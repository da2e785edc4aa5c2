// Connects the file inputs to the worker. The build defines WORKER_SOURCE.

import { createElement, createParagraph } from "./dom.js";
import { resetMinConfidence } from "./summary.js";
import { renderReport, renderVerdict } from "./verdict.js";

// A worker from a blob URL inherits the page's Content Security Policy.
const workerUrl = trustWorkerUrl(
  URL.createObjectURL(new Blob([WORKER_SOURCE], { type: "text/javascript" })),
);
const form = document.querySelector("form");
const fileInputs = [...form.querySelectorAll("[type=file]")];
const hint = document.querySelector("#hint");
const defaultHint = hint.textContent;
const result = document.querySelector("#result");
let worker = null;
let currentReport = null;

function trustWorkerUrl(url) {
  const policy = window.trustedTypes?.createPolicy("worker", { createScriptURL: () => url });
  return policy?.createScriptURL(url) ?? url;
}

function stopVerification(...children) {
  worker?.terminate();
  worker = currentReport = null;
  showHint();
  result.replaceChildren(...children);
  // On a phone, the four boxes fill the screen.
  result.querySelector(".verdict")?.scrollIntoView({ block: "nearest" });
}

function showHint(warning = "") {
  hint.textContent = warning + defaultHint;
  hint.classList.toggle("incomplete", warning !== "");
  if (warning) hint.scrollIntoView({ block: "nearest" });
}

function showReport(report) {
  stopVerification(...renderReport(report, form.elements.model.value));
  currentReport = report;
}

function showError(heading, message) {
  stopVerification(
    renderVerdict("incomplete", `Not verified: ${heading}`, createParagraph(message)),
  );
}

function showProgress({ completedCount, totalCount }) {
  result.replaceChildren(
    createParagraph(`Checking ${completedCount + 1} of ${totalCount}…`),
    createElement("progress", { max: totalCount, value: completedCount }),
  );
}

function sendContent(file, port) {
  file.arrayBuffer().then(
    (buffer) => port.postMessage({ buffer }, [buffer]),
    ({ message }) => port.postMessage({ message }),
  );
}

function startVerification() {
  for (const input of fileInputs) input.nextElementSibling.hidden = input.files.length === 0;
  const inputs = Object.fromEntries(fileInputs.map(({ name, files }) => [name, [...files]]));
  if (inputs.genesis.length === 0 || inputs.evidence.length === 0) {
    stopVerification(createParagraph("The check starts once boxes 1 and 2 have a file.", "note"));
    return;
  }
  stopVerification(createParagraph("Reading the files…"), createElement("progress", {}));
  worker = new Worker(workerUrl);
  worker.onmessage = ({ target, ports, data: { file, progress, report } }) => {
    if (target !== worker) return;
    if (file) sendContent(file, ports[0]);
    else if (progress) showProgress(progress);
    else showReport(report);
  };
  worker.onerror = ({ message }) =>
    showError("the check could not finish", message ?? "The browser did not start the worker.");
  worker.postMessage(inputs);
}

function handleDrop(event) {
  // By default, the browser would replace the page with the dropped file.
  event.preventDefault();
  const input = event.target.closest(".box")?.control;
  const { files } = event.dataTransfer;
  if (files.length === 0) return;
  if (!input || (files.length > 1 && !input.multiple)) {
    showHint("Nothing was added or checked. ");
    return;
  }
  input.files = files;
  startVerification();
}

for (const input of fileInputs) {
  input.addEventListener("change", startVerification);
  // Choosing the same path again fires only this event, even if the file's content has changed.
  input.addEventListener("cancel", startVerification);
  input.nextElementSibling.addEventListener("click", (event) => {
    // Otherwise, the enclosing label could open the file dialog.
    event.preventDefault();
    input.value = "";
    input.focus();
    startVerification();
  });
}
form.elements.model.addEventListener("input", () => currentReport && showReport(currentReport));
form.addEventListener("submit", (event) => event.preventDefault());
form.addEventListener("reset", () => {
  for (const input of fileInputs) input.value = "";
  resetMinConfidence();
  startVerification();
});
document.addEventListener("dragover", (event) => event.preventDefault());
document.addEventListener("drop", handleDrop);
startVerification();
