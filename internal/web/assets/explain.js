// Shows why a verdict holds.

import { byId, html } from "./dom.js";
import { getText, reason } from "./request.js";

/** @param {Promise<string>} cursor */
export async function explain(cursor) {
  byId("explanation", HTMLDialogElement).showModal();
  const text = await cursor.then((c) => getText("v1/explain", { cursor: c })).catch(reason);
  byId("evidence", HTMLElement).replaceChildren(html("p", "", text));
}
