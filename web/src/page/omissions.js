// The text that a bundle's clauses leave out, in the form of the HTML report's list.

import { REASONS } from "../protocol/reading.js";
import { createElement, createParagraph, createTable } from "./dom.js";

const ROUTINE_REASONS = ["line_number", "repeated", "page_number"];
const MAX_OPEN_ROW_COUNT = 100;

/** `omissions` is null for a bundle that does not list them. */
export function renderOmissions(omissions, list) {
  const renderCells = ({ page, clause_index, text }) => [
    [page || ""],
    [list.createLink(`Clause ${clause_index + 1}`, { query: `clause ${clause_index + 1}` })],
    [text ? createElement("bdi", {}, text) : createElement("i", {}, "Not quoted")],
  ];
  const renderGroup = ([reason, title]) => {
    const items = omissions.filter((item) => item.reason === reason);
    if (items.length === 0) return [];
    const open = !ROUTINE_REASONS.includes(reason) && items.length <= MAX_OPEN_ROW_COUNT;
    const summary = createElement("summary", {}, `${title} (${items.length})`);
    const details = createElement("details", { open }, summary);
    const appendTable = () =>
      details.append(createTable(["Page", "In or after", "Text"], items.map(renderCells)));
    if (open) appendTable();
    else details.addEventListener("toggle", appendTable, { once: true });
    return details;
  };
  let note = "The model did not see this text. Text that the document hides is not quoted.";
  if (omissions === null) note = "This older bundle lists neither omitted text nor guesses.";
  else if (omissions.length === 0) note = "The submitter states that all text is in the clauses.";
  return createElement(
    "section",
    { id: "omissions" },
    createElement("header", {}, createElement("h2", {}, "Omitted text")),
    createParagraph(note, "note"),
    ...(omissions ? Object.entries(REASONS.omissions).flatMap(renderGroup) : []),
  );
}
