// One clause or reply in the list.

import { describeFinding } from "../findings.js";
import { renderCommittees } from "./committees.js";
import { createDefinitionList, createElement, createParagraph, formatCount } from "./dom.js";
import { REPLY_EXPLANATIONS, explainMissingEpoch } from "./explanations.js";

const STATUS_NAMES = { invalid: "not verified", unchecked: "not checked", unproven: "not proven" };
const SHOWN_DIMENSION_COUNT = 8;
// An excerpt starts at a word within this many characters before the first match.
const MAX_CONTEXT_LENGTH = 24;

/** `pattern` is the result of `compileQuery`. */
export function renderRow(row, { pattern, open }) {
  const status = row.isDoubtful ? "unproven" : row.status;
  const summary = createElement(
    "summary",
    {},
    createElement("span", { className: "note number" }, row.index + 1),
    createElement("span", { className: "note section", hidden: !row.parts }, row.section ?? ""),
    createElement("bdi", {}, ...renderExcerpt(row, pattern)),
    createElement(
      "span",
      { className: row.category ? "finding found" : "finding" },
      ...highlightMatches(describeFinding(row), pattern),
    ),
    createElement("span", { className: `badge ${status}` }, STATUS_NAMES[status] ?? status),
  );
  const details = createElement("details", { open }, summary);
  const appendDetails = () => details.append(...renderDetails(row, pattern));
  if (open) appendDetails();
  else details.addEventListener("toggle", appendDetails, { once: true });
  return details;
}

export function renderPrintedRow(row) {
  const result =
    row.status === "certified" ? describeFinding(row) : (STATUS_NAMES[row.status] ?? row.status);
  return createElement(
    "div",
    {},
    createElement("span", {}, row.index + 1),
    createElement("span", {}, row.section ?? ""),
    createElement("bdi", {}, ...renderText(row), ...listPrintedDetails(row)),
    createElement("span", { className: row.category ? "found" : "" }, result),
    ...(row.failure ? renderFailure(row) : []),
  );
}

/** A printout has no open rows, so it shows the query and the spans beside the text. */
function listPrintedDetails({ query, output }) {
  const details = {
    ...(typeof query === "string" && { Query: query }),
    ...(output?.spans && describeOutput(output)),
  };
  return Object.entries(details).map(([name, text]) => createParagraph(`${name}: ${text}`, "note"));
}

export function renderTechnicalCause({ step, message }) {
  return createParagraph(`Technical cause (step ${step}): ${message}`, "note");
}

export function formatModel({ modelName, modelId }) {
  return modelName ? `${modelName} (${modelId})` : modelId;
}

function highlightMatches(text, pattern) {
  return (pattern ? text.split(pattern) : [text]).map((piece, index) =>
    index % 2 ? createElement("mark", { className: "match" }, piece) : piece,
  );
}

function renderText({ parts, text }, pattern = null) {
  return (parts ?? [{ text: text ?? "(unreadable)" }]).flatMap(({ text, kind }) => {
    const children = highlightMatches(text, pattern);
    return kind ? createElement("mark", { title: `Replaced as ${kind}` }, ...children) : children;
  });
}

/** A closed row has one line, which must show the first match. */
function renderExcerpt(row, pattern) {
  const text = [row.text, row.submittedText].find((text) => text && pattern?.test(text));
  if (!text) return renderText(row);
  const index = text.search(pattern);
  if (index <= MAX_CONTEXT_LENGTH) return highlightMatches(text, pattern);
  const context = text.slice(index - MAX_CONTEXT_LENGTH, index).replace(/^\S*/, "");
  return [`…${context}`, ...highlightMatches(text.slice(index), pattern)];
}

function renderFailure({ status, failure }) {
  const explanation =
    status === "unchecked"
      ? explainMissingEpoch(failure.missingEpoch)
      : REPLY_EXPLANATIONS[failure.step];
  return [createParagraph(explanation), renderTechnicalCause(failure)];
}

function describeOutput({ label, confidence, embedding, spans, score, token_count, error }) {
  if (error === "query_too_long") return { Result: "None: the query exceeds the model's limit" };
  if (error)
    return { Result: `None: ${formatCount(token_count, "token")} exceed the model's limit` };
  if (spans?.length === 0) return { Result: "The model found nothing in the text" };
  if (spans) {
    const describeSpan = ({ start, end, text, label, confidence }, index) => [
      `${index + 1}. ${label ?? "Answer"}`,
      `“${text}” (bytes ${start} to ${end}, confidence ${confidence})`,
    ];
    return Object.fromEntries(spans.map(describeSpan));
  }
  if (score !== null) return { Score: score };
  if (label !== null) return { "Closest category": label, Confidence: confidence };
  const values = embedding.slice(0, SHOWN_DIMENSION_COUNT).join(", ");
  return { Embedding: `${formatCount(embedding.length, "value")}, starting with ${values}` };
}

function renderDetails(row, pattern) {
  const { failure, text, submittedText, query, output, requestId, tenantId, timeMs, batch } = row;
  if (failure) return renderFailure(row);
  const quotations = [createElement("blockquote", {}, ...renderText(row, pattern))];
  if (submittedText !== text) {
    quotations.push(
      createParagraph("The marked parts were replaced. The volunteers and the model saw:", "note"),
      createElement("blockquote", {}, ...highlightMatches(submittedText, pattern)),
    );
  }
  if (query !== null)
    quotations.push(createParagraph("Query:", "note"), createElement("blockquote", {}, query));
  const facts = {
    "Recorded at": new Date(timeMs).toUTCString(),
    "Account (tenant)": tenantId,
    "Request ID": requestId,
  };
  if (batch === null) {
    return [
      ...quotations,
      createParagraph("This refusal is genuine: the network certified no answer by the deadline."),
      createDefinitionList(facts),
    ];
  }
  return [
    ...quotations,
    createDefinitionList({ ...describeOutput(output), ...facts, Model: formatModel(batch) }),
    renderCommittees(batch),
  ];
}
