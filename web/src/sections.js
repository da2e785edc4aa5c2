// Headings and section references, as the HTML report derives them from a bundle's clauses.

import { removeGuessedSections } from "./citations.js";
import { isSuccessor, parseNumbers } from "./section-numbers.js";

const MAX_HEADING_WORD_COUNT = 12;
const MAX_TITLE_WORD_COUNT = 4;
const MAX_SKIPPED_SECTION_COUNT = 10;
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
  `^(${LABEL_PATTERNS.join("|").replaceAll("\\d", "\\p{Nd}")})[.:]?(?:$| (?:[-–—|] |\\([\\p{L}\\p{N}_]\\) )?["“‘'\\[]?[A-Z])`,
  "u",
);

const TITLE_START = ` (?:[-–—|] )?["“‘'\\[]?[A-Z]`;
const SIGNED_NUMBER = new RegExp(
  String.raw`^§ ?(\p{Nd}{1,4}[a-z]?(?:\.\p{Nd}{1,3})*)[.:]?(?:$|${TITLE_START})`,
  "u",
);
const BARE_NUMBER = new RegExp(String.raw`^(\p{Nd}{1,3})${TITLE_START}`, "u");
const LETTER_LABEL = new RegExp(String.raw`^([IVX]{2,7}|[A-Z])\.${TITLE_START}`, "u");
const POSSIBLE_REFERENCE = /^[A-Za-z]+ [0-9.]*[0-9] [A-Z]/;
const DIVISION = /^(?:(?:article|part) |§ [IVXL])/i;
const DATE = /^[0-9]+ (?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}[.,]? [0-9]{4}/i;
const PRECEDING_NUMERALS = { V: "IV", X: "IX" };

/** Python also matches the Turkish forms of "i", and the long "s". */
function ignoreCase(words) {
  const variants = { i: "İı", s: "ſ" };
  const formatClass = (letter) => `[${letter}${letter.toUpperCase()}${variants[letter] ?? ""}]`;
  return `(?:${words.replace(/[a-z]/g, formatClass)})`;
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

/** `_Outline` of venire.review.sections. */
class Outline {
  section = "";
  numbers = [];
  decimalNumbers = [];
  rejectedNumbers = [];
  topLevelNumber = 0;
  listItemNumber = 0;
  hasMarkedNumbers = false;
  hasRomanSections = false;
  statuteNumbers = [];
  hasSignedSections = false;
  hasBareSections = false;
  lastLetter = "";

  constructor(attachment, lastNumeral, adjacentLabels = new Set()) {
    Object.assign(this, { attachment, lastNumeral, adjacentLabels });
  }

  get isListed() {
    return this.adjacentLabels.size > 1 && !this.section;
  }

  isListContinuedBy(label) {
    const [kind] = this.attachment.toLowerCase().split(" ");
    return (
      !this.adjacentLabels.has(label.toLowerCase()) &&
      (this.isListed || (!this.section && label.toLowerCase().split(" ")[0] === kind))
    );
  }

  parseLabel(text) {
    const signedNumber = text.match(SIGNED_NUMBER)?.[1];
    if (signedNumber) return `§ ${signedNumber}`;
    const label = text.match(LETTER_LABEL)?.[1];
    if (!label) return text.match(SECTION_NUMBER)?.[1] ?? "";
    if (
      label.length > 1 ||
      (label === "I" && this.lastLetter !== "H") ||
      PRECEDING_NUMERALS[label] === this.lastNumeral
    ) {
      [this.lastNumeral, this.lastLetter] = [label, ""];
      return `§ ${label}`;
    }
    this.lastLetter = label;
    return "";
  }

  isContinuedBy(numbers) {
    const index = numbers.findIndex((number, index) => number !== this.numbers[index]);
    return (
      numbers[index] > (this.numbers[index] ?? -1) &&
      numbers[0] < this.numbers[0] + 2 &&
      numbers.some((number) => number > 1)
    );
  }

  isOutOfSequence(label, text, isHeading) {
    const numbers = parseNumbers(label);
    const isValueRow =
      text.includes(" | ") &&
      !/[.:;]$/.test(text) &&
      numbers[0] > this.numbers[0] + MAX_SKIPPED_SECTION_COUNT;
    const rejectedNumbers = isValueRow ? [] : this.rejectedNumbers;
    const predecessors = [this.numbers, this.decimalNumbers, rejectedNumbers];
    if (predecessors.some((item) => item.length > 0 && isSuccessor(numbers, item))) return false;
    if (!/^\p{Nd}/u.test(label)) {
      const division = DIVISION.exec(this.section);
      if (division && !label.toLowerCase().startsWith(division[0].toLowerCase())) return false;
      return this.numbers.length > 0 && POSSIBLE_REFERENCE.test(text) && !isHeading;
    }
    const [topLevelNumber = 1] = this.numbers;
    return (
      numbers.length > 1 &&
      (numbers[0] < topLevelNumber || numbers[0] > topLevelNumber + 1) &&
      !isSuccessor(numbers, []) &&
      (text.includes(" | ") || (this.numbers.length > 0 && numbers.at(-1) !== 1)) &&
      !(isHeading && text.endsWith("."))
    );
  }

  addLabel(label, text, isHeading) {
    const numbers = parseNumbers(label);
    const isInteger = /^\p{Nd}+$/u.test(label);
    const isRoman = /^§ [IVXL]+$/.test(label);
    const isCapitalizedHeading = isHeading && !/[a-z]/.test(text);
    if (this.isOutOfSequence(label, text, isHeading)) {
      [this.section, this.rejectedNumbers] = ["", numbers];
    } else if (label[0] === "§" && this.canBeStatute(numbers, isRoman)) {
      [this.section, this.statuteNumbers] = ["", numbers];
    } else if (isRoman && this.numbers.length && !(this.hasRomanSections || isCapitalizedHeading)) {
      this.section = "";
    } else if (label === "§ I" && this.topLevelNumber > 0 && !isHeading) {
      this.section = "";
    } else if (!/^\p{Nd}/u.test(label)) {
      [this.section, this.numbers, this.topLevelNumber] = [label, numbers, 0];
      this.hasMarkedNumbers = !/^part/i.test(label);
      this.hasRomanSections ||= isRoman;
      this.hasSignedSections ||= label[0] === "§" && !isRoman;
    } else if (
      isInteger &&
      !isHeading &&
      numbers[0] !== this.topLevelNumber + 1 &&
      (numbers[0] <= this.topLevelNumber || numbers[0] === this.listItemNumber + 1)
    ) {
      this.listItemNumber = numbers[0];
    } else {
      this.startSection(label);
      this.hasMarkedNumbers ||= isInteger;
    }
    if (this.numbers.length > 1) this.decimalNumbers = this.numbers;
  }

  canBeStatute(numbers, isRoman) {
    const [number] = numbers;
    if (this.topLevelNumber || isRoman || this.hasSignedSections || !this.numbers.length)
      return this.topLevelNumber > 0 && this.topLevelNumber < number - 1;
    if (isSuccessor(numbers, this.statuteNumbers)) return false;
    return this.numbers[0] < number - 1 && number !== 100 * this.numbers[0] + 1;
  }

  addBareNumber(label, text, hasBodyStarted) {
    const isSubsection = this.numbers.length > 1;
    const [number] = parseNumbers(label);
    const isNext = number === this.topLevelNumber + 1;
    const isListItem = this.listItemNumber > 0 && number === this.listItemNumber + 1;
    if (this.hasMarkedNumbers) {
      if (isNext && number > 1) this.section = "";
    } else if (
      text.split(" | ").length <= 2 &&
      ((number === 1 && !hasBodyStarted) || (isNext && !isListItem))
    ) {
      this.startSection(label);
      if (isSubsection && number > 1 && !this.hasBareSections) this.section = "";
      this.hasBareSections = true;
    } else {
      [this.section, this.listItemNumber] = ["", number];
    }
  }

  startSection(label) {
    [this.section, this.numbers] = [`§ ${label}`, parseNumbers(label)];
    [this.topLevelNumber, this.listItemNumber] = [this.numbers[0], 0];
  }
}

/** Return each text's bare number, or "". A 1 counts only if the numbering continues it. */
function findBareLabels(texts) {
  const labels = [];
  let isContinued = false;
  for (const text of [...texts].reverse()) {
    const label = DATE.test(text) ? "" : (text.match(BARE_NUMBER)?.[1] ?? "");
    labels.push(label !== "1" || isContinued ? label : "");
    if (label === "2" || text.match(SECTION_NUMBER)?.[1].startsWith("1.")) isContinued = true;
    else if (label === "1" && isHeadingText(text) && !/[0-9]/.test(text.slice(1)))
      isContinued = false;
  }
  return labels.reverse();
}

/**
 * Return `rows` with `isHeading`, and with the last section number at or before each as `section`,
 * which is empty if it is uncertain.
 */
export function assignSections(rows) {
  const results = [];
  let outline = new Outline("", "");
  let [previousOutline, attachmentIndex, hasBodyStarted] = [null, 0, false];
  let [titleIndex, maxAdjacentIndex] = [0, -1];
  const bareLabels = findBareLabels(rows.map((row) => row.text));
  for (const row of rows) {
    const index = results.length;
    const label = outline.parseLabel(row.text);
    const bareLabel = bareLabels[index];
    const isHeading = isHeadingText(row.text);
    if (ATTACHMENT.test(label)) {
      if (!previousOutline && hasBodyStarted && !outline.attachment)
        [previousOutline, attachmentIndex] = [outline, index];
      let labels = new Set();
      if (index <= maxAdjacentIndex && outline.isListContinuedBy(label)) {
        labels = outline.adjacentLabels;
        for (const result of results.slice(titleIndex)) result.attachment = result.section = "";
      }
      labels.add(label.toLowerCase());
      outline = new Outline(hasBodyStarted ? label : "", outline.lastNumeral, labels);
      [titleIndex, maxAdjacentIndex] = [index, index + 1];
    } else if (label || bareLabel) {
      if (previousOutline && (label || !previousOutline.hasMarkedNumbers)) {
        if (previousOutline.isContinuedBy(parseNumbers(label || bareLabel))) {
          outline = Object.assign(previousOutline, { lastNumeral: outline.lastNumeral });
          for (const result of results.slice(attachmentIndex))
            result.attachment = result.section = "";
        }
        previousOutline = null;
      }
      if (label) outline.addLabel(label, row.text, isHeading);
      else outline.addBareNumber(bareLabel, row.text, hasBodyStarted);
    }
    hasBodyStarted ||= outline.section !== "" && row.text.endsWith(".") && !isHeading;
    if (index === titleIndex + 1 && index === maxAdjacentIndex && isHeading) maxAdjacentIndex++;
    const { attachment = "", section = "" } = outline.isListed ? {} : outline;
    const title = row.text.slice(row.text.match(SECTION_NUMBER)?.[1].length);
    const wordCount = title.match(/[A-Za-z][^ ]*/g)?.length ?? 0;
    results.push({
      ...row,
      isHeading: isHeading && wordCount <= MAX_TITLE_WORD_COUNT,
      attachment,
      section,
    });
  }
  removeGuessedSections(results);
  return results.map(({ attachment, section, ...row }) => ({
    ...row,
    section: [attachment, section].filter(Boolean).join(", "),
  }));
}
