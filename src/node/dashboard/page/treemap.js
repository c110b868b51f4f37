// Turns a list of partitions into nested rectangles. Does not use the DOM.

const HEADER_HEIGHT_PX = 16;
const PADDING_PX = 2;
const MIN_LABELED_WIDTH_PX = 56;
const MIN_LABELED_HEIGHT_PX = 48;
const MIN_SUBDIVIDED_AREA_PX = 60;
// A hot directory is often still small, so a partition gets at least this part of the mean area.
const MIN_RELATIVE_WEIGHT = 0.15;

export function splitPath(path) {
  return path.split("/").filter((name) => name !== "");
}

export function joinPath(names) {
  return "/" + names.join("/");
}

function createNode(names, label, partition = null) {
  return {names, label, partition, children: [], subdirectories: new Map()};
}

// Sums the subtree, sorts it by weight, and replaces a directory with one child by that child.
function summarize(node, minWeight) {
  if (node.partition) {
    const {cpu} = node.partition;
    const entryCount = node.partition.entry_count ?? 0;
    const leaderlessCount = node.partition.entry_count === null ? 1 : 0;
    const weight = Math.max(entryCount, minWeight);
    return Object.assign(node, {entryCount, cpu, weight, partitionCount: 1, leaderlessCount});
  }
  node.children = node.children.map((child) => summarize(child, minWeight));
  node.children.sort((left, right) => right.weight - left.weight);
  if (node.children.length === 1) {
    const [child] = node.children;
    child.label = [node.label, child.label].filter(Boolean).join("/");
    return child;
  }
  for (const key of ["entryCount", "cpu", "weight", "partitionCount", "leaderlessCount"]) {
    node[key] = node.children.reduce((sum, child) => sum + child[key], 0);
  }
  return node;
}

// Returns the tree of the partitions at or below the directory `rootNames`, or null if none.
export function buildTree(partitions, rootNames) {
  const root = createNode(rootNames, "");
  let entryCount = 0;
  let partitionCount = 0;
  for (const partition of partitions) {
    const names = splitPath(partition.path);
    if (!rootNames.every((name, index) => name === names[index])) continue;
    let directory = root;
    for (const name of names.slice(rootNames.length)) {
      if (!directory.subdirectories.has(name)) {
        directory.subdirectories.set(name, createNode([...directory.names, name], name));
        directory.children.push(directory.subdirectories.get(name));
      }
      directory = directory.subdirectories.get(name);
    }
    directory.children.push(createNode(names, "", partition));
    entryCount += partition.entry_count ?? 0;
    ++partitionCount;
  }
  if (partitionCount === 0) return null;
  const tree = summarize(root, Math.max(1, MIN_RELATIVE_WEIGHT * entryCount / partitionCount));
  tree.label = joinPath(tree.names);
  return tree;
}

// The squarified layout: fills the shorter side with a row, until one more node would make the
// row's worst aspect ratio worse. `nodes` is sorted by descending weight.
function squarify(nodes, bounds) {
  let {x, y, width, height} = bounds;
  const scale = width * height / nodes.reduce((sum, node) => sum + node.weight, 0);
  const tiles = [];
  for (let first = 0, end = 0; first < nodes.length; first = end) {
    const isColumn = width >= height;
    const side = isColumn ? height : width;
    let thickness = 0;
    for (let worstRatio = Infinity; end < nodes.length; ++end) {
      const next = thickness + nodes[end].weight * scale / side;
      const ratio = Math.max(nodes[first].weight * scale / next ** 2,
                             next ** 2 / (nodes[end].weight * scale));
      if (ratio > worstRatio) break;
      [thickness, worstRatio] = [next, ratio];
    }
    let offset = 0;
    for (const node of nodes.slice(first, end)) {
      const length = node.weight * scale / thickness;
      tiles.push(isColumn ? {node, x, y: y + offset, width: thickness, height: length}
                          : {node, x: x + offset, y, width: length, height: thickness});
      offset += length;
    }
    if (isColumn) {
      [x, width] = [x + thickness, width - thickness];
    } else {
      [y, height] = [y + thickness, height - thickness];
    }
  }
  return tiles;
}

// Yields {node, x, y, width, height, isFrame} in painting order. A frame surrounds the tiles of a
// directory. A directory that is too small to subdivide is one tile.
export function* layOutTree(tile) {
  let {node, x, y, width, height} = tile;
  if (node.partition || !(width * height >= MIN_SUBDIVIDED_AREA_PX)) return yield tile;
  if (width >= MIN_LABELED_WIDTH_PX && height >= MIN_LABELED_HEIGHT_PX) {
    yield {...tile, isFrame: true};
    x += PADDING_PX;
    y += HEADER_HEIGHT_PX;
    width -= 2 * PADDING_PX;
    height -= HEADER_HEIGHT_PX + PADDING_PX;
  }
  for (const child of squarify(node.children, {x, y, width, height})) yield* layOutTree(child);
}
