// Strings enter the page only as text nodes. The Content Security Policy disables HTML sinks.

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

export function createParagraph(text, className = "") {
  return createElement("p", { className }, text);
}

export function createDefinitionList(valuesByTerm) {
  const children = Object.entries(valuesByTerm).flatMap(([term, value]) => [
    createElement("dt", {}, term),
    createElement("dd", {}, value),
  ]);
  return createElement("dl", {}, ...children);
}

/** Each of `rows` is an array of cells, and each cell an array of children. */
export function createTable(headings, rows) {
  const createRow = (tagName, cells) =>
    createElement("tr", {}, ...cells.map((children) => createElement(tagName, {}, ...children)));
  return createElement(
    "table",
    {},
    createElement(
      "thead",
      {},
      createRow(
        "th",
        headings.map((heading) => [heading]),
      ),
    ),
    createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells))),
  );
}

export function formatCount(count, singular, plural = `${singular}s`) {
  return `${count.toLocaleString("en")} ${count === 1 ? singular : plural}`;
}
