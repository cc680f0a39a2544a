import type { ConnectBackoff } from "./backoff.js";
import { Connection, type ConnectionOptions } from "./connection.js";
import { IdleConnectionError, MesaError, RpcError } from "./errors.js";

const FIRST_DELAY_MS = 25;
const MAX_DELAY_MS = 1000;

/** Keeps using one gateway until an attempt on it fails, and then moves to the next. */
export class Gateways {
  readonly #connections = new Map<string, Connection>();
  #index = 0;
  #isClosed = false;

  constructor(
    private readonly urls: readonly string[],
    /** One per URL. */
    private readonly backoffs: readonly ConnectBackoff[],
    private readonly options: ConnectionOptions,
  ) {}

  get count(): number {
    return this.urls.length;
  }

  get activeUrl(): string {
    return this.urls[this.#index] as string;
  }

  /** Moves to the next gateway, unless another call has already left the one at `url`. */
  avoidGateway(url: string): void {
    if (this.activeUrl === url) this.#index = (this.#index + 1) % this.urls.length;
  }

  close(): void {
    this.#isClosed = true;
    for (const connection of this.#connections.values()) connection.close();
  }

  /** Repeats `attempt` after a retryable error, until `timeoutMs` has passed and every gateway has been tried. */
  async retryAttempt<T>(timeoutMs: number, attempt: (connection: Connection) => Promise<T>): Promise<T> {
    const deadline = performance.now() + timeoutMs;
    let index = this.#index;
    for (let attemptCount = 1; ; attemptCount++) {
      try {
        const result = await attempt(this.#getConnection(index)).catch((error: unknown) => {
          if (error instanceof IdleConnectionError) return attempt(this.#getConnection(index));
          throw error;
        });
        if (attemptCount > 1) this.#index = index;
        return result;
      } catch (error) {
        if (!(error instanceof MesaError && error.isRetryable)) throw error;
        const roundCount = attemptCount / this.urls.length;
        if (roundCount >= 1 && performance.now() >= deadline) throw error;
        if (Number.isInteger(roundCount)) {
          const retryAfterMs = error instanceof RpcError ? error.retryAfterMs : 0;
          const delayMs = Math.min(Math.max(FIRST_DELAY_MS * 2 ** roundCount, retryAfterMs), MAX_DELAY_MS);
          await new Promise((resolve) => setTimeout(resolve, delayMs * (1 + Math.random() / 2)));
        }
        index = (index + 1) % this.urls.length;
      }
    }
  }

  #getConnection(index: number): Connection {
    if (this.#isClosed) throw new MesaError("the client is closed");
    const url = this.urls[index] as string;
    let connection = this.#connections.get(url);
    if (!connection || connection.isClosed) {
      const backoff = this.backoffs[index] as ConnectBackoff;
      backoff.startAttempt();
      connection = new Connection(url, this.options, backoff);
      this.#connections.set(url, connection);
    }
    return connection;
  }
}
