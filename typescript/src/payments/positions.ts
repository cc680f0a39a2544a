// Decides which position a payment id may be signed with. It has no I/O, and mirrors the Rust client.
//
// A position claims that its ids have no applied or cancelled record below it. A `LogScan` starts at a position for
// which that holds, and moves only by hashing records, so the ledger refuses what a forged record leads to.
import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { RECEIPT_CODES, type PaymentRecordInfo, type PositionInfo } from "../schema.js";
import { ID_BYTES, ZERO_HASH } from "./keys.js";

export const RECORD_BYTES = 64;
export const RECORDS_PER_PAGE = 16;
export const FIRST_POSITION: PositionInfo = { index: 0, chainValue: ZERO_HASH };

export function formatPosition({ index, chainValue }: PositionInfo): string {
  return `${index}:${chainValue}`;
}

/** Whether no position of the record's id may pass it. */
export function isFinal({ code }: PaymentRecordInfo, passesFailures: boolean): boolean {
  return code === "applied" || code === "payment_cancelled" || !passesFailures;
}

export function decodePaymentRecord(index: number, record: Uint8Array): PaymentRecordInfo {
  const view = new DataView(record.buffer, record.byteOffset, RECORD_BYTES);
  return {
    index,
    code: RECEIPT_CODES[view.getUint16(62, true)] ?? "unknown",
    termsHash: bytesToHex(record.subarray(ID_BYTES, 2 * ID_BYTES)),
    height: view.getUint32(56, true) + 2 ** 32 * view.getUint16(60, true),
    timestampMs: Number(view.getBigUint64(48, true)),
  };
}

/** The latest record of each id between a start and `end`. */
export class LogScan {
  readonly #selectedIds: Set<string> | undefined;
  readonly #records = new Map<string, PaymentRecordInfo>();

  /** `end` starts as a valid position for each of `ids`. Index 0 is valid for all, which `undefined` selects. */
  constructor(
    public end = FIRST_POSITION,
    ids?: readonly string[],
  ) {
    this.#selectedIds = ids && new Set(ids);
  }

  /** Ignores an incomplete last record. */
  appendRecords(records: Uint8Array): void {
    let { index } = this.end;
    const key = new Uint8Array(32);
    key.set(hexToBytes(this.end.chainValue));
    for (let offset = 0; offset + RECORD_BYTES <= records.length; offset += RECORD_BYTES, index++) {
      const record = records.subarray(offset, offset + RECORD_BYTES);
      const id = bytesToHex(record.subarray(0, ID_BYTES));
      if ((this.#selectedIds?.has(id) ?? true) && !this.findOutcome(id, true))
        this.#records.set(id, decodePaymentRecord(index, record));
      key.set(blake3(record, { key, dkLen: ID_BYTES }));
    }
    this.end = { index, chainValue: bytesToHex(key.subarray(0, ID_BYTES)) };
  }

  /** Returns the record that forbids signing `id` with `end`. */
  findOutcome(id: string, passesFailures: boolean): PaymentRecordInfo | undefined {
    const record = this.#records.get(id);
    return record && isFinal(record, passesFailures) ? record : undefined;
  }
}

/** The reported size of a log. A false value costs fees or time, and never a second payment. */
export class LogSize {
  constructor(
    readonly capacity: number,
    readonly firstIndex: number,
    readonly length: number,
    /** The ids that this process is sending. */
    readonly pendingCount: number,
  ) {}

  #countRecords(index: number): number {
    return Math.max(0, this.length - index) + this.pendingCount;
  }

  #isNearlyEvicted(index: number): boolean {
    return Math.floor(1.25 * this.#countRecords(index)) > this.capacity;
  }

  /** Whether a position at `index` should move to the log's end before it is signed. */
  shouldAdvance(index: number): boolean {
    return index < this.firstIndex || (index < this.length && this.#isNearlyEvicted(index));
  }

  /** Returns the page count to reserve, if the log should grow. It grows before it evicts. */
  planPageCount(maxCapacity: number): number | undefined {
    const recordCount = Math.min(Math.floor(1.5 * this.#countRecords(this.firstIndex)), maxCapacity);
    const pageCount = Math.ceil(recordCount / RECORDS_PER_PAGE);
    return this.#isNearlyEvicted(this.firstIndex) && pageCount * RECORDS_PER_PAGE > this.capacity
      ? pageCount
      : undefined;
  }

  /** Returns how many ids to send with a position at `index`, so that their records do not evict it. */
  countSendable(index: number): number {
    return Math.max(1, Math.max(0, index - RECORDS_PER_PAGE + 1) + this.capacity - this.length);
  }
}
