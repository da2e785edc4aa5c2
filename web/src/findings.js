// The categories that the HTML report gives to verified rows.

import categories from "../../src/venire/review/categories.json" with { type: "json" };
import { selectCategory } from "./protocol/output.js";
import { REASONS } from "./protocol/reading.js";

export function formatCategory(label) {
  if (Object.hasOwn(categories.titles, label)) return categories.titles[label];
  return label.slice(0, 1).toUpperCase() + label.slice(1).replaceAll("_", " ");
}

/** Round down, so that a value below a threshold is never shown as reaching it. */
export function formatConfidence(confidence) {
  return confidence.toFixed(4).slice(0, -2);
}

export function listUnreliableLabels(modelId) {
  return categories.unreliable_labels[modelId] ?? [];
}

/**
 * Return `rows` with a `category` each, at `minConfidence` or, if that is null, at the model's
 * threshold. A heading has a `headingCategory` instead. For a category that no clause has, the most
 * confident clause, or else heading, gets `isCandidate`.
 */
export function assignCategories(rows, minConfidence) {
  const findings = rows.map((row) => {
    if (!row.output?.label || row.isDoubtful) return { ...row, category: null };
    const category =
      minConfidence === null ? row.output.category : selectCategory(row.output, minConfidence);
    return row.isHeading
      ? { ...row, category: null, headingCategory: category }
      : { ...row, category };
  });
  const foundLabels = new Set(findings.map(({ category }) => category));
  const candidates = new Map();
  const eligibleFindings = findings
    .filter((row) => !row.isDoubtful && (row.isHeading === false || row.headingCategory))
    .sort((a, b) => b.isHeading - a.isHeading || a.output.confidence - b.output.confidence);
  for (const finding of eligibleFindings) {
    const { label, confidence } = finding.output;
    if (confidence >= categories.min_candidate_confidence && !foundLabels.has(label))
      candidates.set(label, finding);
  }
  for (const finding of candidates.values()) finding.isCandidate = true;
  return findings;
}

export function describeFinding(finding) {
  const guesses = Object.entries(REASONS.guesses)
    .filter(([reason]) => finding.guessReasons?.includes(reason))
    .map(([, text]) => text);
  const size = finding.output?.truncated_at;
  const lines = [
    describeResult(finding),
    guesses.length > 0 && `Guess: ${guesses.join(", ")}`,
    size && `Only the first ${size} bytes were read`,
  ];
  return lines.filter(Boolean).join("\n");
}

function describeSpans({ output: { spans }, query }) {
  if (query === null) return `${spans.length} ${spans.length === 1 ? "entity" : "entities"}`;
  return spans.length > 0 ? `Answer ${formatConfidence(spans[0].confidence)}` : "No answer";
}

function describeResult(finding) {
  const { output, batch, category, headingCategory, isCandidate, isHeading } = finding;
  if (!output) return "";
  if (output.error === "query_too_long") return "Unread: the query is too long for the model";
  if (output.error) return "Unread: too long for the model";
  if (finding.isDoubtful) return "Not proven";
  if (isHeading && !headingCategory) return "";
  if (output.spans) return describeSpans(finding);
  if (output.score !== null) return `Score ${output.score}`;
  if (output.label === null) return "Embedding";
  if (!category && !headingCategory && !isCandidate) return "No category";
  const prefix = isCandidate ? "Uncertain: " : headingCategory ? "Heading: " : "";
  const note = listUnreliableLabels(batch.modelId).includes(output.label) ? " (unreliable)" : "";
  return `${prefix}${formatCategory(output.label)}${note} ${formatConfidence(output.confidence)}`;
}

export function isRedacted({ parts, text, submittedText }) {
  return Boolean(parts) && text !== submittedText;
}

/**
 * Return the verified rows of a model other than `expectedModel`. That is a name, or a text with
 * IDs, such as a report's Model line, in which a printout may have inserted line breaks.
 */
export function listOtherModelRows(rows, expectedModel) {
  const text = expectedModel.trim().toLowerCase();
  const modelIds = text
    .match(/(?<![\da-z])[\da-f](?:\s*[\da-f]){63}(?![\da-z])/g)
    ?.map((id) => id.replace(/\s/g, ""));
  const isExpected = ({ modelId, modelName }) => modelIds?.includes(modelId) ?? modelName === text;
  return rows.filter(({ batch }) => text && batch && !isExpected(batch));
}
