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

// Leaves equal content untouched, which preserves the focus, the text selection and an open menu.
export function setContent(id, ...children) {
  const element = getElement(id);
  const updated = fillElement(element.cloneNode(), {}, children);
  if (!element.isEqualNode(updated)) element.replaceChildren(...updated.childNodes);
}

// options is a list of [value, label]. Returns the selected value, or "" if there is no option.
export function setOptions(id, options) {
  const select = getElement(id);
  const selectedValue = select.value;
  setContent(id, options.map(([value, label]) => createElement("option", { value }, label)));
  select.selectedIndex = Math.max(0, options.findIndex(([value]) => value === selectedValue));
  return select.value;
}

export const createBadge = (style, text) => createElement("span", { class: `badge ${style}` }, text);
export const createNote = (text) => createElement("p", { class: "muted" }, text);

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
export function createTable(columns, rows) {
  const classes = Object.values(columns);
  const createRow = (tag, cells) =>
    createElement("tr", {}, cells.map((cell, index) => createElement(tag, { class: classes[index] }, cell)));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", Object.keys(columns))),
    createElement("tbody", {}, rows.map((cells) => createRow("td", cells))),
  );
}
