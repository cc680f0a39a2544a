import type { AccessKey } from "./access-keys.js";
import type { ConnectBackoff } from "./backoff.js";
import {
  GatewayError,
  GatewayTimeoutError,
  IdleConnectionError,
  RpcError,
  type ErrorObject,
} from "./errors.js";
import type { TokenClaims } from "./keys.js";
import type { Response } from "./models.js";
import type { GenesisInfo } from "./schema.js";
import { Semaphore } from "./semaphore.js";
import { openSocket, type Socket } from "./socket.js";

/** The length of unread notifications, in characters, at which the connection closes. */
const MAX_UNREAD_LENGTH = 4 << 20;
const MAX_TOKEN_SECONDS = 24 * 3600;
/** Further requests wait, and their timeouts start later. */
const MAX_CONCURRENT_REQUESTS = 1024;
/** A slower download counts towards a timeout. */
const MIN_BYTES_PER_MS = 16;
/** It bounds the wait for a gateway that sends other messages without end. */
const MAX_TIMEOUT_FACTOR = 32;
/** After this long without a call, a probe precedes the next, because a router may have dropped the socket. */
const IDLE_MS = 2000;
/** A probe's timeout is this plus the duration of the handshake, which is at least two round trips. */
const MIN_PROBE_TIMEOUT_MS = 150;

export interface ConnectionOptions {
  readonly chainId: string;
  readonly requestTimeoutMs: number;
  readonly outcomeTimeoutMs: number;
  /** The keys that sign access tokens. The list may grow. */
  readonly accessKeys: readonly AccessKey[];
  readonly secureContext: object | undefined;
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
  readonly #host: string;
  readonly #socket: Socket;
  readonly #options: ConnectionOptions;
  readonly #handshake: Promise<void>;
  /** The callbacks of `#waitUntil`, by the id of their request. The others have a symbol, and run after each event. */
  readonly #requestWaiters = new Map<unknown, (response?: Message) => void>();
  readonly #eventWaiters = new Map<unknown, () => void>();
  readonly #permits = new Semaphore(MAX_CONCURRENT_REQUESTS);
  readonly #notifications: { params: unknown; length: number }[] = [];
  #unreadLength = 0;
  #nextId = 0;
  #failure?: Error;
  /** When bytes last arrived. */
  #readTime = performance.now();
  #hasPartialMessage = false;
  /** The total time between the first and the last bytes of messages. */
  #transferMs = 0;
  #probeTimeoutMs = MIN_PROBE_TIMEOUT_MS;
  #probe: Promise<void> | undefined;
  #retryAfterMs = 0;
  /** Whether the client itself has closed it. */
  #isAbandoned = false;
  #authentication?: { keyCount: number; completion: Promise<void> };

  constructor(url: string, options: ConnectionOptions, backoff: ConnectBackoff) {
    this.url = redactUrl(url);
    this.#options = options;
    this.#host = new URL(url).hostname.replace(/^\[|\]$/g, "");
    this.#socket = openSocket(url, options.secureContext, {
      handleBytes: (byteCount) => {
        const now = performance.now();
        if (this.#hasPartialMessage)
          this.#transferMs += Math.min(now - this.#readTime, byteCount / MIN_BYTES_PER_MS);
        [this.#readTime, this.#hasPartialMessage] = [now, true];
      },
      handleRefusal: (status, reason, retryAfterMs) => {
        this.#retryAfterMs = retryAfterMs;
        this.close(
          new GatewayError(
            `the connection to ${this.url} failed: HTTP status ${status}${reason && `: ${reason}`}`,
          ),
        );
      },
    });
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
    this.#socket.onerror = this.#socket.onclose = (event: Event) => {
      // A browser does not disclose the HTTP status of a refused handshake.
      const hint = "location" in globalThis ? `, or its allowed_origins lacks ${location.origin}` : "";
      const cause = "message" in event ? `: ${String(event.message)}` : "";
      this.close(new GatewayError(`the connection to ${this.url} failed${cause}${hint}`));
    };
    this.#handshake = this.#closeOnFailure(this.#checkChain());
    this.#handshake.then(
      () => {
        backoff.recordSuccess();
      },
      (error: unknown) => {
        if (error instanceof GatewayError && !this.#isAbandoned)
          backoff.recordFailure(error, this.#retryAfterMs);
      },
    );
  }

  get isClosed(): boolean {
    return this.#failure !== undefined;
  }

  /** Fails every call with `failure`. */
  close(failure?: Error): void {
    if (this.#failure) return;
    this.#isAbandoned = !failure;
    this.#failure = failure ?? new GatewayError(`the connection to ${this.url} is closed`);
    // The `close` of the package `ws` would wait 30 s for a frozen gateway, and keep the process alive.
    if (this.#socket.terminate) this.#socket.terminate();
    else this.#socket.close();
    for (const waiter of this.#requestWaiters.values()) waiter();
    this.#wakeWaiters();
  }

  /** `onSend` runs before the request can reach the gateway. */
  async callMethod<T>(method: string, params: object, onSend?: () => void): Promise<Response<T>> {
    await this.#waitUntilUsable();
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

  async #waitUntilUsable(): Promise<void> {
    await this.#handshake;
    const hasWaiters = this.#requestWaiters.size + this.#eventWaiters.size > 0;
    if (!hasWaiters && performance.now() - this.#readTime >= IDLE_MS) this.#probe ??= this.#exchangeProbe();
    if (this.#probe) await this.#probe;
  }

  async #exchangeProbe(): Promise<void> {
    try {
      await this.#exchangeMessages(
        "getSlot",
        { commitment: "confirmed", minContextSlot: 0 },
        this.#probeTimeoutMs,
      );
    } catch (cause) {
      throw new IdleConnectionError(`the idle connection to ${this.url} failed`, { cause });
    } finally {
      this.#probe = undefined;
    }
  }

  async #checkChain(): Promise<void> {
    const { chainId, requestTimeoutMs } = this.#options;
    const startTime = performance.now();
    await this.#waitUntil(
      "the handshake",
      requestTimeoutMs,
      () => this.#socket.readyState === this.#socket.OPEN || undefined,
    );
    const { value } = await this.#sendRequest<GenesisInfo | null>("getGenesis", {});
    this.#probeTimeoutMs = Math.min(MIN_PROBE_TIMEOUT_MS + performance.now() - startTime, requestTimeoutMs);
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
  async fetchChallenge(): Promise<TokenClaims> {
    await this.#waitUntilUsable();
    const { chainId } = this.#options;
    const { aud, exp } = (await this.#sendRequest<TokenClaims>("getChallenge", {})).value;
    // A gateway could otherwise obtain a token for another chain, or for a time when it is no longer trusted.
    const maxTime = Math.floor(Date.now() / 1000) + MAX_TOKEN_SECONDS;
    if (aud !== chainId || !(exp <= maxTime)) {
      throw new GatewayError(
        `the challenge has aud ${aud} and exp ${exp}, expected ${chainId} and at most ${maxTime}`,
      );
    }
    return { aud, exp, host: this.#host };
  }

  /** Fails unless every key signs, because a gateway would hide a missing key's records from a successful answer. */
  async #presentTokens(): Promise<void> {
    const { accessKeys, requestTimeoutMs, outcomeTimeoutMs } = this.#options;
    const claims = await this.fetchChallenge();
    const signing = Promise.all(accessKeys.map((accessKey) => accessKey.signToken(claims)));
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
    const permit = this.#permits.acquirePermit();
    try {
      if (permit) await permit;
      const { result, error } = await this.#exchangeMessages(method, params, this.#options.requestTimeoutMs);
      if (error) throw new RpcError(error);
      if (!Number.isSafeInteger(result?.context?.slot))
        throw new GatewayError(`${this.url} sent a result without a context`);
      return result as Response<T>;
    } finally {
      this.#permits.releasePermit();
    }
  }

  #exchangeMessages(method: string, params: object, timeoutMs: number): Promise<Message> {
    if (this.#failure) return Promise.reject(this.#failure);
    const id = this.#nextId++;
    this.#socket.send(JSON.stringify({ jsonrpc: "2.0", id, method, params }));
    return this.#waitUntil(method, timeoutMs, (response) => response, id);
  }

  #handleMessage(text: string): void {
    if (this.#failure) return;
    [this.#readTime, this.#hasPartialMessage] = [performance.now(), false];
    const message = JSON.parse(text) as Message;
    const waiter = this.#requestWaiters.get(message.id);
    if (waiter) {
      waiter(message);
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
    for (const waiter of this.#eventWaiters.values()) waiter();
  }

  /**
   * Waits for `poll` to return a value. With `requestId`, it gets the response. The time in which a message is arriving
   * does not count. A timeout closes the connection, because the gateway may be frozen.
   */
  #waitUntil<T>(
    description: string,
    timeoutMs: number,
    poll: (response?: Message) => T | undefined,
    requestId?: number,
  ): Promise<T> {
    const [startTime, startTransferMs] = [performance.now(), this.#transferMs];
    const [waiters, key] =
      requestId === undefined ? [this.#eventWaiters, Symbol()] : [this.#requestWaiters, requestId];
    return new Promise((resolve, reject) => {
      const checkDeadline = () => {
        const limitMs = Math.min(
          timeoutMs + this.#transferMs - startTransferMs,
          MAX_TIMEOUT_FACTOR * timeoutMs,
        );
        const remainingMs = startTime + limitMs - performance.now();
        if (remainingMs > 0) timer = setTimeout(checkDeadline, Math.min(remainingMs, timeoutMs));
        else
          this.close(
            new GatewayTimeoutError(`${description} timed out after ${timeoutMs} ms on ${this.url}`),
          );
      };
      let timer = setTimeout(checkDeadline, timeoutMs);
      const waiter = (response?: Message) => {
        const value = poll(response);
        if (value !== undefined) resolve(value);
        else if (this.#failure) reject(this.#failure);
        else return;
        clearTimeout(timer);
        waiters.delete(key);
      };
      waiters.set(key, waiter);
      waiter();
    });
  }
}
