// Runs the lookup that the URL's fragment holds, and keeps its result true.

import { Catalog } from "./catalog.js";
import { createElement, getElement } from "./dom.js";
import { QUERIES, createErrorText } from "./queries.js";
import { showFinality } from "./records.js";

let latestLookup = null;

function showWarning() {
  const { warning } = latestLookup.catalog;
  Object.assign(getElement("lookup-warning"), { textContent: warning, hidden: !warning });
}

// Returns whether there is a query, and no later one has replaced it.
async function runQuery() {
  const [[kind, text] = []] = new URLSearchParams(location.hash.slice(1));
  const [lookup, result] = [(latestLookup = { catalog: new Catalog() }), getElement("lookup-result")];
  showWarning();
  result.replaceChildren();
  if (!Object.hasOwn(QUERIES, kind)) return false;
  result.append(createElement("p", { className: "muted" }, "Looking up…"));
  const elements = await QUERIES[kind](lookup.catalog, text).catch((error) => [createErrorText(error)]);
  if (lookup !== latestLookup) return false;
  result.replaceChildren(...elements);
  showWarning();
  lookup.isComplete = true;
  return true;
}

async function showLocation() {
  const [[kind, text] = []] = new URLSearchParams(location.hash.slice(1));
  if (Object.hasOwn(QUERIES, kind)) [getElement("lookup-kind").value, getElement("lookup-text").value] = [kind, text];
  if (await runQuery()) scrollTo(0, history.state?.scrollY ?? getElement("lookup").parentElement.offsetTop);
}

// Called with each new status.
export function updateLookup({ node, finalizedSlot }) {
  showFinality(finalizedSlot);
  showWarning();
  if (node.readiness === "ready" && latestLookup.isComplete && latestLookup.catalog.isProvisional) runQuery();
}

getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  history.pushState(null, "", `#${new URLSearchParams({ [getElement("lookup-kind").value]: getElement("lookup-text").value })}`);
  showLocation();
});
getElement("lookup-result").addEventListener("click", () => history.replaceState({ ...history.state, scrollY }, ""));
addEventListener("hashchange", showLocation);
// The result arrives after the browser would have restored the position.
history.scrollRestoration = "manual";
showLocation();
