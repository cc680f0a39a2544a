// What a caller passes to a payment, and what it gets back.
import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { decodeHex, encodeInteger } from "../encoding.js";
import { InputError } from "../errors.js";
import type { PaymentRecordInfo, PositionInfo } from "../schema.js";
import type { Sponsor } from "../sponsors.js";

export const ID_BYTES = 20;
export const ZERO_HASH = "00".repeat(ID_BYTES);

/** How a `Wallet` pays ids. */
export interface PaymentIdOptions {
  /** The log evicts beyond this. Its refundable deposit is one minimum fee per 8 records. The default is 2^20. */
  maxLogRecords?: number;
  /**
   * Whether the gateway's index of ids replaces the scan of evicted records. It is off because a wrong index pays an
   * evicted id again (`journal/payment-clients.md`).
   */
  trustsIdIndex?: boolean;
  /**
   * Whether each transfer has its own transaction, for payees that cannot read a batch. It is off because it costs about
   * 7 times the fees (`journal/payment-clients.md`).
   */
  sendsSingleTransfers?: boolean;
  /** Whether you know that no queue store or payout journal of an earlier release has paid these ids. */
  isMigrated?: boolean;
  /** It signs each transaction, which may have several payments. */
  sponsor?: Sponsor;
}

/** A payment id, and a bound below which the log has no record of it. It can be stored as JSON. */
export interface PaymentKey {
  readonly id: string;
  /** A position that was stored before the id's first use. A later one can pay the id again. */
  readonly position?: PositionInfo;
  /** When the request was created. Every use of the id must give the same time. */
  readonly creationTimeMs?: number;
}

/** The recorded result of a payment id. */
export interface PaymentOutcome {
  /** `applied`, `payment_cancelled`, a recorded failure, or `payment_conflict` if the record has other terms. */
  code: string;
  /** Whether the payment has taken effect, now or earlier. */
  isApplied: boolean;
  /** Whether an earlier transaction has appended the record. That may be this call's own first attempt. */
  isRepeated: boolean;
  logIndex: number;
  /** The height of the record's block. */
  height: number;
  /** The transaction that appended the record, if it is known. Other payments may share it. */
  transactionId: string | null;
}

export function buildOutcome(
  { code, index, height }: Pick<PaymentRecordInfo, "code" | "index" | "height">,
  isRepeated: boolean,
  transactionId: string | null = null,
): PaymentOutcome {
  return { code, isApplied: code === "applied", isRepeated, logIndex: index, height, transactionId };
}

/** Computes `H20(prefix || bytes)`. */
export function hashId(prefix: string, bytes: Uint8Array = new Uint8Array()): string {
  return bytesToHex(blake3(concatBytes(utf8ToBytes(prefix), bytes), { dkLen: ID_BYTES }));
}

/** Derives the key of a name such as an invoice number. Names are compared exactly. */
export function derivePaymentKey(name: string, creationTimeMs?: number): PaymentKey {
  if (typeof name !== "string" || !name || !name.isWellFormed()) {
    throw new InputError(
      `the payment's name is ${JSON.stringify(name)}, expected a well-formed string that is not empty`,
    );
  }
  const id = hashId("mesa-payment-id", utf8ToBytes(name));
  return creationTimeMs === undefined ? { id } : { id, creationTimeMs };
}

export function convertKey(key: PaymentKey | string): PaymentKey {
  if (typeof key !== "object" || (key as unknown) === null) return derivePaymentKey(key as string);
  const [id, { position, creationTimeMs }] = [bytesToHex(decodeHex("key.id", key.id, ID_BYTES)), key];
  if (creationTimeMs !== undefined) {
    encodeInteger("key.creationTimeMs", creationTimeMs, 8);
    if (position)
      throw new InputError("key.position and key.creationTimeMs are both set, expected at most one");
  }
  if (!position) return { id, creationTimeMs };
  encodeInteger("key.position.index", position.index, 8);
  const chainValue = bytesToHex(decodeHex("key.position.chainValue", position.chainValue, ID_BYTES));
  return { id, position: { index: position.index, chainValue } };
}
