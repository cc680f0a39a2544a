/** A cached value. Concurrent callers share one read, and its error. */
export class SharedRead<T> {
  #read: { result: Promise<T>; startTime: number; isDone: boolean } | undefined;

  constructor(private readonly readValue: () => Promise<T>) {}

  /** Returns the result of a read that started at most `maxAgeMs` before this call. */
  async getValue(maxAgeMs = Infinity): Promise<T> {
    const minTime = performance.now() - maxAgeMs;
    while (this.#read && this.#read.startTime <= minTime) {
      if (this.#read.isDone) this.#read = undefined;
      else await this.#read.result.catch(() => undefined);
    }
    if (!this.#read) {
      // A browser's clock is coarse, so the start may otherwise equal the `minTime` of each waiter.
      const startTime = performance.now() + 0.001;
      const read = (this.#read = { result: this.readValue(), startTime, isDone: false as boolean });
      read.result.then(
        () => (read.isDone = true),
        () => (this.#read = undefined),
      );
    }
    return this.#read.result;
  }

  clearValue(): void {
    if (this.#read?.isDone) this.#read = undefined;
  }
}
