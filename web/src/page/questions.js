// The passages that answer a bundle's questions, in the form of the HTML report's section.

import { formatConfidence } from "../findings.js";
import { createDefinitionList, createElement, createParagraph, createTable } from "./dom.js";
import { formatModel } from "./rows.js";

export function renderQuestions({ items, model }, list) {
  const renderCells = ({ clauseIndex, confidence, text }) => [
    [list.createLink(`Clause ${clauseIndex + 1}`, { query: `clause ${clauseIndex + 1}` })],
    [formatConfidence(confidence)],
    [createElement("bdi", {}, text)],
  ];
  const renderQuestion = ({ text, passages }, index) => [
    createElement("h3", {}, `${index + 1}. `, createElement("bdi", {}, text)),
    passages.length > 0
      ? createTable(["Where", "Confidence", "Passage"], passages.map(renderCells))
      : createParagraph("No passage was found. The contract may still have one.", "note"),
  ];
  return createElement(
    "section",
    { id: "questions" },
    createElement("header", {}, createElement("h2", {}, "Questions")),
    createDefinitionList({ "Answered by the model": formatModel(model) }),
    ...items.flatMap(renderQuestion),
  );
}
