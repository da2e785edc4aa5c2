// One clause or reply in the list.

import { formatCategory, formatConfidence, listUnreliableLabels } from "../findings.js";
import { renderCommittees } from "./committees.js";
import { createDefinitionList, createElement, createParagraph, formatCount } from "./dom.js";
import { REPLY_EXPLANATIONS, explainMissingEpoch } from "./explanations.js";

const STATUS_NAMES = { invalid: "not verified", unchecked: "not checked" };
const SHOWN_DIMENSION_COUNT = 8;

export function renderRow(row, open) {
  const summary = createElement(
    "summary",
    {},
    createElement("span", { className: "note number" }, row.index + 1),
    createElement("span", { className: "note section", hidden: !row.parts }, row.section ?? ""),
    createElement("bdi", {}, ...renderText(row)),
    createElement(
      "span",
      { className: row.category ? "finding found" : "finding" },
      describeFinding(row),
    ),
    createElement(
      "span",
      { className: `badge ${row.status}` },
      STATUS_NAMES[row.status] ?? row.status,
    ),
  );
  const details = createElement("details", { open }, summary);
  const appendDetails = () => details.append(...renderDetails(row));
  if (open) appendDetails();
  else details.addEventListener("toggle", appendDetails, { once: true });
  return details;
}

export function renderPrintedRow(row) {
  const result =
    row.status === "certified" ? describeFinding(row) : (STATUS_NAMES[row.status] ?? row.status);
  return createElement(
    "p",
    {},
    createElement("span", {}, row.index + 1),
    createElement("span", {}, row.section ?? ""),
    createElement("bdi", {}, ...renderText(row)),
    createElement("span", { className: row.category ? "found" : "" }, result),
  );
}

export function renderTechnicalCause({ step, message }) {
  return createParagraph(`Technical cause (step ${step}): ${message}`, "note");
}

export function formatModel({ modelName, modelId }) {
  return modelName ? `${modelName} (${modelId})` : modelId;
}

function renderText({ parts, text }) {
  if (!parts) return [text ?? "(unreadable)"];
  return parts.map(({ text, kind }) =>
    kind ? createElement("mark", { title: `Replaced as ${kind}` }, text) : text,
  );
}

function describeFinding({ output, batch, category, isCandidate, isHeading }) {
  if (!output || isHeading) return "";
  if (output.error) return "Too long for the model";
  if (output.label === null) return "Embedding";
  if (!category && !isCandidate) return "No category";
  const note = listUnreliableLabels(batch.modelId).includes(output.label) ? " (unreliable)" : "";
  return `${isCandidate ? "Uncertain: " : ""}${formatCategory(output.label)}${note} ${formatConfidence(output.confidence)}`;
}

function describeOutput({ label, confidence, embedding, token_count, error }) {
  if (error)
    return { Result: `None: ${formatCount(token_count, "token")} exceed the model's limit` };
  if (label !== null) return { "Closest category": label, Confidence: confidence };
  const values = embedding.slice(0, SHOWN_DIMENSION_COUNT).join(", ");
  return { Embedding: `${formatCount(embedding.length, "value")}, starting with ${values}` };
}

function renderDetails(row) {
  const { failure, text, submittedText, output, requestId, tenantId, timeMs, batch } = row;
  if (failure) {
    const explanation =
      row.status === "unchecked"
        ? explainMissingEpoch(failure.missingEpoch)
        : REPLY_EXPLANATIONS[failure.step];
    return [createParagraph(explanation), renderTechnicalCause(failure)];
  }
  const quotations = [createElement("blockquote", {}, ...renderText(row))];
  if (submittedText !== text) {
    quotations.push(
      createParagraph("The marked parts were replaced. The volunteers and the model saw:", "note"),
      createElement("blockquote", {}, submittedText),
    );
  }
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
