// Polls the node's summary and keeps the page in step with it.

import { drawClocks, drawVerdicts } from "./charts.js";
import { byId, count, duration, html, plural } from "./dom.js";
import { explain } from "./explain.js";
import { NetworkMap } from "./network.js";
import { get, reason } from "./request.js";

/** @typedef {{cursor: string, kind: string, rule: string, processes: string[], others: number, from: string, note: string}} Row */
/** @typedef {{address: string, up: boolean, leads: number, detail?: string}} Member */
/** @typedef {{process: string, for: string, predicates: number, never_seen?: boolean, ended?: boolean}} Wait */
/** @typedef {{processes: number, predicates: number, violated: number, proven: number, uncertain: number, waiting: number, events: number}} Counts */
/** @typedef {{ready: boolean, reason?: string, nodes: Member[], shards: number, rules: {version: number}, counts: Counts, waiting: Wait[]}} Status */
/**
 * @typedef {object} View
 * @property {Status} status
 * @property {number} taken_ms
 * @property {string} network
 * @property {string} edges
 * @property {import("./charts.js").Chart} chart
 * @property {Row[]} recent
 * @property {string} [counted_since]
 * @property {import("./charts.js").Clock[]} clocks
 * @property {number} epsilon_ns
 */

const pollMilliseconds = 500;
const listedRows = 25;
const rateSamples = 8;

const element = (/** @type {string} */ id) => byId(id, HTMLElement);

const map = new NetworkMap(byId("network", HTMLCanvasElement), element("hover"), (a, b) =>
  explain(get("page/edge", { a, b }).then((answer) => /** @type {{cursor: string}} */ (answer).cursor)));

/** @type {Row[]} */
let rows = [];
let skippedOlder = false;
let chosenKind = "";
/** @type {{at: number, events: number}[]} */
let samples = [];

function showRows() {
  const items = rows.filter((row) => chosenKind === "" || row.kind === chosenKind).slice(0, listedRows).map((row) => {
    const time = html("time", "", row.from.slice(11, -1));
    time.title = row.from;
    const button = html("button", row.kind,
      html("span", "badge", row.kind),
      html("span", "name", row.processes.join(" – ") + (row.others > 0 ? ` and ${count(row.others)} more` : "")),
      time,
      html("span", "name quiet", `${row.rule} · ${row.note}`));
    button.onclick = () => explain(Promise.resolve(row.cursor));
    return html("li", "", button);
  });
  element("verdicts").replaceChildren(...(items.length > 0 ? items : [html("li", "quiet", skippedOlder ? "None lately. For older ones, use skewmon watch." : "None yet.")]));
}

/**
 * @param {Counts} counts
 * @param {number} at When they were taken, in milliseconds.
 */
function showTiles(counts, at) {
  if (at !== samples.at(-1)?.at) samples = [...samples.slice(-rateSamples), { at, events: counts.events }];
  const rate = Math.max(0, ((counts.events - samples[0].events) * 1000) / (at - samples[0].at || 1));
  const tiles = {
    "now-proven": counts.proven, "now-possible": counts.violated - counts.proven,
    "now-uncertain": counts.uncertain, "now-waiting": counts.waiting, "event-rate": rate,
  };
  for (const [id, value] of Object.entries(tiles)) {
    element(id).textContent = count(value);
    element(id).classList.toggle("zero", value === 0);
  }
}

/** @param {Member} member */
function memberItem({ address, up, leads, detail }) {
  const notes = [up ? "" : "down", leads > 0 ? `leads ${leads}` : "", detail ?? ""].filter(Boolean);
  return html("li", !up ? "proven" : detail ? "possible" : "good", [address, ...notes].join(" · "));
}

/** @param {Wait} wait */
function waitItem(wait) {
  const length = wait.for.replace(/(\.\d)\d+/, "$1");
  const since = wait.never_seen ? "never seen" : wait.ended ? `ended ${length} ago` : `silent for ${length}`;
  return html("li", "", html("span", "name", wait.process), html("span", "quiet", `${since} · holds back ${plural(wait.predicates, "predicate")}`));
}

/** @param {View} view */
function show(view) {
  const { status } = view;
  element("summary").textContent = [
    plural(status.counts.processes, "process", "processes"), plural(status.counts.predicates, "predicate"),
    `epsilon ${duration(view.epsilon_ns)}`, `rules version ${status.rules.version}`, plural(status.shards, "shard"),
  ].join(" · ");
  element("nodes").replaceChildren(...status.nodes.map(memberItem));
  element("waiting").replaceChildren(...(status.waiting.length > 0 ? status.waiting.map(waitItem) : [html("li", "quiet", "Nobody. Every predicate is advancing.")]));
  showTiles(status.counts, view.taken_ms);
  if (view.network === map.network.version) map.setColours(view.edges);
  const since = view.counted_since && view.counted_since > view.chart.start ? ` · partial before ${view.counted_since.slice(11, 19)}` : "";
  element("chart-note").textContent = drawVerdicts(byId("chart", SVGSVGElement), view.chart) + since;
  element("skew-note").textContent = drawClocks(byId("skew", SVGSVGElement), view.clocks, view.epsilon_ns);
  rows = view.recent;
  skippedOlder = view.counted_since !== undefined;
  if (!element("verdicts").matches(":hover, :has(:focus-visible)")) showRows();
}

async function loadNetwork() {
  const network = /** @type {import("./network.js").Network} */ (await get("page/network"));
  map.setNetwork(network);
  element("network-note").textContent = (network.truncated ? `Only the first ${count(network.ends.length / 2)} edges are drawn. ` : "") +
    (map.places.wraps ? "Lines at the rim wrap round. " : "") +
    "Thick lines hold now, and thin ones happened lately. Click one for its newest verdict; drag and scroll to move.";
}

/**
 * @param {string} text
 * @param {boolean} stale Whether what the page shows is out of date.
 */
function showTrouble(text, stale) {
  element("trouble").textContent = text;
  element("trouble").hidden = text === "";
  document.body.classList.toggle("stale", stale);
}

async function poll() {
  try {
    const view = /** @type {View} */ (await get("page/view"));
    if (view.network !== map.network.version) await loadNetwork();
    showTrouble(view.status.ready ? "" : `This node is not ready: ${view.status.reason}`, false);
    show(view);
  } catch (error) {
    showTrouble(`This node does not answer (${reason(error)}). Every node serves this page.`, true);
  }
}

for (const tab of element("tabs").querySelectorAll("button")) {
  tab.onclick = () => {
    chosenKind = tab.value;
    for (const other of element("tabs").children) other.setAttribute("aria-pressed", String(other === tab));
    showRows();
  };
}
const search = byId("find", HTMLInputElement);
search.oninput = () => map.find(search.value);

for (;;) {
  await poll();
  await new Promise((resolve) => setTimeout(resolve, pollMilliseconds));
  // A hidden tab gets no frames, so it stops polling and the node can rest.
  await new Promise(requestAnimationFrame);
}
