// `remove_guessed_sections` of venire.review.citations.

import { isSuccessor, parseNumbers } from "./section-numbers.js";

const POSSIBLE_LABEL =
  /^[0-9]{1,4}(?:\.[0-9]{1,3})*(?=[.)]|(?<=\.[0-9]) )|(?<= )(?:[0-9]{1,4}(?:\.[0-9]{1,3})+[.:]?|[0-9]{1,4}[.)]|[IVXL]{1,7}\.?)(?=$| [A-Z])/g;

/** Compare as Python compares tuples. */
function compareNumbers(first, second) {
  const index = first.findIndex((number, index) => number !== second[index]);
  return index < 0 ? first.length - second.length : first[index] - (second[index] ?? -1);
}

/** Empty the `section` of each row, an `{attachment, section, text}`, where it is a guess. */
export function removeGuessedSections(rows) {
  const sections = [];
  for (const row of rows.filter(({ section }) => section)) {
    const { attachment, section: label } = row;
    if (sections.at(-1)?.label !== label || sections.at(-1).attachment !== attachment) {
      const keyword = label.split(" ")[0].toLowerCase();
      sections.push({ attachment, label, keyword, numbers: parseNumbers(label), rows: [] });
    }
    sections.at(-1).rows.push(row);
  }
  const predecessors = new Map();
  for (const [index, section] of sections.entries()) {
    const [{ keyword, numbers }, following] = [section, sections[index + 1]];
    let guessedRows = section.rows;
    if (
      predecessors.size === 0 ||
      numbers.length === 0 ||
      [[], ...predecessors.values()].some((item) => isSuccessor(numbers, item)) ||
      (following && isSuccessor(following.numbers, numbers))
    ) {
      predecessors.set(`${keyword} ${numbers.length}`, numbers);
      const missed = findMissedLabel(section, following);
      predecessors.set("missed", missed.numbers);
      guessedRows = missed.rows;
    }
    for (const row of guessedRows) row.section = "";
  }
}

function findMissedLabel(section, following) {
  const isRoman = / [IVXL]+$/.test(section.label);
  const isContinued =
    following && (following.keyword === section.keyword || section.numbers.length > 1);
  const nextNumbers = isContinued ? following.numbers : [];
  let missedNumbers = [];
  for (const [position, { text }] of section.rows.entries()) {
    for (const { 0: label, index } of text.matchAll(POSSIBLE_LABEL)) {
      const numbers = parseNumbers(label.replace(/[.:)]$/, ""));
      if (
        (isRoman || /^[0-9]/.test(label)) &&
        isSuccessor(numbers, section.numbers) &&
        !(following && compareNumbers(following.numbers, numbers) === 0 && numbers.length > 1) &&
        !(
          compareNumbers(section.numbers, nextNumbers) < 0 &&
          compareNumbers(nextNumbers, numbers) <= 0
        )
      ) {
        if (compareNumbers(numbers.slice(0, -1), section.numbers) !== 0) {
          const start = position + (index + label.length === text.length);
          return { numbers, rows: section.rows.slice(start) };
        }
        missedNumbers = numbers;
      }
    }
  }
  return { numbers: missedNumbers, rows: [] };
}
