// Headings and section references, as the HTML report derives them from a bundle's clauses.

const MAX_HEADING_WORD_COUNT = 12;
const MAX_TITLE_WORD_COUNT = 4;
const FUNCTION_WORD =
  /^(?:an?|and|any|as|at|by|for|from|in|not|of|on|or|the|this|to|under|upon|with|without)$/i;
const VERB =
  /(?<![\p{L}\p{N}_])(?:shall|will|may|must|is|are|waives?|disclaims?)(?![\p{L}\p{N}_])/iu;
const ATTACHMENT_KINDS = "schedule|exhibit|annex|appendix|attachment";
const ATTACHMENT = new RegExp(`^(?:${ATTACHMENT_KINDS})`, "i");
const LABEL_PATTERNS = [
  String.raw`${ignoreCase("article|section|clause")} \d{4}(?:\.\d{1,3})*`,
  ignoreCase(`article|section|clause|part|${ATTACHMENT_KINDS}`) +
    String.raw` (?:\d{1,3}(?:\.\d{1,3})*|[IVXL]{1,7}|[A-Z](?:-\d{1,2})?)`,
  String.raw`\d{1,3}(?:\.\d{1,3})+|(?:\d{1,3}|(?!0|19|20|\d\d00)\d{4})(?=\.)`,
];
const SECTION_NUMBER = new RegExp(
  `^(${LABEL_PATTERNS.join("|")})[.:]?(?:$| (?:[-–—|] |\\([\\p{L}\\p{N}_]\\) )?["“‘'\\[]?[A-Z])`,
  "u",
);

function ignoreCase(words) {
  return `(?:${words.replace(/[a-z]/g, (letter) => `[${letter}${letter.toUpperCase()}]`)})`;
}

function isHeadingText(text) {
  const words = text.match(/\S+/g) ?? [];
  return (
    words.length <= MAX_HEADING_WORD_COUNT &&
    !text.includes(" | ") &&
    !VERB.test(text) &&
    words.every((word) => !/^\p{Lowercase}/u.test(word) || FUNCTION_WORD.test(word))
  );
}

/** Return `rows` with `isHeading`, and with the last section number at or before each as `section`. */
export function assignSections(rows) {
  let [attachment, section, topLevelNumber, listItemNumber] = ["", "", 0, 0];
  let hasBodyStarted = false;
  return rows.map((row) => {
    const label = row.text.match(SECTION_NUMBER)?.[1] ?? "";
    const isHeading = isHeadingText(row.text);
    const number = parseInt(label, 10);
    const isListItem =
      /^\d+$/.test(label) &&
      !isHeading &&
      number !== topLevelNumber + 1 &&
      (number <= topLevelNumber || number === listItemNumber + 1);
    if (ATTACHMENT.test(label))
      [attachment, section, topLevelNumber] = [hasBodyStarted ? label : "", "", 0];
    else if (isListItem) listItemNumber = number;
    else if (!Number.isNaN(number))
      [section, topLevelNumber, listItemNumber] = [`§ ${label}`, number, 0];
    else if (label) [section, topLevelNumber] = [label, 0];
    hasBodyStarted ||= section !== "" && row.text.endsWith(".") && !isHeading;
    const wordCount = row.text.slice(label.length).match(/[A-Za-z][^ ]*/g)?.length ?? 0;
    return {
      ...row,
      isHeading: isHeading && wordCount <= MAX_TITLE_WORD_COUNT,
      section: [attachment, section].filter(Boolean).join(", "),
    };
  });
}
