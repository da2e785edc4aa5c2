// "Replacements" in docs/bundle.md.

import { checkStep } from "./errors.js";
import { parseUint } from "./fields.js";
import { createArrayParser, createEnumParser, createRecordParser, parseString } from "./parsers.js";

const MAX_REPLACED_LENGTH = 256;
const LETTER = String.raw`[A-Za-z0-9\u00c0-\u1fff\u2c00-\u{10ffff}]`;
const WORD = new RegExp(`${LETTER}+(?:(?:\\.|['’](?![sS](?!${LETTER})))${LETTER}+)*`, "gu");
const PROTECTED_WORD = compileWords(
  `no not non none nor neither never nothing cannot [a-z]+n['’]t without shall will may must can
  should if unless until except excluding notwithstanding only sole solely exclusive nonexclusive
  unlimited irrevocable revocable perpetual liable or`,
  "i",
);
const NUMBER_WORD = compileWords(
  `zero one two three four five six seven eight nine ten eleven twelve thirteen fourteen fifteen
  sixteen seventeen eighteen nineteen twenty thirty forty fifty sixty seventy eighty ninety hundred
  thousand million billion half and`,
  "i",
);
const NAME_PARTICLE = compileWords(
  "of and de del der di du da la le van von bin al rue plc inc ltd llc",
);
const IDENTIFIERS = {
  email: /^[^\x00-\x20@]+@[^\x00-\x20@]+$/,
  url: /^(?:https?:\/\/|www\.)[!-~]+$/i,
};
const QUOTED_TERM = /["“]([a-z-]+)[,.]?(?=["”])/g;

const parseReplacement = createRecordParser({
  start: parseUint,
  end: parseUint,
  kind: createEnumParser("name", "address", "email", "url", "phone", "account", "amount"),
});

export const parseClause = createRecordParser({
  text: parseString,
  replacements: createArrayParser(parseReplacement),
});

function compileWords(words, flags) {
  return new RegExp(`^(?:${words.split(/\s+/).join("|")})$`, flags);
}

export function collectQuotedWords(clauses) {
  const matches = clauses.flatMap(({ text }) => [...text.matchAll(QUOTED_TERM)]);
  return new Set(matches.flatMap((match) => match[1].split("-")));
}

/**
 * Return the consecutive `{text, kind}` parts of a clause, where only a replaced part has a kind.
 * Fail the step `redaction` unless the replacements are allowed and give `submittedText`.
 */
export function verifyDerivation({ text, replacements }, submittedText, quotedWords, clauseIndex) {
  const characters = Array.from(text);
  const { starts, ends } = findWordBoundaries(replacements.length > 0 ? text : "");
  const parts = [];
  let offset = 0;
  for (const { start, end, kind } of replacements) {
    checkStep(
      "redaction",
      offset <= start && start < end && starts.has(start) && ends.has(end),
      `the replacement from ${start} to ${end} is out of order or does not cover whole words`,
      { clauseIndex },
    );
    const part = characters.slice(start, end).join("");
    checkStep(
      "redaction",
      end - start <= MAX_REPLACED_LENGTH && isReplaceable(part, kind, quotedWords),
      `"${part.slice(0, MAX_REPLACED_LENGTH)}" may not be replaced as ${kind}`,
      { clauseIndex },
    );
    parts.push({ text: characters.slice(offset, start).join("") }, { text: part, kind });
    offset = end;
  }
  parts.push({ text: characters.slice(offset).join("") });
  const derivedText = parts
    .map(({ text, kind }) => (kind ? `[${kind.toUpperCase()}]` : text))
    .join("");
  checkStep(
    "redaction",
    derivedText === submittedText,
    "the certified text is not the clause with its replacements",
    { clauseIndex },
  );
  return parts;
}

/** The offsets count code points, while a match's index counts UTF-16 code units. */
function findWordBoundaries(text) {
  const [starts, ends] = [new Set(), new Set()];
  let [offset, previousEnd] = [0, 0];
  for (const { 0: word, index } of text.matchAll(WORD)) {
    starts.add((offset += Array.from(text.slice(previousEnd, index)).length));
    ends.add((offset += Array.from(word).length));
    previousEnd = index + word.length;
  }
  return { starts, ends };
}

function isReplaceable(part, kind, quotedWords) {
  if (Object.hasOwn(IDENTIFIERS, kind)) return IDENTIFIERS[kind].test(part);
  return part.match(WORD).every((word) => {
    if (PROTECTED_WORD.test(word)) return false;
    if (kind === "name" || kind === "address") {
      return !/^[a-z'’]+$/.test(word) || NAME_PARTICLE.test(word) || quotedWords.has(word);
    }
    return (
      /[0-9]/.test(word) ||
      (kind === "account" && /^[A-Z]+$/.test(word)) ||
      (kind === "amount" && NUMBER_WORD.test(word))
    );
  });
}
