// Polls dashboard.json and renders it. Strings enter the document only as text nodes.
import {buildTree, joinPath, layOutTree} from "./treemap.js";

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
const HASH_COUNT = 2 ** 32;
const MAX_LEGEND_SHARD_COUNT = 16;
const MAX_LISTED_EVENT_COUNT = 100;
const MIN_TIMELINE_SPAN_US = 60e6;
const TIMELINE_UNIT_US = 10e6;
const MIN_HEAT_SCALE_CORES = 0.01;
const HEAT_COLORS = [[38, 50, 78], [98, 58, 130], [196, 72, 104], [246, 138, 62], [253, 226, 110]];
const LANES = [
  {label: "Splits", color: "#6cb2ff", pattern: /split/},
  {label: "Migrations", color: "#f6a04d", pattern: /migrate/},
  {label: "Merges", color: "#56c98a", pattern: /merge/},
  {label: "Placement", color: "#c69bf5", pattern: /^(leader|replica|shard)/},
  {label: "Nodes, other", color: "#8f9bad", pattern: /./},
];

const compactFormat =
  new Intl.NumberFormat("en", {notation: "compact", maximumSignificantDigits: 3});
const tooltips = new WeakMap();
let snapshot = null;
let zoomNames = [];

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count === null ? "–" : compactFormat.format(Math.round(count));
const markPartial = (text, isPartial) => isPartial ? `≥ ${text}` : text;
const formatPercent = (fraction) => `${(100 * fraction).toFixed(fraction < 0.1 ? 1 : 0)}%`;
const formatMilliseconds = (ms) => `${ms.toFixed(ms < 10 ? 1 : 0)} ms`;
const formatLatency = (ms) => ms > 0 ? formatMilliseconds(ms) : "–";
const formatTime = (us) => new Date(us / 1000).toLocaleTimeString([], {hourCycle: "h23"});

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createSwatch(color) {
  const swatch = createElement("i", "swatch");
  swatch.style.background = color;
  return swatch;
}

// A narrow cell shortens the parent's path, and keeps the last name.
function createPath(path) {
  const index = path.lastIndexOf("/");
  return createElement("div", "path", createElement("span", "", path.slice(0, index)),
                       createElement("span", "", path.slice(index)));
}

// Steps of the golden angle keep the hues of any few shards far apart.
function getShardColor(shard) {
  return `oklch(${shard % 2 ? 0.76 : 0.68} 0.115 ${(110 + shard * 137.5) % 360})`;
}

// `heat` is from 0 to 1.
function getHeatColor(heat) {
  const position = heat * (HEAT_COLORS.length - 1);
  const index = Math.min(Math.floor(position), HEAT_COLORS.length - 2);
  const mix = (value, channel) =>
    Math.round(value + (HEAT_COLORS[index + 1][channel] - value) * (position - index));
  return `rgb(${HEAT_COLORS[index].map(mix).join(" ")})`;
}

// `columns` holds [title, class name, function from a row to the cell's content].
function renderTable(id, columns, rows) {
  const createRow = (tag, getContent) => createElement("tr", "", ...columns.map((column) => {
    const cell = createElement(tag, column[1], ...[getContent(column)].flat());
    if (tag === "td" && column[1] === "long") tooltips.set(cell, cell.textContent);
    return cell;
  }));
  getElement(id).replaceChildren(
    createRow("th", ([title]) => title),
    ...rows.map((row) => createRow("td", ([, , getCell]) => getCell(row))));
}

function renderState(text, isGood) {
  getElement("state").textContent = text;
  getElement("state").className = `badge ${isGood ? "good" : "bad"}`;
}

// A null value is unknown, which makes the sum a lower bound.
function formatSum(rows, key) {
  const sum = rows.reduce((total, row) => total + (row[key] ?? 0), 0);
  return markPartial(formatCount(sum), rows.some((row) => row[key] === null));
}

function renderSummary() {
  const {nodes, shards} = snapshot;
  renderState(snapshot.serving ? "serving" : "not serving all shards", snapshot.serving);
  getElement("source").textContent = `balancer ${snapshot.balancer_enabled ? "on" : "off"} · ` +
    `from node ${snapshot.node} at ${formatTime(snapshot.wall_time_us)}`;
  getElement("warnings").replaceChildren(
    ...snapshot.warnings.map((warning) => createElement("li", "", warning)));
  const upCount = nodes.filter((node) => node.state !== "NODE_STATE_DOWN").length;
  const markCounter = (text) => markPartial(text, snapshot.partial_counters);
  getElement("totals").replaceChildren(...Object.entries({
    "Lookups/s": formatSum(nodes, "lookups_per_second"),
    "Writes/s": formatSum(nodes, "writes_per_second"),
    "Entries": formatSum(shards, "entry_count"),
    "Nodes up": `${upCount} / ${nodes.length}`,
    "Shards": shards.length,
    "Partitions": snapshot.partitions.length,
    "Splits / merges":
      markCounter(`${formatCount(snapshot.splits)} / ${formatCount(snapshot.merges)}`),
    "Migrations": markCounter(formatCount(snapshot.migrations)),
    "Max write pause": markCounter(formatMilliseconds(snapshot.max_write_pause_us / 1000)),
  }).map(([name, value]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", "", value))));
}

function describeTreeNode({names, partition, entryCount, cpu, partitionCount, leaderlessCount}) {
  const lines = [joinPath(names)];
  if (partition) {
    const share = (partition.last_hash - partition.first_hash + 1) / HASH_COUNT;
    const fragment = share < 1 ? `, a fragment with ${formatPercent(share)} of the names` : "";
    lines.push(`shard ${partition.shard}${fragment}`);
  } else {
    lines.push(`${partitionCount} partitions`);
  }
  const isPartial = leaderlessCount > 0;
  const note = isPartial ? " (a shard has no leader)" :
    partition?.is_measured === false ? " (not measured: a share of the shard)" : "";
  lines.push(`${markPartial(formatCount(entryCount), isPartial)} entries${note}`,
             `${formatPercent(cpu)} of a core`);
  return lines.join("\n");
}

function zoomTo(names) {
  zoomNames = names;
  renderNamespace();
}

// `paintTile` sets the color of an element from its tree node.
function renderTreemap(id, tree, paintTile) {
  const container = getElement(id);
  const bounds = {x: 0, y: 0, width: container.clientWidth, height: container.clientHeight};
  const elements = document.createDocumentFragment();
  const tiles = tree ? layOutTree({node: tree, ...bounds}) : [];
  for (const {node, x, y, width, height, isFrame} of tiles) {
    const label = width >= 40 && height >= 15 ? node.label : "";
    const element = createElement("div", isFrame ? "directory" : "partition", label);
    Object.assign(element.style,
                  {left: `${x}px`, top: `${y}px`, width: `${width}px`, height: `${height}px`});
    if (width < 24 || height < 32) element.classList.add("small");
    if (!isFrame) paintTile(element, node);
    element.addEventListener("click", () => zoomTo(node.names));
    tooltips.set(element, describeTreeNode(node));
    elements.append(element);
  }
  container.replaceChildren(elements);
}

function renderLegend(id, items) {
  getElement(id).replaceChildren(
    ...items.map(([color, label]) => createElement("span", "", createSwatch(color), label)));
}

function renderNamespace() {
  const tree = buildTree(snapshot.partitions, zoomNames);
  if (!tree && zoomNames.length > 0) return zoomTo(zoomNames.slice(0, -1));
  getElement("breadcrumbs").replaceChildren(...["", ...zoomNames].map((name, depth) => {
    const button = createElement("button", "", `${name}/`);
    button.addEventListener("click", () => zoomTo(zoomNames.slice(0, depth)));
    return button;
  }));

  renderTreemap("shard-map", tree, (element, node) => {
    while (!node.partition) node = node.children[0];
    element.style.background = getShardColor(node.partition.shard);
    element.dataset.shard = node.partition.shard;
  });
  const legendShards = snapshot.shards.length <= MAX_LEGEND_SHARD_COUNT ? snapshot.shards : [];
  renderLegend("shard-legend", legendShards.map(({id}) => [getShardColor(id), id]));

  // A square root scale, so that warm partitions stay visible beside the hottest.
  const maxCpu =
    snapshot.partitions.reduce((max, {cpu}) => Math.max(max, cpu), MIN_HEAT_SCALE_CORES);
  renderTreemap("heat-map", tree, (element, node) => {
    const heat = Math.sqrt(Math.min(node.cpu / maxCpu, 1));
    element.style.background = getHeatColor(heat);
    element.classList.toggle("dark", heat < 0.55);
  });
  renderLegend("heat-legend", [0, 0.25, 0.5, 0.75, 1].map((heat) =>
    [getHeatColor(heat), formatPercent(heat ** 2 * maxCpu) + (heat === 1 ? " of a core" : "")]));
}

function renderLoad() {
  const createState = ({state}) =>
    createElement("span", state === "NODE_STATE_DOWN" ? "bad" : "good",
                  state.replace("NODE_STATE_", "").toLowerCase());
  const createCpuMeter = ({cpu}) => cpu === null ? "–" : [
    Object.assign(createElement("meter", ""), {value: cpu, low: 0.6, high: 0.85, optimum: 0}),
    formatPercent(cpu)];
  renderTable("nodes", [
    ["Node", "text", (node) => [`${node.id}  `, createElement("span", "muted", node.address)]],
    ["State", "text", createState],
    ["CPU", "text", createCpuMeter],
    ["Lookups/s", "", (node) => formatCount(node.lookups_per_second)],
    ["p99", "", (node) => formatLatency(node.lookup_p99_ms)],
    ["Writes/s", "", (node) => formatCount(node.writes_per_second)],
    ["p99", "", (node) => formatLatency(node.write_p99_ms)],
    ["Memory", "", (node) => `${(node.resident_bytes / 2 ** 30).toFixed(2)} GiB`],
    ["Leads", "", (node) => `${node.leader_count} of ${node.replica_count}`],
  ], snapshot.nodes);
  renderTable("directories", [
    ["Directory", "long", (directory) => createPath(directory.path)],
    ["Reads/s", "", (directory) => formatCount(directory.reads_per_second)],
    ["Writes/s", "", (directory) => formatCount(directory.writes_per_second)],
  ], snapshot.hot_directories);
}

function renderTimeline() {
  const {events, wall_time_us: endUs} = snapshot;
  const spanUs = Math.max(endUs - (events[0]?.wall_time_us ?? endUs), MIN_TIMELINE_SPAN_US);
  // Age is on a logarithmic scale, so that a recent burst is not reduced to one mark.
  const axisLength = Math.log1p(spanUs / TIMELINE_UNIT_US);
  const getLane = (event) => LANES.find((lane) => lane.pattern.test(event.kind)) ?? LANES.at(-1);
  const createMark = (event) => {
    const mark = createSwatch(getLane(event).color);
    const ageUs = Math.max(endUs - event.wall_time_us, 0);
    mark.style.right = `${100 * Math.log1p(ageUs / TIMELINE_UNIT_US) / axisLength}%`;
    tooltips.set(mark, `${formatTime(event.wall_time_us)} ${event.kind}\n` +
                       `${event.description}\n${event.reason}`);
    return mark;
  };
  const createLane = (label, className, children) =>
    createElement("div", "lane", createElement("span", "", label),
                  createElement("div", className, ...children));
  getElement("timeline").replaceChildren(
    ...LANES.map((lane) => createLane(
      lane.label, "track", events.filter((event) => getLane(event) === lane).map(createMark))),
    createLane("", "axis", [1, 0.75, 0.5, 0.25, 0].map((position) => createElement(
      "span", "", formatTime(endUs - TIMELINE_UNIT_US * Math.expm1(position * axisLength))))));
  renderTable("events", [
    ["Time", "text", (event) => formatTime(event.wall_time_us)],
    ["Kind", "text", (event) => [createSwatch(getLane(event).color), event.kind]],
    ["Action", "long", (event) => event.description],
    ["Reason", "long", (event) => event.reason],
  ], events.slice(-MAX_LISTED_EVENT_COUNT).reverse());
}

function showTooltip({target, clientX, clientY}) {
  const tooltip = getElement("tooltip");
  tooltip.hidden = !tooltips.has(target);
  if (tooltip.hidden) return;
  tooltip.textContent = tooltips.get(target);
  tooltip.style.left = "0";
  tooltip.style.top = `${Math.min(clientY + 14, innerHeight - tooltip.offsetHeight - 4)}px`;
  tooltip.style.left = `${Math.min(clientX + 14, innerWidth - tooltip.offsetWidth - 20)}px`;
}

async function refreshPage() {
  try {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
    const headers = {Authorization: `Bearer ${location.hash.slice(1)}`};
    const response = await fetch("dashboard.json", {signal, headers});
    if (!response.ok) throw new Error(await response.text());
    snapshot = await response.json();
    for (const render of [renderSummary, renderLoad, renderTimeline, renderNamespace]) render();
    document.body.classList.remove("stale");
  } catch (error) {
    renderState(`no data: ${error.message}`, false);
    document.body.classList.add("stale");
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

addEventListener("pointermove", showTooltip);
addEventListener("resize", () => snapshot && renderNamespace());
refreshPage();
