// Looks up transactions, accounts and wallets in this validator's confirmed state. The URL's fragment holds the query.

import { createElement, createTable, fetchJson, formatInteger, getElement } from "./dom.js";
import { createLink, createRecordDetails, createRecordTable, createWalletLink, formatAmount, listAccounts, listWallets } from "./records.js";

const LOOKUP_TIMEOUT_MS = 10_000;
const PAGE_SIZE = 10;
const MAX_IDS_PER_CALL = 1000;
const MAX_ID = 2 ** 32 - 1;
const STALE_CAUSES = { halted: "is halted", behind: "is catching up", stalled: "has stopped receiving blocks" };

// Returns the `wallet` and the `address` that `text` names.
async function resolveWallet(text) {
  const result = await fetchJson(`address.json?${new URLSearchParams({ wallet: text })}`, LOOKUP_TIMEOUT_MS);
  if (result.error) throw new Error(result.error);
  return result;
}

async function loadAddresses(wallets) {
  const results = await Promise.all([...new Set(wallets)].map(resolveWallet));
  return new Map(results.map(({ wallet, address }) => [wallet, address]));
}

// The calls of one query.
class Lookup {
  warning = "";

  // With minContextSlot, a stale validator answers at once and says that it is stale.
  async callMethod(method, params) {
    const query = new URLSearchParams({ params: JSON.stringify({ ...params, commitment: "confirmed", minContextSlot: 0 }) });
    const { result, error } = await fetchJson(`lookup/${method}?${query}`, LOOKUP_TIMEOUT_MS);
    if (error) throw new Error(error.message);
    const { context, stale, value } = result;
    this.slot = formatInteger(context.slot);
    if (stale) {
      const age = `${formatInteger(stale.ageMs / 1000)} s`;
      this.warning = `This validator ${STALE_CAUSES[stale.cause]}. It shows slot ${this.slot}, from ${age} ago, and later payments are missing.`;
    }
    return value;
  }

  async loadCatalog(records, extraAccounts = []) {
    const ids = [...new Set([...extraAccounts, ...records.flatMap(listAccounts)])];
    const accounts = new Map();
    for (let start = 0; start < ids.length; start += MAX_IDS_PER_CALL) {
      const items = await this.callMethod("getBalances", { accounts: ids.slice(start, start + MAX_IDS_PER_CALL) });
      items.forEach((account) => accounts.set(account.id, account));
    }
    return { accounts, assets: await this.callMethod("getAssets", {}) };
  }

  createAbsenceText() {
    return createElement("p", {}, `No such transaction has executed up to slot ${this.slot}. One that was sent may still apply.`);
  }

  async createAccountTable(accounts) {
    const heading = `Balance at slot ${this.slot}`;
    const { assets } = await this.loadCatalog([]);
    const addresses = await loadAddresses(accounts.map(({ wallet }) => wallet));
    const rows = accounts.map(({ id, wallet, asset, balance, held }) => [
      createLink("account", id, `${id}`),
      createWalletLink(wallet, addresses, ""),
      formatAmount(balance, assets[asset]),
      formatAmount(held, assets[asset]),
    ]);
    return createTable(["Account", "Wallet", heading, "Held"], rows);
  }

  // Returns the first page of `method`, with a button that appends the next.
  async createPagedTable(method, params, cursor) {
    const { items, nextCursor } = await this.callMethod(method, { ...params, cursor, limit: PAGE_SIZE });
    if (!items.length && !cursor) return this.createAbsenceText();
    const catalog = await this.loadCatalog(items, params.account === undefined ? [] : [params.account]);
    const list = createElement("div", {}, createRecordTable(items, catalog, params.account));
    if (!nextCursor) return list;
    const button = createElement("button", { type: "button" }, "Show older");
    button.addEventListener("click", async () => {
      button.disabled = true;
      const nextList = await this.createPagedTable(method, params, nextCursor).catch(createErrorText);
      button.replaceWith(nextList);
      showWarning(this);
    });
    list.append(button);
    return list;
  }
}

function parseId(text) {
  if (!/^\s*\d+\s*$/.test(text) || Number(text) > MAX_ID) {
    throw new Error(`the value is "${text}", expected a whole number up to ${MAX_ID}`);
  }
  return Number(text);
}

function parseTransactionId(text) {
  const id = text.trim().toLowerCase();
  const [character] = id.match(/[^0-9a-f]/u) ?? [];
  const defect = character ? `contains "${character}"` : id.length === 64 ? null : `has ${id.length} characters`;
  if (defect) throw new Error(`the transaction id ${defect}, expected 64 characters from 0 to 9 and a to f`);
  return id;
}

// Each function returns the elements that answer a query.
const QUERIES = {
  async transaction(lookup, text) {
    const record = await lookup.callMethod("getTransaction", { id: parseTransactionId(text) });
    if (!record) return [lookup.createAbsenceText()];
    const catalog = await lookup.loadCatalog([record]);
    return createRecordDetails(record, catalog, await loadAddresses(listWallets(record, catalog)));
  },
  async reference(lookup, reference) {
    return [await lookup.createPagedTable("findTransactions", { reference })];
  },
  async account(lookup, text) {
    const account = parseId(text);
    const table = await lookup.createAccountTable([await lookup.callMethod("getBalance", { account })]);
    return [table, await lookup.createPagedTable("getHistory", { account }).catch(createErrorText)];
  },
  async wallet(lookup, text) {
    const { wallet, address } = await resolveWallet(text);
    const { accounts, nonce, key } = await lookup.callMethod("getWallet", { wallet });
    const row = [createElement("code", {}, address), createElement("code", {}, key), `${nonce}`];
    const keyTable = createTable(["Address", "Key", "Next nonce"], [row]);
    return [keyTable, await lookup.createAccountTable(accounts)];
  },
};

function createErrorText(error) {
  return createElement("p", { className: "bad" }, error.message);
}

let latestLookup = null;

function showWarning(lookup) {
  if (lookup !== latestLookup) return;
  Object.assign(getElement("lookup-warning"), { textContent: lookup.warning, hidden: !lookup.warning });
}

async function runQuery() {
  const [[kind, text] = []] = new URLSearchParams(location.hash.slice(1));
  const lookup = (latestLookup = new Lookup());
  let elements = [];
  if (Object.hasOwn(QUERIES, kind)) {
    [getElement("lookup-kind").value, getElement("lookup-text").value] = [kind, text];
    elements = await QUERIES[kind](lookup, text).catch((error) => [createErrorText(error)]);
  }
  if (lookup === latestLookup) getElement("lookup-result").replaceChildren(...elements);
  showWarning(lookup);
}

getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  history.pushState(null, "", `#${new URLSearchParams({ [getElement("lookup-kind").value]: getElement("lookup-text").value })}`);
  runQuery();
});
addEventListener("hashchange", runQuery);
runQuery();
