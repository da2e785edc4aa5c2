// Formatting, DOM and HTTP helpers. The server concatenates the scripts into one module.

const REQUEST_TIMEOUT_MS = 3000;

const formatNumber = (value, maximumFractionDigits = 0) =>
  Number.isFinite(value) ? value.toLocaleString("en", { maximumFractionDigits }) : "–";

/** Equal to `format_key` in venire.protocol.encoding. */
const formatKey = (base64) =>
  [...atob(base64).slice(0, 8)]
    .map((character) => character.charCodeAt(0).toString(16).padStart(2, "0"))
    .join("");

const formatDateTime = (timeMs) => new Date(timeMs).toISOString().slice(0, 19).replace("T", " ");

const formatTime = (timeMs) => `${formatDateTime(timeMs).slice(11)} UTC`;

const createElement = (tag, properties) => Object.assign(document.createElement(tag), properties);

const updateElement = (id, properties) => Object.assign(document.getElementById(id), properties);

function createRow(cells, className = "") {
  const row = createElement("tr", { className });
  for (const cell of cells) row.insertCell().append(cell);
  return row;
}

/** Leave unchanged content in place, which keeps a text selection. */
function updateChildren(id, children) {
  const element = document.getElementById(id);
  const replacement = element.cloneNode();
  replacement.append(...children);
  if (!replacement.isEqualNode(element)) element.replaceChildren(...replacement.childNodes);
}

async function fetchText(path, timeoutMs = REQUEST_TIMEOUT_MS) {
  const response = await fetch(path, { signal: AbortSignal.timeout(timeoutMs), cache: "no-store" });
  if (!response.ok) throw new Error(`HTTP ${response.status}`);
  return response.text();
}
