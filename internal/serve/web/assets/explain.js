// The dialog that shows why a verdict holds.

import { address, follow, go, linkTo } from "./address.js";
import { byId, count, html, nanoseconds, timeOfDay } from "./dom.js";
import { get, reason, Refusal } from "./request.js";
import { describeState, drawTimeline } from "./timeline.js";

/** @typedef {{process: string, incarnation: number | bigint, seq: number | bigint, start: string, end: string | null, state: Record<string, unknown>}} Interval */
/** @typedef {{rule: string, processes: string[], status: string, certainty?: string, likely?: boolean, reason?: string, folded?: boolean, total?: number, from: string, to?: string, cursor?: string, intervals?: Interval[]}} Verdict */
/**
 * @typedef {object} Prose
 * @property {Verdict} verdict
 * @property {string} why
 * @property {string} [when]
 * @property {string} epsilon
 * @property {{text: string, ended?: string, at_least?: boolean, dropped?: boolean}} [course]
 * @property {string[] | null} notes
 * @property {number} [covered]
 * @property {Verdict[]} [covers]
 * @property {string} [rules]
 * @property {string} [trace]
 */
/** @typedef {Prose & import("./timeline.js").Evidence} Explanation */

const shownNames = 4;
const shownRows = 20;
const followMilliseconds = 2000;
const dialog = byId("explanation", HTMLDialogElement);
const evidence = byId("evidence", HTMLElement);

/** Counts requests, so that a slow answer never replaces a later one. */
let asked = 0;
let zoom = 1;
/** @type {Element | null} What had the focus before the dialog. */
let opener = null;
/** Draws the open timeline again, at the present zoom and width. */
let redraw = () => {};

/** Waits between requests, and for as long as the tab is hidden. */
async function pause() {
  await new Promise((resolve) => setTimeout(resolve, followMilliseconds));
  await new Promise(requestAnimationFrame);
}

/**
 * Opens the dialog on what an answer shows, once it comes. It asks until the node answers or refuses.
 * @template T
 * @param {() => Promise<T>} ask
 * @param {(answer: T) => void} use
 */
async function awaitInDialog(ask, use) {
  const turn = ++asked;
  evidence.replaceChildren(html("p", "quiet", "Reading the evidence…"));
  if (!dialog.open) opener = document.activeElement;
  dialog.showModal();
  while (turn === asked) {
    try {
      const value = await ask();
      if (turn === asked) use(value);
      return;
    } catch (error) {
      if (turn !== asked) return;
      evidence.replaceChildren(html("p", "", reason(error)));
      if (error instanceof Refusal) return;
      evidence.append(html("p", "quiet", "Trying again…"));
    }
    await pause();
  }
}

/**
 * Shows the verdict behind what holds among some processes, or else their newest.
 * @param {string[]} processes
 * @param {string} [rule]
 */
export function explainAmong(processes, rule) {
  const query = [...processes.map((name) => ["process", name]), ...(rule ? [["rule", rule]] : [])];
  return awaitInDialog(() => get("page/evidence", query), (answer) => go({ verdict: /** @type {{cursor: string}} */ (answer).cursor }));
}

/** @param {Verdict} verdict */
export const gradeOf = ({ status, certainty, likely }) => (certainty === "possible" && likely ? "likely" : (certainty ?? status));

/**
 * A count or sum cites only the members that violate it.
 * @param {Verdict} verdict
 */
export const atFault = ({ processes, intervals }) => intervals?.map(({ process }) => process) ?? processes;

/** @param {Explanation} e */
function render(e) {
  const { verdict } = e;
  const kind = gradeOf(verdict);
  const names = atFault(verdict);
  const more = names.length - shownNames;
  const parts = [
    html("h2", kind, html("span", "badge", kind), `${verdict.rule}: ${names.slice(0, shownNames).join(" – ")}${more > 0 ? ` and ${count(more)} more` : ""}`),
    html("p", "quiet", html("code", "", e.when ?? ""), verdict.total ? ` · total ${verdict.total}` : "", ` · from ${verdict.from}${verdict.to ? ` to ${verdict.to}` : ""}`),
    ...(e.course ? [html("p", "course", e.course.text)] : []),
    html("p", "", e.why),
    ...(e.lanes?.length ? timeline(e, kind) : []),
    ...(e.notes ?? []).map((note) => html("p", "quiet", note)),
  ];
  if (verdict.intervals) {
    parts.push(table(["Process", "Incarnation / seq", "Start, by its own clock", "End", "State"],
      verdict.intervals.map((i, n) => [i.process, `${i.incarnation} / ${i.seq}`, i.start, describeReach(e.reaches?.[n] ?? {}), describeState(i.state)])));
  }
  if (e.covers) {
    parts.push(html("p", "", `This verdict is folded, and stands for ${count(e.covered ?? 0)} violations. The first are:`),
      table(["From", "Certainty", "Intervals"], e.covers.map((v) => [v.from, gradeOf(v), (v.intervals ?? []).map((i) => `${i.process} #${i.seq}`).join(", ")])));
  }
  const files = e.trace && e.rules ? [download("trace.jsonl", e.trace), download("rules.yaml", e.rules)] : [];
  const link = html("a", "", "Link to this evidence");
  link.href = linkTo({ verdict: verdict.cursor });
  return [...parts, html("p", "actions", ...files, link, html("code", "quiet", `skewmon explain ${verdict.cursor}`))];
}

/** @param {{until?: string, open?: boolean, unknown?: boolean}} reach */
const describeReach = ({ until, open, unknown }) =>
  until === undefined ? "expired" : open ? `still held at ${until}` : unknown ? `unknown after ${until}` : until;

/**
 * @param {Explanation} e
 * @param {string} kind
 */
function timeline(e, kind) {
  const figure = html("div", "");
  redraw = () => figure.replaceChildren(drawTimeline(e, kind, nanoseconds(e.epsilon), zoom, evidence.clientWidth));
  const zoomBy = (/** @type {number} */ factor) => {
    zoom = Math.min(Math.max(zoom * factor, 1e-4), 1e7);
    redraw();
  };
  redraw();
  return [figure, html("p", "actions", button("Zoom in", () => zoomBy(2.5)), button("Zoom out", () => zoomBy(0.4)),
    html("span", "quiet", "Coloured bars are the cited intervals, pointed if they go on. Dots are events, brackets their clock bounds, and arrows messages."))];
}

/**
 * @param {string} label
 * @param {() => void} action
 */
function button(label, action) {
  const element = html("button", "", label);
  element.onclick = action;
  return element;
}

/**
 * @param {string[]} heads
 * @param {string[][]} rows
 */
function table(heads, rows) {
  const cut = rows.length > shownRows ? [[`and ${count(rows.length - shownRows)} more`]] : [];
  return html("div", "scroll", html("table", "", html("tr", "", ...heads.map((head) => html("th", "", head))),
    ...[...rows.slice(0, shownRows), ...cut].map((row) => html("tr", "", ...row.map((cell) => html("td", "", cell))))));
}

/**
 * @param {string} name
 * @param {string} text
 */
function download(name, text) {
  return button(`Save ${name}`, () => {
    const link = html("a", "");
    link.download = name;
    link.href = URL.createObjectURL(new Blob([text]));
    link.click();
    URL.revokeObjectURL(link.href);
  });
}

dialog.addEventListener("click", (event) => {
  const { left, right, top, bottom } = dialog.getBoundingClientRect();
  const outside = event.clientX < left || event.clientX > right || event.clientY < top || event.clientY > bottom;
  if (event.target === dialog && outside && event.detail < 2) dialog.close();
});

dialog.addEventListener("close", () => {
  if (dialog.open) return;
  asked++;
  // A list may have been drawn anew since.
  const row = [...document.querySelectorAll(".row")].find((other) => other.textContent === opener?.textContent);
  if (row instanceof HTMLElement) row.focus({ preventScroll: true });
  if (address().verdict !== "") go({ verdict: "" });
});

new ResizeObserver(() => requestAnimationFrame(() => dialog.open && redraw())).observe(evidence);

/**
 * Replaces the explanation, and keeps the focus and the table's scrolling.
 * @param {Explanation} e
 */
function refresh(e) {
  const controls = () => [...evidence.querySelectorAll("button, a")];
  const focused = controls().findIndex((control) => control === document.activeElement);
  const scrolled = evidence.querySelector(".scroll")?.scrollLeft ?? 0;
  evidence.replaceChildren(...render(e));
  evidence.querySelector(".scroll")?.scrollTo(scrolled, 0);
  const control = controls()[focused];
  if (control instanceof HTMLElement) control.focus({ preventScroll: true });
}

/**
 * Shows an explanation, and keeps it true until its violation's end is known.
 * @param {string} cursor
 * @param {Explanation} shown
 */
async function showToItsEnd(cursor, shown) {
  const turn = asked;
  zoom = 1;
  evidence.replaceChildren(...render(shown));
  const outage = html("p", "", "");
  outage.role = "alert";
  for (let answered = Date.now(); shown.course?.at_least && !shown.course.dropped; ) {
    await pause();
    if (turn !== asked) return;
    const next = /** @type {Explanation | undefined} */ (await get("v1/explain", { cursor }).catch(() => undefined));
    if (turn !== asked) return;
    if (!next) {
      outage.textContent = `This is old: the node last gave it at ${timeOfDay(answered)}.`;
      evidence.querySelector(".course")?.after(outage);
      continue;
    }
    if (!next.course) return;
    answered = Date.now();
    // Drawing it again would undo a click or a selection that is under way.
    if (evidence.matches(":active") || String(getSelection()) !== "") continue;
    refresh(next);
    shown = next;
  }
}

follow("verdict", (cursor) => {
  if (cursor === "") dialog.close();
  else awaitInDialog(() => get("v1/explain", { cursor }), (answer) => showToItsEnd(cursor, /** @type {Explanation} */ (answer)));
});
