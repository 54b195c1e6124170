// Draws a verdict's evidence: a lane of intervals for each process, the clock
// bounds of their ends, epsilon, and the messages between them.

import { duration, roundUp, svg } from "./dom.js";

/** @typedef {number | bigint} Offset Nanoseconds after the verdict's `from`. */
/** @typedef {{seq: number | bigint, time: string, at: Offset, bounds?: [Offset, Offset], note?: string}} Point */
/** @typedef {{start: number, end: number, open?: boolean, cited?: boolean, state: Record<string, unknown>}} Bar */
/** @typedef {{process: string, relay?: boolean, events: Point[], intervals: Bar[]}} Lane */
/** @typedef {{lane: number, event: number}} End */
/** @typedef {{process: string, until?: string, at?: Offset, open?: boolean, unknown?: boolean}} Reach */
/** @typedef {{lanes: Lane[], reaches?: Reach[], messages: {from: End, to: End}[] | null, until: Offset}} Evidence */
/** @typedef {{x: (offset: Offset) => number, left: number, right: number}} Scale Places a time between two edges, in pixels. */

const margin = 24;
const nameWidth = 130;
/** In a narrower drawing, names go above their lanes. */
const roomyWidth = 600;
const tickWidth = 80;
const top = 36;
const laneHeight = 78;
const barHeight = 24;
const letterWidth = 6.6;

/**
 * @param {string} text
 * @param {number} room In pixels.
 */
function fit(text, room) {
  const letters = Math.floor(room / letterWidth);
  return text.length <= letters ? text : letters > 5 ? text.slice(0, letters - 1) + "…" : "";
}

/**
 * A string is quoted, and a long list cut short. Any other object stands for NaN or an infinity.
 * @param {unknown} value
 * @returns {string}
 */
function describeValue(value) {
  if (typeof value === "string") return `"${value}"`;
  if (Array.isArray(value)) {
    const shown = value.slice(0, 5).map(describeValue);
    return `[${shown.join(",")}${value.length > shown.length ? ` and ${value.length - shown.length} more` : ""}]`;
  }
  return String(value instanceof Object && "double" in value ? value.double : value);
}

/** @param {Record<string, unknown>} state */
export const describeState = (state) => Object.entries(state).map(([name, value]) => `${name}=${describeValue(value)}`).join(" ");

/** @param {number} lane */
const laneY = (lane) => top + (lane + 0.5) * laneHeight;

/**
 * How far each cited interval reaches that has no lane.
 * @param {Pick<Evidence, "lanes" | "reaches">} evidence
 */
const hiddenEnds = ({ lanes, reaches = [] }) =>
  reaches.filter(({ process }) => !lanes.some((lane) => lane.process === process)).map(({ at }) => Number(at ?? Infinity));

/**
 * The time that the verdict is about: its span, or from the latest start to the
 * earliest end of the intervals that it cites. The third number is the length
 * that it takes to show those intervals whole.
 * @param {Evidence} evidence
 */
function focus({ lanes, reaches, until }) {
  const cited = lanes.flatMap((lane) => lane.intervals.filter((bar) => bar.cited).map((bar) => [lane.events[bar.start].at, lane.events[bar.end].at].map(Number)));
  if (cited.length === 0) return [0, Number(until), Infinity];
  // A member that has no lane may be the last to begin, which it does at `from`, or the first to end.
  const hidden = hiddenEnds({ lanes, reaches });
  const begin = Math.max(...cited.map(([start]) => start), hidden.length > 0 ? 0 : -Infinity);
  const end = Math.min(...cited.map(([, end]) => end), ...hidden);
  return [begin, end, 2 * Math.max(...cited.flat().map((at) => Math.abs(at - (begin + end) / 2)))];
}

/**
 * Says where a bar stops. A cited interval may go on far past its lane's last event.
 * @param {Evidence} evidence
 * @param {Lane} lane
 * @param {Bar} bar
 */
function barEnd({ reaches }, lane, bar) {
  const { at } = lane.events[bar.end];
  const reach = bar.cited && bar.open ? reaches?.find(({ process }) => process === lane.process) : undefined;
  return reach?.at !== undefined && reach.at > at ? { at: reach.at, open: reach.open || reach.unknown } : { at, open: bar.open };
}

/**
 * @param {Evidence} evidence
 * @param {string} kind The verdict's class.
 * @param {number} epsilon
 * @param {number} zoom At 1, the time that decided the verdict is in view.
 * @param {number} width In pixels.
 */
export function drawTimeline(evidence, kind, epsilon, zoom, width) {
  const [left, right] = [width < roomyWidth ? margin : nameWidth, width - margin];
  const [begin, end, whole] = focus(evidence);
  const span = Math.max(1.6 * Math.abs(end - begin), Math.min(1.4 * epsilon, 1.2 * whole + epsilon / 10), 1000) / zoom;
  // Zooming in stays on the start, where a long overlap has its detail.
  const first = begin + Math.max(Math.min((end - begin) / 2, 0.32 * span), -0.32 * span) - span / 2;
  const exact = (/** @type {Offset} */ offset) => left + ((Number(offset) - first) / span) * (right - left);
  const x = (/** @type {Offset} */ offset) => Math.min(Math.max(exact(offset), left), right);
  const scale = { x, left, right };
  const ends = evidence.lanes.flatMap((lane) => lane.intervals.filter((bar) => bar.cited).map((bar) => Number(barEnd(evidence, lane, bar).at)));
  const held = ends.length > 0 ? Math.min(...ends, ...hiddenEnds(evidence)) : end;
  const bottom = top + evidence.lanes.length * laneHeight;
  const messages = (evidence.messages ?? []).flatMap(({ from, to }) => {
    const [x1, x2] = [from, to].map(({ lane, event }) => exact(evidence.lanes[lane].events[event].at));
    if (Math.max(x1, x2) > right || x2 < left || from.lane === to.lane) return [];
    const edge = (Math.sign(to.lane - from.lane) * barHeight) / 2;
    const [y1, y2] = [laneY(from.lane) + edge, laneY(to.lane) - edge];
    const hidden = x1 < left ? (left - x1) / (x2 - x1) : 0;
    return svg("line", { class: "message", x1: Math.max(x1, left), y1: y1 + hidden * (y2 - y1), x2, y2 });
  });
  return svg("svg", { class: kind, viewBox: `0 0 ${width} ${bottom + 22}`, role: "img", "aria-label": "Timeline of the evidence" },
    svg("marker", { id: "arrow", viewBox: "0 0 8 8", refX: 8, refY: 4, markerWidth: 8, markerHeight: 8, orient: "auto" }, svg("path", { class: "arrow", d: "M0 0L8 4L0 8z" })),
    ...axis(first, span, scale, bottom),
    svg("rect", { class: "band", x: x(Math.min(begin, held)), width: Math.max(Math.abs(x(held) - x(begin)), 1), y: top, height: bottom - top }),
    ...ruler(epsilon, span, scale),
    ...evidence.lanes.flatMap((lane, i) => drawLane(evidence, lane, laneY(i), scale)),
    ...messages);
}

/**
 * @param {number} first
 * @param {number} span
 * @param {Scale} scale
 * @param {number} bottom
 */
function axis(first, span, { x, left, right }, bottom) {
  const ticks = Math.ceil((right - left) / tickWidth);
  const step = roundUp(span / ticks);
  return Array.from({ length: ticks + 1 }, (_, i) => (Math.ceil(first / step) + i) * step).filter((at) => at <= first + span).flatMap((at) => [
    svg("line", { class: "grid", x1: x(at), x2: x(at), y1: top, y2: bottom }),
    svg("text", { x: x(at), y: bottom + 16, "text-anchor": "middle" }, at === 0 ? "from" : (at > 0 ? "+" : "") + duration(at)),
  ]);
}

/**
 * Shows how long epsilon is at this scale.
 * @param {number} epsilon
 * @param {number} span
 * @param {Scale} scale
 */
function ruler(epsilon, span, { left, right }) {
  const whole = epsilon <= span;
  const end = left + Math.min(epsilon / span, 1) * (right - left);
  return [
    svg("path", { class: "whisker", d: `M${left},16v10v-5H${end}${whole ? "v-5v10" : ""}` }),
    svg("text", { class: "lane", x: left + 8, y: 14 }, `ε = ${duration(epsilon)}${whole ? "" : ", wider than this view"}`),
  ];
}

/**
 * @param {Evidence} evidence
 * @param {Lane} lane
 * @param {number} y
 * @param {Scale} scale
 */
function drawLane(evidence, lane, y, scale) {
  const { x, left, right } = scale;
  const bars = [...lane.intervals].sort((a, b) => Number(a.cited ?? false) - Number(b.cited ?? false)).flatMap((bar) => {
    const { at, open } = barEnd(evidence, lane, bar);
    const [start, end] = [x(lane.events[bar.start].at), x(at)];
    if (end <= left || start >= right) return [];
    const state = describeState(bar.state);
    const shape = `M${start},${y - barHeight / 2}H${Math.max(end - 1, start + (bar.cited ? 3 : 1))}${open || (bar.cited && end >= right) ? `l8,${barHeight / 2}l-8,${barHeight / 2}` : `v${barHeight}`}H${start}z`;
    return [
      svg("path", { class: bar.cited ? "mark" : "other", d: shape }, svg("title", {}, state)),
      svg("text", { class: bar.cited ? "on-mark" : "", x: start + 6, y: y + 4 }, fit(state, end - start - 8)),
    ];
  });
  const name = lane.process + (lane.relay ? " (relay)" : "");
  const ends = new Set(lane.intervals.filter((bar) => bar.cited).flatMap((bar) => [bar.start, bar.end]));
  return [
    // A long name goes above its lane, since two that were cut could look alike.
    svg("text", { class: "lane", x: 0, y: name === fit(name, left - 14) ? y + 4 : y - barHeight / 2 - 5 }, name),
    svg("line", { class: "grid", x1: left, x2: right, y1: y, y2: y }),
    ...bars,
    ...lane.events.flatMap((point, i) => drawPoint(point, y + barHeight / 2, scale, ends.size === 0 || ends.has(i))),
  ];
}

/**
 * @param {Point} point
 * @param {number} y
 * @param {Scale} scale
 * @param {boolean} withBounds
 */
function drawPoint(point, y, { x, left, right }, withBounds) {
  const at = x(point.at);
  if (at <= left || at >= right) return [];
  const marks = [svg("circle", { class: "event", cx: at, cy: y, r: 2.5 }, svg("title", {}, `#${point.seq}, read as ${point.time}`))];
  if (point.bounds && withBounds) marks.push(svg("path", { class: "whisker", d: `M${x(point.bounds[0])},${y + 6}v8v-4H${x(point.bounds[1])}v-4v8` }));
  if (point.note) marks.push(svg("text", { class: "lane", x: at, y: y - barHeight - 5, "text-anchor": "middle" }, point.note));
  return marks;
}
