// Builds elements and fetches JSON. Strings only ever become text nodes, never markup.

const REQUEST_TIMEOUT_MS = 10_000;

export function getElement(id) {
  return document.getElementById(id);
}

export function setText(id, text) {
  getElement(id).textContent = text;
}

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function formatInteger(value) {
  return value.toLocaleString("en-US", { maximumFractionDigits: 0 });
}

export async function fetchJson(path) {
  const response = await fetch(path, { cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`HTTP status is ${response.status}, expected 200`);
  return response.json();
}
