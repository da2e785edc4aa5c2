// The searchable list of clauses or replies. It is paginated on screen and complete in print.

import { formatCategory, searchFindings } from "../findings.js";
import { createElement, createParagraph } from "./dom.js";
import { renderPrintedRow, renderRow } from "./rows.js";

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
    this.#findings = findings;
    this.#printedRows.replaceChildren(...findings.map(renderPrintedRow));
    this.#filters = [
      ["All rows", () => true],
      ["With a category", ({ category }) => category],
      ...labels.map((label) => [formatCategory(label), ({ category }) => category === label]),
    ];
    this.#filter.replaceChildren(...this.#filters.map(([title]) => new Option(title)));
    this.#showPage(0);
  }

  showMatches({ query = "", label = null }) {
    this.#search.value = query;
    this.#filter.selectedIndex = label
      ? this.#filters.findLastIndex(([title]) => title === formatCategory(label))
      : 0;
    this.#showPage(0);
    (label ? this.#filter : this.#search).focus();
    this.element.scrollIntoView();
  }

  // A button that became `disabled` would lose the keyboard focus.
  #createButton(text, offset) {
    const onclick = ({ target }) => {
      if (target.ariaDisabled !== "true") this.#showPage(this.#start + offset);
    };
    return createElement("button", { onclick }, text);
  }

  #showPage(start) {
    const [, isSelected] = this.#filters[this.#filter.selectedIndex];
    const matches = searchFindings(this.#findings.filter(isSelected), this.#search.value);
    const end = Math.min(start + PAGE_SIZE, matches.length);
    this.#start = start;
    this.#rows.replaceChildren(
      ...matches.slice(start, end).map((row) => renderRow(row, matches.length === 1)),
    );
    this.#position.textContent =
      matches.length > 0 ? `${start + 1} to ${end} of ${matches.length}` : "No match";
    this.#previous.ariaDisabled = String(start === 0);
    this.#next.ariaDisabled = String(end === matches.length);
  }
}
