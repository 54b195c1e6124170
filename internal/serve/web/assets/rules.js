// Shows for each rule whether all its predicates are clear, and what the rules fail to watch.

import { byId, count, fill, html, plural, visible } from "./dom.js";

/** @typedef {{rule: string, predicates: number, violated: number, last_violated?: number, uncertain: number, waiting: number, decided_to?: string, clear_since?: string, warning?: string}} Rule */
/** @typedef {{count: number, processes: string[]}} Unread */

/** The classes of a rule's item, worst first. */
const kinds = ["proven", "likely", "uncertain", "waiting", "unknown", "good"];

/**
 * @param {Rule} rule
 * @param {boolean} live
 */
function describe({ predicates, violated, last_violated: lapsed = 0, uncertain, waiting, clear_since: since, warning }, live) {
  if (warning) return { kind: "likely", text: warning };
  // An old "clear" would pass for good news.
  if (since && live) return { kind: "good", text: `all ${count(predicates)} clear since ${since.slice(0, 23).replace("T", " ")} UTC` };
  const counts = Object.entries({ violated, "violated when last known": lapsed, uncertain, waiting }).filter(([, n]) => n > 0);
  if (counts.length === 0) return { kind: "unknown", text: "not known to be clear" };
  const kind = violated + lapsed > 0 ? "proven" : uncertain > 0 ? "uncertain" : "waiting";
  return { kind, text: `${counts.map(([what, n]) => `${count(n)} ${what}`).join(", ")} of ${plural(predicates, "predicate")}` };
}

/**
 * @param {Rule[]} rules
 * @param {Unread} unread
 * @param {boolean} live
 */
export function showRules(rules, unread, live) {
  const described = rules.map((rule) => ({ name: rule.rule, ...describe(rule, live) }));
  described.sort((a, b) => kinds.indexOf(a.kind) - kinds.indexOf(b.kind));
  fill("rules", described.map(({ name, kind, text }) => html("li", kind, html("b", "", name), ` ${text}`)));
  const more = unread.count - unread.processes.length;
  const note = byId("unread", HTMLElement);
  note.textContent = visible(`No rule reads ${[...unread.processes, ...(more > 0 ? [`${count(more)} more`] : [])].join(", ")}.`);
  note.hidden = unread.count === 0;
}
