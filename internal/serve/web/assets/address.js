// The page's address holds its filter, its range of time and its open evidence, so that a link, a
// reload or the back button shows the same.

/** @typedef {{process: string, certainty: string, verdict: string, from: string, to: string, predicate: string}} Address */

const changes = new EventTarget();

/** @returns {Address} */
export function address() {
  const query = new URLSearchParams(location.search);
  const part = (/** @type {keyof Address} */ name) => query.get(name) ?? "";
  return { process: part("process"), certainty: part("certainty"), from: part("from"), to: part("to"), predicate: part("predicate"), verdict: part("verdict") };
}

/**
 * Returns the page's address with some parts changed.
 * @param {Partial<Address>} change
 */
export function linkTo(change) {
  const url = new URL(location.href);
  url.search = String(new URLSearchParams(Object.entries({ ...address(), ...change }).filter(([, value]) => value !== "")));
  return url.href;
}

/**
 * Changes the address. Only opening evidence is a step in the history, and closing it takes that step back.
 * @param {Partial<Address>} change
 */
export function go(change) {
  const link = linkTo(change);
  if (link === location.href) return;
  if (change.verdict) history.pushState("opened", "", link);
  else if (change.verdict === "" && history.state === "opened") history.back();
  else history.replaceState(null, "", link);
  changes.dispatchEvent(new Event("change"));
}

/**
 * Calls the listener now, and whenever that part of the address changes.
 * @param {keyof Address} part
 * @param {(value: string) => void} listener
 */
export function follow(part, listener) {
  let last = address()[part];
  const check = () => {
    if (address()[part] === last) return;
    last = address()[part];
    listener(last);
  };
  changes.addEventListener("change", check);
  addEventListener("popstate", check);
  listener(last);
}
