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

export function formatTime({ timestampMs }) {
  const time = new Date(timestampMs);
  return Number.isNaN(time.getTime()) ? `${timestampMs} ms` : `${time.toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

// Each cell names its column, so that a narrow screen can show a row as a list. A cell that is an array continues in
// further rows, so the values at one index stay side by side however they wrap.
export function createTable(headings, rows) {
  const createRows = (cells) => {
    const rowCount = Math.max(1, ...cells.filter(Array.isArray).map((values) => values.length));
    const createRow = (_, rowIndex) => {
      const row = createElement("tr", { className: rowIndex ? "continuation" : "" });
      cells.forEach((content, column) => {
        const [rowSpan, value] = Array.isArray(content) ? [1, content[rowIndex] ?? ""] : [rowCount, content];
        if (rowIndex % rowSpan) return;
        row.appendChild(createElement("td", { rowSpan }, value)).dataset.heading = headings[column];
      });
      return row;
    };
    return Array.from({ length: rowCount }, createRow);
  };
  const head = createElement("thead", {}, createElement("tr", {}, ...headings.map((text) => createElement("th", {}, text))));
  const body = createElement("tbody", {}, ...rows.flatMap(createRows));
  return createElement("table", {}, head, body);
}

export async function fetchJson(path, timeoutMs, headers = {}) {
  const response = await fetch(path, { cache: "no-store", headers, signal: AbortSignal.timeout(timeoutMs) }).catch((error) => {
    const message = error.name === "TimeoutError" ? `no response within ${timeoutMs / 1000} s` : "the connection failed";
    throw Object.assign(new Error(message), { name: error.name });
  });
  if (!response.ok) throw new Error(`HTTP status is ${response.status}, expected 200`);
  return response.json();
}
