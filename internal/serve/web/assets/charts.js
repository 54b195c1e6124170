// The two small charts: verdicts over time, and clocks against epsilon.

import { count, duration, grades, roundUp, svg } from "./dom.js";

/** @typedef {{start: string, counts: Record<string, number[]>}} Chart */
/** @typedef {{process: string, lo: number | bigint, hi: number | bigint, exceeded: boolean}} Clock */

const left = 52;
const top = 8;
const bottom = 18;

/**
 * A line across the chart, with its label on the left.
 * @param {number} y
 * @param {number} width
 * @param {string} label
 */
function gridLine(y, width, label) {
  return [
    svg("line", { class: "grid", x1: left, x2: width, y1: y, y2: y }),
    svg("text", { x: left - 6, y: y + 4, "text-anchor": "end" }, label),
  ];
}

/**
 * Draws a stacked bar for each second, and returns a summary in words.
 * @param {SVGSVGElement} target
 * @param {Chart} chart
 */
export function drawVerdicts(target, chart) {
  const { width, height } = target.getBoundingClientRect();
  const kinds = [...grades].reverse();
  const stacked = chart.counts.proven.map(() => 0);
  const most = 2 * roundUp(Math.max(...stacked.map((_, i) => kinds.reduce((sum, kind) => sum + chart.counts[kind][i], 0))) / 2);
  const step = (width - left) / stacked.length;
  const y = (/** @type {number} */ n) => height - bottom - (n / most) * (height - bottom - top);
  const bars = kinds.map((kind) => {
    const outlines = chart.counts[kind].map((n, i) => {
      const base = y(stacked[i]);
      stacked[i] += n;
      return n === 0 ? "" : `M${left + i * step},${base}V${Math.min(y(stacked[i]), base - 1)}h${step * 0.8}V${base}z`;
    });
    return svg("path", { class: `mark ${kind}`, d: outlines.join("") });
  });
  const start = Date.parse(chart.start.slice(0, 19) + "Z");
  const times = stacked.flatMap((_, i) => {
    const at = new Date(start + i * 1000);
    if (at.getUTCSeconds() % 30 !== 0 || left + i * step > width - 28) return [];
    return svg("text", { x: left + i * step, y: height - 3, "text-anchor": "middle" }, at.toISOString().slice(11, 19));
  });
  target.replaceChildren(...[0, most / 2, most].flatMap((n) => gridLine(y(n), width, count(n))), ...bars, ...times);
  const totals = kinds.map((kind) => ({ kind, total: chart.counts[kind].reduce((a, b) => a + b) }));
  return totals.filter(({ total }) => total > 0).map(({ kind, total }) => `${count(total)} ${kind}`).join(" · ");
}

/**
 * Draws each clock's bounds over a band one epsilon high, in which all clocks
 * should fit, and returns a summary and a caption in words.
 * @param {SVGSVGElement} target
 * @param {Clock[]} clocks In order of offset.
 * @param {string[]} skewed Processes whose clocks may disagree, measured or not.
 * @param {number} epsilon
 */
export function drawClocks(target, clocks, skewed, epsilon) {
  const { width, height } = target.getBoundingClientRect();
  const doubt = skewed.length > 0 ? `May disagree: ${skewed.join(", ")}` : "";
  if (clocks.length === 0) {
    target.replaceChildren();
    return { summary: "No clock is measured.", caption: doubt || "Verdicts rest on the declared epsilon." };
  }
  const middle = (/** @type {Clock} */ c) => (Number(c.lo) + Number(c.hi)) / 2;
  const good = clocks.filter((c) => !c.exceeded).map(middle);
  const centre = good.length > 0 ? (good[0] + good[good.length - 1]) / 2 : 0;
  // A clock that is hours out is pinned to the edge, or it would flatten the others.
  const reach = Math.max(epsilon, 1) * 0.85;
  const y = (/** @type {number} */ offset) => top + Math.max(height - 2 * top, 0) * (0.5 - Math.min(Math.max((offset - centre) / reach, -1), 1) / 2);
  const step = (width - left) / clocks.length;
  const bar = Math.min(step * 0.7, 8);
  const marks = clocks.map((c, i) => {
    const [high, low] = [y(Number(c.hi)), y(Number(c.lo))];
    return svg("rect", { class: `mark ${c.exceeded ? "uncertain" : "good"}`, x: left + (i + 0.5) * step - bar / 2, width: bar, y: high - 1.5, height: low - high + 3, rx: 1 },
      svg("title", {}, `${c.process}: ${duration(Number(c.lo))} to ${duration(Number(c.hi))}`));
  });
  const [ceiling, floor] = [centre + epsilon / 2, centre - epsilon / 2];
  const faulty = clocks.filter((c) => c.exceeded).map((c) => `${c.process} at ${duration(middle(c))}`);
  target.replaceChildren(
    svg("rect", { class: "band good", x: left, width: width - left, y: y(ceiling), height: y(floor) - y(ceiling) }),
    ...gridLine(y(ceiling), width, "+ε/2"), ...gridLine(y(floor), width, "−ε/2"), ...marks,
  );
  const spread = clocks.length === 1 ? `${duration(middle(clocks[0]))} off` : `${duration(middle(clocks[clocks.length - 1]) - middle(clocks[0]))} apart`;
  const caption = faulty.length > 0 ? `Out of bounds: ${faulty.slice(0, 3).join(", ")}` : doubt || "Slowest to fastest";
  return { summary: `${spread} · ε ${duration(epsilon)}`, caption };
}
