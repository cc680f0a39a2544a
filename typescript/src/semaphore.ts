/** Limits concurrent tasks. Waiters get their permits in order, each in constant time. */
export class Semaphore {
  /** The earliest waiter is last. */
  #earlierWaiters: (() => void)[] = [];
  #laterWaiters: (() => void)[] = [];

  constructor(private permitCount: number) {}

  /** Returns a promise only if no permit is free. */
  acquirePermit(): Promise<void> | undefined {
    if (this.permitCount === 0) return new Promise((resolve) => this.#laterWaiters.push(resolve));
    this.permitCount--;
    return undefined;
  }

  releasePermit(): void {
    if (this.#earlierWaiters.length === 0) this.#earlierWaiters = this.#laterWaiters.splice(0).reverse();
    const waiter = this.#earlierWaiters.pop();
    if (waiter) waiter();
    else this.permitCount++;
  }
}
