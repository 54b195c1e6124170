// Lays out a graph that is a triangular grid, as planned radio cells are, by
// unfolding it one triangle at a time. A grid that wraps round has no faithful
// flat drawing, so it is cut open, and the cut edges stick out of its rim.

const maxDegree = 6;

/**
 * @typedef {object} Grid
 * @property {Float64Array} x
 * @property {Float64Array} y
 * @property {Map<number, [number, number]>} beyond For a cut edge from a to b, under a * size + b, where b would lie.
 */

/**
 * Returns nothing unless the whole graph fits a grid with one node to a point.
 * @param {number[][]} neighbours
 * @returns {Grid | undefined}
 */
export function unfold(neighbours) {
  const size = neighbours.length;
  if (size <= 2 * maxDegree || neighbours.some((list) => list.length > maxDegree)) return undefined;
  const shared = (/** @type {number} */ a, /** @type {number} */ b) => neighbours[a].filter((c) => neighbours[b].includes(c));
  const second = neighbours[0].find((b) => shared(0, b).length > 0);
  if (second === undefined) return undefined;
  const third = shared(0, second)[0];
  // Points are whole steps along two axes 60° apart.
  const [u, v] = [new Float64Array(size).fill(NaN), new Float64Array(size).fill(NaN)];
  [u[0], v[0], u[second], v[second], u[third], v[third]] = [0, 0, 1, 0, 0, 1];
  /** @type {Grid["beyond"]} */
  const beyond = new Map();
  const crossed = new Set();
  // Each entry is an edge of a placed triangle, and that triangle's third corner.
  const rim = [[0, second, third], [second, third, 0], [third, 0, second]];
  for (const [a, b, inside] of rim) {
    const edge = Math.min(a, b) * size + Math.max(a, b);
    const next = crossed.has(edge) ? undefined : shared(a, b).find((c) => c !== inside);
    crossed.add(edge);
    if (next === undefined) continue;
    const [nextU, nextV] = [u[a] + u[b] - u[inside], v[a] + v[b] - v[inside]];
    if (Number.isNaN(u[next])) [u[next], v[next]] = [nextU, nextV];
    if (u[next] === nextU && v[next] === nextV) rim.push([a, next, b], [b, next, a]);
    else for (const end of [a, b]) beyond.set(end * size + next, flat(nextU, nextV));
  }
  if (u.some(Number.isNaN) || new Set(u.map((_, i) => u[i] * 4 * size + v[i])).size < size) return undefined;
  return { x: u.map((_, i) => flat(u[i], v[i])[0]), y: u.map((_, i) => flat(u[i], v[i])[1]), beyond };
}

/**
 * @param {number} u
 * @param {number} v
 * @returns {[number, number]}
 */
const flat = (u, v) => [u + v / 2, (v * Math.sqrt(3)) / 2];
