// Shows records as payments, holds and trades.

import { createLink } from "./catalog.js";
import { createElement, createLines, createTable, formatInteger, formatTime } from "./dom.js";
import { findHoldEvent, listEvents, loadHoldState } from "./holds.js";
import { decodeInstruction, getFailedIndex } from "./instructions.js";

const MAX_LISTED_EVENTS = 100;
const FIRST_PAYMENT_HOLD_ID = 2 ** 51;

// Returns `records` with their instructions and the present state of the holds that they placed.
// The payments of a payment batch are independent, so it keeps only those that pass `isRelevant`, unless none does.
export async function loadRecords(catalog, records, isRelevant = () => true) {
  const loadRecord = async (record) => {
    const instruction = decodeInstruction(record);
    const relevantParts = instruction.kind === "payment batch" ? instruction.parts.filter(isRelevant) : [];
    const parts = relevantParts.length ? relevantParts : instruction.parts;
    return { ...record, ...instruction, parts, holdState: await loadHoldState(catalog, record) };
  };
  const loaded = await Promise.all(records.map(loadRecord));
  const accounts = loaded.flatMap((record) => [
    ...record.parts.flatMap(({ legs }) => legs).flatMap(({ from, to }) => [from ?? to, to ?? from]),
    ...listEvents(record, "fee", "account_frozen").map(({ account }) => account),
    ...record.parts.flatMap(({ events }) => events).flatMap(({ type, account }) => (["debit", "credit"].includes(type) ? account : [])),
  ]);
  await catalog.loadNames(accounts, loaded.flatMap(({ wallet }) => wallet ?? []));
  if (loaded.some((record) => record.holdState?.hold || listEvents(record, "hold_changed").length)) await catalog.loadClock();
  return loaded;
}

function formatFields(object) {
  const formatField = ([name, value]) => `${name} ${value instanceof Object ? `(${formatFields(value)})` : value}`;
  return Object.entries(object).map(formatField).join(", ");
}

function describeKind(record) {
  const [freeze] = listEvents(record, "account_frozen", "seat_frozen");
  if (freeze) return record.kind.replace("freeze or unfreeze", freeze.isFrozen ? "freeze" : "unfreeze");
  return !record.isBatch && listEvents(record, "fill").length ? "trade" : record.kind;
}

function createHoldState(record, catalog) {
  const { hold, ending, capturedAmount, error } = record.holdState;
  if (!hold && !ending) return error?.message ?? "no longer open";
  const [placed] = listEvents(record, "hold_placed");
  const formatFunds = (amount) => catalog.formatFunds(amount, placed.from);
  const unknownNote = capturedAmount === null ? ", total of captures unavailable" : "";
  const capturedNote = capturedAmount ? `, ${formatFunds(capturedAmount)} captured` : unknownNote;
  const { reason, amount } = hold ?? findHoldEvent(ending, placed);
  // The amount of an ending includes its own capture.
  const debits = reason === "captured" ? listEvents(ending, "debit") : [];
  const remainder = debits.reduce((rest, debit) => rest - BigInt(debit.amount), BigInt(amount));
  const addedAmount = capturedAmount === null ? 0n : capturedAmount + remainder - BigInt(placed.amount);
  const addedNote = addedAmount ? `, ${formatFunds(addedAmount)} added` : "";
  if (hold) return `open until ${catalog.formatExpiry(hold)}, ${formatFunds(amount)} held${capturedNote}${addedNote}`;
  const hasTotal = reason === "captured" && capturedAmount;
  const outcome = hasTotal ? `captured ${formatFunds(capturedAmount)} at ${formatTime(ending)}` : `${reason} at ${formatTime(ending)}${capturedNote}`;
  const text = outcome + addedNote + (remainder ? `, ${formatFunds(remainder)} released` : "");
  return ending.wallet === null ? text : createLink("transaction", ending.receipt.id, text);
}

function createCodeText(code, suffix = "") {
  return createElement("span", { className: code === "applied" ? "good" : "bad" }, `${code === "applied" ? "" : "failed: "}${code}${suffix}`);
}

// Returns the result of the whole transaction. `record` must have all of its parts.
function createResult(record) {
  const failureCount = listEvents(record, "payment_failed").length;
  const itemCount = record.isBatch ? record.parts.length : failureCount + listEvents(record, "payment_recorded").length;
  if (failureCount) return createElement("span", { className: "bad" }, `${failureCount} of ${itemCount} payments failed`);
  const skippedCount = listEvents(record, "order_cancelled").filter(({ quantity }) => quantity === "0").length;
  if (skippedCount) return createElement("span", { className: "warning" }, `applied, skipped quotes: ${skippedCount}`);
  const index = getFailedIndex(record.receipt);
  const position = record.itemCount && index !== null ? ` at index ${index} (${record.itemName}s 0 to ${record.itemCount - 1})` : "";
  return createCodeText(record.receipt.code, position);
}

function describePlacedAmount({ hold, error }, leg, catalog) {
  if (!hold) return error ? "hold" : "hold ended";
  return BigInt(hold.amount) === leg.amount ? "held" : `placed, ${catalog.formatFunds(hold.amount, leg.from)} held now`;
}

// Returns the amount of `leg`, with the cause if it moved no funds, or else with `defaultNote`.
function createLegAmount(record, catalog, part, leg, defaultNote) {
  const failureNote = part.code !== "applied" && `not moved${leg.hasFailed ? ", this leg failed" : ""}`;
  const placementNote = record.holdState && describePlacedAmount(record.holdState, leg, catalog);
  const note = failureNote || placementNote || { "hold void": "released", "hold rejection": "released", "hold extension": "added to the hold" }[part.kind] || defaultNote;
  const text = catalog.formatFunds(leg.amount, leg.from ?? leg.to) + (note ? ` (${note})` : "");
  return createElement("span", { className: leg.hasFailed ? "bad" : note ? "muted" : "" }, text);
}

function createReference(reference) {
  return reference && createElement("bdi", {}, reference);
}

// The other side of a deposit, a withdrawal or an order is its market. A mint has no payer, and a burn no payee.
function createParty(catalog, { market }, account) {
  if (account !== undefined) return catalog.createOwnerLink(account, "");
  return market === undefined ? "" : `market ${catalog.formatMarket(market)}`;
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

// Describes the fills among `events` in which `wallet` is the maker or the taker.
function describeFills(record, catalog, wallet, events = record.receipt.events) {
  const fills = events.filter(({ type, maker }) => type === "fill" && [maker.wallet, record.wallet].includes(wallet));
  const describeFill = ({ maker }) => `${(maker.side === "buy") === (maker.wallet === wallet) ? "bought" : "sold"} ${catalog.formatLots(maker)}`;
  const omitted = fills.length > MAX_LISTED_EVENTS ? [`and ${formatInteger(fills.length - MAX_LISTED_EVENTS)} more fills`] : [];
  return [...fills.slice(0, MAX_LISTED_EVENTS).map(describeFill), ...omitted];
}

// A failed order may name a market that does not exist.
function describeOrders({ market, quotes = [] }, catalog) {
  const formatQuote = (quote) => (catalog.markets[market] ? catalog.formatLots({ ...quote, market }) : `${quote.quantity} lots at ${quote.price}`);
  return quotes.map((quote) => `${quote.side} ${formatQuote(quote)}`);
}

// Returns a line with the payer, the payee and the amount of each leg, and one for each instruction of a batch that has no leg.
function listPartyLines(record, catalog) {
  return record.parts.flatMap((part) => {
    const listLegCells = (leg) => [createParty(catalog, part, leg.from), createParty(catalog, part, leg.to), createLegAmount(record, catalog, part, leg)];
    if (part.legs.length || !record.isBatch) return part.legs.map((leg) => ({ part, cells: listLegCells(leg) }));
    const fills = describeFills(record, catalog, record.wallet, part.events);
    return { part, cells: [catalog.createWalletLink(record.wallet, ""), createParty(catalog, part), createLines(fills.length ? fills : [part.kind, ...describeOrders(part, catalog)])] };
  });
}

function createBatchTable(record, catalog) {
  const failedIndex = record.itemCount ? getFailedIndex(record.receipt) : null;
  const createPartResult = ({ index, code }) => (failedIndex === null || index === failedIndex ? createCodeText(code) : "not applied");
  const listCells = ({ part, cells }) => [`${part.index}`, part.kind, ...cells, createPartResult(part), createReference(part.reference)];
  return createTable(["Index", "Type", "Payer", "Payee", "Amount", "Result", "Reference"], listPartyLines(record, catalog).map(listCells));
}

export function createRecordDetails(record, catalog) {
  // A batch lists its parts in a table instead.
  const [part] = record.isBatch ? [{ legs: [], events: [] }] : record.parts;
  const listPartyFields = (name, account, leg) => {
    if (account === undefined) return [];
    return [[name, [catalog.createOwnerLink(account), ", ", createLink("account", account), ": ", createLegAmount(record, catalog, part, leg)]]];
  };
  const describeChange = (change) => `${catalog.formatFunds(change.amount, change.from)} held until ${catalog.formatExpiry(change)}`;
  const createFee = ({ account, amount }) => [catalog.formatFunds(amount, account), ", paid by ", catalog.createOwnerLink(account)];
  const fields = [
    ["Transaction", [createElement("code", {}, record.receipt.id)]],
    ["Type", [describeKind(record)]],
    ["Result", [createResult(record)]],
    ...(record.holdState ? [["Hold", [createHoldState(record, catalog)]]] : []),
    ...(record.placementLink ? [["Hold", [record.placementLink]]] : []),
    ...part.legs.flatMap((leg) => [...listPartyFields("Payer", leg.from, leg), ...listPartyFields("Payee", leg.to, leg)]),
    ...listEvents(record, "hold_changed").map((change) => ["Hold afterwards", [describeChange(change)]]),
    ...(part.market === undefined ? [] : [["Market", [catalog.formatMarket(part.market)]]]),
    ...describeOrders(part, catalog).map((text) => ["Order", [text]]),
    ...describeFills(record, catalog, record.wallet, part.events).map((text) => ["Fill", [`wallet ${record.wallet} ${text}`]]),
    ...listEvents(record, "account_frozen").map(({ account }) => ["Account", [createLink("account", account), " of ", catalog.createOwnerLink(account)]]),
    ...listEvents(record, "fee").map((fee) => ["Fee", createFee(fee)]),
    ...(record.isBatch ? [] : listEvents(record, "payment_recorded")).map(({ paymentId }) => ["Payment id", [createElement("code", {}, paymentId)]]),
    ...listEvents(record, "hold_rejected").map(({ reason }) => ["Reason", [reason]]),
    ...(part.reference ? [["Reference", [createReference(part.reference)]]] : []),
    ["Sender", [catalog.createWalletLink(record.wallet), `, ${record.sequence ? "temporary " : ""}nonce ${record.nonce}`]],
    ["Time", [formatTime(record)]],
    ["Finality", [createFinality(record), ` in slot ${formatInteger(record.slot)}`]],
  ];
  const items = fields.flatMap(([name, content]) => [createElement("dt", {}, name), createElement("dd", {}, ...content)]);
  const { events } = record.receipt;
  const rows = events.slice(0, MAX_LISTED_EVENTS).map(({ type, ...values }) => [type, formatFields(values)]);
  const count = events.length > rows.length ? `The first ${rows.length} of ${formatInteger(events.length)}` : `All ${events.length}`;
  const summary = createElement("summary", {}, `${count} events, with amounts in minor units`);
  const batchTable = record.isBatch ? [createBatchTable(record, catalog)] : [];
  return [createElement("dl", {}, ...items), ...batchTable, createElement("details", {}, summary, createTable(["Event", "Fields"], rows))];
}

// Returns a line with the counterparty and the amount of each change of the balance of `account` except the fee, and of each
// failed payment. Without such a line, the lines are the legs that involve its wallet, or else the markets.
function listAccountLines(record, catalog, account) {
  const listLegLines = (part, isOwn) => {
    const listCells = (leg) => [createParty(catalog, part, isOwn(leg.from) ? leg.to : leg.from), createLegAmount(record, catalog, part, leg, "other account")];
    return part.legs.filter(({ from, to }) => isOwn(from) || isOwn(to)).map((leg) => ({ part, cells: listCells(leg) }));
  };
  const lines = record.parts.flatMap((part) => {
    if (record.kind === "payment batch" && part.code !== "applied") return listLegLines(part, (id) => id === account);
    const changes = part.events.filter(({ type }) => ["debit", "credit"].includes(type));
    // A payment emits each debit directly before its credit. An order's debit and credit are both with the market.
    return changes.flatMap(({ type, account: id, amount }, index) => {
      const [sign, other] = type === "debit" ? ["−", changes[index + 1]] : ["+", changes[index - 1]];
      const otherAccount = part.legs.length ? other?.account : undefined;
      return id === account ? { part, cells: [createParty(catalog, part, otherAccount), sign + catalog.formatFunds(amount, account)] } : [];
    });
  });
  if (lines.length) return lines;
  const { wallet } = catalog.accounts.get(account);
  const legLines = record.parts.flatMap((part) => listLegLines(part, (id) => catalog.accounts.get(id)?.wallet === wallet));
  if (legLines.length) return legLines;
  const isSponsor = record.wallet !== wallet && listEvents(record, "fee").some((fee) => fee.account === account);
  if (isSponsor) return [{ cells: [catalog.createWalletLink(record.wallet, "sponsored "), ""] }];
  return record.parts.filter(({ market }) => market !== undefined).map((part) => ({ part, cells: [createParty(catalog, part), ""] }));
}

function listBalanceCells(record, catalog, account) {
  const postings = listEvents(record, "fee", "debit", "credit").filter((event) => event.account === account);
  const fee = postings.find(({ type }) => type === "fee");
  return [fee ? `−${catalog.formatFunds(fee.amount, account)}` : "", catalog.formatFunds(postings.at(-1).balance, account)];
}

// With `account`, the table is its history.
export function createRecordTable(records, catalog, account) {
  const lineHeadings = account === undefined ? ["Payer", "Payee", "Amount"] : ["Counterparty", "Amount"];
  const listCells = (record) => {
    const lines = account === undefined ? listPartyLines(record, catalog) : listAccountLines(record, catalog, account);
    const createOutcome = (result) => createLines([result, createFinality(record)]);
    const hasOwnResults = record.kind === "payment batch" && lines[0]?.part;
    return [
      createLines([formatTime(record), createIdLink(record)]),
      createLines([describeKind(record), ...(record.holdState ? [createHoldState(record, catalog)] : [])]),
      ...lineHeadings.map((_, column) => lines.map(({ cells }) => cells[column])),
      ...(account === undefined ? [] : listBalanceCells(record, catalog, account)),
      hasOwnResults ? lines.map(({ part }) => createOutcome(createCodeText(part.code))) : createOutcome(createResult(record)),
      record.isBatch ? lines.map(({ part }) => createReference(part?.reference ?? "")) : createReference(record.reference),
    ];
  };
  const balanceHeadings = account === undefined ? [] : ["Fee", "Balance"];
  return createTable(["Transaction", "Type", ...lineHeadings, ...balanceHeadings, "Result", "Reference"], records.map(listCells));
}

// Returns the record that placed `hold`, or null if this validator's history lacks it. A lower id is that nonce.
async function findPlacement(catalog, hold) {
  if (hold.holdId >= FIRST_PAYMENT_HOLD_ID) {
    return (await catalog.callMethod("getHold", { from: hold.from, holdId: hold.holdId }).catch(() => null))?.placement ?? null;
  }
  const params = { wallet: catalog.accounts.get(hold.from).wallet, nonce: hold.holdId };
  const record = await catalog.callMethod("getTransactionByNonce", params).catch(() => null);
  return record && listEvents(record, "hold_placed").some(({ from }) => from === hold.from) ? record : null;
}

// Returns a link to the hold that `record` extends, captures or voids, if it does.
export async function createPlacementLink(catalog, record) {
  const hold = record.parts[0]?.legs.find(({ from, holdId }) => holdId !== undefined && catalog.accounts.has(from));
  const placement = hold && (await findPlacement(catalog, { from: hold.from, holdId: Number(hold.holdId) }));
  return placement && createLink("transaction", placement.receipt.id, `${hold.holdId}, placed at ${formatTime(placement)}`);
}

export async function createHoldTable(holds, catalog) {
  await Promise.all([catalog.loadNames(holds.flatMap(({ from, to }) => [from, to])), catalog.loadClock()]);
  const listCells = async (hold) => {
    const record = await findPlacement(catalog, hold);
    return [
      `${hold.holdId}`,
      record ? createLines([formatTime(record), createIdLink(record)]) : "unavailable",
      ...[hold.from, hold.to].map((account) => catalog.createOwnerLink(account, "")),
      catalog.formatFunds(hold.amount, hold.from),
      catalog.formatExpiry(hold),
      createReference(record?.reference ?? ""),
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
