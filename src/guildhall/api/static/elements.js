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

// Updates the existing nodes, which preserves the focus, scroll offsets, a click in progress and an open menu.
export function setContent(id, ...children) {
  updateChildren(getElement(id), createElement("div", {}, ...children));
}

function updateChildren(element, template) {
  const existingNodes = indexChildren(element);
  const templateNodes = indexChildren(template);
  for (const [key, node] of existingNodes) if (!templateNodes.has(key)) node.remove();
  let nextNode = element.firstChild;
  for (const [key, templateNode] of templateNodes) {
    const node = existingNodes.get(key) ?? templateNode;
    if (node !== templateNode) updateNode(node, templateNode);
    // Moving a node removes its focus, so a node that is already in order stays.
    if (node === nextNode) nextNode = node.nextSibling;
    else element.insertBefore(node, nextNode);
  }
}

// A child is identified by its type, its data-key attribute, and its index among the siblings that share both.
function indexChildren(element) {
  const counts = new Map();
  const nodes = new Map();
  for (const node of element.childNodes) {
    const prefix = `${node.nodeName} ${node.dataset?.key ?? ""}`;
    counts.set(prefix, (counts.get(prefix) ?? 0) + 1);
    nodes.set(`${prefix} ${counts.get(prefix)}`, node);
  }
  return nodes;
}

function updateNode(node, template) {
  if (node.isEqualNode(template)) return;
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = template.data;
    return;
  }
  // The user owns the attribute open of a details element.
  for (const name of node.getAttributeNames()) {
    if (name !== "open" && !template.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of template.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  updateChildren(node, template);
}

// The API's messages enclose commands in backticks.
export function formatCommands(message) {
  return message.split("`").map((text, index) => (index % 2 ? createElement("code", {}, text) : text));
}

export const createBadge = (style, text) => createElement("span", { class: `badge ${style}` }, text);
export const createNote = (...children) => createElement("p", { class: "muted" }, ...children);
export const createHeading = (text) => createElement("h3", {}, text);

export function createButton(action, text, attributes = {}) {
  return createElement("button", { type: "button", "data-action": action, "data-key": action, ...attributes }, text);
}

export function createList(items) {
  return createElement(
    "ul",
    {},
    items.map((item) => createElement("li", {}, item)),
  );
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

// columns maps each heading to the class of its cells. totalRows stay visible above rows.
// A row takes the data-key of the first node in its first cell, so that it survives changes to the other rows.
export function createTable(columns, rows, totalRows = []) {
  const classes = Object.values(columns);
  const createRow = (tag, cells) => {
    const attributes = { "data-key": cells.flat()[0].dataset?.key ?? "" };
    const children = cells.map((cell, index) => createElement(tag, { class: classes[index] }, cell));
    return createElement("tr", attributes, children);
  };
  const createRows = (cellLists) => cellLists.map((cells) => createRow("td", cells));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", Object.keys(columns)), createRows(totalRows)),
    createElement("tbody", {}, createRows(rows)),
  );
}
