// Polls dashboard.json and renders it. Strings enter the document only as text nodes.
import {createElement, patchChildren, setData} from "./dom.js";
import {buildTree, joinPath, layOutTree, splitPath} from "./treemap.js";

const REFRESH_INTERVAL_MS = 1000;
const STALE_AGE_MS = 2500;
const REQUEST_TIMEOUT_MS = 10000;
const HASH_COUNT = 2 ** 32;
const MAX_LEGEND_SHARD_COUNT = 16;
const MAX_EVENT_COUNT = 4096;  // As many as the controller keeps.
const EVENTS_PER_PAGE = 100;
const MIN_TIMELINE_SPAN_US = 60e6;
const TIMELINE_UNIT_US = 10e6;
const MIN_HEAT_SCALE_CORES = 0.01;
const HEAT_COLORS = [[38, 50, 78], [98, 58, 130], [196, 72, 104], [246, 138, 62], [253, 226, 110]];
const EVENT_CATEGORIES = [
  {label: "Splits", color: "#6cb2ff", pattern: /split/},
  {label: "Migrations", color: "#f6a04d", pattern: /migrate/},
  {label: "Merges", color: "#56c98a", pattern: /merge/},
  {label: "Placement", color: "#c69bf5", pattern: /^(leader|replica|shard)/},
  {label: "Nodes, other", color: "#8f9bad", pattern: /./},
];

const compactFormat =
  new Intl.NumberFormat("en", {notation: "compact", maximumSignificantDigits: 3});
let snapshot = null;
let events = [];  // Oldest first.
let zoomNames = [];
let selectedRow = null;  // The id of its table, and its key.
let newestListedSequence = Infinity;
let staleTimer = null;
let refreshError = "";
let pointerPosition = null;

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count === null ? "–" : compactFormat.format(Math.round(count));
const markPartial = (text, isPartial) => isPartial ? `≥ ${text}` : text;
const formatPercent = (fraction) => `${(100 * fraction).toFixed(fraction < 0.1 ? 1 : 0)}%`;
const formatMilliseconds = (ms) => `${ms.toFixed(ms < 10 ? 1 : 0)} ms`;
const formatLatency = (ms) => ms > 0 ? formatMilliseconds(ms) : "–";
const formatTime = (us) => new Date(us / 1000).toLocaleTimeString([], {hourCycle: "h23"});
const formatDate = (us) => new Date(us / 1000).toLocaleDateString("sv");  // As in ISO 8601.
const formatDateTime = (us) => `${formatDate(us)} ${formatTime(us)}`;
const formatGibibytes = (bytes) => bytes === null ? "–" : `${(bytes / 2 ** 30).toFixed(2)} GiB`;
const renderChildren = (id, children) => patchChildren(getElement(id), children);
const findShard = (id) => snapshot.shards[id - 1];
const getCategory = (event) =>
  EVENT_CATEGORIES.find((category) => category.pattern.test(event.kind)) ?? EVENT_CATEGORIES.at(-1);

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

// `columns` holds [title, class name, function from a row to the cell's content]. The property
// `keyName` identifies a row. With `relatedKeys`, rows can be selected, and those are highlighted.
function renderTable(id, columns, rows, keyName, relatedKeys) {
  const createRow = (tag, getContent) => createElement("tr", "", ...columns.map((column) => {
    const cell = createElement(tag, column[1], ...[getContent(column)].flat());
    if (tag === "td" && /long|ids/.test(column[1])) cell.dataset.tooltip = cell.textContent;
    return cell;
  }));
  renderChildren(id, [createRow("th", ([title]) => title), ...rows.map((row) => {
    const key = row[keyName];
    const element = setData(createRow("td", ([, , getCell]) => getCell(row)), {key});
    if (!relatedKeys) return element;
    element.tabIndex = 0;
    element.classList.toggle("related", relatedKeys.includes(key));
    element.classList.toggle("selected", selectedRow?.id === id && selectedRow.key === `${key}`);
    return element;
  })]);
}

// Returns the ids of the shards and nodes that belong to the selected row.
function getSelectedIds() {
  const {id, key} = selectedRow ?? {};
  if (id === "shards") return {shards: [Number(key)], nodes: [findShard(key)?.leader]};
  if (id === "nodes") {
    const ledShards = snapshot.shards.filter(({leader}) => leader === Number(key));
    return {shards: ledShards.map((shard) => shard.id), nodes: []};
  }
  return snapshot.hot_directories.find(({path}) => path === key) ?? {shards: [], nodes: []};
}

// Returns a predicate for the partitions that belong to the selected row, or null without any.
function getPartitionSelector() {
  const {shards, path} = getSelectedIds();
  if (shards.length === 0) return null;
  if (path === undefined) return (partition) => shards.includes(partition.shard);
  const prefixes = new Set(snapshot.partitions.map((partition) => partition.path));
  const names = splitPath(path);
  while (names.length > 0 && !prefixes.has(joinPath(names))) names.pop();
  return (partition) => partition.path === joinPath(names);
}

function renderState(text, isGood) {
  renderChildren("state", [new Text(text)]);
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
  renderChildren("warnings", snapshot.warnings.map((warning) => createElement("li", "", warning)));
  const upCount = nodes.filter((node) => node.state !== "NODE_STATE_DOWN").length;
  const markCounter = (text) => markPartial(text, snapshot.partial_counters);
  renderChildren("totals", Object.entries({
    "Lookups/s": formatSum(nodes, "lookups_per_second"),
    "Writes/s": formatSum(nodes, "writes_per_second"),
    "Entries": formatSum(shards, "entry_count"),
    "Nodes up": `${upCount} / ${nodes.length}`,
    "Shards": shards.length,
    "Partitions": snapshot.partition_count,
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
    const {leader} = findShard(partition.shard);
    lines.push(`shard ${partition.shard}${fragment}`,
               leader ? `leader: node ${leader}` : "no leader");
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
  const isSelected = getPartitionSelector();
  const tiles = tree ? layOutTree({node: tree, ...bounds}) : [];
  patchChildren(container, Array.from(tiles, ({node, x, y, width, height, isFrame}) => {
    const label = width >= 40 && height >= 15 ? node.label : "";
    const element = createElement("div", isFrame ? "directory" : "partition", label);
    Object.assign(element.style,
                  {left: `${x}px`, top: `${y}px`, width: `${width}px`, height: `${height}px`});
    if (width < 24 || height < 32) element.classList.add("small");
    if (!isFrame) paintTile(element, node);
    if (!isFrame && isSelected && !(node.partition && isSelected(node.partition))) {
      element.classList.add("dimmed");
    }
    return setData(element, {zoom: joinPath(node.names), tooltip: describeTreeNode(node)});
  }));
}

function renderLegend(id, items) {
  renderChildren(
    id, items.map(([color, label]) => createElement("span", "", createSwatch(color), label)));
}

function renderNamespace() {
  const tree = buildTree(snapshot.partitions, zoomNames);
  if (!tree && zoomNames.length > 0) return zoomTo(zoomNames.slice(0, -1));
  renderChildren("breadcrumbs", ["", ...zoomNames].map((name, depth) =>
    setData(createElement("button", "", `${name}/`), {zoom: joinPath(zoomNames.slice(0, depth))})));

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
  const selectedIds = getSelectedIds();
  const isPartial = snapshot.nodes.some(({cpu}) => cpu === null);
  const formatRate = (rate) => markPartial(formatCount(rate), isPartial);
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
    ["Memory", "", (node) => formatGibibytes(node.resident_bytes)],
    ["Leads", "", (node) => `${node.leader_count} of ${node.replica_count}`],
  ], snapshot.nodes, "id", selectedIds.nodes);
  renderTable("shards", [
    ["Shard", "text", (shard) => [createSwatch(getShardColor(shard.id)), shard.id]],
    ["Leader", "text",
     ({leader}) => leader ? `node ${leader}` : createElement("span", "bad", "none")],
    ["Replicas", "text", (shard) => shard.replicas.join(", ")],
    ["Entries", "", (shard) => formatCount(shard.entry_count)],
  ], snapshot.shards, "id", selectedIds.shards);
  renderTable("directories", [
    ["Directory", "long", (directory) => createPath(directory.path)],
    ["Shards", "ids", (directory) => directory.shards.join(", ")],
    ["Nodes", "ids", (directory) => directory.nodes.join(", ")],
    ["Reads/s", "", (directory) => formatRate(directory.reads_per_second)],
    ["Writes/s", "", (directory) => formatRate(directory.writes_per_second)],
  ], snapshot.hot_directories, "path", []);
}

// Returns the events of the chosen kind that contain every word of the filter, newest first.
function filterEvents() {
  const kind = getElement("event-kind").value;
  const words = getElement("event-filter").value.toLowerCase().split(" ").filter(Boolean);
  return events.filter((event) => (!kind || event.kind === kind) &&
                                  words.every((word) => event.searchText.includes(word))).reverse();
}

function renderEvents() {
  const kinds = [...new Set(events.map(({kind}) => kind))].sort();
  renderChildren("event-kind", ["", ...kinds].map(
    (kind) => setData(new Option(kind || "All kinds", kind), {key: kind})));
  const matches = filterEvents();
  const first = Math.max(matches.findIndex(({sequence}) => sequence <= newestListedSequence), 0);
  const end = Math.min(first + EVENTS_PER_PAGE, matches.length);
  const note = snapshot.controller_available ? "" : " (incomplete: the controller has no leader)";
  getElement("event-range").textContent =
    `${Math.min(first + 1, end)}–${end} of ${matches.length}${note}`;
  // A button's value is the next `newestListedSequence`, so new events do not shift an older page.
  Object.assign(getElement("newer-events"), {
    disabled: first === 0,
    value: first > EVENTS_PER_PAGE ? matches[first - EVENTS_PER_PAGE].sequence : Infinity});
  Object.assign(getElement("older-events"),
                {disabled: end === matches.length, value: matches[end]?.sequence});
  renderTable("events", [
    ["Time", "text", (event) => event.dateTime],
    ["Kind", "text", (event) => [createSwatch(getCategory(event).color), event.kind]],
    ["Credential", "text", (event) => event.credential],
    ["Action", "long", (event) => event.description],
    ["Reason", "long", (event) => event.reason],
  ], matches.slice(first, end), "sequence");
  renderTimeline(matches);
}

function renderTimeline(matches) {
  const endUs = snapshot.wall_time_us;
  const spanUs = Math.max(endUs - (events[0]?.wall_time_us ?? endUs), MIN_TIMELINE_SPAN_US);
  // Age is on a logarithmic scale, so that a recent burst is not reduced to one mark.
  const axisLength = Math.log1p(spanUs / TIMELINE_UNIT_US);
  const createMark = (event) => {
    const mark = createSwatch(getCategory(event).color);
    const ageUs = Math.max(endUs - event.wall_time_us, 0);
    mark.style.right = `${100 * Math.log1p(ageUs / TIMELINE_UNIT_US) / axisLength}%`;
    const tooltip = `${event.dateTime} ${event.kind}\n${event.description}\n${event.reason}`;
    return setData(mark, {key: event.sequence, tooltip});
  };
  const createTimelineRow = (label, className, children) =>
    createElement("div", "timeline-row", createElement("span", "", label),
                  createElement("div", className, ...children));
  const formatTick = (us) => formatDate(us) === formatDate(endUs) ? formatTime(us) : formatDate(us);
  renderChildren("timeline", [
    ...EVENT_CATEGORIES.map((category) => createTimelineRow(
      category.label, "track",
      matches.filter((event) => getCategory(event) === category).map(createMark))),
    createTimelineRow("", "axis", [1, 0.75, 0.5, 0.25, 0].map((position) => createElement(
      "span", "", formatTick(endUs - TIMELINE_UNIT_US * Math.expm1(position * axisLength)))))]);
}

function renderTooltip() {
  if (!pointerPosition) return;
  const {clientX, clientY} = pointerPosition;
  const target = document.elementFromPoint(clientX, clientY);
  const tooltip = getElement("tooltip");
  const text = target?.closest("[data-tooltip]")?.dataset.tooltip;
  tooltip.hidden = !text;
  if (tooltip.hidden) return;
  tooltip.textContent = text;
  tooltip.style.left = "0";
  tooltip.style.top = `${Math.min(clientY + 14, innerHeight - tooltip.offsetHeight - 4)}px`;
  tooltip.style.left = `${Math.min(clientX + 14, innerWidth - tooltip.offsetWidth - 20)}px`;
}

function handleClick({target}) {
  const row = target.closest("tr[tabindex]");
  if (target.dataset.zoom) {
    zoomTo(splitPath(target.dataset.zoom));
  } else if (target.matches("#newer-events, #older-events")) {
    newestListedSequence = Number(target.value);
    renderEvents();
  } else if (row && getSelection().isCollapsed) {
    selectedRow = row.matches(".selected") ? null : {id: row.parentNode.id, key: row.dataset.key};
    renderLoad();
    renderNamespace();
  }
}

function markStale() {
  const subject = snapshot ? `stale since ${formatDateTime(snapshot.wall_time_us)}` : "no data";
  renderState(`${subject}: ${refreshError || "the node does not answer"}`, false);
  document.body.classList.add("stale");
}

// Returns null after a failure, and sets `refreshError` if the node has stated the cause.
async function fetchSnapshot() {
  try {
    const response = await fetch(`dashboard.json?after=${events.at(-1)?.sequence ?? 0}`, {
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
      headers: {Authorization: `Bearer ${location.hash.slice(1)}`}});
    refreshError = response.ok ? "" : await response.text();
    return response.ok ? await response.json() : null;
  } catch {
    refreshError = "";
    return null;
  }
}

// As on the controller, the events of trees displace only half of the others.
function removeOldEvents() {
  const isTreeEvent = ({kind}) => kind.startsWith("tree_");
  let excessCount = Math.min(events.length - MAX_EVENT_COUNT,
                             events.filter(isTreeEvent).length - MAX_EVENT_COUNT / 2);
  events = events.filter((event) => !isTreeEvent(event) || excessCount-- <= 0);
  events = events.slice(-MAX_EVENT_COUNT);
}

function renderSnapshot() {
  for (const event of snapshot.events) {
    event.dateTime = formatDateTime(event.wall_time_us);
    event.searchText = [event.dateTime, event.kind, event.credential, event.description,
                        event.reason].join(" ").toLowerCase();
  }
  events = events.concat(snapshot.events);
  removeOldEvents();
  clearTimeout(staleTimer);
  staleTimer = setTimeout(markStale, STALE_AGE_MS);
  document.body.classList.remove("stale");
  for (const render of [renderSummary, renderLoad, renderEvents, renderNamespace]) render();
  renderTooltip();
}

async function refreshPage() {
  const nextSnapshot = await fetchSnapshot();
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
  if (!nextSnapshot) return markStale();
  if (snapshot && nextSnapshot.cluster_id !== snapshot.cluster_id) return location.reload();
  // While one request waits for a stalled event loop, the node repeats its last snapshot to others.
  if (nextSnapshot.wall_time_us === snapshot?.wall_time_us) return;
  snapshot = nextSnapshot;
  renderSnapshot();
}

addEventListener("pointermove", (event) => {
  pointerPosition = event;
  renderTooltip();
});
addEventListener("click", handleClick);
addEventListener("keydown", (event) => {
  if (event.key === "Enter" && event.target.matches("tr")) handleClick(event);
});
for (const [id, type] of [["event-filter", "input"], ["event-kind", "change"]]) {
  getElement(id).addEventListener(type, () => {
    newestListedSequence = Infinity;
    if (snapshot) renderEvents();
  });
}
addEventListener("resize", () => snapshot && renderNamespace());
staleTimer = setTimeout(markStale, STALE_AGE_MS);
refreshPage();
