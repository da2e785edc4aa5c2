// The searchable list of clauses or replies. It is paginated on screen and complete in print.

import { formatCategory, isRedacted } from "../findings.js";
import { compileQuery, searchFindings } from "../search.js";
import { createElement, createParagraph } from "./dom.js";
import { renderPrintedRow, renderRow } from "./rows.js";

export const REDACTED_FILTER = "Redacted clauses";
const PAGE_SIZE = 25;

export class RowList {
  #findings = [];
  #filters = [];
  #start = 0;
  #search = createElement("input", {
    type: "search",
    placeholder: "Text, category, clause 12 or § 3.4",
    ariaLabel: "Search by text, category, clause number or section",
    spellcheck: false,
    oninput: () => this.#showPage(0),
  });
  #filter = createElement("select", { ariaLabel: "Category", onchange: () => this.#showPage(0) });
  #rows = createElement("div", { className: "screen" });
  #printedRows = createElement("div", { className: "print" });
  #position = createElement("span", { role: "status" });
  #previous = this.#createButton("Previous", -PAGE_SIZE);
  #next = this.#createButton("Next", PAGE_SIZE);

  constructor(heading) {
    this.element = createElement(
      "section",
      {},
      createElement("header", {}, createElement("h2", {}, heading), this.#filter, this.#search),
      createParagraph(
        "Open a row to see its full text, its result and who checked it.",
        "note screen",
      ),
      this.#rows,
      this.#printedRows,
      createElement("nav", { className: "screen" }, this.#previous, this.#position, this.#next),
    );
  }

  setFindings(findings) {
    const labels = [...new Set(findings.map(({ category }) => category))].filter(Boolean).sort();
    const selectedFilter = this.#filter.value;
    this.#findings = findings;
    this.#printedRows.replaceChildren(...findings.map(renderPrintedRow));
    this.#filters = [
      ["All rows", () => true],
      ["With a category", ({ category }) => category],
      ...(findings.some(isRedacted) ? [[REDACTED_FILTER, isRedacted]] : []),
      ...labels.map((label) => [formatCategory(label), ({ category }) => category === label]),
    ];
    this.#filter.replaceChildren(...this.#filters.map(([title]) => new Option(title)));
    this.#selectFilter(selectedFilter);
  }

  /** Return a link to the rows that match `query` and the filter with the title `filter`. */
  createLink(text, { query = "", filter = null }) {
    const onclick = () => {
      this.#search.value = query;
      this.#selectFilter(filter);
      (filter ? this.#filter : this.#search).focus();
      this.element.scrollIntoView();
    };
    return createElement("button", { className: "link", onclick }, text);
  }

  #selectFilter(filter) {
    const index = this.#filters.findLastIndex(([title]) => title === filter);
    this.#filter.selectedIndex = Math.max(index, 0);
    this.#showPage(0);
  }

  // A button that became `disabled` would lose the keyboard focus.
  #createButton(text, offset) {
    const onclick = ({ target }) => {
      if (target.ariaDisabled === "true") return;
      this.#showPage(this.#start + offset);
      this.element.scrollIntoView();
    };
    return createElement("button", { onclick }, text);
  }

  #showPage(start) {
    const [, isSelected] = this.#filters[this.#filter.selectedIndex];
    const matches = searchFindings(this.#findings.filter(isSelected), this.#search.value);
    const end = Math.min(start + PAGE_SIZE, matches.length);
    const options = { pattern: compileQuery(this.#search.value), open: matches.length === 1 };
    this.#start = start;
    this.#rows.replaceChildren(...matches.slice(start, end).map((row) => renderRow(row, options)));
    this.#position.textContent =
      matches.length > 0 ? `${start + 1} to ${end} of ${matches.length}` : "No match";
    this.#previous.ariaDisabled = String(start === 0);
    this.#next.ariaDisabled = String(end === matches.length);
  }
}
