// "Questions" in docs/bundle.md.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { checkStep } from "./errors.js";
import { parseHash, parseUint } from "./fields.js";
import { createArrayParser, createRecordParser, parseString } from "./parsers.js";

const SEPARATOR = " ";

export const parseQuestions = createRecordParser({
  model_id: parseHash,
  texts: createArrayParser(parseString, 1),
  excerpt_starts: createArrayParser(parseUint, 1),
});

/** Return the index of each excerpt's first clause, and the index after its last. */
function listExcerpts({ excerpt_starts }, clauseCount) {
  return excerpt_starts.map((start, index) => [start, excerpt_starts[index + 1] ?? clauseCount]);
}

export function checkAnswerFormat({ questions, answers, replies }, path) {
  const excerpts = questions ? listExcerpts(questions, replies.length) : [];
  checkStep(
    "format",
    excerpts.every(([start, end], index) => start < end && (index > 0 || start === 0)),
    `${path}.questions.excerpt_starts must ascend from 0 and stay below ${replies.length}`,
  );
  const expectedCount = excerpts.length * (questions?.texts.length ?? 0);
  checkStep(
    "format",
    answers.length === expectedCount,
    `${path}.answers must have ${expectedCount} members`,
  );
}

/** Return the `query` and the `text` of each answer. `replies` have the redacted clauses. */
export function listAnswerInputs(questions, replies) {
  if (questions === null) return [];
  const texts = listExcerpts(questions, replies.length).map((range) =>
    replies
      .slice(...range)
      .map(({ text }) => text)
      .join(SEPARATOR),
  );
  return questions.texts.flatMap((query) => texts.map((text) => ({ query, text })));
}

/**
 * Return each question's `text` and `passages`, the most confident first. A passage has its original
 * `text`, its `confidence` and the `clauseIndex` at which it starts.
 */
export function locatePassages(questions, partsByClause, outputs) {
  const excerpts = listExcerpts(questions, partsByClause.length).map(([start, end]) =>
    partsByClause
      .slice(start, end)
      .flatMap((parts, index) =>
        [...parts, { text: SEPARATOR }].map((part) => ({ ...part, clauseIndex: start + index })),
      ),
  );
  return questions.texts.map((text, questionIndex) => ({
    text,
    passages: excerpts
      .flatMap((parts, index) =>
        outputs[questionIndex * excerpts.length + index].spans.map((span) =>
          restoreSpan(parts, span),
        ),
      )
      .sort((a, b) => b.confidence - a.confidence),
  }));
}

/** A passage that has part of a placeholder has all of the text that this replaces. */
function restoreSpan(parts, { start, end, confidence }) {
  const passage = { text: "", confidence, clauseIndex: null };
  const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
  let offset = 0;
  for (const { text, kind, clauseIndex } of parts) {
    const bytes = utf8ToBytes(kind ? `[${kind}]` : text);
    const covered = bytes.subarray(Math.max(start - offset, 0), Math.max(end - offset, 0));
    if (covered.length > 0) {
      passage.text += kind ? text : decoder.decode(covered);
      passage.clauseIndex ??= clauseIndex;
    }
    offset += bytes.length;
  }
  return passage;
}
