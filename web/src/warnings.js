// The HTML report's reasons why a review is incomplete or unreliable. The rules and the wording are
// those of `list_warnings` in venire.review.findings.

const OMISSION_NOTICE = /\[Not reviewed: ([a-z\d ]{1,60})\.\]/g;
const ENGLISH_WORD =
  /^(?:the|and|or|to|shall|any|by|with|this|that|such|be|not|from|which|its|under|other|you|your)$/;
const WORD = /[\p{L}\p{Nl}\p{No}]{2,}/gu;
const NON_LATIN_LETTER = /(?![\0-\u036f\u1e00-\u2bff])[\p{L}\p{Nl}\p{No}]/gu;
const MIN_PASSAGE_LETTER_COUNT = 50;
const MAX_LETTERS_PER_ENGLISH_WORD = 100;
const MIN_FOREIGN_SHARE = 0.2;

function isForeignLanguage(rows) {
  let [letterCount, foreignLetterCount, passageLetterCount, englishWordCount] = [0, 0, 0, 0];
  let nonLatinCount = 0;
  for (const cell of rows.flatMap(({ text }) => text.split(" | "))) {
    nonLatinCount += cell.match(NON_LATIN_LETTER)?.length ?? 0;
    for (const [word] of cell.replace(NON_LATIN_LETTER, " ").matchAll(WORD)) {
      if (word !== word.toLowerCase()) continue;
      passageLetterCount += Array.from(word).length;
      englishWordCount += ENGLISH_WORD.test(word);
    }
    if (passageLetterCount < MIN_PASSAGE_LETTER_COUNT) continue;
    letterCount += passageLetterCount;
    if (passageLetterCount > MAX_LETTERS_PER_ENGLISH_WORD * englishWordCount)
      foreignLetterCount += passageLetterCount;
    passageLetterCount = englishWordCount = 0;
  }
  if (nonLatinCount < MIN_PASSAGE_LETTER_COUNT) nonLatinCount = 0;
  return foreignLetterCount + nonLatinCount > MIN_FOREIGN_SHARE * (letterCount + nonLatinCount);
}

export function listWarnings(rows) {
  const omissions = rows.flatMap(({ text, index }) =>
    Array.from(text.matchAll(OMISSION_NOTICE), (match) => `${match[1]} (clause ${index + 1})`),
  );
  const longClauseNumbers = rows
    .filter(({ output }) => output.label === null)
    .map(({ index }) => index + 1);
  const doubtfulClauseNumbers = rows.filter((row) => row.isDoubtful).map(({ index }) => index + 1);
  const guessCount = rows.filter((row) => row.guessReasons).length;
  return [
    omissions.length > 0 && `Part of the document was not reviewed: ${omissions.join(", ")}.`,
    guessCount > 0 &&
      `The wording of ${guessCount} of the ${rows.length} clauses depends on a guess ` +
        "about the layout. Each of them is marked.",
    longClauseNumbers.length > 0 &&
      `These clauses are unread, because they are too long for the model: ${longClauseNumbers.join(", ")}.`,
    doubtfulClauseNumbers.length > 0 &&
      "These clauses are not proven, because this older bundle replaces words that can " +
        `change their meaning. Review the file again: ${doubtfulClauseNumbers.join(", ")}.`,
    isForeignLanguage(rows) &&
      "Much of the document is not in English. The splitting into clauses, the redaction and " +
        "the default model are made for English, so do not rely on them here.",
  ].filter(Boolean);
}
