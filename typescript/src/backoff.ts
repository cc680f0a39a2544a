import type { GatewayError } from "./errors.js";

const MIN_DELAY_MS = 50;
const MAX_DELAY_MS = 1000;
/** The delay is at most the duration of the outage so far divided by this. */
const OUTAGE_DIVISOR = 4;
const MAX_RETRY_AFTER_MS = 60_000;

/** Spaces the connection attempts to one gateway, which all calls and subscriptions of a client share. */
export class ConnectBackoff {
  #outage: { error: GatewayError; startTime: number } | undefined;
  #nextAttemptTime = 0;

  /** Fails with the latest attempt's error unless the next attempt is due. */
  startAttempt(): void {
    if (!this.#outage) return;
    if (performance.now() < this.#nextAttemptTime) throw this.#outage.error;
    this.#delayNextAttempt(this.#outage.startTime, 0);
  }

  recordFailure(error: GatewayError, retryAfterMs: number): void {
    this.#outage = { error, startTime: this.#outage?.startTime ?? performance.now() };
    this.#delayNextAttempt(this.#outage.startTime, retryAfterMs);
  }

  recordSuccess(): void {
    this.#outage = undefined;
  }

  #delayNextAttempt(startTime: number, retryAfterMs: number): void {
    const now = performance.now();
    const delayMs = Math.max(MIN_DELAY_MS, Math.min((now - startTime) / OUTAGE_DIVISOR, MAX_DELAY_MS));
    const time = now + (delayMs * (1 + Math.random())) / 2 + Math.min(retryAfterMs, MAX_RETRY_AFTER_MS);
    this.#nextAttemptTime = Math.max(this.#nextAttemptTime, time);
  }
}
