// A wallet page. It reads `chainId` and `gateways` from `config.json` beside it, and never from its URL,
// because it trusts those gateways.
import {
  Client,
  formatAmount,
  MesaError,
  parseAmount,
  SigningKey,
  subscribeToAccounts,
  Wallet,
} from "mesa-client";
import type { Asset, Cursor, Outcome, SignedTransaction, TransactionRecord } from "mesa-client";
import { PaymentStore } from "./store.js";

const HISTORY_LENGTH = 20;
/** An account that another wallet opens has no record in the followed accounts. */
const ACCOUNT_POLL_INTERVAL_MS = 5000;

function getElement<T extends HTMLElement>(selector: string, type: new () => T): T {
  const element = document.querySelector(selector);
  if (!(element instanceof type)) throw new Error(`${selector} is not a ${type.name}`);
  return element;
}

// References and symbols are other users' text, so the page sets only `textContent`.
function createElement(tag: string, textContent: string): HTMLElement {
  return Object.assign(document.createElement(tag), { textContent });
}

function setText(selector: string, text: string): void {
  getElement(selector, HTMLElement).textContent = text;
}

function showError(error: unknown): void {
  setText("#status", `Error: ${error instanceof Error ? error.message : String(error)}`);
}

function describeOutcome(outcome: Outcome): string {
  switch (outcome.status) {
    case "applied":
      return `Paid. The transaction id is ${outcome.id}.`;
    case "failed":
      return `Not paid: ${outcome.record.code}.`;
    case "refused":
      return `Not paid: ${outcome.error.message}.`;
    default:
      return `Not paid: the transaction is ${outcome.status}.`;
  }
}

interface AccountHistory {
  asset: number;
  records: TransactionRecord[];
  /** Why `records` may be incomplete, or empty. */
  warning: string;
  isLoading: boolean;
  isOutdated: boolean;
}

class WalletPage {
  readonly #histories = new Map<number, AccountHistory>();
  /** This tab shows the outcome of its own payment even if another tab has resolved the stored copy. */
  #ownTransaction?: SignedTransaction;

  constructor(
    private readonly wallet: Wallet,
    private readonly assets: Asset[],
    private readonly store: PaymentStore,
  ) {}

  #getAsset(id: number): Asset {
    const asset = this.assets.find((asset) => asset.id === id);
    if (!asset) throw new Error(`asset ${id} is unknown; reload the page`);
    return asset;
  }

  #formatFunds(amount: bigint | null, assetId: number): string {
    const { decimals, symbol } = this.#getAsset(assetId);
    return `${amount === null ? "hidden" : formatAmount(amount, decimals)} ${symbol}`;
  }

  async #listOpenTransactions(): Promise<SignedTransaction[]> {
    return this.#ownTransaction ? [this.#ownTransaction] : this.store.listPayments();
  }

  /** The form describes only this tab's payment, so it keeps its values after any other. */
  async #finishPayments(outcomes: Outcome[]): Promise<void> {
    const prefix = this.#ownTransaction ? "" : "An earlier payment: ";
    if (this.#ownTransaction && outcomes[0]?.status === "applied")
      getElement("form", HTMLFormElement).reset();
    setText("#status", outcomes.map((outcome) => prefix + describeOutcome(outcome)).join(" ") || "Ready.");
    for (const { id } of outcomes) await this.store.removePayment(id);
    this.#ownTransaction = undefined;
  }

  /** Disables the form during `action`, and afterwards while any stored payment has no outcome. */
  async #runAction(status: string, action: () => Promise<void>): Promise<void> {
    const fields = getElement("fieldset", HTMLFieldSetElement);
    const resolveButton = getElement("#resolve", HTMLButtonElement);
    fields.disabled = resolveButton.hidden = true;
    setText("#status", status);
    await action().catch(showError);
    const openTransactions = await this.#listOpenTransactions().catch(showError);
    fields.disabled = openTransactions?.length !== 0;
    resolveButton.hidden = !fields.disabled;
  }

  resolveStoredPayments(): Promise<void> {
    return this.#runAction("Checking for earlier payments…", async () => {
      const stored = await this.#listOpenTransactions();
      await this.#finishPayments(await Promise.all(stored.map((item) => this.wallet.resolvePayment(item))));
    });
  }

  sendPayment(): Promise<void> {
    return this.#runAction("Sending…", async () => {
      if ((await this.#listOpenTransactions()).length > 0)
        throw new Error("a payment of another tab has no outcome yet");
      const getValue = (selector: string) => getElement(selector, HTMLInputElement).value;
      const asset = this.#getAsset(Number(getElement("#asset", HTMLSelectElement).value));
      const amount = parseAmount(getValue("#amount"), asset.decimals);
      const payment = { to: getValue("#to"), asset: asset.id, amount, reference: getValue("#reference") };
      const onSigned = async (transaction: SignedTransaction) => {
        await this.store.addPayment(transaction);
        this.#ownTransaction = transaction;
      };
      await this.#finishPayments([await this.wallet.sendPayment(payment, { onSigned })]);
    });
  }

  /** A gateway may have pruned an idle account's records, so nothing else waits for this read. */
  async #refreshHistory(id: number, asset: number): Promise<void> {
    const history = this.#histories.get(id) ?? {
      asset,
      records: [],
      warning: "",
      isLoading: false,
      isOutdated: true,
    };
    this.#histories.set(id, history);
    history.isOutdated = true;
    while (history.isOutdated && !history.isLoading) {
      [history.isLoading, history.isOutdated] = [true, false];
      try {
        history.records = (await this.wallet.client.getHistory(id, { limit: HISTORY_LENGTH })).records;
        history.warning = "";
      } catch (error) {
        history.warning = `The list may lack postings of account ${id}. ${String(error)}`;
      }
      history.isLoading = false;
      this.#showHistories();
    }
  }

  #showHistories(): void {
    const histories = [...this.#histories];
    setText("#history-warning", histories.flatMap(([, { warning }]) => warning || []).join(" "));
    const postings = histories.map(([id, { asset, records }]) =>
      records.flatMap((record) =>
        record.events.flatMap((event) =>
          event.type !== "other" && event.account === id ? { record, event, asset } : [],
        ),
      ),
    );
    const newest = postings.flat().sort((first, second) => second.record.height - first.record.height);
    const rows = newest.slice(0, HISTORY_LENGTH).map(({ record, event, asset }) => {
      const amount = this.#formatFunds(event.type === "credit" ? event.amount : -event.amount, asset);
      const cells = [new Date(record.timestampMs).toLocaleString(), event.type, amount, event.reference];
      const row = document.createElement("tr");
      row.append(...cells.map((text) => createElement("td", text)));
      return row;
    });
    getElement("tbody", HTMLElement).replaceChildren(...rows);
  }

  async showAccounts(): Promise<{ accountIds: number[]; cursor: Cursor }> {
    const { accounts, cursor } = await this.wallet.client.getWallet(this.wallet.id);
    for (const { id, asset } of accounts) this.#refreshHistory(id, asset).catch(showError);
    const balances = accounts.map(({ balance, asset }) =>
      createElement("li", this.#formatFunds(balance, asset)),
    );
    getElement("#balances", HTMLElement).replaceChildren(...balances);
    const select = getElement("#asset", HTMLSelectElement);
    if (select.length !== accounts.length) {
      const selected = select.value;
      const createOption = (asset: number) =>
        new Option(this.#getAsset(asset).symbol, `${asset}`, false, `${asset}` === selected);
      select.replaceChildren(...accounts.map(({ asset }) => createOption(asset)));
    }
    return { accountIds: accounts.map(({ id }) => id), cursor };
  }

  async followAccounts(): Promise<never> {
    for (;;) {
      try {
        const { accountIds, cursor } = await this.showAccounts();
        setText("#connection", "");
        let shownHeight = cursor.height;
        let pollTime = performance.now();
        const { client, id } = this.wallet;
        // A new account ends the subscription, so that the next one follows it too.
        for await (const update of subscribeToAccounts(client, accountIds, cursor)) {
          if (update.records.length > 0 && update.cursor.height > shownHeight) {
            const shown = await this.showAccounts();
            if (shown.accountIds.length > accountIds.length) break;
            shownHeight = shown.cursor.height;
          } else if (performance.now() - pollTime > ACCOUNT_POLL_INTERVAL_MS) {
            if ((await client.getWallet(id)).accounts.length > accountIds.length) break;
            pollTime = performance.now();
          }
        }
      } catch (error) {
        setText("#connection", `The balances may be outdated. ${String(error)}`);
        if (!(error instanceof MesaError && error.isRetryable)) throw error;
      }
    }
  }
}

async function openWallet(file: File): Promise<Wallet> {
  const key = SigningKey.decodeKeyFile(await file.text());
  const response = await fetch("config.json");
  if (!response.ok) throw new Error(`config.json has HTTP status ${response.status}, expected 200`);
  const { chainId, gateways } = (await response.json()) as { chainId: string; gateways: string[] };
  const client = await Client.connect(gateways, { chainId, trustsNode: true });
  return Wallet.open(client, key).catch((error: unknown) => {
    client.close();
    throw error;
  });
}

async function showWallet(wallet: Wallet): Promise<void> {
  const store = await PaymentStore.open(wallet.address);
  const page = new WalletPage(wallet, await wallet.client.getAssets(), store);
  await page.showAccounts();
  setText("#address", wallet.address);
  getElement("#key-label", HTMLElement).remove();
  getElement("main", HTMLElement).hidden = false;
  getElement("#resolve", HTMLElement).onclick = () => page.resolveStoredPayments();
  getElement("form", HTMLFormElement).onsubmit = (event) => {
    event.preventDefault();
    void page.sendPayment();
  };
  await Promise.all([page.resolveStoredPayments(), page.followAccounts()]);
}

const keyInput = getElement("#key", HTMLInputElement);
keyInput.onchange = () => {
  const file = keyInput.files?.[0];
  if (!file) return;
  keyInput.disabled = true;
  setText("#status", "Connecting…");
  openWallet(file)
    .then(showWallet)
    .catch((error: unknown) => {
      showError(error);
      keyInput.value = "";
      keyInput.disabled = false;
    });
};
