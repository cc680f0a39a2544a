// Follows the size of the wallet's payment log, and reserves pages before it would evict.
import { MesaError, ReservationFailedError } from "../errors.js";
import type { PaymentLogInfo } from "../schema.js";
import { SharedRead } from "../shared-read.js";
import { encodeReservation } from "../transactions.js";
import { LogSize, RECORDS_PER_PAGE } from "./positions.js";
import { CHAIN_STATE_MS, type Rounds, type Sender } from "./rounds.js";

export const HEADER_MS = 1000;
const DEFAULT_MAX_RECORDS = 2 ** 20;
/** Each attempt costs a fee, so a log that cannot grow stays as it is for this long. */
const BACKOFF_MS = 60_000;
/** In minimum fees. It applies while the network has half of its pages free. */
const BASE_PAGE_PRICE = 2;
const SMALL_LOG_PAGES = 16;
const MAX_SMALL_LOG_PAGE_PRICE = 128;
const MAX_STEP = 255;
/** The reservations of this many pages fit in one request. */
const MAX_PAGE_COUNT = 2 ** 18;

type Header = PaymentLogInfo | null;

export class PaymentLog {
  readonly header = new SharedRead(() => this.#readHeader());
  /** The length that the receipts show. */
  observedLength = 0;
  pendingCount = 0;
  readonly #growth = new SharedRead(() => this.#growLog());
  #failureTime = -Infinity;

  constructor(
    private readonly sender: Sender,
    private readonly rounds: Rounds,
  ) {}

  async #readHeader(): Promise<Header> {
    const { client, id: wallet } = this.sender;
    return (
      await client.readValue("getPaymentLog", { wallet }, (header?: Header) => header ?? null, "confirmed")
    ).value;
  }

  computeSize(header: Header): LogSize {
    if (!header) return new LogSize(0, 0, 0, this.pendingCount);
    const length = Math.max(header.end.index, this.observedLength);
    return new LogSize(header.pageCount * RECORDS_PER_PAGE, header.first.index, length, this.pendingCount);
  }

  #planPageCount(header: Header): number | undefined {
    const { maxLogRecords = DEFAULT_MAX_RECORDS } = this.sender.getOptions();
    const pageCount = this.computeSize(header).planPageCount(maxLogRecords);
    if (!header) return pageCount ?? 0;
    return performance.now() >= this.#failureTime + BACKOFF_MS ? pageCount : undefined;
  }

  /** Opens the log, and grows it for the pending ids if that is affordable. */
  async prepareLog(maxAgeMs: number): Promise<LogSize> {
    const header = await this.header.getValue(maxAgeMs);
    return this.computeSize(
      this.#planPageCount(header) === undefined ? header : await this.#growth.getValue(0),
    );
  }

  async #growLog(): Promise<Header> {
    const header = await this.header.getValue(HEADER_MS);
    const pageCount = this.#planPageCount(header);
    if (pageCount === undefined) return header;
    try {
      await this.#reservePages(header, pageCount);
    } catch (error) {
      if (!(error instanceof MesaError)) throw error;
      if (error instanceof ReservationFailedError) this.#failureTime = performance.now();
      if (!(await this.header.getValue(0))) {
        if (!(error instanceof ReservationFailedError)) throw error;
        // A log without pages needs no deposit, and still pays each id once.
        await this.#reservePages(null, 0);
      }
    }
    return this.header.getValue(0);
  }

  async #reservePages(header: Header, requestedCount: number): Promise<void> {
    const pageCount = Math.min(requestedCount, MAX_PAGE_COUNT);
    const addedCount = Math.max(0, pageCount - (header?.pageCount ?? 0));
    const { minFee } = await this.rounds.chainState.getValue(CHAIN_STATE_MS);
    const maxPrice =
      minFee * BigInt(pageCount <= SMALL_LOG_PAGES ? MAX_SMALL_LOG_PAGE_PRICE : BASE_PAGE_PRICE);
    const account = await this.sender.findFeeAccount(this.sender.id);
    const contents = Array.from({ length: Math.ceil(addedCount / MAX_STEP) || 1 }, (_, index) => {
      const step = Math.min(addedCount - MAX_STEP * index, MAX_STEP);
      return { instruction: encodeReservation(account, pageCount, step, maxPrice * BigInt(step)) };
    });
    for (const result of await this.rounds.sendInSequence(contents)) {
      if (result instanceof MesaError) throw result;
      if (result.receipt.code !== "applied") throw new ReservationFailedError(result.receipt.code);
    }
  }

  async reserveRecords(recordCount: number): Promise<void> {
    const [pageCount, header] = [Math.ceil(recordCount / RECORDS_PER_PAGE), await this.header.getValue(0)];
    if (header && header.pageCount >= pageCount) return;
    await this.#reservePages(header, pageCount);
    await this.header.getValue(0);
  }
}
