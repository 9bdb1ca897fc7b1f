// DOM builders. A string child always becomes a text node, so names from users' data cannot become markup.

import { getLimit, isLimitRaised } from "./limits.js";

const STATE_COLORS = {
  good: ["published", "candidate", "ready", "connected", "answered", "passed"],
  primary: ["running", "working", "listing", "leader"],
  warning: ["delayed", "slow", "not ready", "revert", "override", "degraded", "paused", "suspended"],
  bad: ["rejected", "failed the gate", "failed", "unreachable", "silent", "unresponsive", "disconnected", "down", "stale"],
};

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false && child !== ""));
  return element;
}

export function createElement(tag, attributes, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export const createText = (className, ...children) => createElement("p", { class: className }, children);
export const createSpan = (className, ...children) => createElement("span", { class: className }, children);
export const createRow = (...children) => createElement("div", { class: "row" }, children);

export function getStateColor(state) {
  return Object.keys(STATE_COLORS).find((color) => STATE_COLORS[color].includes(state)) ?? "muted";
}

export function createBadge(text, color = getStateColor(text)) {
  return createSpan(`badge ${color}`, text);
}

// The gate does not reject a candidate, so its state does not show the verdict.
export const hasFailedGate = ({ state, gate }) => state === "candidate" && gate?.violations.length > 0;
export const describeRetrainState = (retrain) =>
  retrain.is_cancelled ? "cancelled" : hasFailedGate(retrain) ? "failed the gate" : retrain.state;

// `parameters` are `model` and, to leave the newest retrain, `retrain`.
export function createLink(parameters, text) {
  return createElement("a", { href: `#${new URLSearchParams(parameters)}` }, text);
}

export function createBar(share, attributes = {}) {
  const bar = createElement("div", attributes);
  bar.style.width = `${100 * share}%`;
  return bar;
}

export function createMeter(share, color, label) {
  const boundedShare = Math.min(1, Math.max(0, share));
  const value = Math.floor(100 * boundedShare);
  const attributes = { class: `meter ${color}`, role: "meter", "aria-label": label, "aria-valuenow": value };
  return createElement("div", attributes, createBar(boundedShare));
}

// Returns the visible items of the list `listName`, and its button or false. `describeHidden` receives the others.
export function limitItems(listName, items, describeHidden = () => "") {
  const hasMore = items.length > getLimit(listName);
  const attributes = { class: "more", type: "button", "data-list": listName, "data-action": hasMore ? "more" : "fewer" };
  const text = hasMore ? `Show more${describeHidden(items.slice(getLimit(listName)))}` : "Show fewer";
  const button = createElement("button", attributes, text);
  return [items.slice(0, getLimit(listName)), (hasMore || isLimitRaised(listName)) && button];
}

// Each column is [heading, getCell, className]. `getKey` identifies a row across refreshes.
export function createTable(listName, columns, rows, { getKey, selectedKey, emptyText }) {
  if (rows.length === 0) return emptyText && createText("muted", emptyText);
  const headings = columns.map(([heading, , className = ""]) => createElement("th", { class: className }, heading));
  const createTableRow = (row) =>
    createElement(
      "tr",
      { "data-key": getKey(row), class: getKey(row) === selectedKey ? "selected" : "" },
      columns.map(([, getCell, className = ""]) =>
        createElement("td", { class: className }, createElement("div", {}, getCell(row))),
      ),
    );
  const [visibleRows, button] = limitItems(listName, rows);
  const head = createElement("thead", {}, createElement("tr", {}, headings));
  const table = createElement("table", {}, head, createElement("tbody", {}, visibleRows.map(createTableRow)));
  return [createElement("div", { class: "table", "data-key": listName }, table), button];
}
