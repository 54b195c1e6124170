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
 * Returns an answer, or throws the node's reason.
 * @param {string} path
 * @param {Query} [query]
 * @param {AbortSignal} [signal] Takes the place of the timeout.
 * @returns {Promise<Response>}
 */
async function ask(path, query = {}, signal = undefined) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`${path}?${new URLSearchParams(query)}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: signal ?? AbortSignal.timeout(timeout),
  });
  if (response.status === 401 || (response.status === 403 && token)) {
    await askForToken();
    return ask(path, query, signal);
  }
  if (!response.ok) {
    // A proxy's own errors are not JSON.
    const refusal = await response.json().catch(() => ({ message: `${response.status} ${response.statusText}` }));
    throw response.status < 500 ? new Refusal(refusal.message) : new Error(refusal.message);
  }
  return response;
}

/**
 * @param {string} path
 * @param {Query} [query]
 */
export const get = async (path, query) => parseExactly(await (await ask(path, query)).text());

/**
 * Yields an answer's JSON Lines as they come. Leaving the loop ends the request.
 * @param {string} path
 * @param {Query} query
 * @param {AbortSignal} signal
 */
export async function* getLines(path, query, signal) {
  const { body } = await ask(path, query, signal);
  if (!body) return;
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  try {
    for (let rest = "", piece = await reader.read(); !piece.done; piece = await reader.read()) {
      const lines = (rest + piece.value).split("\n");
      rest = lines.pop() ?? "";
      for (const line of lines) yield parseExactly(line);
    }
  } finally {
    await reader.cancel();
  }
}

/** @param {unknown} error */
export const reason = (error) => (error instanceof Error ? error.message : String(error));
