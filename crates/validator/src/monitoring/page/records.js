// Shows records as payments. A catalog has `accounts`, a Map of accounts by id, and `assets`, a list by id.

import { createElement, createTable, formatInteger } from "./dom.js";

const MAX_LISTED_EVENTS = 100;
// The first event type that a receipt has names it. Without any, it is a payment if it moves funds.
const KIND_BY_EVENT = {
  fill: "trade",
  order_placed: "order",
  order_cancelled: "order cancellation",
  hold_placed: "hold",
  hold_closed: "end of a hold",
  wallet_opened: "new wallet",
  account_opened: "new account",
  asset_created: "new asset",
  market_created: "new market",
};

export function createLink(kind, value, text = `${kind} ${value}`) {
  return createElement("a", { href: `#${new URLSearchParams({ [kind]: value })}` }, text);
}

// `addresses` is a Map by wallet id.
export function createWalletLink(wallet, addresses, prefix = "wallet ") {
  return createLink("wallet", addresses.get(wallet), `${prefix}${wallet} (${addresses.get(wallet)})`);
}

// Amounts exceed the range in which a JavaScript number is exact.
export function formatAmount(minorUnits, { decimals, symbol }) {
  const [amount, scale] = [BigInt(minorUnits), 10n ** BigInt(decimals)];
  const fraction = decimals ? `.${(amount % scale).toString().padStart(decimals, "0")}` : "";
  return `${formatInteger(amount / scale)}${fraction} ${symbol}`;
}

function listEvents(record, type) {
  return record.receipt.events.filter((event) => event.type === type).slice(0, MAX_LISTED_EVENTS);
}

// Returns the accounts that a catalog for `record` needs.
export function listAccounts(record) {
  const changes = ["fee", "debit", "credit"].flatMap((type) => listEvents(record, type));
  return [...changes.map(({ account }) => account), ...listEvents(record, "hold_placed").flatMap(({ from, to }) => [from, to])];
}

// Returns the wallets whose addresses the details of `record` need.
export function listWallets(record, { accounts }) {
  const senders = record.wallet === null ? [] : [record.wallet];
  return [...senders, ...listAccounts(record).map((account) => accounts.get(account).wallet)];
}

function formatChange({ account, amount }, { accounts, assets }) {
  return formatAmount(amount, assets[accounts.get(account).asset]);
}

function formatTime({ timestampMs }) {
  const time = new Date(timestampMs);
  return Number.isNaN(time.getTime()) ? `${timestampMs} ms` : `${time.toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

function formatFields(object) {
  const formatField = ([name, value]) => `${name} ${typeof value === "object" ? `(${formatFields(value)})` : value}`;
  return Object.entries(object).map(formatField).join(", ");
}

function describeKind(record) {
  if (record.wallet === null) return "end of block";
  const types = new Set(record.receipt.events.map((event) => event.type));
  const type = Object.keys(KIND_BY_EVENT).find((candidate) => types.has(candidate));
  if (type) return KIND_BY_EVENT[type];
  if (types.has("debit")) return types.has("credit") ? "payment" : "burn or market deposit";
  return types.has("credit") ? "mint or market withdrawal" : "no funds moved";
}

function createResult({ receipt }) {
  return createElement("span", { className: receipt.code === "applied" ? "good" : "bad" }, receipt.code);
}

function createFinality({ slot, commitment }) {
  const element = createElement("span", { className: commitment }, commitment);
  element.dataset.slot = slot;
  return element;
}

// A confirmed block is never abandoned, so its records are finalized once the finalized slot reaches it.
export function showFinality(finalizedSlot) {
  for (const element of document.querySelectorAll("#lookup-result .confirmed")) {
    if (element.dataset.slot <= finalizedSlot) Object.assign(element, { className: "finalized", textContent: "finalized" });
  }
}

export function createRecordDetails(record, catalog, addresses) {
  const createParty = (change) => {
    const { wallet } = catalog.accounts.get(change.account);
    return [createWalletLink(wallet, addresses), ", ", createLink("account", change.account), `: ${formatChange(change, catalog)}`];
  };
  const holds = listEvents(record, "hold_placed");
  const fields = [
    ["Transaction", [createElement("code", {}, record.receipt.id)]],
    ["Type", [describeKind(record)]],
    ["Result", [createResult(record)]],
    ...listEvents(record, "debit").map((change) => ["Payer", createParty(change)]),
    ...listEvents(record, "credit").map((change) => ["Payee", createParty(change)]),
    ...holds.map(({ from, amount }) => ["Held from", createParty({ account: from, amount })]),
    ...holds.map(({ to, amount }) => ["Held for", createParty({ account: to, amount })]),
    ...listEvents(record, "fee").map((change) => ["Fee", [formatChange(change, catalog)]]),
    ...(record.reference ? [["Reference", [createElement("bdi", {}, record.reference)]]] : []),
    ...(record.wallet === null ? [] : [["Sender", [createWalletLink(record.wallet, addresses), `, nonce ${record.nonce}`]]]),
    ["Time", [formatTime(record)]],
    ["Finality", [createFinality(record), ` in slot ${formatInteger(record.slot)}`]],
  ];
  const items = fields.flatMap(([name, content]) => [createElement("dt", {}, name), createElement("dd", {}, ...content)]);
  const { events } = record.receipt;
  const rows = events.slice(0, MAX_LISTED_EVENTS).map(({ type, ...values }) => [type, formatFields(values)]);
  const count = events.length > rows.length ? `The first ${rows.length} of ${formatInteger(events.length)}` : `All ${events.length}`;
  const summary = createElement("summary", {}, `${count} events, with amounts in minor units`);
  return [createElement("dl", {}, ...items), createElement("details", {}, summary, createTable(["Event", "Fields"], rows))];
}

// With `account`, the amount is its net change. Otherwise it is what the payees got.
function describeAmount(record, catalog, account) {
  if (account === undefined) return listEvents(record, "credit").map((change) => formatChange(change, catalog)).join(", ");
  const changes = record.receipt.events.filter((event) => event.account === account && event.balance !== undefined);
  const net = changes.reduce((sum, { type, amount }) => sum + (type === "credit" ? 1n : -1n) * BigInt(amount), 0n);
  return `${net < 0n ? "−" : "+"}${formatChange({ account, amount: net < 0n ? -net : net }, catalog)}`;
}

export function createRecordTable(records, catalog, account) {
  const rows = records.map((record) => {
    const id = createElement("code", {}, record.receipt.id);
    return [
      formatTime(record),
      record.wallet === null ? id : createLink("transaction", record.receipt.id, id),
      describeKind(record),
      describeAmount(record, catalog, account),
      createElement("span", {}, createResult(record), ", ", createFinality(record)),
      createElement("bdi", {}, record.reference),
    ];
  });
  return createTable(["Time", "Transaction", "Type", "Amount", "Result", "Reference"], rows);
}
