// Draws the network on a canvas, and lets the user pan, zoom and pick an edge.

import { grades, visible } from "./dom.js";
import { extent, layOut } from "./layout.js";
import { shorten } from "./names.js";

/** @typedef {{version: string, names: string[], ends: number[], truncated: boolean}} Network */

/** An edge's byte holds its index in kinds, and above that its strength. */
const kinds = ["clear", "waiting", ...grades];
const kindMask = 7;
const heatShift = 3;
const maxHeat = 31;
/** Once an edge is this many pixels long, every name that has room is drawn. Until then, only those in trouble are. */
const labelScale = 20;
const foundScale = 70;
/** Names take up whole cells of this many pixels, and no cell has two. */
const labelCell = 4;
const labelHeight = 11;
/** On a crowded map, more large dots than this would hide the lines. */
const markedNodes = 100;
const pickPixels = 8;
/** Short paths are much cheaper to stroke than one long one. */
const pathEdges = 256;

export class NetworkMap {
  /** @type {Network} */
  network = { version: "", names: [], ends: [], truncated: false };
  places = layOut(0, []);
  colours = new Uint8Array();
  /** The view: a place p is drawn at p * scale + shift. */
  view = { scale: 1, x: 0, y: 0, moved: false };
  /** The middle of the canvas, in pixels, at the size that the view was made for. */
  middle = { x: 0, y: 0 };
  /** @type {string[]} */
  labels = [];
  /** @type {Set<number>} */
  awaited = new Set();
  live = false;
  sought = "";
  found = -1;
  frame = 0;

  /**
   * @param {HTMLCanvasElement} canvas
   * @param {HTMLElement} tip Says what is under the pointer.
   * @param {(a: string, b: string) => void} onPick Called with a clicked edge's ends.
   */
  constructor(canvas, tip, onPick) {
    this.canvas = canvas;
    this.tip = tip;
    this.onPick = onPick;
    new ResizeObserver(() => (this.view.moved ? this.keepCentre() : this.fit())).observe(canvas);
    this.listen();
  }

  /** @param {Network} network */
  setNetwork(network) {
    this.network = network;
    this.places = layOut(network.names.length, network.ends);
    this.labels = shorten(network.names.map(visible));
    this.colours = new Uint8Array();
    this.awaited.clear();
    if (this.view.moved && this.sought === "") this.redraw();
    else this.find(this.sought);
  }

  /**
   * @param {string} base64 A byte for each edge.
   * @param {number[]} awaited The processes that are waited for.
   */
  setColours(base64, awaited) {
    this.awaited = new Set(awaited);
    this.colours = Uint8Array.from(atob(base64), (c) => c.charCodeAt(0));
    this.redraw();
  }

  /**
   * Centres the view on the process with this name, or else one that includes it.
   * @param {string} text
   */
  find(text) {
    const { names } = this.network;
    this.sought = text;
    this.found = names.indexOf(text);
    if (this.found < 0 && text !== "") this.found = names.findIndex((name) => name.includes(text));
    if (this.found < 0) this.fit();
    else this.centre(this.places.x[this.found], this.places.y[this.found], Math.max(this.view.moved ? this.view.scale : this.fitScale(), foundScale), true);
  }

  fitScale() {
    const [[left, right], [top, bottom]] = [extent(this.places.x), extent(this.places.y)];
    const { clientWidth, clientHeight } = this.canvas;
    return Math.min(Math.abs(Math.min((clientWidth - 16) / (right - left + 1), (clientHeight - 16) / (bottom - top + 1))), 220);
  }

  fit() {
    const [[left, right], [top, bottom]] = [extent(this.places.x), extent(this.places.y)];
    this.centre((left + right) / 2, (top + bottom) / 2, this.fitScale(), false);
  }

  /**
   * @param {number} x
   * @param {number} y
   * @param {number} scale
   * @param {boolean} moved Whether the user chose this view.
   */
  centre(x, y, scale, moved) {
    this.middle = { x: this.canvas.clientWidth / 2, y: this.canvas.clientHeight / 2 };
    this.view = { scale, moved, x: this.middle.x - x * scale, y: this.middle.y - y * scale };
    this.redraw();
  }

  /** Keeps the same place in the middle once the canvas has changed its size, as it does when a notice comes or goes. */
  keepCentre() {
    const { middle, view } = this;
    this.centre((middle.x - view.x) / view.scale, (middle.y - view.y) / view.scale, view.scale, true);
  }

  listen() {
    const { canvas } = this;
    let dragged = 0;
    canvas.onpointerdown = (event) => {
      dragged = 0;
      canvas.setPointerCapture(event.pointerId);
    };
    canvas.onpointermove = (event) => {
      if (event.buttons === 0) return this.describe(this.edgeAt(event.offsetX, event.offsetY));
      dragged += Math.hypot(event.movementX, event.movementY);
      this.view = { ...this.view, moved: true, x: this.view.x + event.movementX, y: this.view.y + event.movementY };
      this.redraw();
    };
    canvas.onpointerleave = () => this.describe(-1);
    canvas.onclick = (event) => {
      const edge = dragged < 4 ? this.edgeAt(event.offsetX, event.offsetY) : -1;
      if (edge >= 0) this.onPick(...this.endNames(edge));
    };
    canvas.ondblclick = () => this.fit();
    canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      const { scale, x, y } = this.view;
      const factor = Math.min(Math.max(Math.exp(-event.deltaY / 400), 0.05 / scale), 400 / scale);
      this.view = { moved: true, scale: scale * factor, x: event.offsetX - (event.offsetX - x) * factor, y: event.offsetY - (event.offsetY - y) * factor };
      this.redraw();
    }, { passive: false });
  }

  /**
   * @param {number} edge
   * @returns {[string, string]}
   */
  endNames(edge) {
    const { names, ends } = this.network;
    return [names[ends[2 * edge]], names[ends[2 * edge + 1]]];
  }

  /** @param {number} edge */
  describe(edge) {
    this.tip.hidden = edge < 0;
    this.canvas.style.cursor = edge < 0 ? "" : "pointer";
    if (edge < 0) return;
    const colour = this.colours[edge] ?? 0;
    const when = !this.live ? "when last known" : colour >> heatShift === maxHeat ? "now" : "lately";
    this.tip.textContent = `${visible([...new Set(this.endNames(edge))].join(" – "))}: ${colour ? `${kinds[colour & kindMask]} ${when}` : "nothing lately"}`;
  }

  /**
   * Returns the edge nearest a pixel, or -1 if none is near.
   * @param {number} pixelX
   * @param {number} pixelY
   */
  edgeAt(pixelX, pixelY) {
    const { places: { lines }, view } = this;
    const [px, py] = [(pixelX - view.x) / view.scale, (pixelY - view.y) / view.scale];
    const reach = (pickPixels / view.scale) ** 2;
    let [best, nearest] = [-1, reach];
    for (let i = 0; i < lines.length; i += 4) {
      const x = px - lines[i], y = py - lines[i + 1];
      const dx = lines[i + 2] - lines[i], dy = lines[i + 3] - lines[i + 1];
      const along = Math.min(Math.max((x * dx + y * dy) / (dx * dx + dy * dy || 1), 0), 1);
      const distance = (along * dx - x) ** 2 + (along * dy - y) ** 2;
      // A dot in trouble has an edge to itself, which the lines through it would otherwise hide.
      if (dx === 0 && dy === 0 && this.colours[i / 4] > 0 && distance < reach) return i / 4;
      if (distance < nearest) [best, nearest] = [i / 4, distance];
    }
    return best;
  }

  redraw() {
    this.frame ||= requestAnimationFrame(() => {
      this.frame = 0;
      this.draw();
    });
  }

  draw() {
    const { canvas, view } = this;
    const pen = canvas.getContext("2d");
    if (!pen) return;
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvas.clientHeight * devicePixelRatio;
    pen.scale(devicePixelRatio, devicePixelRatio);
    const style = getComputedStyle(canvas);
    this.drawEdges(pen, this.places.lines.map((value, i) => value * view.scale + (i % 2 === 0 ? view.x : view.y)), style);
    this.drawNodes(pen, style);
  }

  /**
   * Groups the lines in view by their edge's byte, weakest first.
   * @param {Float64Array} lines In pixels.
   */
  visibleLines(lines) {
    const { clientWidth, clientHeight } = this.canvas;
    const within = (/** @type {number} */ i, /** @type {number} */ size) => Math.max(lines[i], lines[i + 2]) >= 0 && Math.min(lines[i], lines[i + 2]) <= size;
    const groups = Array.from({ length: 256 }, () => /** @type {number[]} */ ([]));
    for (let i = 0; i < lines.length; i += 4) {
      if (within(i, clientWidth) && within(i + 1, clientHeight)) groups[this.colours[i / 4] ?? 0].push(i);
    }
    return groups;
  }

  /**
   * @param {CanvasRenderingContext2D} pen
   * @param {Float64Array} lines In pixels.
   * @param {CSSStyleDeclaration} style
   */
  drawEdges(pen, lines, style) {
    const thin = Math.min(Math.max(this.view.scale / 30, 0.6), 2);
    this.visibleLines(lines).forEach((group, colour) => {
      if (group.length === 0) return;
      const kind = kinds[colour & kindMask];
      const strength = (colour >> heatShift) / maxHeat;
      pen.strokeStyle = style.getPropertyValue(`--${kind}`);
      pen.globalAlpha = colour === 0 || strength === 1 ? 1 : 0.3 + 0.55 * strength ** 2;
      pen.lineWidth = strength === 1 ? Math.max(3 * thin, 3) : thin * (1 + strength / 2);
      pen.setLineDash(kind === "waiting" ? [2 * thin, 2 * thin] : []);
      for (let start = 0; start < group.length; start += pathEdges) {
        pen.beginPath();
        for (const i of group.slice(start, start + pathEdges)) {
          pen.moveTo(lines[i], lines[i + 1]);
          pen.lineTo(lines[i + 2], lines[i + 3]);
        }
        pen.stroke();
      }
    });
    pen.globalAlpha = 1;
  }

  /**
   * @param {CanvasRenderingContext2D} pen
   * @param {CSSStyleDeclaration} style
   */
  drawNodes(pen, style) {
    const x = this.places.x.map((value) => value * this.view.scale + this.view.x);
    const y = this.places.y.map((value) => value * this.view.scale + this.view.y);
    const { clientWidth, clientHeight } = this.canvas;
    const radius = Math.min(this.view.scale / 11, 6);
    const [plain, bright, waiting] = ["--quiet", "--text", "--waiting"].map((name) => style.getPropertyValue(name));
    const inView = [...x.keys()].filter((i) => x[i] >= 0 && y[i] >= 0 && x[i] <= clientWidth && y[i] <= clientHeight);
    // A predicate's line may be too short to see, or have no length at all.
    const worst = this.troubles();
    const least = this.view.scale < labelScale && worst.filter(Boolean).length > markedNodes ? radius : 5;
    for (const i of inView.sort((a, b) => worst[a] - worst[b])) {
      const size = i === this.found ? 8 : Math.max(radius, this.awaited.has(i) ? 5 : worst[i] > 0 ? least : 0);
      if (size < 1) continue;
      pen.fillStyle = this.awaited.has(i) ? waiting : worst[i] > 0 ? style.getPropertyValue(`--${kinds[worst[i]]}`) : i === this.found ? bright : plain;
      pen.beginPath();
      pen.arc(x[i], y[i], size, 0, 2 * Math.PI);
      pen.fill();
    }
    pen.font = `${labelHeight}px ${style.fontFamily}`;
    pen.strokeStyle = style.getPropertyValue("--panel");
    pen.lineWidth = 3;
    pen.lineJoin = "round";
    pen.setLineDash([]);
    // Names are drawn for the one sought, and then by what holds now.
    const urgency = worst.map((kind, i) => (i === this.found ? kinds.length : Math.max(kind, Number(this.awaited.has(i)))));
    const named = inView.filter((i) => urgency[i] > 0 || this.view.scale >= labelScale).sort((a, b) => urgency[b] - urgency[a]);
    const taken = new Set();
    for (const i of named) {
      const label = i === this.found ? visible(this.network.names[i]) : this.labels[i];
      const { width } = pen.measureText(label);
      const left = Math.max(Math.min(x[i] - width / 2, clientWidth - width), 0);
      // Where edges are shorter than names, a name keeps clear of its own.
      const gap = i === this.found ? 8 : Math.max(this.view.scale < labelScale ? this.view.scale / 2 : radius, worst[i] > 0 ? least : 0);
      const top = [y[i] + gap + 1, y[i] - gap - labelHeight - 3].find((top) => reserve(taken, left, top, width));
      if (top === undefined) continue;
      pen.fillStyle = urgency[i] > 0 ? bright : plain;
      pen.strokeText(label, left, top + labelHeight);
      pen.fillText(label, left, top + labelHeight);
    }
  }

  /** Gives for each process the index in kinds of the worst that holds now, or 0. A wait does not count. */
  troubles() {
    const { names, ends } = this.network;
    const worst = new Uint8Array(names.length);
    ends.forEach((end, i) => {
      const colour = this.colours[i >> 1] ?? 0;
      if (colour >> heatShift === maxHeat && kinds[colour & kindMask] !== "waiting") worst[end] = Math.max(worst[end], colour & kindMask);
    });
    return worst;
  }
}

/**
 * Takes the cells under a name, unless any is taken already.
 * @param {Set<number>} taken
 * @param {number} left
 * @param {number} top
 * @param {number} width
 */
function reserve(taken, left, top, width) {
  const cells = [];
  for (let row = Math.round(top / labelCell); row < Math.round((top + labelHeight) / labelCell); row++) {
    for (let column = Math.floor(left / labelCell); column <= (left + width) / labelCell; column++) {
      const cell = row * 1e5 + column;
      if (taken.has(cell)) return false;
      cells.push(cell);
    }
  }
  for (const cell of cells) taken.add(cell);
  return true;
}
