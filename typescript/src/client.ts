import { bytesToHex } from "@noble/hashes/utils.js";
import { AccessKey } from "./access-keys.js";
import { parseAddress } from "./addresses.js";
import { ConnectBackoff } from "./backoff.js";
import { redactUrl, type Connection } from "./connection.js";
import { decodeHex } from "./encoding.js";
import { GatewayError, GatewayTimeoutError, InputError, MesaError } from "./errors.js";
import { Gateways } from "./gateways.js";
import { SigningKey, signVerifiedToken, type Signer } from "./keys.js";
import { decodeRecord, decodeValue, decodeWallet } from "./models.js";
import type { Asset, Commitment, Cursor, HistoryPage, Response, WalletInfo } from "./models.js";
import type { GenesisInfo, InheritedWallets, Page, TransactionRecord } from "./schema.js";
import { createSecureContext, type TlsOptions } from "./socket.js";

const MAX_ACCESS_KEYS = 256;
const DEFAULT_PAGE_LIMIT = 100;
const MAX_PAGE_LIMIT = 1000;
/** A timeout divides the length of history pages by this. It doubles after a response in this part of the timeout. */
const PAGE_REDUCTION_DIVISOR = 8;
const MAX_TIMEOUT_MS = 2 ** 30;

export interface ClientOptions {
  /** The client skips the gateways of any other chain. */
  chainId: string;
  /** The client checks no proofs, so a gateway could name a wrong payee's account or deny a payment. */
  trustsNode: true;
  /** Of reads, outcomes and subscriptions. The default is `finalized`. */
  commitment?: Commitment;
  /** The time after which a silent gateway is abandoned. The default is 5,000. */
  requestTimeoutMs?: number;
  /** The time for which a read or a subscription is retried. The default is 15,000. */
  retryTimeoutMs?: number;
  /** The time after which a payment fails with `OutcomeUnknownError`. The default is 120,000. */
  outcomeTimeoutMs?: number;
  /** The time after its signing at which a payment expires. The default is 30,000. */
  transactionLifetimeMs?: number;
  /** Only in Node. The default trusts Node's authorities, and presents no certificate. */
  tls?: TlsOptions;
}

type CompleteOptions = Required<Omit<ClientOptions, "tls">>;

export interface HistoryOptions {
  cursor?: string;
  /** The default is 100, and the maximum is 1,000. A page can be shorter. */
  limit?: number;
}

function parseUrl(text: string): string {
  const url = text.trim().replace(/^http/i, "ws");
  if (!/^wss?:\/\/[^#]+$/i.test(url) || !URL.canParse(url)) {
    throw new InputError(
      `a gateway's URL is ${JSON.stringify(redactUrl(text))}, expected one such as wss://rpc.bank.example`,
    );
  }
  return url;
}

function completeOptions(options: ClientOptions): CompleteOptions {
  const { commitment = "finalized", requestTimeoutMs = 5000, retryTimeoutMs = 15_000 } = options;
  const { outcomeTimeoutMs = 120_000, transactionLifetimeMs = 30_000 } = options;
  const durations = { requestTimeoutMs, retryTimeoutMs, outcomeTimeoutMs, transactionLifetimeMs };
  for (const [name, value] of Object.entries(durations)) {
    if (!Number.isInteger(value) || value < 1 || value > MAX_TIMEOUT_MS) {
      throw new InputError(`${name} is ${value}, expected an integer from 1 to ${MAX_TIMEOUT_MS}`);
    }
  }
  if (!["confirmed", "finalized"].includes(commitment)) {
    throw new InputError(`commitment is ${commitment}, expected confirmed or finalized`);
  }
  if ((options.trustsNode as unknown) !== true) {
    throw new InputError(
      "trustsNode is not true; this client checks no proofs, so list only gateways that you trust",
    );
  }
  const chainId = bytesToHex(decodeHex("chainId", options.chainId, 32));
  return { ...durations, chainId, commitment, trustsNode: true };
}

/** Reads from one chain through a list of gateways, and fails over between them. */
export class Client {
  readonly options: Readonly<CompleteOptions>;
  /** @internal */
  readonly gateways: Gateways;
  readonly #urls: string[];
  readonly #backoffs: ConnectBackoff[];
  readonly #secureContext: object | undefined;
  /** A browser does not report the progress of a download, so on a slow link only a shorter page arrives in time. */
  #maxPageLimit = MAX_PAGE_LIMIT;
  readonly #accessKeys: AccessKey[] = [];
  readonly #closure = new AbortController();
  #inheritedWallets: InheritedWallets[] = [];
  /** The highest slot of an outcome or a read, which every later `confirmed` read includes on any gateway. */
  #minSlot = 0;

  private constructor(urls: string[], options: ClientOptions) {
    if (!Array.isArray(urls) || urls.length === 0)
      throw new InputError("urls is not a list of at least one gateway");
    this.#urls = urls.map(parseUrl);
    this.#backoffs = urls.map(() => new ConnectBackoff());
    const plainUrl = this.#urls.find((url) => !/^wss:/i.test(url));
    if (options.tls && plainUrl)
      throw new InputError(`tls is set, but a URL is ${redactUrl(plainUrl)}, expected https:// or wss://`);
    this.#secureContext = options.tls && createSecureContext(options.tls);
    this.options = Object.freeze(completeOptions(options));
    this.gateways = this.createGateways();
  }

  /** Waits for the first gateway in `urls` that serves the chain. */
  static async connect(urls: string[], options: ClientOptions): Promise<Client> {
    const client = new Client(urls, options);
    try {
      client.#inheritedWallets = (await client.getGenesis()).genesis.predecessor?.inherited_wallets ?? [];
      return client;
    } catch (error) {
      client.close();
      throw error;
    }
  }

  /** Ends every call and subscription. A payment in progress fails with `OutcomeUnknownError`. */
  close(): void {
    this.gateways.close();
    this.#closure.abort();
  }

  /**
   * Lets the client read what `key`, which controls `wallet`, may see. `Wallet.open` adds its own key.
   * It replaces the earlier signers of the same public key, unless that has a `SigningKey`.
   */
  addAccessKey(key: Signer, wallet: number): void {
    this.#storeAccessKey(key, wallet);
  }

  /** @internal Adds `key` only once it has signed a valid token, so that its failure affects no other call. */
  async addVerifiedKey(key: Signer, wallet: number): Promise<void> {
    if (key instanceof SigningKey) {
      this.#storeAccessKey(key, wallet);
    } else if (!this.#accessKeys.some(({ signers }) => signers.includes(key))) {
      const claims = await this.gateways.retryAttempt(this.options.retryTimeoutMs, (connection) =>
        connection.fetchChallenge(),
      );
      const token = await this.#waitForToken(signVerifiedToken(key, wallet, claims));
      this.#storeAccessKey(key, wallet, { host: claims.host, token });
    }
  }

  /** With `unusedToken`, `key` precedes the other signers of its public key. Without, it replaces them. */
  #storeAccessKey(key: Signer, wallet: number, unusedToken?: { host: string; token: string }): void {
    const added = this.#accessKeys.find(({ signers }) => signers[0]?.publicKey === key.publicKey);
    if (added) {
      if (added.signers[0] instanceof SigningKey) return;
      if (unusedToken) added.promoteSigner(key);
      else added.replaceSigners(key);
    } else if (this.#accessKeys.length === MAX_ACCESS_KEYS) {
      throw new InputError(`the client already has ${MAX_ACCESS_KEYS} access keys, which is the maximum`);
    } else {
      this.#accessKeys.push(new AccessKey(key, wallet, unusedToken));
    }
  }

  /** Fails after `outcomeTimeoutMs`, or when the client closes. */
  #waitForToken(signing: Promise<string>): Promise<string> {
    const { outcomeTimeoutMs } = this.options;
    return new Promise((resolve, reject) => {
      const timer = setTimeout(() => {
        rejectWait(`a signer's access token timed out after ${outcomeTimeoutMs} ms`);
      }, outcomeTimeoutMs);
      const handleClose = () => {
        rejectWait("the client is closed");
      };
      const removeCallbacks = () => {
        clearTimeout(timer);
        this.closeSignal.removeEventListener("abort", handleClose);
      };
      const rejectWait = (message: string) => {
        removeCallbacks();
        reject(new MesaError(message));
      };
      this.closeSignal.addEventListener("abort", handleClose);
      if (this.closeSignal.aborted) handleClose();
      signing.finally(removeCallbacks).then(resolve, reject);
    });
  }

  /** Returns the wallet id in an address of this chain, or in one that it inherited from an ended chain. */
  parseAddress(address: string): number {
    return parseAddress(this.options.chainId, address, this.#inheritedWallets);
  }

  async getAssets(): Promise<Asset[]> {
    const decodeAssets = (assets: Asset[]) =>
      assets.map(({ id, symbol, decimals }) => ({ id, symbol, decimals }));
    return (await this.readValue("getAssets", {}, decodeAssets)).value;
  }

  /** Returns a wallet's accounts and balances, and the cursor from which a subscription reports their changes. */
  async getWallet(wallet: number): Promise<WalletInfo & { cursor: Cursor }> {
    const { context, value } = await this.readValue("getWallet", { wallet }, decodeWallet);
    return { ...value, cursor: { chainId: this.options.chainId, height: context.height } };
  }

  /** Returns a page of the records that changed the account's balance, newest first. */
  async getHistory(
    account: number,
    { cursor, limit = DEFAULT_PAGE_LIMIT }: HistoryOptions = {},
  ): Promise<HistoryPage> {
    const decodePage = (page: Page<TransactionRecord>) => ({
      records: page.items.map(decodeRecord),
      nextCursor: page.nextCursor ?? null,
      previousChainId: page.previousChainId ?? null,
    });
    return this.gateways.retryAttempt(this.options.retryTimeoutMs, async (connection) => {
      // The gateway refuses an invalid `limit`.
      const count = limit <= MAX_PAGE_LIMIT ? Math.min(limit, this.#maxPageLimit) : limit;
      const fastTime = performance.now() + this.options.requestTimeoutMs / PAGE_REDUCTION_DIVISOR;
      try {
        const { value } = await this.#readFrom(
          connection,
          "getHistory",
          { account, cursor, limit: count },
          decodePage,
        );
        if (performance.now() < fastTime)
          this.#maxPageLimit = Math.max(this.#maxPageLimit, 2 * value.records.length);
        return value;
      } catch (error) {
        if (error instanceof GatewayTimeoutError)
          this.#maxPageLimit = Math.ceil(count / PAGE_REDUCTION_DIVISOR);
        throw error;
      }
    });
  }

  /** @internal */
  get closeSignal(): AbortSignal {
    return this.#closure.signal;
  }

  /** @internal */
  get accessKeyCount(): number {
    return this.#accessKeys.length;
  }

  /** @internal */
  createGateways(): Gateways {
    return new Gateways(this.#urls, this.#backoffs, {
      ...this.options,
      accessKeys: this.#accessKeys,
      secureContext: this.#secureContext,
    });
  }

  /** @internal */
  raiseMinSlot(slot: number): void {
    this.#minSlot = Math.max(this.#minSlot, slot);
  }

  /** @internal */
  getGenesis(): Promise<GenesisInfo> {
    return this.gateways.retryAttempt(
      this.options.retryTimeoutMs,
      async (connection) => (await connection.callMethod<GenesisInfo>("getGenesis", {})).value,
    );
  }

  /** @internal */
  readValue<T>(
    method: string,
    params: object,
    decode: (value: never) => T,
    commitment = this.options.commitment,
  ): Promise<Response<T>> {
    return this.gateways.retryAttempt(this.options.retryTimeoutMs, (connection) =>
      this.#readFrom(connection, method, params, decode, commitment),
    );
  }

  async #readFrom<T>(
    connection: Connection,
    method: string,
    params: object,
    decode: (value: never) => T,
    commitment = this.options.commitment,
  ): Promise<Response<T>> {
    // A finalized read without `minContextSlot` already includes every finalized outcome.
    const minContextSlot = commitment === "confirmed" ? this.#minSlot : undefined;
    const { context, stale, value } = await connection.callMethod<never>(method, {
      ...params,
      commitment,
      minContextSlot,
    });
    if (stale) throw new GatewayError(`${connection.url} is stale (${stale.cause})`);
    this.raiseMinSlot(context.slot);
    return { context, value: decodeValue(decode, value) };
  }
}
