// Places a graph in the plane, so that distance on the page follows distance in
// hops. It uses pivot MDS (Brandes and Pich, 2006), whose cost is linear in the
// size of the graph and whose result is the same on every load.

import { unfold } from "./grid.js";

const pivotCount = 40;
const powerSteps = 60;
/** Components up to this size are drawn as a circle. */
const circleSize = 8;

/** @typedef {{members: number[], x: Float64Array, y: Float64Array}} Part */

/**
 * Returns x and y for each node, in units of about one edge, and the two points
 * of each edge's line, as four numbers.
 * @param {number} size The number of nodes.
 * @param {number[]} ends Two nodes for each edge.
 */
export function layOut(size, ends) {
  const neighbours = Array.from({ length: size }, () => /** @type {number[]} */ ([]));
  for (let i = 0; i < ends.length; i += 2) {
    if (ends[i] === ends[i + 1]) continue;
    neighbours[ends[i]].push(ends[i + 1]);
    neighbours[ends[i + 1]].push(ends[i]);
  }
  const grid = unfold(neighbours);
  const { x, y } = grid ?? spread(neighbours);
  const lines = new Float64Array(2 * ends.length);
  for (let i = 0; i < ends.length; i += 2) {
    const [a, b] = grid?.beyond.has(ends[i] * size + ends[i + 1]) ? [ends[i], ends[i + 1]] : [ends[i + 1], ends[i]];
    const cut = grid !== undefined && Math.hypot(x[a] - x[b], y[a] - y[b]) > 1.5;
    const away = Math.atan2(y[a] - y[b], x[a] - x[b]);
    const [endX, endY] = cut ? (grid.beyond.get(a * size + b) ?? [x[a] + Math.cos(away), y[a] + Math.sin(away)]) : [x[b], y[b]];
    const share = cut ? 0.5 : 1;
    lines.set([x[a], y[a], x[a] + share * (endX - x[a]), y[a] + share * (endY - y[a])], 2 * i);
  }
  // Panels are wide, so a large drawing is stretched sideways to use the room.
  const [[left, right], [top, bottom]] = [extent(x), extent(y)];
  const stretch = size > 2 * circleSize ? Math.min(Math.max((1.9 * (bottom - top)) / (right - left), 1), 2) : 1;
  return { x: x.map((value) => value * stretch), y, lines: lines.map((value, i) => (i % 2 === 0 ? value * stretch : value)), wraps: grid !== undefined && grid.beyond.size > 0 };
}

/**
 * Lays out each connected part by itself.
 * @param {number[][]} neighbours
 */
function spread(neighbours) {
  const size = neighbours.length;
  const seen = new Int32Array(size).fill(-1);
  const hops = new Int32Array(size);
  /** @type {Part[]} */
  const parts = [];
  for (let node = 0; node < size; node++) {
    if (seen[node] >= 0) continue;
    const members = search(neighbours, node, seen);
    parts.push(members.length <= circleSize ? circle(members) : embed(members, pivotDistances(neighbours, members, hops)));
  }
  return pack(size, parts);
}

/**
 * Writes the hops from start into hops, which holds -1 for the nodes to visit.
 * @param {number[][]} neighbours
 * @param {number} start
 * @param {Int32Array} hops
 */
function search(neighbours, start, hops) {
  const order = [start];
  hops[start] = 0;
  for (const node of order) {
    for (const next of neighbours[node]) {
      if (hops[next] >= 0) continue;
      hops[next] = hops[node] + 1;
      order.push(next);
    }
  }
  return order;
}

/**
 * @param {number[]} members
 * @returns {Part}
 */
function circle(members) {
  // A ring is numbered in order, and is then drawn with no crossing.
  members.sort((a, b) => a - b);
  const radius = Math.max(0.5, members.length / 6);
  const angle = (2 * Math.PI) / members.length;
  return {
    members,
    x: Float64Array.from(members, (_, i) => radius * Math.cos(i * angle)),
    y: Float64Array.from(members, (_, i) => radius * Math.sin(i * angle)),
  };
}

/**
 * Returns each pivot's squared hops to every member. Each pivot is the member
 * furthest from those before it.
 * @param {number[][]} neighbours
 * @param {number[]} members
 * @param {Int32Array} hops
 */
function pivotDistances(neighbours, members, hops) {
  const nearest = new Float64Array(members.length).fill(Infinity);
  const rows = [];
  for (let pivot = 0; rows.length < Math.min(pivotCount, members.length); ) {
    for (const node of members) hops[node] = -1;
    search(neighbours, members[pivot], hops);
    const row = new Float64Array(members.length);
    for (let i = 0; i < row.length; i++) {
      row[i] = hops[members[i]] ** 2;
      nearest[i] = Math.min(nearest[i], row[i]);
    }
    for (let i = 0; i < row.length; i++) if (nearest[i] > nearest[pivot]) pivot = i;
    rows.push(row);
  }
  return rows;
}

/**
 * @param {Float64Array} a
 * @param {Float64Array} b
 */
function dot(a, b) {
  let sum = 0;
  for (let i = 0; i < a.length; i++) sum += a[i] * b[i];
  return sum;
}

/**
 * Returns the sum of the rows, each times its weight.
 * @param {Float64Array[]} rows
 * @param {ArrayLike<number>} weights
 */
function combine(rows, weights) {
  const sum = new Float64Array(rows[0].length);
  rows.forEach((row, r) => {
    for (let i = 0; i < sum.length; i++) sum[i] += row[i] * weights[r];
  });
  return sum;
}

/**
 * Projects the members on the two main axes of their distances to the pivots.
 * @param {number[]} members
 * @param {Float64Array[]} rows
 * @returns {Part}
 */
function embed(members, rows) {
  const columnMeans = combine(rows, rows.map(() => 1 / rows.length));
  for (const row of rows) {
    for (let i = 0; i < row.length; i++) row[i] -= columnMeans[i];
    const mean = row.reduce((a, b) => a + b) / row.length;
    for (let i = 0; i < row.length; i++) row[i] -= mean;
  }
  const gram = rows.map((a) => Float64Array.from(rows, (b) => dot(a, b)));
  const first = mainAxis(gram, new Float64Array(rows.length));
  const [x, y] = [first, mainAxis(gram, first)].map((axis) => {
    const along = combine(rows, axis);
    // The projection stretches each axis by the square root of its own length.
    const stretch = Math.max(dot(along, along), 1e-9) ** 0.25;
    return along.map((value) => value / stretch);
  });
  return separate({ members, x, y });
}

/**
 * Finds the strongest eigenvector at right angles to known, by power iteration.
 * @param {Float64Array[]} matrix
 * @param {Float64Array} known
 */
function mainAxis(matrix, known) {
  let axis = Float64Array.from(matrix, (_, i) => Math.sin(i + 1));
  for (let step = 0; step < powerSteps; step++) {
    const next = combine(matrix, axis);
    axis = combine([next, known], [1, -dot(next, known)]);
    axis = combine([axis], [1 / (Math.sqrt(dot(axis, axis)) || 1)]);
  }
  return axis;
}

/**
 * Scales a part to about one unit of area a member, and fans out members that
 * fell on one spot, as the leaves of a hub do.
 * @param {Part} part
 */
function separate(part) {
  const { x, y } = part;
  const scale = Math.sqrt(x.length / 6 / ((dot(x, x) + dot(y, y)) / x.length || 1));
  /** @type {Map<number, number>} */
  const crowds = new Map();
  for (let i = 0; i < x.length; i++) {
    const spot = Math.round(x[i] * scale * 4) * 1e6 + Math.round(y[i] * scale * 4);
    const before = crowds.get(spot) ?? 0;
    crowds.set(spot, before + 1);
    const goldenAngle = 2.39996;
    x[i] = x[i] * scale + 0.5 * Math.sqrt(before) * Math.cos(before * goldenAngle);
    y[i] = y[i] * scale + 0.5 * Math.sqrt(before) * Math.sin(before * goldenAngle);
  }
  return part;
}

/** @param {Float64Array} values */
export function extent(values) {
  return values.reduce(([low, high], v) => [Math.min(low, v), Math.max(high, v)], [Infinity, -Infinity]);
}

/**
 * Sets the parts side by side in rows, largest first.
 * @param {number} size
 * @param {Part[]} parts
 */
function pack(size, parts) {
  const gap = 1.2;
  const x = new Float64Array(size);
  const y = new Float64Array(size);
  const rowWidth = 2.2 * Math.sqrt(size + parts.length);
  let [left, top, rowHeight] = [0, 0, 0];
  for (const part of parts.sort((a, b) => b.members.length - a.members.length)) {
    const [minX, maxX] = extent(part.x);
    const [minY, maxY] = extent(part.y);
    if (left > 0 && left + maxX - minX > rowWidth) [left, top, rowHeight] = [0, top + rowHeight + gap, 0];
    part.members.forEach((node, i) => {
      x[node] = left + part.x[i] - minX;
      y[node] = top + part.y[i] - minY;
    });
    left += maxX - minX + gap;
    rowHeight = Math.max(rowHeight, maxY - minY);
  }
  return { x, y };
}
