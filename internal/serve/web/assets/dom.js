// Small helpers for building the page. Text only ever enters it as text nodes.

/** The kinds of trouble, mildest first, as the node numbers them. */
export const grades = ["uncertain", "possible", "likely", "proven"];

/**
 * Returns the element with this id, checked against its class.
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function byId(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`the page has no ${type.name} #${id}`);
  return element;
}

/**
 * Spells out the characters that would reverse the text around a name.
 * @param {string} text
 */
export const visible = (text) => text.replace(/[\u202a-\u202e\u2066-\u2069]/g, (c) => `\\u${c.charCodeAt(0).toString(16)}`);

/** @param {(Node | string)[]} children */
const shown = (children) => children.map((child) => (typeof child === "string" ? visible(child) : child));

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {...(Node | string)} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function html(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...shown(children));
  return element;
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...shown(children));
  return element;
}

/**
 * Replaces a list's items, unless they are the same or one is being clicked. An item that stays keeps its focus.
 * @param {string} id
 * @param {HTMLElement[]} items
 */
export function fill(id, items) {
  const list = byId(id, HTMLElement);
  const same = items.length === list.children.length && items.every((item, i) => item.isEqualNode(list.children[i]));
  if (same || list.matches(":active")) return;
  const focused = list.querySelector(":scope > :focus-within");
  list.replaceChildren(...items);
  const control = items.find((item) => item.isEqualNode(focused))?.firstElementChild;
  if (control instanceof HTMLElement) control.focus({ preventScroll: true });
}

/** @param {number} n */
export const count = (n) => Math.round(n).toLocaleString("en");

/**
 * @param {number} n
 * @param {string} one
 * @param {string} [many]
 */
export const plural = (n, one, many = one + "s") => `${count(n)} ${n === 1 ? one : many}`;

/** @param {number} milliseconds */
export const timeOfDay = (milliseconds) => `${new Date(milliseconds).toISOString().slice(11, 19)} UTC`;

/** @type {[number, string][]} */
const units = [[3600e9, "h"], [60e9, "min"], [1e9, "s"], [1e6, "ms"], [1e3, "µs"]];

/** @param {number} nanoseconds */
export function duration(nanoseconds) {
  const [size, unit] = units.find(([size]) => Math.abs(nanoseconds) >= size) ?? [1, "ns"];
  return nanoseconds === 0 ? "0" : `${Number((nanoseconds / size).toPrecision(3))} ${unit}`;
}

/**
 * Reads a duration as Go writes it, or with days, in nanoseconds.
 * @param {string} text
 */
export function nanoseconds(text) {
  const units = new Map([["ns", 1], ["µs", 1e3], ["ms", 1e6], ["s", 1e9], ["m", 60e9], ["h", 3600e9], ["d", 86400e9]]);
  return [...text.matchAll(/([\d.]+)([^\d.]+)/g)].reduce((sum, [, amount, unit]) => sum + Number(amount) * (units.get(unit) ?? 0), 0);
}

/**
 * Returns the smallest of 1, 2, 5, 10, 20… that is at least n.
 * @param {number} n
 */
export function roundUp(n) {
  const power = 10 ** Math.floor(Math.log10(Math.max(n, 1)));
  return power * ([1, 2, 5].find((step) => step * power >= n) ?? 10);
}
