// Builds elements and fetches JSON. Strings only ever become text nodes, never markup.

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

export function createLines(lines) {
  return createElement("div", {}, ...lines.map((line) => createElement("div", {}, line)));
}

export function formatInteger(value) {
  return value.toLocaleString("en-US", { maximumFractionDigits: 0 });
}

// Each cell names its column, so that a narrow screen can show a row as a list.
export function createTable(headings, rows) {
  const createCell = (content, index) => {
    const cell = createElement("td", {}, content);
    cell.dataset.heading = headings[index];
    return cell;
  };
  const head = createElement("thead", {}, createElement("tr", {}, ...headings.map((text) => createElement("th", {}, text))));
  const body = createElement("tbody", {}, ...rows.map((row) => createElement("tr", {}, ...row.map(createCell))));
  return createElement("table", {}, head, body);
}

export async function fetchJson(path, timeoutMs) {
  const response = await fetch(path, { cache: "no-store", signal: AbortSignal.timeout(timeoutMs) });
  if (!response.ok) throw new Error(`HTTP status is ${response.status}, expected 200`);
  return response.json();
}
