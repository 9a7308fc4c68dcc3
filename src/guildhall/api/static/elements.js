// DOM construction. Strings always become text nodes, never markup.

export const getElement = (id) => document.getElementById(id);

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// Updates the existing nodes, which preserves the focus, a click in progress and an open menu.
export function setContent(id, ...children) {
  updateChildren(getElement(id), createElement("div", {}, ...children));
}

function updateChildren(element, template) {
  const children = [...template.childNodes];
  while (element.childNodes.length > children.length) element.lastChild.remove();
  for (const [index, child] of children.entries()) {
    const existing = element.childNodes[index];
    if (existing === undefined) element.append(child);
    else if (existing.cloneNode().isEqualNode(child.cloneNode())) updateChildren(existing, child);
    else existing.replaceWith(child);
  }
}

export const createBadge = (style, text) => createElement("span", { class: `badge ${style}` }, text);
export const createNote = (...children) => createElement("p", { class: "muted" }, ...children);
export const createHeading = (text) => createElement("h3", {}, text);

export function createList(items) {
  return createElement("ul", {}, items.map((item) => createElement("li", {}, item)));
}

export function createMetric(label, value, detail) {
  return createElement(
    "div",
    {},
    createElement("dt", {}, label),
    createElement("dd", { class: "metric-value" }, value),
    createElement("dd", { class: "muted" }, detail),
  );
}

// columns maps each heading to the class of its cells.
export function createTable(columns, rows, footerRows = []) {
  const classes = Object.values(columns);
  const createRow = (tag, cells) =>
    createElement("tr", {}, cells.map((cell, index) => createElement(tag, { class: classes[index] }, cell)));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", Object.keys(columns))),
    createElement("tbody", {}, rows.map((cells) => createRow("td", cells))),
    createElement("tfoot", {}, footerRows.map((cells) => createRow("td", cells))),
  );
}
