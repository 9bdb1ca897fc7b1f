// SVG charts with one category on the x axis for each value.

import { createSvgElement } from "./elements.js";

const WIDTH = 420;
const HEIGHT = 190;
const PLOT = { left: 50, right: WIDTH - 6, top: 10, bottom: HEIGHT - 22 };
const MAX_LABEL_COUNT = 8;

export function createLinearAxis(minimum, maximum) {
  const magnitude = 10 ** Math.floor(Math.log10((maximum - minimum) / 4));
  const getStart = (step) => Math.floor(minimum / step) * step;
  const steps = [1, 2, 2.5, 5, 10, 20].map((factor) => factor * magnitude);
  const step = steps.find((candidate) => getStart(candidate) + 4 * candidate >= maximum);
  return {
    ticks: [0, 1, 2, 3, 4].map((index) => getStart(step) + index * step),
    getShare: (value) => (value - getStart(step)) / (4 * step),
    formatTick: (value) => `${Number(value.toPrecision(4))}`,
  };
}

export function createLogarithmicAxis(minimum, maximum) {
  const top = Math.ceil(Math.log10(maximum));
  const step = Math.ceil((top - Math.log10(minimum)) / 4);
  return {
    ticks: [0, 1, 2, 3, 4].map((index) => 10 ** (top - index * step)),
    getShare: (value) => Math.max(0, 1 - (top - Math.log10(Math.max(value, Number.MIN_VALUE))) / (4 * step)),
    formatTick: (value) => value.toExponential(0),
  };
}

const getX = (index, count) => PLOT.left + ((index + 0.5) / count) * (PLOT.right - PLOT.left);
const getY = (axis, value) => PLOT.bottom - axis.getShare(value) * (PLOT.bottom - PLOT.top);

function createRule(y, className) {
  return createSvgElement("line", { class: className, x1: PLOT.left, x2: PLOT.right, y1: y, y2: y });
}

function createLabel(x, y, anchor, text) {
  return createSvgElement("text", { x, y, "text-anchor": anchor }, text);
}

// `limit` is an optional { value, label }, drawn as a dashed line if it is within the axis.
function createChart({ title, labels, axis, limit }, marks) {
  const stride = Math.ceil(labels.length / MAX_LABEL_COUNT);
  const hasLimit = limit !== undefined && axis.getShare(limit.value) <= 1;
  return createSvgElement(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title },
    axis.ticks.map((tick) => createRule(getY(axis, tick), "grid")),
    axis.ticks.map((tick) => createLabel(PLOT.left - 6, getY(axis, tick) + 4, "end", axis.formatTick(tick))),
    labels.map(
      (label, index) => index % stride === 0 && createLabel(getX(index, labels.length), HEIGHT - 5, "middle", label),
    ),
    hasLimit && createRule(getY(axis, limit.value), "limit"),
    hasLimit && createLabel(PLOT.left + 4, getY(axis, limit.value) - 4, "start", limit.label),
    marks,
  );
}

// Each series is { color, values, titles, hasLine }; a null value has no point.
export function createLineChart(options, seriesList) {
  const lines = seriesList.map(({ color, values, titles = [], hasLine = true }) => {
    const points = values.flatMap((value, index) =>
      value == null ? [] : [{ index, cx: getX(index, values.length), cy: getY(options.axis, value) }],
    );
    const createPoint = ({ index, cx, cy }) => {
      const title = createSvgElement("title", {}, titles[index] ?? values[index].toPrecision(3));
      return createSvgElement("circle", { cx, cy, r: 3.5 }, title);
    };
    const line = createSvgElement("polyline", { points: points.map(({ cx, cy }) => `${cx},${cy}`).join(" ") });
    return createSvgElement("g", { class: color }, hasLine && line, points.map(createPoint));
  });
  return createChart(options, lines);
}

// Each bar is { color, value, title }.
export function createBarChart(options, bars) {
  const width = Math.min(28, (0.7 * (PLOT.right - PLOT.left)) / bars.length);
  const rectangles = bars.map(({ color, value, title }, index) => {
    const y = getY(options.axis, value);
    const x = getX(index, bars.length) - width / 2;
    const attributes = { class: color, x, y, width, height: Math.max(0, PLOT.bottom - y), rx: 2 };
    return createSvgElement("rect", attributes, createSvgElement("title", {}, title));
  });
  return createChart(options, rectangles);
}
