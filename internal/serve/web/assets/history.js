// The history page: who clashed most in a range of time, and one predicate's verdicts in it.

import { address, go, linkTo } from "./address.js";
import { byId, count, duration, fill, html, nanoseconds, plural, visible } from "./dom.js";
import { atFault, gradeOf } from "./explain.js";
import { listNames, verdictItem } from "./lists.js";
import { get, getLines, reason } from "./request.js";

/** @typedef {number | bigint} Nanoseconds */
/**
 * @typedef {object} Total
 * @property {string} rule
 * @property {string[]} processes
 * @property {number} violations
 * @property {number} proven
 * @property {Nanoseconds} violated_ns
 * @property {Nanoseconds} violated_least_ns
 * @property {Nanoseconds} violated_most_ns
 * @property {Nanoseconds} uncertain_ns
 * @property {Nanoseconds} [folded_ns]
 */
/** @typedef {{note: string, from?: string, to?: string, count?: number}} Note */
/** @typedef {import("./explain.js").Verdict} Verdict */

const shownPredicates = 100;
const verdictsAtOnce = 100;
const shownNames = 4;
/** Only a read of a range says what has expired. */
const oldestTime = "1970-01-01T00:00:00Z";

const element = (/** @type {string} */ id) => byId(id, HTMLElement);
const inputs = { from: byId("from", HTMLInputElement), to: byId("to", HTMLInputElement), process: byId("process", HTMLInputElement) };

/** @param {string} time */
const forPeople = (time) => time.replace("T", " ").replace(/(\.0+)?Z$/, "");

/**
 * A time ago is put in the address as a time, so that its link shows the same tomorrow.
 * @param {number} milliseconds
 */
const ago = (milliseconds) => new Date(Math.max(Math.ceil(Date.now() / 1000) * 1000 - milliseconds, 0)).toISOString();

/**
 * Completes a date, a time of today, both with no zone, `now`, or an age such as `-5m`. The node refuses whatever else is not RFC 3339.
 * @param {string} typed
 */
function inFull(typed) {
  const text = typed.trim();
  if (/^(now|-(\d+(\.\d+)?(ms|[smhd]))+)$/.test(text)) return ago(nanoseconds(text) / 1e6);
  const dated = /^\d\d:/.test(text) ? `${new Date().toISOString().slice(0, 10)} ${text}` : text;
  const parts = /^(\d{4}-\d\d-\d\d)(?:[ T](\d\d:\d\d)(:[\d.]+)?)? ?(?:UTC|(Z|[+-][\d:]+))?$/.exec(dated);
  return parts ? `${parts[1]}T${parts[2] ?? "00:00"}${parts[3] ?? ":00"}${parts[4] ?? "Z"}` : text;
}

/** @param {Record<string, string>} more */
const queryWith = (more) => Object.entries({ from: address().from, to: address().to, ...more }).filter(([, value]) => value !== "");

/**
 * The 32-bit FNV-1a hash of some names.
 * @param {string[]} names
 */
const digest = (names) => new TextEncoder().encode(JSON.stringify(names)).reduce((hash, byte) => Math.imul(hash ^ byte, 16777619), 2166136261) >>> 0;

/**
 * Names a predicate in the address. A wide one goes by its first members and a hash, as the link must stay short.
 * @param {{rule: string, processes: string[]}} predicate
 */
const keyOf = ({ rule, processes }) =>
  JSON.stringify([rule.split("/via/")[0], ...processes.slice(0, shownNames), ...(processes.length > shownNames ? [digest(processes)] : [])]);

/** @param {string} key */
function readKey(key) {
  try {
    const [rule, process = ""] = /** @type {string[]} */ (JSON.parse(key));
    return { rule, process };
  } catch (cause) {
    throw new Error("This link is cut short or altered. Choose a predicate.", { cause });
  }
}

/** @param {Note} note */
function describe({ note, from, to, count: predicates = 0 }) {
  const shown = (/** @type {string} */ time) => forPeople(time.slice(0, 19));
  const range = [from && `from ${shown(from)}`, to && `to ${shown(to)}`].filter(Boolean).join(" ") || "in this range";
  if (note === "expired") return `Some or all of the time ${range} has expired, and is not counted.`;
  if (note === "rounded") return `Only totals are left of part of this range, so the figures are of the whole minutes ${range}.`;
  return `${plural(predicates, "predicate has", "predicates have")} yet to decide some of the time ${range}.`;
}

/**
 * Returns a function that runs a load in place of the one before, and shows its failure.
 * @param {(text: string) => void} showFailure
 */
function oneAtATime(showFailure) {
  let running = new AbortController();
  return async (/** @type {(signal: AbortSignal) => Promise<void>} */ load) => {
    running.abort();
    running = new AbortController();
    const { signal } = running;
    try {
      await load(signal);
    } catch (error) {
      if (!signal.aborted) showFailure(visible(reason(error)));
    }
  };
}

/** @param {string} text */
function showTrouble(text) {
  element("trouble").textContent = text;
  element("trouble").hidden = text === "";
  element("report-note").textContent = text === "" ? "Adding up…" : "";
}

const loadReport = oneAtATime(showTrouble);
const loadVerdicts = oneAtATime((text) => (element("verdicts-note").textContent = text));

/** @type {Total[]} */
let totals = [];

/** @param {Total} total */
function reportRow(total) {
  const time = (/** @type {Nanoseconds} */ ns) => duration(Number(ns));
  const predicate = keyOf(total);
  const link = html("a", "name", listNames(total.processes.slice(0, shownNames), total.processes.length - shownNames));
  link.href = linkTo({ predicate, verdict: "" });
  if (predicate === address().predicate) link.ariaCurrent = "true";
  link.onclick = (event) => {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    go({ predicate });
    for (const other of element("report").querySelectorAll("a")) other.ariaCurrent = other === link ? "true" : null;
    element("verdicts-panel").scrollIntoView({ block: "nearest" });
    showVerdicts("");
  };
  const bar = html("meter", "");
  bar.value = Number(total.violated_ns) / Math.max(Number(totals[0].violated_ns), 1);
  return html("tr", "",
    html("td", "", link, html("div", "quiet name", total.rule)),
    html("td", "", (total.folded_ns ? "over " : "") + time(total.violated_ns), bar),
    html("td", "quiet", `${time(total.violated_least_ns)}, ${time(total.violated_most_ns)}`),
    ...[count(total.violations), count(total.proven), time(total.uncertain_ns)].map((text) => html("td", "", text)));
}

function showReport() {
  totals = [];
  showTrouble("");
  for (const id of ["notes", "report"]) element(id).replaceChildren();
  return loadReport(async (signal) => {
    for await (const line of getLines("v1/report", queryWith({ process: address().process, top: String(shownPredicates + 1) }), signal)) {
      const read = /** @type {Total | Note} */ (line);
      if ("note" in read) element("notes").append(html("li", "", describe(read)));
      else if (read.violations || read.violated_most_ns || read.uncertain_ns || read.folded_ns) totals.push(read);
    }
    fill("report", totals.slice(0, shownPredicates).map(reportRow));
    element("report-note").textContent =
      totals.length > shownPredicates ? `the first ${shownPredicates}; skewmon report has all` : totals.length > 0 ? plural(totals.length, "predicate") : "No violated or uncertain time is recorded in this range.";
  });
}

/**
 * A span says how long it is, up to an end that may be a later span's.
 * @param {Verdict} verdict
 * @returns {import("./lists.js").Row}
 */
function rowOf(verdict) {
  const cited = atFault(verdict);
  const length = duration((Date.parse(verdict.to ?? "") - Date.parse(verdict.from)) * 1e6);
  const note = verdict.reason ? verdict.reason + (length === "0" ? "" : ` for ${length}`) : verdict.folded ? "folded" : "";
  const names = { processes: cited.slice(0, shownNames), others: cited.length - shownNames, members: verdict.processes.length };
  return { ...verdict, ...names, kind: gradeOf(verdict), note, total: verdict.total?.toString() };
}

/**
 * Only the node can tell which of a sum's terms are the largest, unless the verdict has a total.
 * @param {Verdict} verdict
 * @param {HTMLElement} item
 */
async function leadWithLargest({ cursor = "", total, intervals = [] }, item) {
  if (total !== undefined || intervals.length <= 2) return;
  const row = /** @type {import("./lists.js").Row | undefined} */ (await get("page/row", { cursor }).catch(() => undefined));
  if (row?.total) item.replaceChildren(...verdictItem(row).children);
}

/**
 * Lists the chosen predicate's next verdicts.
 * @param {string} after The cursor of the last that is listed, or empty to begin again.
 */
function showVerdicts(after) {
  const [list, note, more, { predicate }] = [element("verdicts"), element("verdicts-note"), element("more"), address()];
  if (after === "") list.replaceChildren();
  more.hidden = true;
  return loadVerdicts(async (signal) => {
    note.textContent = predicate === "" ? "Choose a predicate." : "Searching…";
    if (predicate === "") return;
    const { rule, process } = readKey(predicate);
    let [listed, cursor] = [0, after];
    /** @type {Verdict | undefined} The last row's. */
    let last;
    // Lost time counts under "*", which is no rule.
    const query = queryWith({ rule: rule === "*" ? "" : rule, process, after, from: address().from || oldestTime });
    for await (const line of getLines("v1/verdicts", query, signal)) {
      const read = /** @type {Verdict | Note} */ (line);
      if ("note" in read) {
        if (read.note === "expired" && after === "") list.append(html("li", "quiet", "Some of this range's verdicts have expired. Their totals are kept for longer."));
      } else if (keyOf(read) === predicate) {
        // A doubt has a verdict for each second.
        const doubt = read.reason && read.reason === last?.reason && read.from === last.to ? last : undefined;
        if (!doubt && listed++ === verdictsAtOnce) break;
        cursor = read.cursor ?? "";
        last = doubt ? { ...doubt, to: read.to } : read;
        const item = verdictItem(rowOf(last));
        if (doubt) list.lastElementChild?.remove();
        list.append(item);
        await leadWithLargest(read, item);
        signal.throwIfAborted();
      }
    }
    note.textContent = cursor === "" ? "None is kept of this range." : "Oldest first. Click one for its evidence.";
    more.hidden = listed <= verdictsAtOnce;
    more.onclick = () => showVerdicts(cursor);
  });
}

function show() {
  const { from, to, process } = address();
  [inputs.from.value, inputs.to.value, inputs.process.value] = [forPeople(from), forPeople(to), process];
  return Promise.all([showReport(), showVerdicts("")]);
}

/**
 * Shows a range. The chosen predicate goes with the process under which it was chosen.
 * @param {string} from
 * @param {string} to
 */
function choose(from, to) {
  const process = inputs.process.value;
  go({ from, to, process, predicate: process === address().process ? address().predicate : "" });
  show();
}

element("range").onsubmit = (event) => {
  event.preventDefault();
  choose(inFull(inputs.from.value), inFull(inputs.to.value));
};
for (const preset of element("presets").querySelectorAll("button")) preset.onclick = () => choose(ago(Number(preset.value) * 60_000), ago(0));
await show();
