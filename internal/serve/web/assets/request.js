// Requests to the node that served the page.

import { byId } from "./dom.js";

/** @typedef {Record<string, string> | string[][]} Query */

const timeout = 10_000;

/** An answer that asking again would not change. */
export class Refusal extends Error {}

/**
 * Parses JSON, with a bigint for each integer that a number would round.
 * @param {string} text
 * @returns {unknown}
 */
function parseExactly(text) {
  const tokens = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]{15,}/g;
  // No answer has this form of its own, since a state holds no lists.
  const marked = text.replace(tokens, (token) => (/^-?\d+$/.test(token) ? `{"":["${token}"]}` : token));
  return JSON.parse(marked, (_, value) => (Array.isArray(value?.[""]) ? BigInt(value[""][0]) : value));
}

/** @type {Promise<void> | undefined} */
let asking;

function askForToken() {
  const dialog = byId("login", HTMLDialogElement);
  const input = byId("token", HTMLInputElement);
  asking ??= new Promise((resolve) => {
    dialog.onclose = () => {
      sessionStorage.setItem("token", input.value.replace(/[^\x21-\x7e]/g, ""));
      input.value = "";
      asking = undefined;
      resolve();
    };
    byId("token-note", HTMLElement).hidden = !sessionStorage.getItem("token");
    dialog.showModal();
  });
  return asking;
}

/**
 * Returns an answer's text, or throws the node's reason.
 * @param {string} path
 * @param {Query} [query]
 * @returns {Promise<string>}
 */
async function getText(path, query = {}) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`${path}?${new URLSearchParams(query)}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(timeout),
  });
  if (response.status === 401 || (response.status === 403 && token)) {
    await askForToken();
    return getText(path, query);
  }
  if (!response.ok) {
    // A proxy's own errors are not JSON.
    const refusal = await response.json().catch(() => ({ message: `${response.status} ${response.statusText}` }));
    throw response.status < 500 ? new Refusal(refusal.message) : new Error(refusal.message);
  }
  return response.text();
}

/**
 * @param {string} path
 * @param {Query} [query]
 */
export const get = async (path, query) => parseExactly(await getText(path, query));

/** @param {unknown} error */
export const reason = (error) => (error instanceof Error ? error.message : String(error));
