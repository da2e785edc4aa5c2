// The search among the rows that `assignCategories` returns.

import { describeFinding } from "./findings.js";

// A keyboard has the first character of each group, and a word processor substitutes the others.
const CHARACTER_GROUPS = ["'‘’ʼ′", '"“”„″', "-‐‑‒–—−"];
const NUMBER_QUERY = /^(clause|section|§)?\s*(\d+(?:\.\d+)*)\.?$/;

/** Return a pattern with one group, which ignores case, spacing and the style of punctuation. */
export function compileQuery(query) {
  const compileCharacter = (character) => {
    const group = CHARACTER_GROUPS.find((characters) => characters.includes(character));
    if (group) return `[${group}]`;
    return character === " " ? String.raw`\s+` : `\\u{${character.codePointAt(0).toString(16)}}`;
  };
  const term = query.trim().replace(/\s+/g, " ");
  const sources = ["NFC", "NFD"].map((form) =>
    Array.from(term.normalize(form), compileCharacter).join(""),
  );
  return term ? new RegExp(`(${sources.join("|")})`, "iu") : null;
}

/** Return the findings whose text, placeholder, result, number or section matches `query`. */
export function searchFindings(findings, query) {
  const pattern = compileQuery(query);
  if (!pattern) return findings;
  const [, keyword, number] = query.trim().toLowerCase().match(NUMBER_QUERY) ?? [];
  const hasNumber = ({ index }) => String(index + 1) === number;
  const isInSection = ({ section }) =>
    Boolean(number && section) && `${section.split(" ").at(-1)}.`.startsWith(`${number}.`);
  if (keyword)
    return findings.filter(keyword === "clause" && !number.includes(".") ? hasNumber : isInSection);
  return findings.filter((finding) => {
    const { text, submittedText, section, category, isCandidate, output } = finding;
    const fields = [
      text,
      // Without the bracket, "amount" would match every clause with an [AMOUNT].
      query.includes("[") && submittedText,
      !number && section,
      !number && finding.guessReasons && describeFinding(finding),
      ...(!number && (category || isCandidate) ? [output.label, describeFinding(finding)] : []),
    ];
    return (
      hasNumber(finding) ||
      isInSection(finding) ||
      fields.some((field) => field && pattern.test(field))
    );
  });
}
