// The findings of a verified bundle, in the form of the HTML report's summary.

import {
  assignCategories,
  formatCategory,
  formatConfidence,
  listUnreliableLabels,
} from "../findings.js";
import { getMinConfidence } from "../protocol/manifest.js";
import { createElement, createParagraph, createTable, formatCount } from "./dom.js";

// The user's setting, which outlives a report. Null stands for the model's threshold.
let minConfidence = null;

export function resetMinConfidence() {
  minConfidence = null;
}

export function renderFindings(rows, list) {
  const summary = createElement("div", { id: "summary" });
  const threshold = createElement("input", {
    type: "number",
    id: "threshold",
    min: 0,
    max: 1,
    step: "any",
    placeholder: getMinConfidence(rows[0].batch.manifest),
    value: minConfidence ?? "",
    oninput: showFindings,
  });

  function showFindings() {
    if (!threshold.reportValidity()) return;
    minConfidence = threshold.value === "" ? null : threshold.valueAsNumber;
    const findings = assignCategories(rows, minConfidence);
    summary.replaceChildren(...renderSummary(findings, list));
    list.setFindings(findings);
  }

  showFindings();
  const label = createElement(
    "label",
    { className: "note" },
    "Minimum confidence for a category ",
    threshold,
  );
  return [
    createElement(
      "section",
      {},
      createElement("header", {}, createElement("h2", {}, "Summary"), label),
      summary,
    ),
    list.element,
    ...renderReplacements(rows),
  ];
}

function renderSummary(findings, list) {
  const batches = [...new Set(findings.map(({ batch }) => batch))];
  const labels = [...new Set(batches.flatMap(({ manifest }) => manifest.labels))];
  const unreliableLabels = new Set(batches.flatMap(({ modelId }) => listUnreliableLabels(modelId)));
  const findingsByLabel = new Map(labels.map((label) => [label, []]));
  for (const finding of findings) findingsByLabel.get(finding.category)?.push(finding);
  const found = [...findingsByLabel].filter(([, items]) => items.length > 0);
  const otherLabels = labels.filter((label) => findingsByLabel.get(label).length === 0);
  const candidates = otherLabels.flatMap((label) =>
    findings.filter(({ isCandidate, output }) => isCandidate && output.label === label),
  );

  const formatTitle = (label) =>
    formatCategory(label) + (unreliableLabels.has(label) ? " (unreliable)" : "");
  const createReference = (finding) =>
    list.createLink(formatReference(finding), { query: `clause ${finding.index + 1}` });
  const renderCells = ([label, items]) => [
    [list.createLink(formatTitle(label), { filter: formatCategory(label) })],
    [items.length],
    items
      .filter(
        (item, index) => index === 0 || formatReference(item) !== formatReference(items[index - 1]),
      )
      .flatMap((item) => [createReference(item), " "]),
  ];
  const renderCandidate = (item, index) => [
    ` ${formatCategory(item.output.label)} in `,
    createReference(item),
    ` (${formatConfidence(item.output.confidence)})${index + 1 < candidates.length ? ";" : "."}`,
  ];

  const categorizedCount = findings.filter(({ category }) => category).length;
  const elements = [
    createParagraph(
      `With a category: ${categorizedCount.toLocaleString("en")} of ${formatCount(findings.length, "clause")}, ` +
        `in ${found.length} of ${formatCount(labels.length, "category", "categories")}. ` +
        "An unedited report with the same minimum confidence has the same summary.",
    ),
  ];
  if (found.length > 0)
    elements.push(createTable(["Category", "Clauses", "Where"], found.map(renderCells)));
  if (otherLabels.length > 0) {
    elements.push(
      createElement(
        "p",
        {},
        createElement("strong", {}, "Not identified:"),
        ` ${otherLabels.map(formatTitle).join("; ")}. The contract may still contain such provisions.`,
      ),
    );
  }
  if (candidates.length > 0) {
    elements.push(
      createElement(
        "p",
        { id: "candidates" },
        createElement("strong", {}, "Uncertain, check these first:"),
        ...candidates.flatMap(renderCandidate),
      ),
    );
  }
  if (unreliableLabels.size > 0) {
    elements.push(
      createParagraph(
        "In a category marked unreliable, the model misses most provisions and is often wrong.",
        "note",
      ),
    );
  }
  return elements;
}

function formatReference({ section, index, guessReasons }) {
  return (section || `Clause ${index + 1}`) + (guessReasons ? " (check wording)" : "");
}

function renderReplacements(rows) {
  const textsByKind = new Map();
  for (const { text, kind } of rows.flatMap(({ parts }) => parts)) {
    if (kind) textsByKind.set(kind, (textsByKind.get(kind) ?? new Set()).add(text));
  }
  if (textsByKind.size === 0) return [];
  const cells = Array.from(textsByKind, ([kind, texts]) => [
    [`[${kind.toUpperCase()}]`],
    [[...texts].join(" · ")],
  ]);
  return [
    createElement(
      "section",
      { id: "replacements" },
      createElement("header", {}, createElement("h2", {}, "Replaced before submission")),
      createParagraph(
        "The model saw placeholders instead of these texts. Nothing else was changed.",
        "note",
      ),
      createTable(["Placeholder", "Original texts"], cells),
    ),
  ];
}
