// Answers each kind of lookup from this validator's confirmed state.

import { createLink } from "./catalog.js";
import { createElement, createLines, createTable } from "./dom.js";
import { listEvents } from "./holds.js";
import { decodeInstruction } from "./instructions.js";
import { createHoldTable, createPlacementLink, createRecordDetails, createRecordTable, createTradeTable, loadRecords } from "./records.js";

const PAGE_SIZE = 10;
const FEE_ASSET = 0;
const SEARCH_PAGE_SIZE = 1000;
const MAX_ID = 2 ** 32 - 1;

export function createErrorText(error) {
  return createElement("p", { className: "bad" }, error.message);
}

function createAbsenceText(catalog) {
  return createElement("p", {}, `No such transaction has executed up to slot ${catalog.slot}. One that was sent may still apply.`);
}

// Returns a titled table with a button that appends rows, or nothing if the list is empty. `readPage` takes a cursor.
// The browser's history entry remembers the number of pages, so that Back shows them again.
async function createPagedList(title, readPage, createPageTable) {
  const button = createElement("button", { type: "button" }, "Show more");
  const list = createElement("div", {}, createElement("h3", {}, title), button);
  let [unshownItems, cursor, previousChainId, pageCount] = [[], undefined, undefined, 0];
  const hasMore = () => unshownItems.length > 0 || cursor !== null;
  const appendPage = async () => {
    let isSearch = false;
    while (!unshownItems.length && hasMore() && !isSearch) ({ items: unshownItems, nextCursor: cursor, previousChainId, isSearch } = await readPage(cursor));
    pageCount += 1;
    if (!unshownItems.length) return;
    const [table, body] = [await createPageTable(unshownItems.splice(0, PAGE_SIZE)), list.querySelector("tbody")];
    if (body) body.append(...table.tBodies[0].rows);
    else button.before(table);
  };
  // Disabling or moving the button would drop the keyboard focus.
  const showPages = async (count) => {
    const shownRowCount = list.querySelectorAll("tbody tr").length;
    button.ariaDisabled = "true";
    try {
      while (pageCount < count && hasMore()) await appendPage();
      button.ariaDisabled = null;
      if (hasMore()) return;
      if (previousChainId) list.append(createElement("p", {}, `Only an archive of chain ${previousChainId} has the records before the restore.`));
    } catch (error) {
      list.append(createErrorText(error));
    }
    const firstNewElement = list.querySelectorAll("tbody tr")[shownRowCount] ?? button.nextElementSibling ?? button.previousElementSibling;
    if (document.activeElement === button) Object.assign(firstNewElement, { tabIndex: -1 }).focus();
    button.remove();
  };
  button.addEventListener("click", async () => {
    if (button.ariaDisabled) return;
    history.replaceState({ ...history.state, [title]: pageCount + 1 }, "");
    await showPages(pageCount + 1);
  });
  await showPages(history.state?.[title] ?? 1);
  return list.children.length > 1 ? [list] : [];
}

function createRecordList(catalog, title, method, params, createPageTable, isRelevant) {
  const readPage = (cursor) => catalog.callMethod(method, { ...params, cursor, limit: PAGE_SIZE });
  return createPagedList(title, readPage, async (records) => createPageTable(await loadRecords(catalog, records, isRelevant)));
}

async function createAccountTable(catalog, accounts, hasHistoryLinks) {
  await catalog.loadNames([], accounts.map(({ wallet }) => wallet));
  const rows = accounts.map(({ id, wallet, asset, balance, held, isFrozen }) => [
    createLink("account", id, `${id}`),
    catalog.createWalletLink(wallet, ""),
    catalog.formatAmount(balance, asset),
    catalog.formatAmount(held, asset),
    isFrozen ? createElement("span", { className: "bad" }, "frozen by the issuer") : catalog.formatAmount(BigInt(balance) - BigInt(held), asset),
    ...(hasHistoryLinks ? [createLink("account", id, `${catalog.assets[asset].symbol} history`)] : []),
  ]);
  return createTable(["Account", "Wallet", "Balance", "Held", "Available", ...(hasHistoryLinks ? ["History"] : [])], rows);
}

// Call it directly after the read of `accounts`, whose slot it shows.
async function createBalances(catalog, accounts, { hasHistoryLinks = false } = {}) {
  const elements = [createElement("h3", {}, `Balance at slot ${catalog.slot}`), await createAccountTable(catalog, accounts, hasHistoryLinks)];
  return [...elements, ...(await Promise.all(accounts.map((account) => createHoldList(catalog, account)))).flat()];
}

function createHoldList(catalog, { id: account, asset }) {
  const readPage = (cursor) => catalog.callMethod("getHolds", { account, cursor });
  return createPagedList(`Open holds in ${catalog.assets[asset].symbol}`, readPage, (holds) => createHoldTable(holds, catalog));
}

async function createSeatDetails(catalog, { id: market, baseAsset, quoteAsset }, wallet) {
  const [name, seat] = [catalog.formatMarket(market), await catalog.callMethod("getOrders", { market, wallet }).catch((error) => error)];
  const title = createElement("h3", {}, `Funds in market ${name}`);
  if (seat instanceof Error) return [title, createErrorText(seat)];
  if (!seat) return [];
  const rows = [
    [baseAsset, seat.baseFree, seat.baseLocked, seat.isBaseFrozen],
    [quoteAsset, seat.quoteFree, seat.quoteLocked, seat.isQuoteFrozen],
  ].map(([asset, free, locked, isFrozen]) => [catalog.formatAmount(free, asset) + (isFrozen ? ", frozen" : ""), catalog.formatAmount(locked, asset)]);
  const listOrderCells = (order) => [order.clientOrderId, `${order.side} ${catalog.formatLots({ ...order, market })}`];
  const createOrderTable = (orders) => createTable(["Order", "Remaining"], orders.map(listOrderCells));
  const orders = await createPagedList(`Resting orders in ${name}`, () => ({ items: seat.orders, nextCursor: null }), createOrderTable);
  return [title, createTable(["Free", "In orders"], rows), ...orders];
}

// A hold or a failed payment changes no balance of `account`, but it is in the history of the account that paid its fee.
// Each page searches a bounded part of that.
async function createOtherRecordList(catalog, { id: account, wallet, asset }) {
  if (asset === FEE_ASSET) return [];
  const feeAccount = (await catalog.callMethod("getWallet", { wallet })).accounts.find((item) => item.asset === FEE_ASSET).id;
  const isRelevant = ({ legs }) => legs.some(({ from, to }) => [from, to].includes(account));
  const isMissing = (record) =>
    !listEvents(record, "debit", "credit").some((event) => event.account === account) && decodeInstruction(record).parts.some(isRelevant);
  const readPage = async (cursor) => {
    const page = await catalog.callMethod("getHistory", { account: feeAccount, cursor, limit: SEARCH_PAGE_SIZE });
    return { ...page, items: page.items.filter(isMissing), isSearch: true };
  };
  const createPageTable = async (records) => createRecordTable(await loadRecords(catalog, records, isRelevant), catalog);
  return createPagedList("Holds and failed payments whose fee this wallet paid", readPage, createPageTable);
}

function parseId(text) {
  if (!/^\s*\d+\s*$/.test(text) || Number(text) > MAX_ID) {
    throw new Error(`the value is "${text}", expected a whole number up to ${MAX_ID}`);
  }
  return Number(text);
}

function parseHexadecimal(subject, text) {
  const digits = text.trim().toLowerCase();
  const [character] = digits.match(/[^0-9a-f]/u) ?? [];
  const defect = character ? `contains "${character}"` : digits.length === 64 ? null : `has ${digits.length} characters`;
  if (defect) throw new Error(`the ${subject} ${defect}, expected 64 characters from 0 to 9 and a to f`);
  return digits;
}

// Each function returns the elements that answer a query.
export const QUERIES = {
  async transaction(catalog, text) {
    const record = await catalog.callMethod("getTransaction", { id: parseHexadecimal("transaction id", text) });
    if (!record) return [createAbsenceText(catalog)];
    const [loaded] = await loadRecords(catalog, [record]);
    return createRecordDetails({ ...loaded, placementLink: await createPlacementLink(catalog, loaded) }, catalog);
  },
  // Pasted text often has stray spaces, but a reference may also have been sent with them.
  async reference(catalog, text) {
    const createReferenceTable = (records) => createRecordTable(records, catalog);
    const createList = (reference) =>
      createRecordList(catalog, `Reference “${reference}”`, "findTransactions", { reference, includeFailed: true }, createReferenceTable, (part) => part.reference === reference);
    const lists = (await Promise.all([...new Set([text.trim() || text, text])].map(createList))).flat();
    const absence =
      `No payment with this reference has applied up to slot ${catalog.slot}. The search needs the whole reference, in the same ` +
      "letter case. A payment that was sent may still apply, and the payer's history also shows older batches' failed payments.";
    return lists.length ? lists : [createElement("p", {}, absence)];
  },
  async account(catalog, text) {
    const account = parseId(text);
    const info = await catalog.callMethod("getBalance", { account });
    const balances = await createBalances(catalog, [info]);
    const createHistoryTable = (records) => createRecordTable(records, catalog, account);
    const isRelevant = ({ legs }) => legs.some(({ from, to }) => [from, to].includes(account));
    const history = await createRecordList(catalog, "History", "getHistory", { account }, createHistoryTable, isRelevant);
    return [...balances, ...history, ...(await createOtherRecordList(catalog, info))];
  },
  async wallet(catalog, text) {
    const wallet = await catalog.resolveWallet(text);
    const { accounts, nonce, key, policy, requiresAcceptance } = await catalog.callMethod("getWallet", { wallet });
    const [balances, guardians] = [await createBalances(catalog, accounts, { hasHistoryLinks: true }), policy?.guardians ?? []];
    await catalog.loadNames([], guardians);
    const rule = policy ? `any ${policy.threshold} can replace the key${policy.requiresApproval ? " and must cosign" : ""}` : "none";
    const codes = [catalog.addresses.get(wallet), key].map((value) => createElement("code", {}, value));
    const row = [...codes, `${nonce}`, createLines([...guardians.map((id) => catalog.createWalletLink(id, "")), rule])];
    const seats = await Promise.all(catalog.markets.map((market) => createSeatDetails(catalog, market, wallet)));
    const trades = await createRecordList(catalog, "Trades", "getFills", { wallet }, (records) => createTradeTable(records, catalog, wallet));
    const notes = requiresAcceptance ? [createElement("p", {}, "Payments from other wallets need this wallet's acceptance.")] : [];
    return [createTable(["Address", "Key", "Next nonce", "Guardians"], [row]), ...notes, ...balances, ...seats.flat(), ...trades];
  },
  async key(catalog, text) {
    const key = parseHexadecimal("public key", text);
    const createWalletTable = async (wallets) => {
      await catalog.loadNames([], wallets);
      return createTable(["Wallet"], wallets.map((wallet) => [catalog.createWalletLink(wallet, "")]));
    };
    const lists = await createPagedList("Wallets with this key", (cursor) => catalog.callMethod("findWallets", { key, cursor }), createWalletTable);
    return lists.length ? lists : [createElement("p", {}, `No wallet has this as its main key at slot ${catalog.slot}. Trade keys are not searched.`)];
  },
};
