// The searchable, paginated list of clauses or replies.

import { renderCommittees } from "./committees.js";
import { createDefinitionList, createElement, createParagraph } from "./dom.js";
import { REPLY_EXPLANATIONS } from "./explanations.js";

const PAGE_SIZE = 25;
const MAX_EXCERPT_LENGTH = 200;

export function renderRows(heading, rows) {
  if (rows.length === 1) return createElement("section", {}, renderRow(rows[0], true));
  const search = createElement("input", {
    type: "search",
    placeholder: "Search the text",
    ariaLabel: "Search the text",
    spellcheck: false,
    oninput: () => showPage(0),
  });
  const list = createElement("div", {});
  const navigation = createElement("nav", {});

  function showPage(start) {
    const query = search.value.toLowerCase();
    const matches = query ? rows.filter(({ text }) => text?.toLowerCase().includes(query)) : rows;
    const end = Math.min(start + PAGE_SIZE, matches.length);
    list.replaceChildren(...matches.slice(start, end).map((row) => renderRow(row, false)));
    navigation.replaceChildren(
      createElement(
        "button",
        { disabled: start === 0, onclick: () => showPage(start - PAGE_SIZE) },
        "Previous",
      ),
      matches.length > 0 ? `${start + 1} to ${end} of ${matches.length}` : "No match",
      createElement(
        "button",
        { disabled: end === matches.length, onclick: () => showPage(end) },
        "Next",
      ),
    );
  }

  showPage(0);
  return createElement(
    "section",
    {},
    createElement("header", {}, createElement("h2", {}, heading), search),
    createParagraph("Open a row to see its full text, its result and who checked it.", "note"),
    list,
    navigation,
  );
}

function renderRow(row, open) {
  const state = row.failure ? "invalid" : row.status;
  const summary = createElement(
    "summary",
    {},
    createElement("span", { className: "note" }, row.index + 1),
    createElement("bdi", {}, row.text?.slice(0, MAX_EXCERPT_LENGTH) ?? "(unreadable)"),
    createElement("span", { className: `badge ${state}` }, row.failure ? "not verified" : state),
  );
  const details = createElement("details", { open }, summary);
  details.addEventListener("toggle", () => details.append(...renderDetails(row)), { once: true });
  return details;
}

export function renderTechnicalCause({ step, message }) {
  return createParagraph(`Technical cause (step ${step}): ${message}`, "note");
}

function renderDetails({ failure, text, label, requestId, tenantId, timeMs, batch }) {
  if (failure)
    return [createParagraph(REPLY_EXPLANATIONS[failure.step]), renderTechnicalCause(failure)];
  const quotation = createElement("blockquote", {}, text);
  const facts = {
    "Recorded at": new Date(timeMs).toUTCString(),
    "Account (tenant)": tenantId,
    "Request ID": requestId,
  };
  if (batch === null) {
    return [
      quotation,
      createParagraph("This refusal is genuine: the network certified no answer by the deadline."),
      createDefinitionList(facts),
    ];
  }
  return [
    quotation,
    createDefinitionList({ "Closest category": label, ...facts, "Model ID": batch.modelId }),
    createParagraph(
      "The closest category is not a finding: the model names one even for text that is in none.",
      "note",
    ),
    renderCommittees(batch),
  ];
}
