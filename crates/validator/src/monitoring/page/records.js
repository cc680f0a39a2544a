// Shows records as payments, holds and trades.

import { createLink } from "./catalog.js";
import { createElement, createLines, createTable, formatInteger, formatTime } from "./dom.js";
import { decodeInstruction, getFailedIndex } from "./instructions.js";

const MAX_LISTED_EVENTS = 100;

function listEvents(record, ...types) {
  return record.receipt.events.filter((event) => types.includes(event.type));
}

// Returns `records` with their instructions and the present state of the holds that they placed.
export async function loadRecords(catalog, records) {
  const loadRecord = async (record) => {
    const [placed] = listEvents(record, "hold_placed");
    const request = placed && catalog.callMethod("getHold", { from: placed.from, holdId: placed.holdId });
    return { ...record, ...decodeInstruction(record), holdState: await request?.catch((error) => ({ error })) };
  };
  const loaded = await Promise.all(records.map(loadRecord));
  const accounts = loaded.flatMap((record) => [
    ...record.legs.flatMap(({ from, to }) => [from ?? to, to ?? from]),
    ...listEvents(record, "fee", "debit", "credit", "account_frozen").map(({ account }) => account),
    ...(record.wallet === null ? [] : listEvents(record, "hold_closed").flatMap(({ from, to }) => [from, to])),
  ]);
  await catalog.loadNames(accounts, loaded.flatMap(({ wallet }) => wallet ?? []));
  if (loaded.some(({ holdState }) => holdState?.hold)) await catalog.loadClock();
  return loaded;
}

function formatFields(object) {
  const formatField = ([name, value]) => `${name} ${value instanceof Object ? `(${formatFields(value)})` : value}`;
  return Object.entries(object).map(formatField).join(", ");
}

function describeKind(record) {
  const [freeze] = listEvents(record, "account_frozen", "seat_frozen");
  if (freeze) return record.kind.replace("freeze or unfreeze", freeze.isFrozen ? "freeze" : "unfreeze");
  return listEvents(record, "fill").length ? "trade" : record.kind;
}

// A void moves no funds, but its hold has the parties and the amount.
function listLegs(record) {
  return record.kind === "hold void" ? listEvents(record, "hold_closed") : record.legs;
}

function createHoldState(record, catalog) {
  const { hold, ending, error } = record.holdState;
  if (!ending) return hold ? `open until ${catalog.formatExpiry(hold)}` : (error?.message ?? "no longer open");
  const [{ from, holdId }] = listEvents(record, "hold_placed");
  const { reason } = listEvents(ending, "hold_closed").find((closed) => closed.from === from && closed.holdId === holdId);
  const amount = reason === "captured" ? ` ${catalog.formatFunds(listEvents(ending, "debit")[0].amount, from)}` : "";
  const text = `${reason}${amount} at ${formatTime(ending)}`;
  return ending.wallet === null ? text : createLink("transaction", ending.receipt.id, text);
}

function createResult(record) {
  const [{ code }, failureCount] = [record.receipt, listEvents(record, "payment_failed").length];
  if (failureCount) return createElement("span", { className: "bad" }, `${failureCount} of ${failureCount + record.legs.length} payments failed`);
  const index = getFailedIndex(record.receipt);
  const position = record.itemCount && index !== null ? ` at index ${index} (${record.itemName}s 0 to ${record.itemCount - 1})` : "";
  return createElement("span", { className: code === "applied" ? "good" : "bad" }, code === "applied" ? code : `failed: ${code}${position}`);
}

function createUnappliedAmount(text, { hasFailed }) {
  return createElement("span", { className: hasFailed ? "bad" : "muted" }, `${text} (not moved${hasFailed ? ", this leg failed" : ""})`);
}

function createFinality({ slot, commitment }) {
  const element = createElement("span", { className: commitment }, commitment);
  element.dataset.slot = slot;
  return element;
}

function createIdLink({ wallet, receipt: { id } }) {
  const code = createElement("code", { className: "id", title: id }, id);
  return wallet === null ? code : createLink("transaction", id, code);
}

// A confirmed block is never abandoned, so its records are finalized once the finalized slot reaches it.
export function showFinality(finalizedSlot) {
  for (const element of document.querySelectorAll("#lookup-result .confirmed")) {
    if (element.dataset.slot <= finalizedSlot) Object.assign(element, { className: "finalized", textContent: "finalized" });
  }
}

// Describes the fills in which `wallet` is the maker or the taker.
function describeFills(record, catalog, wallet) {
  const fills = listEvents(record, "fill").filter(({ maker }) => [maker.wallet, record.wallet].includes(wallet));
  const describeFill = ({ maker }) => `${(maker.side === "buy") === (maker.wallet === wallet) ? "bought" : "sold"} ${catalog.formatLots(maker)}`;
  const omitted = fills.length > MAX_LISTED_EVENTS ? [`and ${formatInteger(fills.length - MAX_LISTED_EVENTS)} more fills`] : [];
  return [...fills.slice(0, MAX_LISTED_EVENTS).map(describeFill), ...omitted];
}

export function createRecordDetails(record, catalog) {
  const createParty = (name, account, leg) => {
    const text = catalog.formatFunds(leg.amount, account);
    const funds = record.receipt.code === "applied" ? text : createUnappliedAmount(text, leg);
    return account === undefined ? [] : [[name, [catalog.createOwnerLink(account), ", ", createLink("account", account), ": ", funds]]];
  };
  const createFee = ({ account, amount }) => [catalog.formatFunds(amount, account), ", paid by ", catalog.createOwnerLink(account)];
  const fields = [
    ["Transaction", [createElement("code", {}, record.receipt.id)]],
    ["Type", [describeKind(record)]],
    ["Result", [createResult(record)]],
    ...(record.holdState ? [["Hold", [createHoldState(record, catalog)]]] : []),
    ...listLegs(record).flatMap((leg) => [...createParty("Payer", leg.from, leg), ...createParty("Payee", leg.to, leg)]),
    ...(record.market === undefined ? [] : [["Market", [catalog.formatMarket(record.market)]]]),
    ...describeFills(record, catalog, record.wallet).map((text) => ["Fill", [`wallet ${record.wallet} ${text}`]]),
    ...listEvents(record, "account_frozen").map(({ account }) => ["Account", [createLink("account", account), " of ", catalog.createOwnerLink(account)]]),
    ...listEvents(record, "fee").map((fee) => ["Fee", createFee(fee)]),
    ...(record.reference ? [["Reference", [createElement("bdi", {}, record.reference)]]] : []),
    ["Sender", [catalog.createWalletLink(record.wallet), `, nonce ${record.nonce}`]],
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

// Returns the amounts of `legs`, with the cause if they did not change the balance of `account`.
function createLegAmounts(record, catalog, legs, account) {
  const formatLeg = ({ from, to, amount }) => catalog.formatFunds(amount, from ?? to);
  if (record.receipt.code !== "applied") return legs.map((leg) => createUnappliedAmount(formatLeg(leg), leg));
  const holdNote = record.holdState?.hold ? " (held)" : record.holdState?.error ? " (hold)" : " (hold ended)";
  const otherNote = account === undefined ? "" : " (other account)";
  const note = { hold: holdNote, "hold void": " (released)" }[record.kind] ?? otherNote;
  return legs.map((leg) => createElement("span", { className: note && "muted" }, formatLeg(leg) + note));
}

// A mint has no payer, and a burn no payee.
function createOwners(catalog, accounts) {
  return accounts.map((account) => (account === undefined ? "" : catalog.createOwnerLink(account, "")));
}

// Returns the other accounts and the amounts of `account`, with one line for each change of its balance except the fee.
// Without a change, the lines are the instruction's legs that involve its wallet.
function listAccountLines(record, catalog, account) {
  const changes = listEvents(record, "debit", "credit", "instruction_started");
  // A payment emits each debit directly before its credit.
  const lines = changes.flatMap(({ type, account: id, amount }, index) => {
    const [sign, other] = type === "debit" ? ["−", changes[index + 1]] : ["+", changes[index - 1]];
    return id === account ? { other: other?.account, text: sign + catalog.formatFunds(amount, account) } : [];
  });
  if (lines.length) return [lines.map(({ other }) => other), lines.map(({ text }) => text)];
  const isOwn = (id) => catalog.accounts.get(id)?.wallet === catalog.accounts.get(account).wallet;
  const legs = listLegs(record).filter(({ from, to }) => isOwn(from) || isOwn(to));
  return [legs.map(({ from, to }) => (isOwn(from) ? to : from)), createLegAmounts(record, catalog, legs, account)];
}

function listAccountCells(record, catalog, account) {
  const [others, amounts] = listAccountLines(record, catalog, account);
  const postings = listEvents(record, "fee", "debit", "credit").filter((event) => event.account === account);
  const fee = postings.find(({ type }) => type === "fee");
  const isSponsor = fee && record.wallet !== catalog.accounts.get(account).wallet;
  const counterparty = record.market === undefined ? createOwners(catalog, others) : `market ${catalog.formatMarket(record.market)}`;
  return [
    isSponsor && !others.length ? catalog.createWalletLink(record.wallet, "sponsored ") : counterparty,
    amounts,
    fee ? `−${catalog.formatFunds(fee.amount, account)}` : "",
    catalog.formatFunds(postings.at(-1).balance, account),
  ];
}

// With `account`, the table is its history.
export function createRecordTable(records, catalog, account) {
  const listPartyCells = (record) => [
    ...["from", "to"].map((side) => createOwners(catalog, listLegs(record).map((leg) => leg[side]))),
    createLegAmounts(record, catalog, listLegs(record)),
  ];
  const rows = records.map((record) => [
    createLines([formatTime(record), createIdLink(record)]),
    createLines([describeKind(record), ...(record.holdState ? [createHoldState(record, catalog)] : [])]),
    ...(account === undefined ? listPartyCells(record) : listAccountCells(record, catalog, account)),
    createLines([createResult(record), createFinality(record)]),
    record.reference && createElement("bdi", {}, record.reference),
  ]);
  const headings = account === undefined ? ["Payer", "Payee", "Amount"] : ["Counterparty", "Amount", "Fee", "Balance"];
  return createTable(["Transaction", "Type", ...headings, "Result", "Reference"], rows);
}

// Returns the record that placed `hold`, or null if this validator's history lacks it. A hold's id is that nonce.
async function findPlacement(catalog, hold) {
  const params = { wallet: catalog.accounts.get(hold.from).wallet, nonce: hold.holdId };
  const record = await catalog.callMethod("getTransactionByNonce", params).catch(() => null);
  return record && listEvents(record, "hold_placed").some(({ from }) => from === hold.from) ? record : null;
}

export async function createHoldTable(holds, catalog) {
  await Promise.all([catalog.loadNames(holds.flatMap(({ from, to }) => [from, to])), catalog.loadClock()]);
  const listCells = async (hold) => {
    const record = await findPlacement(catalog, hold);
    return [
      `${hold.holdId}`,
      record ? createLines([formatTime(record), createIdLink(record)]) : "unavailable",
      ...createOwners(catalog, [hold.from, hold.to]),
      catalog.formatFunds(hold.amount, hold.from),
      catalog.formatExpiry(hold),
      record?.reference ? createElement("bdi", {}, record.reference) : "",
    ];
  };
  return createTable(["Hold", "Transaction", "Payer", "Payee", "Amount", "Expiry", "Reference"], await Promise.all(holds.map(listCells)));
}

export function createTradeTable(records, catalog, wallet) {
  const rows = records.map((record) => [
    createLines([formatTime(record), createIdLink(record)]),
    createLines(describeFills(record, catalog, wallet)),
    record.wallet === wallet ? "taker" : "maker",
    createFinality(record),
  ]);
  return createTable(["Transaction", "Fills", "Role", "Finality"], rows);
}
