// Reads the records that `positions` needs.
import { base64 } from "@scure/base";
import { GatewayError, InputError, RpcError } from "../errors.js";
import type { PaymentInfo, PaymentRecordInfo, PaymentRecords, PositionInfo } from "../schema.js";
import { Semaphore } from "../semaphore.js";
import {
  decodePaymentRecord,
  formatPosition,
  isFinal,
  LogScan,
  RECORD_BYTES,
  type LogSize,
} from "./positions.js";
import type { Sender } from "./rounds.js";

/** The scan from index 0 keeps every id in memory. */
const MAX_SHARED_RECORDS = 2 ** 22;
const PAGE_RECORDS = 16_384;
const LOOKUP_IDS = 4096;

/** A position for some ids, and the record of each that must not be signed with it. */
export interface Findings {
  position: PositionInfo;
  records: (PaymentRecordInfo | undefined)[];
  /** A slot that has those records. */
  slot: number;
}

/** The scan or the gateway has had a forged or a lost record. */
export class ChainMismatchError extends GatewayError {}

export class Search {
  /** A slot that has all records of the scan. */
  slot = 0;
  /** The gateway that supplied the latest records. */
  url: string | undefined;
  readonly lock = new Semaphore(1);

  constructor(
    public scan: LogScan,
    /** Whether it started at index 0 and keeps every id, so that all calls share it. */
    readonly isShared = false,
  ) {}

  /** The shared scan takes short steps once it has started, because all calls wait for it. */
  shouldAdvance(size: LogSize): boolean {
    const { index } = this.scan.end;
    return size.shouldAdvance(index) || (this.isShared && index > 0 && index < size.length - PAGE_RECORDS);
  }
}

export function isHistoryGap(error: unknown): boolean {
  return error instanceof RpcError && error.code === "history_unavailable";
}

function decodePage({ records, chainValue, log }: PaymentRecords) {
  try {
    return { records: base64.decode(records), chainValue, end: log.end };
  } catch (cause) {
    throw new GatewayError("a page of payment records is malformed", { cause });
  }
}

export class RecordReader {
  readonly sharedSearch = new Search(new LogScan(), true);
  /** The position after a hashed record, with that record's time. */
  #timedPosition: [PositionInfo, number] | undefined;
  readonly #timedLock = new Semaphore(1);

  constructor(private readonly sender: Sender) {}

  /** Empties `search`, and selects another gateway. */
  discardSearch(search: Search): void {
    [search.scan, search.slot, this.#timedPosition] = [new LogScan(), 0, undefined];
    if (search.url) this.sender.client.gateways.avoidGateway(search.url);
  }

  async #readRecords(firstIndex: number, limit?: number) {
    const { client, id: wallet } = this.sender;
    try {
      return await client.readValue(
        "getPaymentRecords",
        { wallet, firstIndex, limit },
        decodePage,
        "confirmed",
      );
    } catch (error) {
      if (!(error instanceof RpcError && ["invalid_params", "not_found"].includes(error.code))) throw error;
      throw new ChainMismatchError(`the payment log has no index ${firstIndex}`);
    }
  }

  /** Hashes the records up to the log's end. */
  async #advanceSearch(search: Search): Promise<void> {
    for (let endIndex: number | undefined; endIndex === undefined || search.scan.end.index < endIndex;) {
      const start = search.scan.end;
      search.url = this.sender.client.gateways.activeUrl;
      const { context, value: page } = await this.#readRecords(start.index);
      if (search.isShared && page.end.index > MAX_SHARED_RECORDS) {
        throw new InputError(
          `the payment log has ${page.end.index} records, expected at most ${MAX_SHARED_RECORDS} for an id without a start; use generated keys, creation times or trustsIdIndex`,
        );
      }
      search.scan.appendRecords(page.records);
      const { end } = search.scan;
      search.slot = Math.max(search.slot, context.slot);
      endIndex ??= page.end.index;
      const isLinked =
        (page.chainValue ?? start.chainValue) === start.chainValue &&
        (end.index < page.end.index
          ? end.index > start.index
          : formatPosition(end) === formatPosition(page.end));
      if (!isLinked || (end.index === start.index && end.index < endIndex))
        throw new ChainMismatchError(
          `the payment records from index ${start.index} do not lead to the log's end`,
        );
    }
  }

  /** After a `ChainMismatchError`, `search` is empty. */
  async searchRecords(
    search: Search,
    ids: string[],
    size: LogSize,
    passesFailures: boolean,
    mustAdvance: boolean,
  ): Promise<Findings> {
    const listRecords = () => ids.map((id) => search.scan.findOutcome(id, passesFailures));
    await search.lock.acquirePermit();
    try {
      // A retry may have followed a failure.
      const hasFailure = listRecords().some((record) => record && !isFinal(record, true));
      if (mustAdvance || hasFailure || search.shouldAdvance(size)) await this.#advanceSearch(search);
      return { position: search.scan.end, records: listRecords(), slot: search.slot };
    } catch (error) {
      if (error instanceof ChainMismatchError) this.discardSearch(search);
      throw error;
    } finally {
      search.lock.releasePermit();
    }
  }

  /** Returns a gateway's item for each of `ids`, and a slot that has them all. */
  async lookUpIds(ids: string[]): Promise<{ infos: PaymentInfo[]; slot: number }> {
    const { client, id: wallet } = this.sender;
    const result = { infos: [] as PaymentInfo[], slot: 0 };
    while (result.infos.length < ids.length) {
      const paymentIds = ids.slice(result.infos.length, result.infos.length + LOOKUP_IDS);
      const checkCount = (infos: PaymentInfo[]) => {
        if (infos.length > 0 && infos.length <= paymentIds.length) return infos;
        throw new GatewayError(`getPayments has ${infos.length} items, expected 1 to ${paymentIds.length}`);
      };
      const { context, value } = await client.readValue(
        "getPayments",
        { wallet, paymentIds },
        checkCount,
        "confirmed",
      );
      result.infos.push(...value);
      result.slot = Math.max(result.slot, context.slot);
    }
    return result;
  }

  /** Returns the position after the last retained record that is older than `creationTimeMs`. */
  async findOlderPosition(creationTimeMs: number, size: LogSize): Promise<PositionInfo | undefined> {
    await this.#timedLock.acquirePermit();
    try {
      const latest = this.#timedPosition;
      if (latest && latest[1] < creationTimeMs && !size.shouldAdvance(latest[0].index)) return latest[0];
      let position: PositionInfo | undefined;
      for (let [low, high] = [size.firstIndex, size.length]; low < high;) {
        const index = Math.floor((low + high) / 2);
        const { records, chainValue } = (await this.#readRecords(index, 1)).value;
        const timeMs =
          records.length === RECORD_BYTES ? decodePaymentRecord(index, records).timestampMs : Infinity;
        if (timeMs >= creationTimeMs) high = index;
        else low = index + 1;
        if (timeMs < creationTimeMs && chainValue) {
          const scan = new LogScan({ index, chainValue }, []);
          scan.appendRecords(records);
          this.#timedPosition = [(position = scan.end), timeMs];
        }
      }
      return position;
    } finally {
      this.#timedLock.releasePermit();
    }
  }
}
