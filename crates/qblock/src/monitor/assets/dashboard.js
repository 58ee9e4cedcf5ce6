// Fetches the monitor's data every few seconds and fills the page.

import { COPY_CLASSES, drawFillBars, drawTimeSeries, isRunning } from "./charts.js";
import {
  createElement,
  formatByteRate,
  formatBytes,
  formatDuration,
  formatNumber,
  formatPercentage,
} from "./elements.js";

const REFRESH_INTERVAL_MILLISECONDS = 3000;
const REQUEST_TIMEOUT_MILLISECONDS = 20000;
const LISTED_NODE_COUNT = 10;
const LISTED_MATCH_COUNT = 100;

const BYTE_AXIS = { format: formatByteRate, minScale: 2 ** 20, isBinary: true };
const COUNT_AXIS = { format: (value) => `${formatNumber(value)}/s`, minScale: 10 };
const CHARTS = [
  {
    title: "Latency, p99",
    format: formatDuration,
    minScale: 0.001,
    series: [
      { label: "Read", field: "read_p99_seconds", color: "teal" },
      { label: "Write", field: "write_p99_seconds", color: "blue" },
    ],
  },
  {
    title: "Throughput",
    ...BYTE_AXIS,
    series: [
      { label: "Read", field: "read_bytes", color: "teal" },
      { label: "Write", field: "written_bytes", color: "blue" },
    ],
  },
  {
    title: "Requests",
    ...COUNT_AXIS,
    series: [
      { label: "Read", field: "reads", color: "teal" },
      { label: "Write", field: "writes", color: "blue" },
    ],
  },
  {
    title: "Drops under pressure",
    ...COUNT_AXIS,
    series: [
      { label: "Surplus", field: "surplus_drops", color: "purple" },
      { label: "Cached", field: "cached_drops", color: "teal" },
    ],
  },
  {
    title: "Drops of unreferenced copies",
    ...COUNT_AXIS,
    series: [{ label: "Copies", field: "unreferenced_drops", color: "gray" }],
  },
  {
    title: "Data movement",
    ...BYTE_AXIS,
    series: [
      { label: "Relocation", field: "relocated_bytes", color: "purple" },
      { label: "Repair", field: "repaired_bytes", color: "degraded" },
    ],
  },
];

const main = document.querySelector("main");
const filterInput = document.getElementById("filter");
let latestData;

function setChildren(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

function sumField(nodes, field) {
  return nodes.filter(isRunning).reduce((sum, node) => sum + node[field], 0);
}

function computeFill(nodes) {
  return sumField(nodes, "required_bytes") / Math.max(sumField(nodes, "capacity_bytes"), 1);
}

function renderTable(id, header, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  setChildren(id, createRow("th", header), ...rows.map((row) => createRow("td", row)));
}

function renderHealth(label, severity, reasons, activities) {
  document.title = `qblock: ${label}`;
  document.getElementById("health").className = `badge ${severity}`;
  setChildren("health", label);
  setChildren(
    "notices",
    ...reasons.map((text) => createElement("li", { class: severity }, text)),
    ...activities.map((text) => createElement("li", { class: "blue" }, text)),
  );
}

function describeRepair({ repair_remaining_bytes, seconds_until_repaired }) {
  if (repair_remaining_bytes === 0) return ["None", "nothing to repair"];
  const progress =
    seconds_until_repaired === null
      ? "no repair in the last minute"
      : `restored in ${formatDuration(seconds_until_repaired)}`;
  return [formatBytes(repair_remaining_bytes), progress];
}

function describeGrowth({ health, seconds_until_full, growth_bytes_per_second }) {
  if (health === "full") return ["Full", "new blocks are refused"];
  if (seconds_until_full === null) return ["No growth", "in the last minute"];
  return [formatDuration(seconds_until_full), `at ${formatByteRate(growth_bytes_per_second)}`];
}

function describeHeadroom(status) {
  if (status.can_absorb_rack_loss) return ["One rack", "can be lost and replaced"];
  if (status.can_absorb_host_loss) return ["One host", "can be replaced, but no rack"];
  return ["None", "a lost host cannot be replaced"];
}

function renderTiles({ status }) {
  const { nodes, controllers } = status;
  const formatTotal = (field) => formatBytes(sumField(nodes, field));
  const reachableCount = controllers.filter((controller) => controller.is_reachable).length;
  const tiles = [
    [
      "Required copies",
      formatPercentage(computeFill(nodes)),
      `${formatTotal("required_bytes")} of ${formatTotal("capacity_bytes")}`,
    ],
    ["Time until full", ...describeGrowth(status)],
    ["Missing copies", ...describeRepair(status)],
    ["Headroom", ...describeHeadroom(status)],
    [
      "Running nodes",
      `${formatNumber(nodes.filter(isRunning).length)} / ${formatNumber(nodes.length)}`,
      reachableCount > 0 ? `controllers: ${reachableCount} / ${controllers.length}` : "no leader",
    ],
    ["Volumes", formatNumber(status.volume_count), `gateways: ${status.gateways.length}`],
  ];
  const createTile = ([label, value, detail]) =>
    createElement(
      "section",
      {},
      createElement("p", { class: "secondary" }, label),
      createElement("strong", {}, value),
      createElement("p", { class: "secondary" }, detail),
    );
  setChildren("tiles", ...tiles.map(createTile));
}

function createRackButton(name, nodes, settings, height) {
  const summary = nodes.some(isRunning) ? formatPercentage(computeFill(nodes)) : "down";
  const fill = createElement("span", { class: "secondary" }, summary);
  const caption = createElement("span", {}, createElement("b", {}, name), fill);
  const bars = drawFillBars(nodes, settings, { height, isVertical: true });
  const button = createElement("button", {}, caption, bars);
  button.addEventListener("click", () => {
    filterInput.value = name;
    renderNodes(latestData);
    filterInput.scrollIntoView({ behavior: "smooth" });
  });
  return button;
}

function renderRacks({ status, settings }) {
  const racks = [...Map.groupBy(status.nodes, (node) => node.rack)];
  racks.sort(([first], [second]) => first.localeCompare(second, "en", { numeric: true }));
  const width = Math.max(140, ...racks.map(([, nodes]) => 6 * nodes.length));
  const height = racks.length > 8 ? 56 : 96;
  document.getElementById("racks").style.setProperty("--rack-width", `${width}px`);
  setChildren("racks", ...racks.map((rack) => createRackButton(...rack, settings, height)));
  const marks = [settings.low_water, settings.high_water].map(formatPercentage).join(" and ");
  setChildren(
    "legend",
    ...COPY_CLASSES.map(({ label, color }) => createElement("span", { class: color }, label)),
    createElement("span", { class: "down" }, "Node down"),
    createElement("span", { class: "mark" }, `Water marks ${marks}`),
  );
}

// An exact name takes precedence, so that "rack-1" does not also select "rack-10".
function selectNodes(nodes, query) {
  const selectBy = (isMatch) =>
    nodes.filter((node) => [node.name, node.host, node.rack].some(isMatch));
  const exactMatches = selectBy((name) => name === query);
  if (exactMatches.length > 0) return exactMatches;
  return selectBy((name) => name.toLowerCase().includes(query.toLowerCase()));
}

function renderNodes({ status, settings }) {
  const query = filterInput.value.trim();
  const nodes = selectNodes(status.nodes, query);
  const limit = query ? LISTED_MATCH_COUNT : LISTED_NODE_COUNT;
  const isTruncated = nodes.length > limit;
  if (isTruncated) {
    const rankNode = (node) => (node.state === "up" ? computeFill([node]) : Number.MAX_VALUE);
    nodes.sort((first, second) => rankNode(second) - rankNode(first));
  }
  const createRow = (node) => [
    node.name,
    node.rack,
    createElement("span", { class: `state ${node.state}` }, node.state),
    isRunning(node) ? drawFillBars([node], settings, { height: 12 }) : "",
    isRunning(node) ? formatPercentage(computeFill([node])) : "",
    formatBytes(node.quota_bytes),
  ];
  const header = ["Node", "Rack", "State", "Copies by class", "Required", "Quota"];
  renderTable("nodes", header, nodes.slice(0, limit).map(createRow));
  const note = `${limit} of ${formatNumber(nodes.length)}: those that are not up, then the fullest.`;
  setChildren("node-note", isTruncated ? note : "");
}

function renderVolumes({ volumes }) {
  const rows = volumes.map((volume) => [
    createElement("span", { title: volume.name }, volume.name),
    formatByteRate(volume.growth_bytes_per_second),
    formatBytes(volume.exclusive_bytes + volume.snapshot_bytes),
    formatBytes(volume.size_bytes),
    formatNumber(volume.reads_per_second),
    formatNumber(volume.writes_per_second),
  ]);
  renderTable("volumes", ["Volume", "Growth", "Stored", "Size", "Reads/s", "Writes/s"], rows);
}

async function fetchData() {
  try {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS);
    return await (await fetch("data.json", { signal })).json();
  } catch (error) {
    return { error: `the monitor does not answer: ${error.message}` };
  }
}

async function refreshPage() {
  const data = await fetchData();
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLISECONDS);
  main.classList.toggle("stale", "error" in data);
  if ("error" in data) return renderHealth("no data", "unavailable", [data.error], []);
  latestData = data;
  const { health, reasons, activities } = data.status;
  renderHealth(health, health, reasons, activities);
  for (const render of [renderTiles, renderRacks, renderNodes, renderVolumes]) render(data);
  setChildren("charts", ...CHARTS.map((chart) => drawTimeSeries(data.history, chart)));
  setChildren("updated", `Updated ${new Date().toLocaleTimeString()}`);
  main.hidden = false;
}

filterInput.addEventListener("input", () => renderNodes(latestData));
refreshPage();
