// What a replacement may remove: "Replacements" and "Version 2" in docs/bundle.md.

import patterns from "../../../src/venire/review/redaction/rules.json" with { type: "json" };
import vocabulary from "../../../src/venire/review/redaction/vocabulary.json" with { type: "json" };

const MAX_REPLACED_LENGTH = 256;
const MAX_NAME_WORD_COUNT = 6;
const MAX_SUFFIXED_WORD_COUNT = 5;
const VOCABULARY = new Set(vocabulary.words.join(" ").split(" "));
const CLASSES = new Map(
  Object.entries(patterns).map(([name, lines]) => [
    name,
    new RegExp(`^(?:${lines.join("|")})$`, "i"),
  ]),
);
const PERIOD_UNIT = new RegExp(patterns.period_unit.join("|"), "iy");
const QUALIFIED_PERIOD_UNIT = new RegExp(patterns.qualified_period_unit.join("|"), "iy");
const CURRENCY_PREFIX = new RegExp(patterns.currency_prefix.join("|"), "i");
const PREFIX_LENGTH = 32;
const NAME_USE = new RegExp(patterns.name_use.join("|"), "iy");
const MONTH_USE = new RegExp(patterns.month_use.join("|"), "iy");
const NAME_START =
  /(?<![A-Za-z])(?!(?:Hour|Day|Week|Month|Year)s? )(?:[A-Z][A-Za-z]+|(?:Mrs?|Ms|Dr|[A-Z])\.) $/;
const LETTER = String.raw`[A-Za-z0-9\u00c0-\u1fff\u2c00-\u{10ffff}]`;
const APOSTROPHE = `['’](?![sS](?!${LETTER}))`;
const FULL_STOP =
  `(?<=[0-9])\\.(?=[0-9])|(?<!${LETTER}${LETTER})\\.(?=${LETTER}(?!${LETTER}))` +
  `|\\.(?=(?:com|net|org|COM|NET|ORG)(?!${LETTER}))`;
export const WORD = new RegExp(`${LETTER}+(?:(?:${FULL_STOP}|${APOSTROPHE})${LETTER}+)*`, "gu");
export const LEGACY_WORD = new RegExp(`${LETTER}+(?:(?:\\.|${APOSTROPHE})${LETTER}+)*`, "gu");
const IDENTIFIERS = {
  email: new RegExp(`^(?:${LETTER}|[_.+'-])+@(?:${LETTER}|[_.-])+$`, "u"),
  url: /^(?:https?:\/\/|www\.)[\w#%&+./:=?@~-]+$/i,
};
const LEGACY_IDENTIFIERS = {
  email: /^[^\x00-\x20@,;]+@[^\x00-\x20@,;]+$/,
  url: /^(?:https?:\/\/|www\.)[!-~]+$/i,
};
const ENGLISH_WORD = /^[A-Za-z'’]+$/;
const QUOTED_TERM = /["“]([a-z-]+)[,.]?(?=["”])/g;

function isInClass(word, ...classNames) {
  return classNames.some((name) => CLASSES.get(name).test(word));
}

function isOrdinaryWord(word) {
  if (!ENGLISH_WORD.test(word)) return false;
  const key = word.toLowerCase();
  const stem = key.replace(/^(?:un|non)|s$/g, "");
  return VOCABULARY.has(key) || VOCABULARY.has(stem) || isInClass(key, "derived_word");
}

function isNameKind(kind) {
  return kind === "name" || kind === "address";
}

/**
 * Return the `words` of each of a clause's consecutive `parts`, with the properties that the rules
 * read. Every replaced part starts at the start of a word.
 */
function analyzeParts(parts, isVersion3) {
  if (parts.length === 1) return [];
  const text = parts.map((part) => part.text).join("");
  const words = Array.from(text.matchAll(WORD), ({ 0: word, index }) => {
    return {
      word,
      index,
      precedesPeriodUnit: isPeriod(text, index, index + word.length, isVersion3),
      isCondition: !isVersion3 && isInClass(word, "condition_word"),
      isName: !isVersion3 && isProperNoun(text, index, word),
      isProse: false,
    };
  });
  markCapitalizedProse(words);
  const hasBirthLabel = words.some(({ word }) => isInClass(word, "birth_label"));
  let [end, wordIndex] = [0, 0];
  return parts.map((part) => {
    const firstIndex = wordIndex;
    end += part.text.length;
    while (wordIndex < words.length && words[wordIndex].index < end) wordIndex += 1;
    return { ...part, hasBirthLabel, words: words.slice(firstIndex, wordIndex) };
  });
}

function isPeriod(text, start, end, isVersion3) {
  PERIOD_UNIT.lastIndex = QUALIFIED_PERIOD_UNIT.lastIndex = end;
  const unit = PERIOD_UNIT.exec(text)?.[0] ?? "";
  if (isVersion3 || /s$/i.test(unit)) return unit !== "";
  return QUALIFIED_PERIOD_UNIT.test(text) && !CURRENCY_PREFIX.test(getPrefix(text, start));
}

function getPrefix(text, start) {
  return text.slice(Math.max(start - PREFIX_LENGTH, 0), start);
}

function isProperNoun(text, start, word) {
  if (!/^[A-Z][a-z]+$/.test(word)) return false;
  NAME_USE.lastIndex = MONTH_USE.lastIndex = start;
  return MONTH_USE.test(text) || (NAME_USE.test(text) && NAME_START.test(getPrefix(text, start)));
}

function isSentence(words) {
  return (
    words.filter(isOrdinaryWord).length > MAX_NAME_WORD_COUNT ||
    words.some((word) => isInClass(word, "prose_word", "protected_word", "operative_word"))
  );
}

function markCapitalizedProse(words) {
  const runs = [[]];
  for (const item of words) {
    if (/[a-z]/.test(item.word)) runs.push([]);
    else runs.at(-1).push(item);
  }
  for (const run of runs) {
    if (!isSentence(run.map(({ word }) => word))) continue;
    let suffixedCount = 0;
    for (const item of run.reverse()) {
      if (isInClass(item.word, "name_suffix")) suffixedCount = MAX_SUFFIXED_WORD_COUNT;
      else if (isInClass(item.word, "prose_word")) suffixedCount = 0;
      item.isProse = suffixedCount <= 0;
      suffixedCount -= 1;
    }
  }
}

/** Return for each clause its first replaced part that the rules reject, or undefined. */
export function findViolations(partsByClause, { isVersion3 = false } = {}) {
  const clauses = partsByClause.map((parts) =>
    analyzeParts(parts, isVersion3).filter(({ kind }) => kind),
  );
  const nameWords = new Set(
    clauses
      .flat()
      .flatMap(({ kind, words }) => (isNameKind(kind) ? words : []))
      .filter(({ word, isProse }) => !isProse && ENGLISH_WORD.test(word))
      .map(({ word }) => word.toLowerCase()),
  );
  return clauses.map((parts) => parts.find((part) => !isReplaceable(part, nameWords)));
}

function isReplaceable(part, nameWords) {
  const { text, kind, words } = part;
  if (words.length === 0 || Array.from(text).length > MAX_REPLACED_LENGTH) return false;
  if (!Object.hasOwn(IDENTIFIERS, kind))
    return words.every((item) => isReplaceableWord(item, part, nameWords));
  const lastWord = words.at(-1).word;
  return (
    IDENTIFIERS[kind].test(text) &&
    !/[a-z]\.[A-Z][A-Za-z]*$/.test(text) &&
    (!isInClass(lastWord, "protected_word") || /^[a-z]{2}$/.test(lastWord))
  );
}

function isReplaceableWord(item, { kind, hasBirthLabel }, nameWords) {
  const { word, precedesPeriodUnit, isCondition, isName, isProse } = item;
  if (isName && isNameKind(kind)) return true;
  const hasDigit = /[0-9]/.test(word);
  const isNumber = hasDigit || isInClass(word, "number_word", "scale_word");
  if (isCondition || (isNumber && precedesPeriodUnit)) return false;
  if (kind === "date") return hasBirthLabel && (hasDigit || isInClass(word, "month"));
  if (isInClass(word, "protected_word", "operative_word")) return false;
  if (kind === "phone") return hasDigit;
  if (kind === "amount") return isNumber || /^and$/i.test(word);
  if (isProse && isInClass(word, "prose_word")) return false;
  if (!isOrdinaryWord(word)) return true;
  if (kind === "account") return word.length <= 2 && !isInClass(word, "prose_word");
  if (isInClass(word, "name_particle")) return true;
  return isProse ? nameWords.has(word.toLowerCase()) : /[A-Z]/.test(word);
}

/** As `findViolations`, under the rules of release 0.2.0. */
export function findLegacyViolations(partsByClause) {
  const texts = partsByClause.map((parts) => parts.map(({ text }) => text).join(""));
  const matches = texts.flatMap((text) => [...text.matchAll(QUOTED_TERM)]);
  const quotedWords = new Set(matches.flatMap((match) => match[1].split("-")));
  return partsByClause.map((parts) =>
    parts.find((part) => part.kind && !isLegacyReplaceable(part, quotedWords)),
  );
}

function isLegacyReplaceable({ text, kind }, quotedWords) {
  if (Array.from(text).length > MAX_REPLACED_LENGTH || kind === "date") return false;
  if (Object.hasOwn(LEGACY_IDENTIFIERS, kind)) return LEGACY_IDENTIFIERS[kind].test(text);
  return text.match(LEGACY_WORD).every((word) => {
    if (isInClass(word, "protected_word")) return false;
    if (isNameKind(kind))
      return !/^[a-z'’]+$/.test(word) || isInClass(word, "name_particle") || quotedWords.has(word);
    return (
      /[0-9]/.test(word) ||
      (kind === "account" && /^[A-Z]+$/.test(word)) ||
      (kind === "amount" && (isInClass(word, "number_word") || /^and$/i.test(word)))
    );
  });
}
