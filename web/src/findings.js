// The categories that the HTML report gives to verified rows, and the search among them.

import categories from "../../src/venire/review/categories.json" with { type: "json" };
import { selectCategory } from "./protocol/output.js";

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
 * threshold. The most confident clause for a category that no clause has gets `isCandidate`.
 */
export function assignCategories(rows, minConfidence) {
  const findings = rows.map((row) => {
    if (!row.output?.label || row.isHeading) return { ...row, category: null };
    return {
      ...row,
      category:
        minConfidence === null ? row.output.category : selectCategory(row.output, minConfidence),
    };
  });
  const foundLabels = new Set(findings.map(({ category }) => category));
  const candidates = new Map();
  for (const finding of findings.filter(({ isHeading }) => isHeading === false)) {
    const { label, confidence } = finding.output;
    const minimum = candidates.get(label)?.output.confidence ?? categories.min_candidate_confidence;
    if (confidence >= minimum && !foundLabels.has(label)) candidates.set(label, finding);
  }
  for (const finding of candidates.values()) finding.isCandidate = true;
  return findings;
}

/** Return the findings whose text, category, number or section matches `query`. */
export function searchFindings(findings, query) {
  const term = query.trim().toLowerCase();
  const [, keyword, number] = term.match(/^(clause|section|§)?\s*(\d+(?:\.\d+)*)\.?$/) ?? [];
  const hasNumber = ({ index }) => String(index + 1) === number;
  const isInSection = ({ section }) =>
    Boolean(number && section) && `${section.split(" ").at(-1)}.`.startsWith(`${number}.`);
  if (keyword)
    return findings.filter(keyword === "clause" && !number.includes(".") ? hasNumber : isInSection);
  return findings.filter((finding) => {
    const { text, section, category, isCandidate, output } = finding;
    const labels = category || isCandidate ? [output.label, formatCategory(output.label)] : [];
    const fields = [text, number ? "" : section, ...labels];
    return (
      hasNumber(finding) ||
      isInSection(finding) ||
      fields.some((field) => (field ?? "").toLowerCase().includes(term))
    );
  });
}

/** Return the verified rows of a model other than `expectedModel`, a name or an ID. */
export function listOtherModelRows(rows, expectedModel) {
  const model = expectedModel.trim().toLowerCase();
  return rows.filter(
    ({ batch }) => model && batch && ![batch.modelId, batch.modelName].includes(model),
  );
}
