import { GatewayError, RpcError, type ErrorObject } from "./errors.js";
import { signVerifiedToken, type Signer } from "./keys.js";
import type { GenesisInfo, Response } from "./models.js";

/** The length of unread notifications, in characters, at which the connection closes. */
const MAX_UNREAD_LENGTH = 4 << 20;
const MAX_TOKEN_SECONDS = 24 * 3600;
// Node 20 has no global WebSocket. That of later versions has no `terminate`, so a frozen gateway keeps the process alive.
const isNode = "navigator" in globalThis && navigator.userAgent.startsWith("Node.js");
const Socket =
  "WebSocket" in globalThis && !isNode
    ? WebSocket
    : ((await import("ws")).default as unknown as typeof WebSocket);

export interface AccessKey {
  /** The signers of one public key, in the order in which they are asked. It is never empty. */
  signers: Signer[];
  /** The earliest of `signers`, which is never evicted. */
  oldestSigner: Signer;
  readonly wallet: number;
  /** The next presentation takes this token, and does not call the signer. */
  unusedToken?: string | undefined;
}

export interface ConnectionOptions {
  readonly chainId: string;
  readonly requestTimeoutMs: number;
  readonly outcomeTimeoutMs: number;
  /** The keys that sign access tokens. The list may grow. */
  readonly accessKeys: readonly AccessKey[];
}

interface Challenge {
  aud: string;
  exp: number;
}

/** Returns the token of the first signer that succeeds, or fails with the last one's error. */
async function signWithAnySigner(accessKey: AccessKey, { aud, exp }: Challenge): Promise<string> {
  let lastError: unknown;
  for (const signer of accessKey.signers) {
    const listOthers = () => accessKey.signers.filter((other) => other !== signer);
    if (!accessKey.signers.includes(signer)) continue;
    // If it never answers, the next connection asks the others first.
    accessKey.signers = [...listOthers(), signer];
    try {
      const token = await signVerifiedToken(signer, accessKey.wallet, aud, exp);
      if (accessKey.signers.includes(signer)) accessKey.signers = [signer, ...listOthers()];
      return token;
    } catch (error) {
      lastError = error;
    }
  }
  throw lastError;
}

interface Message {
  id?: number;
  result?: Partial<Response<unknown>>;
  error?: ErrorObject;
  method?: string;
  params?: { error: ErrorObject };
}

/**
 * Keeps the scheme, the host and the port of `url`. The other parts may be secrets. So may the apparent host, if a
 * password has an unescaped delimiter.
 */
export function redactUrl(url: string): string {
  const scheme = /^\w+:\/\//.exec(url)?.[0] ?? "";
  const parts = /^(?:[^/?#]*@)?((?:\[[^\]/?#@]*\]|[^:/?#@]*)(?::\d*)?)([/?#][^@]*|)$/.exec(
    url.slice(scheme.length),
  );
  if (!parts) {
    return `${scheme}...`;
  }
  const [, host = "", rest = ""] = parts;
  return scheme + host + (["", "/"].includes(rest) ? rest : "/...");
}

/** One WebSocket to one gateway. It checks the chain id first, and presents and renews access tokens. */
export class Connection {
  /** For messages, so it has no secrets. */
  readonly url: string;
  readonly #socket: WebSocket & { terminate?: () => void };
  readonly #options: ConnectionOptions;
  readonly #handshake: Promise<void>;
  /** The callbacks of `#waitUntil`, which run after each event of the socket. */
  readonly #waiters = new Set<() => void>();
  readonly #responses = new Map<number, Message | undefined>();
  readonly #notifications: { params: unknown; length: number }[] = [];
  #unreadLength = 0;
  #nextId = 0;
  #failure?: Error;
  #authentication?: { keyCount: number; completion: Promise<void> };

  constructor(url: string, options: ConnectionOptions) {
    this.url = redactUrl(url);
    this.#options = options;
    this.#socket = new Socket(url);
    this.#socket.onopen = () => {
      this.#wakeWaiters();
    };
    this.#socket.onmessage = (event: MessageEvent<string>) => {
      try {
        this.#handleMessage(event.data);
      } catch (cause) {
        this.close(new GatewayError(`${this.url} sent a malformed message`, { cause }));
      }
    };
    this.#socket.onerror = this.#socket.onclose = () => {
      // A browser does not disclose the HTTP status of a refused handshake.
      const hint = "location" in globalThis ? `, or its allowed_origins lacks ${location.origin}` : "";
      this.close(new GatewayError(`the connection to ${this.url} failed${hint}`));
    };
    this.#handshake = this.#closeOnFailure(this.#checkChain());
    // The connection may be closed before any call awaits the handshake.
    this.#handshake.catch(() => undefined);
  }

  get isClosed(): boolean {
    return this.#failure !== undefined;
  }

  /** Fails every call with `failure`. */
  close(failure: Error = new GatewayError(`the connection to ${this.url} is closed`)): void {
    if (this.#failure) return;
    this.#failure = failure;
    // The `close` of the package `ws` would wait 30 s for a frozen gateway, and keep the process alive.
    if (this.#socket.terminate) this.#socket.terminate();
    else this.#socket.close();
    this.#wakeWaiters();
  }

  /** `onSend` runs before the request can reach the gateway. */
  async callMethod<T>(method: string, params: object, onSend?: () => void): Promise<Response<T>> {
    await this.#handshake;
    const keyCount = this.#options.accessKeys.length;
    if (keyCount > (this.#authentication?.keyCount ?? 0)) this.#startAuthentication();
    const authentication = this.#authentication;
    await authentication?.completion;
    onSend?.();
    try {
      return await this.#sendRequest<T>(method, params);
    } catch (error) {
      if (!(error instanceof RpcError && error.code === "unauthorized" && authentication)) throw error;
    }
    // Concurrent calls share one renewal.
    if (this.#authentication === authentication) this.#startAuthentication();
    await this.#authentication?.completion;
    return this.#sendWithNewTokens<T>(method, params);
  }

  /** Returns the `params` of the next `subscription` notification. Those that preceded a failure come first. */
  async receiveNotification(timeoutMs: number): Promise<unknown> {
    const notification = await this.#waitUntil("a notification", timeoutMs, () =>
      this.#notifications.shift(),
    );
    this.#unreadLength -= notification.length;
    return notification.params;
  }

  async #checkChain(): Promise<void> {
    const { chainId, requestTimeoutMs } = this.#options;
    await this.#waitUntil(
      "the handshake",
      requestTimeoutMs,
      () => this.#socket.readyState === Socket.OPEN || undefined,
    );
    const { value } = await this.#sendRequest<GenesisInfo | null>("getGenesis", {});
    if (value?.chainId !== chainId) {
      throw new GatewayError(`${this.url} serves chain ${String(value?.chainId)}, expected ${chainId}`);
    }
    if (value.end) {
      throw new GatewayError(
        `${this.url} reports that chain ${value.end.successorChainId} has replaced chain ${chainId}; confirm that id with the operators`,
      );
    }
  }

  #startAuthentication(): void {
    const keyCount = this.#options.accessKeys.length;
    this.#authentication = { keyCount, completion: this.#closeOnFailure(this.#presentTokens()) };
  }

  /** Returns the checked claims for a token. */
  async fetchChallenge(): Promise<Challenge> {
    await this.#handshake;
    const { chainId } = this.#options;
    const { aud, exp } = (await this.#sendRequest<Challenge>("getChallenge", {})).value;
    // A gateway could otherwise obtain a token for another chain, or for a time when it is no longer trusted.
    const maxTime = Math.floor(Date.now() / 1000) + MAX_TOKEN_SECONDS;
    if (aud !== chainId || !(exp <= maxTime)) {
      throw new GatewayError(
        `the challenge has aud ${aud} and exp ${exp}, expected ${chainId} and at most ${maxTime}`,
      );
    }
    return { aud, exp };
  }

  /** Fails unless every key signs, because a gateway would hide a missing key's records from a successful answer. */
  async #presentTokens(): Promise<void> {
    const { accessKeys, requestTimeoutMs, outcomeTimeoutMs } = this.#options;
    const { aud, exp } = await this.fetchChallenge();
    const signing = Promise.all(
      accessKeys.map(async (accessKey) => {
        const { unusedToken } = accessKey;
        accessKey.unusedToken = undefined;
        return unusedToken ?? signWithAnySigner(accessKey, { aud, exp });
      }),
    );
    let isSettled: true | undefined;
    const recordSettlement = () => {
      isSettled = true;
      this.#wakeWaiters();
    };
    signing.then(recordSettlement, recordSettlement);
    // A signer may be remote or interactive. After this timeout, a payment still has time to ask it again.
    const timeoutMs = Math.max(requestTimeoutMs, Math.ceil(outcomeTimeoutMs / 4));
    await this.#waitUntil("a signer's access token", timeoutMs, () => isSettled);
    await this.#sendWithNewTokens("authenticate", { tokens: await signing });
  }

  /** New tokens can expire too, if the gateway or this process is paused, so their refusal is retryable. */
  async #sendWithNewTokens<T>(method: string, params: object): Promise<Response<T>> {
    try {
      return await this.#sendRequest<T>(method, params);
    } catch (error) {
      throw error instanceof RpcError && error.code === "unauthorized"
        ? new GatewayError(error.message, { cause: error })
        : error;
    }
  }

  async #closeOnFailure(step: Promise<void>): Promise<void> {
    try {
      await step;
    } catch (error) {
      this.close();
      throw error;
    }
  }

  async #sendRequest<T>(method: string, params: object): Promise<Response<T>> {
    if (this.#failure) throw this.#failure;
    const id = this.#nextId++;
    this.#responses.set(id, undefined);
    try {
      this.#socket.send(JSON.stringify({ jsonrpc: "2.0", id, method, params }));
      const { result, error } = await this.#waitUntil(method, this.#options.requestTimeoutMs, () =>
        this.#responses.get(id),
      );
      if (error) throw new RpcError(error);
      if (!Number.isSafeInteger(result?.context?.slot))
        throw new GatewayError(`${this.url} sent a result without a context`);
      return result as Response<T>;
    } finally {
      this.#responses.delete(id);
    }
  }

  #handleMessage(text: string): void {
    if (this.#failure) return;
    const message = JSON.parse(text) as Message;
    if (message.id !== undefined && this.#responses.has(message.id)) {
      this.#responses.set(message.id, message);
    } else if (message.method === "termination" && message.params) {
      const error = new RpcError(message.params.error);
      // A new connection has new tokens.
      this.close(error.code === "unauthorized" ? new GatewayError(error.message) : error);
    } else if (message.method === "subscription") {
      this.#notifications.push({ params: message.params, length: text.length });
      this.#unreadLength += text.length;
      if (this.#unreadLength > MAX_UNREAD_LENGTH) this.close();
    }
    this.#wakeWaiters();
  }

  #wakeWaiters(): void {
    for (const waiter of this.#waiters) waiter();
  }

  /** Waits for `poll` to return a value. A timeout closes the connection, because the gateway may be frozen. */
  #waitUntil<T>(description: string, timeoutMs: number, poll: () => T | undefined): Promise<T> {
    return new Promise((resolve, reject) => {
      const timer = setTimeout(() => {
        this.close(new GatewayError(`${description} timed out after ${timeoutMs} ms on ${this.url}`));
      }, timeoutMs);
      const waiter = () => {
        const value = poll();
        if (value !== undefined) resolve(value);
        else if (this.#failure) reject(this.#failure);
        else return;
        clearTimeout(timer);
        this.#waiters.delete(waiter);
      };
      this.#waiters.add(waiter);
      waiter();
    });
  }
}
