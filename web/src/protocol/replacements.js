// "Replacements" in docs/bundle.md.

import { checkStep } from "./errors.js";
import { parseUint } from "./fields.js";
import { createArrayParser, createEnumParser, createRecordParser, parseString } from "./parsers.js";
import { LEGACY_WORD, WORD, findLegacyViolations, findViolations } from "./replacement-rules.js";

const parseReplacement = createRecordParser({
  start: parseUint,
  end: parseUint,
  kind: createEnumParser("name", "address", "email", "url", "phone", "account", "amount", "date"),
});

export const parseClause = createRecordParser({
  text: parseString,
  replacements: createArrayParser(parseReplacement),
});

/**
 * Fail the step `redaction` unless each clause's replacements are allowed and give its reply's text.
 * Return each clause's `parts`, and `isDoubtful`: whether the current rules reject them. `version`
 * is the bundle version whose rules apply.
 */
export function verifyDerivations(clauses, replies, version) {
  const isLegacy = version === 2;
  const partsByClause = clauses.map((clause, clauseIndex) =>
    splitClause(clause, isLegacy ? LEGACY_WORD : WORD, clauseIndex),
  );
  const currentViolations = findViolations(partsByClause);
  let violations = currentViolations;
  if (isLegacy) violations = findLegacyViolations(partsByClause);
  if (version === 3) violations = findViolations(partsByClause, { isVersion3: true });
  return partsByClause.map((parts, clauseIndex) => {
    const violation = violations[clauseIndex];
    checkStep(
      "redaction",
      violation === undefined,
      `"${violation?.text.slice(0, 300)}" may not be replaced as ${violation?.kind}`,
      { clauseIndex },
    );
    const derivedText = parts
      .map(({ text, kind }) => (kind ? `[${kind.toUpperCase()}]` : text))
      .join("");
    checkStep(
      "redaction",
      derivedText === replies[clauseIndex].text,
      "the certified text is not the clause with its replacements",
      { clauseIndex },
    );
    return { parts, isDoubtful: currentViolations[clauseIndex] !== undefined };
  });
}

/** Return the consecutive `{text, kind}` parts of a clause, where only a replaced part has a kind. */
function splitClause({ text, replacements }, wordPattern, clauseIndex) {
  const characters = Array.from(text);
  const { starts, ends } = findWordBoundaries(replacements.length > 0 ? text : "", wordPattern);
  const parts = [];
  let offset = 0;
  for (const { start, end, kind } of replacements) {
    checkStep(
      "redaction",
      offset <= start && start < end && starts.has(start) && ends.has(end),
      `the replacement from ${start} to ${end} is out of order or does not cover whole words`,
      { clauseIndex },
    );
    parts.push(
      { text: characters.slice(offset, start).join("") },
      { text: characters.slice(start, end).join(""), kind },
    );
    offset = end;
  }
  parts.push({ text: characters.slice(offset).join("") });
  return parts;
}

/** The offsets count code points, while a match's index counts UTF-16 code units. */
function findWordBoundaries(text, wordPattern) {
  const [starts, ends] = [new Set(), new Set()];
  let [offset, previousEnd] = [0, 0];
  for (const { 0: word, index } of text.matchAll(wordPattern)) {
    starts.add((offset += Array.from(text.slice(previousEnd, index)).length));
    ends.add((offset += Array.from(word).length));
    previousEnd = index + word.length;
  }
  return { starts, ends };
}
