// Calls this node's API for one query, and remembers the assets, markets, accounts and addresses that it names.

import { createElement, fetchJson, formatInteger, formatTime } from "./dom.js";

const LOOKUP_TIMEOUT_MS = 10_000;
const MAX_IDS_PER_CALL = 1000;
// A browser fails requests while too many are outstanding.
const MAX_CONCURRENT_CALLS = 100;
const STALE_CAUSES = { halted: "is halted", behind: "is catching up", stalled: "has stopped receiving blocks" };
const STALE_ERRORS = ["halted", "catching_up"];

export function createLink(kind, value, text = `${kind} ${value}`) {
  return createElement("a", { href: `#${new URLSearchParams({ [kind]: value })}` }, text);
}

export class Catalog {
  warning = "";
  // Whether an answer was stale or missing, so that the query must run again once the validator is ready.
  isProvisional = false;
  accounts = new Map();
  addresses = new Map();

  async fetchResult(path, query) {
    const token = document.getElementById("lookup-token").value.trim();
    const headers = token ? { authorization: `Bearer ${token}` } : {};
    try {
      return await fetchJson(`${path}?${new URLSearchParams(query)}`, LOOKUP_TIMEOUT_MS, headers);
    } catch (error) {
      this.isProvisional ||= ["TimeoutError", "TypeError"].includes(error.name);
      throw new Error(`the node did not answer: ${error.message}`);
    }
  }

  // With minContextSlot, a stale validator answers at once and says that it is stale.
  fetchResponse(method, params) {
    return this.fetchResult(`lookup/${method}`, { params: JSON.stringify({ ...params, commitment: "confirmed", minContextSlot: 0 }) });
  }

  async callMethod(method, params) {
    return (await this.readResult(method, params)).value;
  }

  // Returns the `value` with its `context`.
  async readResult(method, params) {
    const { result, error } = await this.fetchResponse(method, params);
    this.isProvisional ||= Boolean(result?.stale) || STALE_ERRORS.includes(error?.data.name);
    if (error) throw new Error(error.message);
    const { context, stale } = result;
    [this.slot, this.height] = [formatInteger(context.slot), context.height];
    // The first stale answer is the oldest.
    if (stale) this.warning = await (this.firstWarning ??= this.describeStaleness(stale.cause, context));
    return result;
  }

  // The block's time dates the data. `ageMs` does not, because a replay confirms old blocks.
  async describeStaleness(cause, { slot, height }) {
    const block = (await this.fetchResponse("getBlock", { height })).result?.value;
    const time = block ? `, from ${formatTime(block)}` : "";
    return `This node ${STALE_CAUSES[cause]}. It shows slot ${formatInteger(slot)}${time}, and later payments are missing.`;
  }

  // Returns the id of the wallet that `text` names.
  async resolveWallet(text) {
    const { wallet, address, error } = await this.fetchResult("address.json", { wallet: text });
    if (error) throw new Error(error);
    this.addresses.set(wallet, address);
    return wallet;
  }

  // Loads what the methods below need for `accounts` and `wallets`.
  async loadNames(accounts, wallets = []) {
    const ids = [...new Set(accounts)].filter((id) => !this.accounts.has(id));
    for (let start = 0; start < ids.length; start += MAX_IDS_PER_CALL) {
      const items = await this.callMethod("getBalances", { accounts: ids.slice(start, start + MAX_IDS_PER_CALL) });
      items.filter(Boolean).forEach((account) => this.accounts.set(account.id, account));
    }
    const owners = new Set([...wallets, ...accounts.flatMap((id) => this.accounts.get(id)?.wallet ?? [])]);
    const unresolved = [...owners].filter((wallet) => !this.addresses.has(wallet));
    while (unresolved.length) await Promise.all(unresolved.splice(0, MAX_CONCURRENT_CALLS).map((wallet) => this.resolveWallet(wallet)));
    this.markets = await this.callMethod("getMarkets", {});
    this.assets = await this.callMethod("getAssets", {});
  }

  // Loads what `formatExpiry` needs. Without the latest block, an expiry has no time.
  async loadClock() {
    this.slotDurationMs ??= (await this.fetchResult("status.json")).slotDurationMs;
    this.latestBlock ??= (await this.fetchResponse("getBlock", { height: this.height })).result?.value;
  }

  // The time of a slot is an estimate, because slots take longer while leaders time out.
  formatExpiry({ expirySlot, deadlineMs }) {
    if (deadlineMs !== undefined) return formatTime({ timestampMs: deadlineMs });
    const text = `slot ${formatInteger(expirySlot)}`;
    if (!this.latestBlock) return text;
    const { slot, timestampMs } = this.latestBlock;
    return `${text} (about ${formatTime({ timestampMs: timestampMs + (expirySlot - slot) * this.slotDurationMs })})`;
  }

  // Amounts exceed the range in which a JavaScript number is exact.
  formatAmount(minorUnits, asset) {
    const { decimals, symbol } = this.assets[asset] ?? { decimals: 0, symbol: "minor units" };
    const [amount, scale] = [BigInt(minorUnits), 10n ** BigInt(decimals)];
    const fraction = decimals ? `.${(amount % scale).toString().padStart(decimals, "0")}` : "";
    return `${formatInteger(amount / scale)}${fraction} ${symbol}`;
  }

  formatFunds(minorUnits, account) {
    return this.formatAmount(minorUnits, this.accounts.get(account)?.asset);
  }

  formatMarket(id) {
    const market = this.markets[id];
    return market ? `${this.assets[market.baseAsset].symbol}/${this.assets[market.quoteAsset].symbol}` : `${id}`;
  }

  formatLots({ market, price, quantity }) {
    const { baseAsset, quoteAsset, lotSize } = this.markets[market];
    const formatTotal = (perLot, asset) => this.formatAmount(BigInt(quantity) * BigInt(perLot), asset);
    return `${formatTotal(lotSize, baseAsset)} for ${formatTotal(price, quoteAsset)} (${this.formatAmount(price, quoteAsset)} per lot)`;
  }

  createWalletLink(wallet, prefix = "wallet ") {
    return createLink("wallet", this.addresses.get(wallet), `${prefix}${wallet} (${this.addresses.get(wallet)})`);
  }

  // A failed transaction may name an account that does not exist.
  createOwnerLink(account, prefix) {
    return this.accounts.has(account) ? this.createWalletLink(this.accounts.get(account).wallet, prefix) : "no wallet";
  }
}
