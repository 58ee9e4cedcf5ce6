// Fetches the monitor's data every few seconds and fills the page.

import { COPY_CLASSES, drawFillBars, drawTimeSeries, isRunning } from "./charts.js";
import {
  createElement,
  formatByteRate,
  formatBytes,
  formatDuration,
  formatNumber,
  formatPercentage,
  updateChildren,
} from "./elements.js";

const REFRESH_INTERVAL_MILLISECONDS = 3000;
const REQUEST_TIMEOUT_MILLISECONDS = 20000;
const MAX_AGE_MILLISECONDS = 20000;
const COPY_COUNT = 3;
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
let latestNotice;

function setChildren(id, ...children) {
  updateChildren(document.getElementById(id), children);
}

function sumField(nodes, field) {
  return nodes.filter(isRunning).reduce((sum, node) => sum + node[field], 0);
}

function computeFill(nodes) {
  return sumField(nodes, "required_bytes") / Math.max(sumField(nodes, "capacity_bytes"), 1);
}

function renderTable(id, header, rows) {
  // Rows change their order, which would replace the text that the user is about to copy.
  const table = document.getElementById(id);
  const selection = getSelection();
  const hasSelection = !selection.isCollapsed && table.contains(selection.anchorNode);
  table.classList.toggle("paused", hasSelection);
  if (hasSelection) return;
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

function describeFreeSpace({ free_bytes, usable_bytes }) {
  if (free_bytes === null) return ["Unknown", "some nodes have not reported"];
  return [formatBytes(free_bytes), `of ${formatBytes(usable_bytes)} usable, with three copies`];
}

function describeStoredData({ stored_bytes, usable_bytes, missing_member_count }) {
  if (stored_bytes === null) return ["Unknown", "no node reports"];
  const size = formatBytes(stored_bytes);
  if (missing_member_count > 0) return [`About ${size}`, "estimated from the running nodes"];
  return [size, usable_bytes ? `${formatPercentage(stored_bytes / usable_bytes)} of usable` : ""];
}

function describeRepair(status) {
  const { repair_remaining_bytes, seconds_until_repaired, missing_member_count } = status;
  if (status.stored_bytes === null) return ["Unknown", "no node reports"];
  if (repair_remaining_bytes + missing_member_count === 0) return ["None", "nothing to repair"];
  const size = `About ${formatBytes(repair_remaining_bytes)}`;
  if (status.rate_window_seconds === null) return [size, "progress unknown"];
  if (seconds_until_repaired === null) return [size, "stalled, no repair in the last 10 s"];
  return [size, `restored in ${formatDuration(seconds_until_repaired)}`];
}

function describeLeaderFault({ is_leader_refusing }) {
  return is_leader_refusing ? "leader not ready" : "no leader";
}

function describeGrowth(status) {
  const { health, seconds_until_full, growth_bytes_per_second, rate_window_seconds } = status;
  if (health === "full") return ["Full", "new blocks are refused"];
  if (status.controller_error) return ["Unknown", `controllers: ${describeLeaderFault(status)}`];
  if (rate_window_seconds === null) return ["Unknown", "not measured yet"];
  if (growth_bytes_per_second === 0) return ["No growth", `in the last ${formatDuration(rate_window_seconds)}`];
  const time = seconds_until_full === null ? "Unknown" : formatDuration(seconds_until_full);
  return [time, `at ${formatByteRate(growth_bytes_per_second / COPY_COUNT)}, averaged over up to a minute`];
}

function describeHeadroom(status) {
  if (status.missing_member_count > 0) return ["None", "until every group has three members"];
  if (status.can_absorb_rack_loss) return ["One rack", "can be lost and replaced"];
  if (status.can_absorb_host_loss) return ["One host", "can be replaced, but no rack"];
  return ["None", "a lost host cannot be replaced"];
}

function renderTiles({ status }) {
  const { nodes, controllers, gateways, down_gateways, unreported_gateways, controller_error } = status;
  const formatShare = (count, total) => `${formatNumber(count)} / ${formatNumber(total)}`;
  const reachableCount = controllers.filter((controller) => controller.is_reachable).length;
  const unknownCount = unreported_gateways.length;
  const [controllerShare, gatewayShare] = controller_error
    ? [describeLeaderFault(status), "unknown"]
    : [
        formatShare(reachableCount, controllers.length),
        formatShare(gateways.length, gateways.length + down_gateways.length + unknownCount) +
          (unknownCount > 0 ? `, ${formatNumber(unknownCount)} unknown` : ""),
      ];
  const nodeShare = formatShare(nodes.filter(isRunning).length, nodes.length);
  const tiles = [
    ["Free space", ...describeFreeSpace(status)],
    ["Stored data", ...describeStoredData(status)],
    ["Time until full", ...describeGrowth(status)],
    ["Missing copies", ...describeRepair(status)],
    ["Headroom", ...describeHeadroom(status)],
    ["Running nodes", nodeShare, `controllers: ${controllerShare}`],
    ["Volumes", formatNumber(status.volume_count), `gateways: ${gatewayShare}`],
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
  return createElement("button", { value: name }, caption, bars);
}

function selectRack(event) {
  const button = event.target.closest("button");
  if (!button) return;
  filterInput.value = button.value;
  renderNodes(latestData);
  filterInput.scrollIntoView({ behavior: "smooth" });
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
  const sizeFields = [...COPY_CLASSES, { label: "Capacity", field: "capacity_bytes" }];
  const createRow = (node) => [
    node.name,
    node.host,
    node.rack,
    createElement("span", { class: `state ${node.state}` }, node.state),
    isRunning(node) ? drawFillBars([node], settings, { height: 12 }) : "",
    isRunning(node) ? formatPercentage(computeFill([node])) : "unknown",
    ...sizeFields.map(({ field }) => formatBytes(isRunning(node) ? node[field] : null)),
    formatBytes(node.quota_bytes),
  ];
  const sizeLabels = sizeFields.map(({ label }) => label);
  const header = ["Node", "Host", "Rack", "State", "Copies", "Fill", ...sizeLabels, "Quota"];
  renderTable("nodes", header, nodes.slice(0, limit).map(createRow));
  const note = `${limit} of ${formatNumber(nodes.length)}: those that are not up, then the fullest.`;
  const emptyNote = query && nodes.length === 0 ? "No node, host or rack matches the filter." : "";
  setChildren("node-note", isTruncated ? note : emptyNote);
}

function renderPools({ status, pool_names }) {
  const unknownRows = pool_names.map((name) => [name, ...Array(4).fill("unknown")]);
  const createState = ({ is_full, used_bytes }) => {
    if (!is_full && used_bytes === null) return "unknown";
    const state = is_full ? "full" : "ok";
    return createElement("span", { class: `state ${state}` }, state);
  };
  const knownRows = status.pools.map((pool) => [
    pool.name,
    createState(pool),
    formatBytes(pool.used_bytes),
    pool.quota_bytes === null ? "none" : formatBytes(pool.quota_bytes),
    formatNumber(pool.volume_count),
  ]);
  const rows = status.controller_error ? unknownRows : knownRows;
  document.getElementById("pool-section").hidden = rows.length === 0;
  renderTable("pools", ["Pool", "State", "Stored", "Quota", "Volumes"], rows);
}

function renderProtection({ status }) {
  const createRow = (task, pool, fault, periodSeconds, ageSeconds) => [
    task,
    pool,
    createElement("span", { class: `state ${fault ? "degraded" : "ok"}` }, fault || "ok"),
    formatDuration(periodSeconds),
    ageSeconds === null ? "none yet" : formatDuration(Math.max(ageSeconds, 1)),
  ];
  const schedules = status.schedules.map((schedule) => {
    const fault = schedule.pause_reason ? "paused" : schedule.overdue_volume_count > 0 && "overdue";
    const { name, pool, period_seconds, snapshot_age_seconds } = schedule;
    return createRow(`Schedule ${name}`, pool, fault, period_seconds, snapshot_age_seconds);
  });
  const mirrors = status.mirrors.map((mirror) => {
    const fault = mirror.is_overdue ? "overdue" : mirror.error && "failed";
    const ageSeconds = mirror.last_cycle_unix_seconds === null ? null : mirror.lag_seconds;
    return createRow("Mirror", mirror.pool, fault, mirror.interval_seconds, ageSeconds);
  });
  const rows = [...schedules, ...mirrors];
  const { trash_bytes, trash_volume_count } = status;
  document.getElementById("protection-section").hidden = rows.length + trash_volume_count === 0;
  renderTable("protection", ["Task", "Pool", "State", "Every", "Age of last snapshot or cycle"], rows);
  const note = `Trash: ${formatBytes(trash_bytes)} in ${formatNumber(trash_volume_count)} volume(s).`;
  setChildren("trash-note", trash_volume_count > 0 ? note : "");
}

function describeVolumeTable({ volumes, status, unreachable_node_count, unmeasured_group_count, is_usage_measured }) {
  if (unreachable_node_count === null) return "Not measured yet.";
  if (!is_usage_measured) return "Unknown, because no node answered.";
  const count = `${volumes.length} of ${formatNumber(status.volume_count)} volumes`;
  const effect = unmeasured_group_count > 0 ? "too low" : "estimates";
  const omission = ` The figures are ${effect}, because ${unreachable_node_count} of the nodes did not answer.`;
  return `${count}, by growth, then requests, then size.${unreachable_node_count > 0 ? omission : ""}`;
}

function renderVolumes(data) {
  const rows = (data.is_usage_measured ? data.volumes : []).map((volume) => [
    volume.name,
    formatByteRate(volume.growth_bytes_per_second),
    formatBytes(volume.exclusive_bytes),
    formatBytes(volume.snapshot_bytes),
    formatBytes(volume.size_bytes),
    formatNumber(volume.reads_per_second),
    formatNumber(volume.writes_per_second),
    formatByteRate(volume.read_bytes_per_second),
    formatByteRate(volume.written_bytes_per_second),
    ...[volume.latency_seconds, volume.queued_seconds].map((time) => (time === null ? "" : formatDuration(time))),
  ]);
  const loadLabels = ["Reads/s", "Writes/s", "Read", "Written", "Latency", "Queued"];
  renderTable("volumes", ["Volume", "Growth", "Exclusive", "Snapshots", "Size", ...loadLabels], rows);
  setChildren("volume-note", describeVolumeTable(data));
}

// Returns the data, or the `notice` that explains its absence.
async function fetchData() {
  try {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS);
    const data = await (await fetch("data.json", { signal })).json();
    if (data.is_starting) return { notice: "the monitor has just started, and waits for the cluster's first reply" };
    return "error" in data ? { notice: "the monitor reaches no controller and no node" } : data;
  } catch {
    return { notice: "the monitor does not answer" };
  }
}

// Runs on its own timer, so that the page also ages while a request is pending.
function renderAge() {
  if (!latestData) return;
  const isStale = Date.now() - latestData.time > MAX_AGE_MILLISECONDS;
  main.classList.toggle("stale", isStale || latestNotice !== undefined);
  setChildren("updated", `Data from ${new Date(latestData.time).toLocaleString()}`);
  if (isStale) renderHealth("no data", "unavailable", [latestNotice ?? "the cluster does not answer"], []);
}

function listNotices({ status, holds }) {
  if (status.controller_error) return [`maintenance holds are unknown: ${describeLeaderFault(status)}`];
  const hasGateway = status.gateways.length + status.unreported_gateways.length > 0;
  return hasGateway ? holds : ["no gateway is running, so no volume is served over NBD", ...holds];
}

async function refreshPage() {
  const data = await fetchData();
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLISECONDS);
  latestNotice = data.notice;
  if (data.notice) {
    renderHealth("no data", "unavailable", [data.notice], []);
  } else {
    latestData = { ...data, time: Date.now() - 1000 * data.age_seconds };
    const { health, reasons, activities } = data.status;
    renderHealth(health, health, reasons, [...listNotices(data), ...activities]);
    const sections = [renderTiles, renderRacks, renderNodes, renderPools, renderProtection, renderVolumes];
    for (const render of sections) render(data);
    setChildren("charts", ...CHARTS.map((chart) => drawTimeSeries(data.history, chart)));
    main.hidden = false;
  }
  renderAge();
}

filterInput.addEventListener("input", () => renderNodes(latestData));
document.getElementById("racks").addEventListener("click", selectRack);
setInterval(renderAge, REFRESH_INTERVAL_MILLISECONDS);
refreshPage();
