// DOM builders. A string child always becomes a text node, so names from users' data cannot become markup.

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter((child) => child != null && child !== false));
  return element;
}

export function createElement(tag, attributes, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function createText(className, ...children) {
  return createElement("p", { class: className }, ...children);
}

export function createBadge(text, color) {
  return createElement("span", { class: `badge ${color}` }, text);
}

export function createMeter(share, color, label) {
  const percent = 100 * Math.min(1, Math.max(0, share));
  const bar = createElement("div", {});
  bar.style.width = `${percent}%`;
  const attributes = { class: `meter ${color}`, role: "meter", "aria-label": label, "aria-valuenow": percent };
  return createElement("div", attributes, bar);
}

// Each column is [heading, getCell, className].
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) return createText("muted", emptyText);
  const headings = columns.map(([heading, , className = ""]) => createElement("th", { class: className }, heading));
  const createCells = (row) =>
    columns.map(([, getCell, className = ""]) => createElement("td", { class: className }, getCell(row)));
  const head = createElement("thead", {}, createElement("tr", {}, headings));
  const body = createElement(
    "tbody",
    {},
    rows.map((row) => createElement("tr", {}, createCells(row))),
  );
  return createElement("div", { class: "table" }, createElement("table", {}, head, body));
}
