// Fill bars and time series, drawn as SVG.

import { createElement, createSvgElement } from "./elements.js";

export const COPY_CLASSES = [
  { label: "Required", field: "required_bytes", color: "blue" },
  { label: "Surplus", field: "surplus_bytes", color: "purple" },
  { label: "Cached", field: "cached_bytes", color: "teal" },
  { label: "Unreferenced", field: "unreferenced_bytes", color: "gray" },
];

const PLOT = { left: 70, right: 420, top: 8, bottom: 104, height: 122 };
const MIN_TIME_SPAN_SECONDS = 60;
// A line is interrupted where the monitor has no sample for this long.
const MAX_GAP_SECONDS = 30;

export function isRunning(node) {
  return !["down", "dead", "removed"].includes(node.state);
}

// Draws one bar along x, from 0 to 1, in row `index`.
function drawNodeBar(node, index, thickness) {
  const drawSegment = (color, x, width) =>
    createSvgElement("rect", { class: color, x, width, y: index, height: thickness });
  const bar = createSvgElement("g", {}, createSvgElement("title", {}, node.name));
  bar.append(drawSegment(isRunning(node) ? "track" : "down", 0, 1));
  let start = 0;
  for (const { field, color } of isRunning(node) ? COPY_CLASSES : []) {
    const fraction = node[field] / Math.max(node.capacity_bytes, 1);
    if (fraction > 0) bar.append(drawSegment(color, start, fraction));
    start += fraction;
  }
  return bar;
}

// Draws each node's copies by class, and the two water marks across all of them.
export function drawFillBars(nodes, settings, { height, isVertical }) {
  const bars = nodes.map((node, index) => drawNodeBar(node, index, nodes.length > 1 ? 0.82 : 1));
  const marks = [settings.low_water, settings.high_water].map((x) =>
    createSvgElement("line", { class: "mark", x1: x, x2: x, y1: 0, y2: nodes.length }),
  );
  const viewBox = isVertical ? `0 -1 ${nodes.length} 1` : `0 0 1 ${nodes.length}`;
  const transform = `rotate(${isVertical ? -90 : 0})`;
  const content = createSvgElement("g", { transform }, ...bars, ...marks);
  return createSvgElement("svg", { viewBox, height, preserveAspectRatio: "none" }, content);
}

function roundUpScale(value, isBinary) {
  if (isBinary) return 2 ** Math.ceil(Math.log2(value));
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 6, 10].map((factor) => factor * magnitude).find((scale) => scale >= value);
}

function traceLine(history, field, getX, getY) {
  let previousTime = -Infinity;
  const commands = history.map(({ unix_seconds: time, [field]: value }) => {
    const isConnected = time - previousTime <= MAX_GAP_SECONDS;
    previousTime = value === null ? -Infinity : time;
    if (value === null) return "";
    const position = `${getX(time).toFixed(1)} ${getY(value).toFixed(1)}`;
    return isConnected ? `L${position}` : `M${position}h0`;
  });
  return commands.join("");
}

export function drawTimeSeries(history, { title, series, format, minScale, isBinary }) {
  const endTime = history.at(-1)?.unix_seconds ?? Date.now() / 1000;
  const startTime = Math.min(history[0]?.unix_seconds ?? endTime, endTime - MIN_TIME_SPAN_SECONDS);
  const values = series.flatMap(({ field }) => history.map((point) => point[field] ?? 0));
  const scale = roundUpScale(Math.max(minScale, ...values), isBinary);
  const { left, right, top, bottom, height } = PLOT;
  const getX = (time) => left + ((right - left) * (time - startTime)) / (endTime - startTime);
  const getY = (value) => bottom - ((bottom - top) * value) / scale;
  const drawLabel = (x, y, anchor, text) =>
    createSvgElement("text", { x, y, "text-anchor": anchor }, text);

  const plot = createSvgElement("svg", { viewBox: `0 0 ${right + 2} ${height}` });
  for (const value of [0, scale / 2, scale]) {
    const y = getY(value);
    plot.append(createSvgElement("line", { class: "grid", x1: left, x2: right, y1: y, y2: y }));
    plot.append(drawLabel(left - 6, y + 4, "end", format(value)));
  }
  for (const [time, anchor] of [[startTime, "start"], [endTime, "end"]]) {
    const text = new Date(time * 1000).toLocaleTimeString();
    plot.append(drawLabel(getX(time), height - 2, anchor, text));
  }
  const legend = createElement("div", { class: "legend" });
  for (const { label, field, color } of series) {
    const d = traceLine(history, field, getX, getY);
    plot.append(createSvgElement("path", { class: color, d }));
    const latest = history.at(-1)?.[field] ?? null;
    const text = `${label} ${latest === null ? "unknown" : format(latest)}`;
    legend.append(createElement("span", { class: color }, text));
  }
  const heading = createElement("div", { class: "heading" }, createElement("h2", {}, title), legend);
  return createElement("section", {}, heading, plot);
}
