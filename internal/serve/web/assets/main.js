// Polls the node's summary and keeps the page in step with it.

import { address, follow, go } from "./address.js";
import { drawClocks, drawVerdicts } from "./charts.js";
import { byId, count, duration, fill, html, plural, timeOfDay, visible } from "./dom.js";
import { explainAmong } from "./explain.js";
import { choice, showStanding, updateVerdicts } from "./lists.js";
import { NetworkMap } from "./network.js";
import { get, reason } from "./request.js";
import { showRules } from "./rules.js";

/** @typedef {{address: string, up: boolean, leads: number, version?: string, detail?: string}} Member */
/** @typedef {{running: number, predicates: number, violated: number, proven: number, likely: number, uncertain: number, waiting: number, events: number}} Counts */
/** @typedef {{node: string, ready: boolean, reason?: string, nodes: Member[], shards: number, stale_shards?: number[], slow_rules?: string[], contested?: string[], doubted_clocks?: {process: string, measured: boolean}[], rules: {version: number}, pending_rules?: {version: number, from: string}, counts: Counts}} Status */
/**
 * @typedef {object} View
 * @property {Status} status
 * @property {number} age_ms
 * @property {string} network
 * @property {string} edges
 * @property {number[]} awaited
 * @property {{process: string, lo: number | bigint}[]} slowest
 * @property {number} slow_count
 * @property {import("./charts.js").Chart} chart
 * @property {import("./lists.js").List<import("./lists.js").Row>} now
 * @property {import("./lists.js").List<import("./lists.js").Row>} last
 * @property {import("./lists.js").List<import("./lists.js").Wait>} waits
 * @property {string} [counted_since]
 * @property {import("./charts.js").Clock[]} clocks
 * @property {string[]} skewed
 * @property {import("./rules.js").Rule[]} rules
 * @property {import("./rules.js").Unread} unread
 * @property {number} epsilon_ns
 */

const pollMilliseconds = 500;
/** A view is old once this long has passed since it was asked for. A frozen node gives no other sign. */
const liveMilliseconds = 2500;
const rateSamples = 8;
const suggestedNames = 20;

const element = (/** @type {string} */ id) => byId(id, HTMLElement);
const search = byId("find", HTMLInputElement);
const map = new NetworkMap(byId("network", HTMLCanvasElement), element("hover"), (a, b) => explainAmong([a, b]));

/** @type {View | undefined} */
let view;
/** When the view was asked for, and why the request after it failed, if it did. */
let askedAt = 0;
let failure = "";
/** The filter that the view's lists were asked with. */
let askedWith = "";
/** @type {{at: number, events: number}[]} */
let samples = [];

const answers = () => failure === "" && Date.now() - askedAt < liveMilliseconds;

/** @param {Status} status */
const upToDate = (status) => status.rules.version > 0 && !status.stale_shards;

/** Says why the page cannot be taken at its word, if it cannot. */
function trouble() {
  if (!answers()) {
    const since = view ? ` All that is shown is old: it dates from ${timeOfDay(askedAt - view.age_ms)}. Every node serves this page.` : "";
    return `This node does not answer${failure && ` (${failure})`}.${since}`;
  }
  if (!view) return "";
  const { ready, reason, shards, stale_shards: stale, slow_rules: slow, contested } = view.status;
  const figures = stale && stale.length < shards ? `The figures of ${stale.length} of ${shards} shards` : "The figures";
  return [
    ready ? "" : `This node is not ready: ${reason}.`,
    upToDate(view.status) ? "" : `${figures} are old or missing.`,
    slow ? `Judging lags behind the events, so what is shown for these rules is old: ${slow.join(", ")}.` : "",
    contested ? `Two live processes hold each of these names, so nothing about them is clear: ${contested.join(", ")}.` : "",
  ].filter(Boolean).join(" ");
}

/** The rate of events, from counts that were all up to date. */
function eventRate() {
  const [first, last] = [samples[0], samples[samples.length - 1]];
  return samples.length < 2 ? undefined : Math.max(0, ((last.events - first.events) * 1000) / (last.at - first.at));
}

/**
 * @param {Counts} counts
 * @param {boolean} live
 */
function showTiles(counts, live) {
  const tiles = {
    "now-proven": counts.proven, "now-likely": counts.likely, "now-possible": counts.violated - counts.proven - counts.likely,
    "now-uncertain": counts.uncertain, "now-waiting": counts.waiting, "event-rate": eventRate(),
  };
  for (const [id, value] of Object.entries(tiles)) {
    // An old zero would pass for good news.
    element(id).textContent = value === undefined || (value === 0 && !live) ? "–" : count(value);
    element(id).classList.toggle("zero", !value);
  }
}

/** @param {Status} status */
function showNodes({ node, nodes }) {
  const items = nodes.map(({ address, up, leads, version, detail }) => {
    let [kind, notes] = [!up ? "proven" : detail ? "likely" : "good", [up ? "" : "down", leads > 0 ? `leads ${leads}` : "", detail]];
    if (!answers()) [kind, notes] = address === node ? ["proven", ["does not answer"]] : ["unknown", ["not known"]];
    const link = html("a", "", [address, ...notes].filter(Boolean).join(" · "));
    link.href = `//${address}/${location.search}`;
    link.title = version ? `skewmon ${version}` : "";
    return html("li", kind, link);
  });
  fill("nodes", items);
}

/** Shows the parts that change when a view grows old. */
function showState() {
  const live = view !== undefined && answers() && upToDate(view.status);
  if (!live) samples = [];
  const text = view || failure ? visible(trouble()) : "";
  if (element("trouble").textContent !== text) element("trouble").textContent = text;
  element("trouble").hidden = text === "";
  document.body.classList.toggle("stale", !live);
  map.live = live;
  if (!view) return;
  showNodes(view.status);
  showTiles(view.status.counts, live);
  showRules(view.rules, view.unread, live);
  const none = { items: [], more: 0, partial: false };
  if (live || askedWith === JSON.stringify(choice())) showStanding(view.now, view.last, view.waits, live);
  else showStanding(none, none, none, false);
}

/** @param {View} view */
function show(view) {
  const { status } = view;
  const next = status.pending_rules;
  const pending = next ? ` (version ${next.version} applies from ${next.from.slice(0, 19).replace("T", " ")} UTC)` : "";
  const version = status.nodes.find((member) => member.address === status.node)?.version;
  element("summary").textContent = [
    `${plural(status.counts.running, "process", "processes")} running`, plural(status.counts.predicates, "predicate"),
    `epsilon ${duration(view.epsilon_ns)}`, `rules version ${status.rules.version}${pending}`, plural(status.shards, "shard"), ...(version ? [`build ${version}`] : []),
  ].join(" · ");
  if (view.network === map.network.version) map.setColours(view.edges, view.awaited);
  const since = view.counted_since && view.counted_since > view.chart.start ? ` · partial before ${view.counted_since.slice(11, 19)}` : "";
  element("chart-note").textContent = drawVerdicts(byId("chart", SVGSVGElement), view.chart) + since;
  const { summary, caption } = drawClocks(byId("skew", SVGSVGElement), view.clocks, view.skewed, view.epsilon_ns);
  element("skew-note").textContent = summary;
  element("skew-caption").textContent = visible(caption);
  showSlowClocks(view);
  showDoubtedClocks(status);
}

/** @param {Status} status */
function showDoubtedClocks({ doubted_clocks: doubted = [] }) {
  const cure = doubted.every((clock) => clock.measured) ? "Set each clock right" : "Have each clock measured";
  element("doubted-clocks").textContent = `In doubt, worst first: ${doubted.map(({ process }) => visible(process)).join(", ")}. ${cure}, or restart its process.`;
  element("doubted-clocks").hidden = doubted.length === 0;
}

/** @param {View} view */
function showSlowClocks({ slowest, slow_count: total }) {
  const named = slowest.map(({ process, lo }) => `${visible(process)} by ${duration(-Number(lo))}`);
  if (total > named.length) named.push(`${count(total - named.length)} more`);
  element("slow-clocks").textContent = `May be slow, as all their events arrive that late: ${named.join(", ")}.`;
  element("slow-clocks").hidden = total === 0;
}

async function loadNetwork() {
  const network = /** @type {import("./network.js").Network} */ (await get("page/network"));
  map.setNetwork(network);
  showSearch();
  element("network-note").textContent = (network.truncated ? `Only the first ${count(network.ends.length / 2)} edges are drawn. ` : "") +
    (map.places.wraps ? "Lines at the rim wrap round. " : "") +
    "Thick lines hold now, and thin ones happened lately. Click one for its evidence; drag and scroll to move.";
}

function showSearch() {
  const { process } = address();
  const { names, version } = map.network;
  element("names").replaceChildren(...names.filter((name) => name.includes(process)).slice(0, suggestedNames).map((name) => new Option(visible(name), name)));
  element("find-note").hidden = process === "" || version === "" || names.includes(process);
}

/**
 * Notes the count of events, once for each view that the node has made.
 * @param {View} view
 */
function sample({ status, age_ms: age }) {
  const at = Date.now() - age;
  if (at - (samples.at(-1)?.at ?? 0) > pollMilliseconds / 2) samples = [...samples.slice(-rateSamples), { at, events: status.counts.events }];
}

async function updateView() {
  const [began, chosen] = [Date.now(), choice()];
  try {
    const next = /** @type {View} */ (await get("page/view", chosen));
    [view, askedAt, askedWith, failure] = [next, began, JSON.stringify(chosen), ""];
    sample(next);
    showState();
    if (next.network !== map.network.version) await loadNetwork();
    show(next);
  } catch (error) {
    failure = reason(error);
    showState();
  }
}

/** @param {() => Promise<void>} update */
async function poll(update) {
  for (;;) {
    await update();
    await new Promise((resolve) => setTimeout(resolve, pollMilliseconds));
    // A hidden tab gets no frames, so it stops polling and the node can rest.
    await new Promise(requestAnimationFrame);
  }
}

function showFilterNote() {
  element("filter-note").hidden = !Object.values(choice()).some(Boolean);
}

const tabs = element("tabs").querySelectorAll("button");
for (const tab of tabs) tab.onclick = () => go({ certainty: tab.value });
search.oninput = () => go({ process: search.value });
follow("certainty", (certainty) => {
  for (const tab of tabs) tab.setAttribute("aria-pressed", String(tab.value === choice().certainty));
  element("certainty-note").hidden = certainty === choice().certainty;
  showFilterNote();
});
follow("process", (process) => {
  search.value = process;
  byId("to-history", HTMLAnchorElement).search = process && String(new URLSearchParams({ process }));
  map.find(process);
  showSearch();
  showFilterNote();
});
// A caption that wraps takes room from its chart.
const chartSizes = new ResizeObserver(() => requestAnimationFrame(() => view && show(view)));
for (const id of ["chart", "skew"]) chartSizes.observe(byId(id, SVGSVGElement));
setInterval(showState, pollMilliseconds / 2);
document.addEventListener("visibilitychange", showState);
await Promise.all([poll(updateView), poll(updateVerdicts)]);
