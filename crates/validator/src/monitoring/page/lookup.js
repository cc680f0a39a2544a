// Looks up transactions, accounts and wallets in this validator's confirmed state.

import { createElement, fetchJson, formatInteger, getElement } from "./dom.js";

const MAX_LISTED_RECORDS = 10;
const MAX_LISTED_EVENTS = 100;

async function callMethod(method, params) {
  const query = new URLSearchParams({ params: JSON.stringify({ ...params, commitment: "confirmed" }) });
  const { result, error } = await fetchJson(`lookup/${method}?${query}`);
  if (error) throw new Error(error.message);
  return result.value;
}

function parseId(text) {
  if (!/^\s*\d{1,10}\s*$/.test(text)) throw new Error(`the value is "${text}", expected a whole number`);
  return Number(text);
}

// Amounts exceed the range in which a JavaScript number is exact.
function formatAmount(minorUnits, { decimals, symbol }) {
  const [amount, scale] = [BigInt(minorUnits), 10n ** BigInt(decimals)];
  const fraction = decimals ? `.${(amount % scale).toString().padStart(decimals, "0")}` : "";
  return `${formatInteger(amount / scale)}${fraction} ${symbol}`;
}

function formatFields(object) {
  const formatField = ([name, value]) => `${name} ${typeof value === "object" ? `(${formatFields(value)})` : value}`;
  return Object.entries(object).map(formatField).join(", ");
}

function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

function createRecordTable(records) {
  if (!records.length) return createElement("p", {}, "No transaction was found.");
  const rows = records.map(({ receipt, slot, commitment, wallet, reference }) => [
    createElement("code", {}, receipt.id),
    `${formatInteger(slot)}, ${commitment}`,
    wallet === null ? "end of block" : `wallet ${wallet}`,
    createElement("span", { className: receipt.code === "applied" ? "good" : "bad" }, receipt.code),
    createElement("bdi", {}, reference),
  ]);
  return createTable(["Transaction", "Slot", "Sender", "Result", "Reference"], rows);
}

async function createAccountTable(accounts) {
  const assets = await callMethod("getAssets", {});
  const rows = accounts.map(({ id, wallet, asset, balance, held }) => [
    `${id}`,
    `${wallet}`,
    formatAmount(balance, assets[asset]),
    formatAmount(held, assets[asset]),
  ]);
  return createTable(["Account", "Wallet", "Balance", "Held"], rows);
}

// Each function returns the elements that answer a query.
const LOOKUPS = {
  async transaction(text) {
    const record = await callMethod("getTransaction", { id: text.trim().toLowerCase() });
    if (!record) return [createRecordTable([])];
    const { events } = record.receipt;
    const rows = events.slice(0, MAX_LISTED_EVENTS).map(({ type, ...fields }) => [type, formatFields(fields)]);
    if (events.length > rows.length) rows.push([`${events.length - rows.length} more`, ""]);
    return [createRecordTable([record]), createTable(["Event", "Fields (amounts in minor units)"], rows)];
  },
  async reference(reference) {
    const page = await callMethod("findTransactions", { reference, limit: MAX_LISTED_RECORDS });
    return [createRecordTable(page.items)];
  },
  async account(text) {
    const account = parseId(text);
    const table = await createAccountTable([await callMethod("getBalance", { account })]);
    const history = callMethod("getHistory", { account, limit: MAX_LISTED_RECORDS });
    return [table, await history.then((page) => createRecordTable(page.items), createErrorText)];
  },
  async wallet(text) {
    const { accounts, nonce, key } = await callMethod("getWallet", { wallet: parseId(text) });
    const keyTable = createTable(["Key", "Next nonce"], [[createElement("code", {}, key), `${nonce}`]]);
    return [keyTable, await createAccountTable(accounts)];
  },
};

function createErrorText(error) {
  return createElement("p", { className: "bad" }, error.message);
}

let latestLookup = null;

getElement("lookup").addEventListener("submit", async (event) => {
  event.preventDefault();
  const lookup = LOOKUPS[getElement("lookup-kind").value](getElement("lookup-text").value);
  latestLookup = lookup;
  const elements = await lookup.catch((error) => [createErrorText(error)]);
  if (latestLookup === lookup) getElement("lookup-result").replaceChildren(...elements);
});
