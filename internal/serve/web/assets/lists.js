// The lists: what holds now, the newest verdicts, and who is waited for.

import { address, go, linkTo } from "./address.js";
import { byId, count, fill, grades, html, plural } from "./dom.js";
import { explainAmong } from "./explain.js";
import { get, reason } from "./request.js";

/** @typedef {{cursor?: string, kind: string, rule: string, processes: string[], others: number, members: number, from?: string, until?: string, note: string, total?: string, shared?: string[]}} Row */
/** @typedef {{process: string, for: string, predicates: number, doubtful_in?: number, never_seen?: boolean, ended?: boolean, clock_stuck?: boolean}} Wait */
/**
 * @template T
 * @typedef {{items: T[], more: number, partial: boolean}} List
 */

const listedVerdicts = 25;

/** The part of the address that narrows the lists. A certainty that does not exist would hide everything. */
export const choice = () => ({ process: address().process, certainty: grades.find((grade) => grade === address().certainty) ?? "" });

/** @param {string} text */
const remark = (text) => html("li", "quiet", text);

/**
 * Gives the time of day, or the date too for another day.
 * @param {string} time
 */
const clockTime = (time) => (time.startsWith(new Date().toISOString().slice(0, 10)) ? "" : `${time.slice(0, 10)} `) + time.slice(11, -1);

/**
 * @param {string[]} processes
 * @param {number} others
 */
export const listNames = (processes, others) => processes.join(" – ") + (others > 0 ? ` and ${count(others)} more` : "");

/**
 * @param {Row} row
 * @param {HTMLElement} control
 * @param {string} when
 */
function rowItem(row, control, when) {
  const atFault = row.processes.length + Math.max(row.others, 0);
  const share = atFault > 0 && atFault < row.members && `at least ${count(atFault)} of ${count(row.members)} members`;
  // A wide group's first names say nothing of who is in doubt.
  const earlier = row.shared && (row.others > 0 ? "and earlier ones" : `and earlier ones of ${row.shared.join(" – ")}`);
  control.className = `row ${row.kind}`;
  control.append(
    html("span", "badge", row.kind),
    html("span", "name", listNames(row.processes, row.others) || `some of ${count(row.members)} members`),
    html("span", "detail quiet", html("span", "name", [row.rule, row.total && `total ${row.total}`, share, row.note, earlier].filter(Boolean).join(" · ")), html("time", "", when)));
  return html("li", "", control);
}

/** @param {Row} row */
function nowItem(row) {
  const button = html("button", "");
  button.onclick = () => explainAmong(row.processes, row.rule);
  const [word, time] = row.until ? ["last known at", row.until] : ["since", row.from];
  return rowItem(row, button, time ? `${word} ${clockTime(time).slice(0, -6)}` : "");
}

/** @param {Row} row */
export function verdictItem(row) {
  const link = html("a", "");
  link.href = linkTo({ verdict: row.cursor });
  link.onclick = (event) => {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    go({ verdict: row.cursor });
  };
  return rowItem(row, link, clockTime(row.from ?? ""));
}

/** @param {Wait} wait */
function waitItem(wait) {
  const length = wait.for.replace(/(\.\d)\d+/, "$1");
  const since = wait.never_seen ? "never seen" : wait.ended ? `ended ${length} ago` : `${wait.clock_stuck ? "clock stuck" : "silent"} for ${length}`;
  const effects = [
    wait.predicates && `holds back ${plural(wait.predicates, "predicate")}`,
    wait.doubtful_in && `doubtful in ${plural(wait.doubtful_in, "predicate")} going on without it`,
  ];
  return html("li", "", html("span", "name", wait.process), html("span", "quiet", [since, ...effects].filter(Boolean).join(" · ")));
}

/**
 * Shows a list, and says what it leaves out.
 * @template T
 * @param {string} id
 * @param {List<T>} list
 * @param {(item: T) => HTMLElement} draw
 * @param {string} none What an empty list means.
 */
function showList(id, { items, more, partial }, draw, none) {
  byId(`${id}-note`, HTMLElement).textContent = more > 0 ? `first ${items.length} of ${partial ? "over " : ""}${count(items.length + more)}` : "";
  const rest = more > 0 ? `and ${partial ? "over " : ""}${count(more)} more` : partial ? "There may be more: too many to search." : items.length > 0 ? "" : none;
  fill(id, [...items.map(draw), ...(rest === "" ? [] : [remark(rest)])]);
}

/**
 * @param {List<Row>} now
 * @param {List<Row>} last
 * @param {List<Wait>} waits
 * @param {boolean} live Only then is an empty list good news.
 */
export function showStanding(now, last, waits, live) {
  const { process, certainty } = choice();
  showList("now", now, nowItem, !live ? "Not known." : process || certainty ? "None that matches the filter." : last.items.length > 0 ? "None that is known." : "Nothing.");
  showList("last", last, nowItem, "");
  for (const id of ["last", "last-title"]) byId(id, HTMLElement).hidden = last.items.length === 0 && !last.partial;
  showList("waiting", waits, waitItem, !live ? "Not known." : process ? `Not for ${process}.` : "Nobody.");
}

/**
 * Keeps only the newest of the uncertain rows that share a reason and a process. One bad clock gives a row for each of its pairs each second.
 * @param {Row[]} rows Newest first.
 */
function mergeDoubts(rows) {
  /** @type {Row[]} */
  const kept = [];
  for (const row of rows) {
    const common = (/** @type {Row} */ other) => (other.shared ?? other.processes).filter((name) => (row.shared ?? row.processes).includes(name));
    const newer = row.kind === "uncertain" && kept.find((other) => other.kind === row.kind && other.note === row.note && common(other).length > 0);
    if (newer) newer.shared = common(newer);
    else kept.push({ ...row });
  }
  return kept;
}

/**
 * Tells verdicts apart. One that comes in two answers may have two cursors.
 * @param {Row} row
 */
const identity = (row) => JSON.stringify([row.kind, row.rule, row.processes, row.from]);

/** The newest verdicts for one choice, and the cursor up to which they were sought. */
let newest = { choice: "", rows: /** @type {Row[]} */ ([]), cursor: "", cut: false };

/** Fetches the verdicts that are new, or all again if the choice has changed. */
export async function updateVerdicts() {
  const chosen = JSON.stringify(choice());
  const changed = chosen !== newest.choice;
  if (changed) {
    newest = { choice: chosen, rows: [], cursor: "", cut: false };
    fill("verdicts", [remark("Searching…")]);
  }
  const known = newest;
  const note = byId("verdicts-note", HTMLElement);
  try {
    const found = /** @type {{rows: Row[], cursor: string, cut: boolean}} */ (await get("page/verdicts", { ...choice(), after: known.cursor }));
    if (known !== newest) return;
    // After a search that was cut short, the older rows would seem to follow on.
    const older = found.cut ? [] : known.rows;
    const fresh = new Set(found.rows.map(identity));
    const all = [...found.rows, ...older.filter((row) => !fresh.has(identity(row)))];
    const rows = (choice().certainty === "" ? mergeDoubts(all) : all).slice(0, listedVerdicts);
    newest = { choice: chosen, rows, cursor: found.cursor, cut: found.cut || known.cut };
  } catch (error) {
    // The cursor may be that of a cluster which has since been replaced.
    newest = { ...newest, rows: [], cursor: "" };
    if (changed) fill("verdicts", [remark("Not known.")]);
    note.textContent = `not up to date: ${reason(error)}`;
    return;
  }
  const held = known.rows.length > 0 && !matchMedia("(pointer: coarse)").matches && byId("verdicts", HTMLElement).matches(":hover");
  note.textContent = held ? "held while you point at it" : "times are UTC";
  if (held) return;
  const rest = newest.rows.length === listedVerdicts ? [] : newest.cut ? ["For older ones, use skewmon watch."] : newest.rows.length === 0 ? ["None."] : [];
  fill("verdicts", [...newest.rows.map(verdictItem), ...rest.map(remark)]);
}
