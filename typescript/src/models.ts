// Converts the API's values (`schema.ts`) to the library's, whose amounts are `bigint`.
import { listBatchReferences } from "./batches.js";
import { GatewayError } from "./errors.js";
import type * as schema from "./schema.js";

export type { Commitment } from "./schema.js";

/** A position in a chain, after which a subscription resumes. It can be stored as JSON. */
export interface Cursor {
  chainId: string;
  height: number;
}

export interface Response<T> {
  context: schema.Context;
  stale?: schema.Staleness;
  value: T;
}

export interface Asset {
  id: number;
  symbol: string;
  decimals: number;
}

export interface Account {
  id: number;
  asset: number;
  /** Null if the client's keys may not see it. */
  balance: bigint | null;
  /** The part of `balance` that holds reserve. */
  held: bigint | null;
  isFrozen: boolean;
}

export interface WalletInfo {
  id: number;
  key: string;
  tradeKey: string | null;
  /** It is 0 if `isHidden`. */
  nonce: number;
  /** Whether the client's keys may not see the wallet's nonce. */
  isHidden: boolean;
  accounts: Account[];
}

/** The only kind of event that changes a balance. */
export interface BalanceEvent {
  type: "fee" | "debit" | "credit";
  account: number;
  amount: bigint;
  /** The balance afterwards, or null if the client's keys may not see it. */
  balance: bigint | null;
  /** The record's. In a batch, each credit has that of its own payment. */
  reference: string;
}

/** Any other event, with its fields as the API sends them. */
export interface OtherEvent {
  type: "other";
  fields: { type: string; [name: string]: unknown };
}

export interface TransactionRecord {
  id: string;
  /** `applied`, or the cause of the failure, such as `insufficient_funds`. */
  code: string;
  slot: number;
  height: number;
  timestampMs: number;
  /** The sender, or null for a block's own receipt. */
  wallet: number | null;
  reference: string;
  events: (BalanceEvent | OtherEvent)[];
}

export interface HistoryPage {
  records: TransactionRecord[];
  /** The `cursor` of the next page, or null after the last. */
  nextCursor: string | null;
  /** Names an ended chain whose archive has the account's earlier records. */
  previousChainId: string | null;
}

export function decodeAmount(text: unknown): bigint {
  if (typeof text !== "string" || !/^\d{1,20}$/.test(text)) {
    throw new GatewayError(`an amount in a response is ${JSON.stringify(text)}, expected a string of digits`);
  }
  return BigInt(text);
}

export function decodeWallet({
  id,
  key,
  tradeKey,
  nonce,
  isHidden = false,
  accounts,
}: schema.WalletInfo): WalletInfo {
  return {
    id,
    key,
    tradeKey: tradeKey ?? null,
    nonce,
    isHidden,
    accounts: accounts.map(({ id, asset, balance, held, isFrozen = false, isHidden }) => ({
      id,
      asset,
      balance: isHidden ? null : decodeAmount(balance),
      held: isHidden ? null : decodeAmount(held),
      isFrozen,
    })),
  };
}

function decodeEvent(event: schema.EventInfo, reference: string): BalanceEvent | OtherEvent {
  if (event.type !== "fee" && event.type !== "debit" && event.type !== "credit")
    return { type: "other", fields: { ...event } };
  const { type, account, amount, balance, isHidden } = event;
  return {
    type,
    account,
    amount: decodeAmount(amount),
    balance: isHidden ? null : decodeAmount(balance),
    reference,
  };
}

export function decodeRecord({
  slot,
  height,
  timestampMs,
  wallet = null,
  reference,
  creditReferences = [],
  transaction,
  receipt,
}: schema.TransactionRecord): TransactionRecord {
  // A private gateway omits the bytes of another wallet's batch, and sends `creditReferences` instead.
  const partReferences = listBatchReferences(transaction);
  const isAtomic = receipt.events.some(({ type }) => type === "instruction_started");
  const firstTypes = isAtomic ? ["instruction_started"] : ["debit", "payment_failed"];
  let [creditCount, partIndex] = [0, -1];
  const events = receipt.events.map((fields) => {
    if (firstTypes.includes(fields.type)) partIndex++;
    if (fields.type !== "credit") return decodeEvent(fields, reference);
    return decodeEvent(fields, partReferences[partIndex] ?? creditReferences[creditCount++] ?? reference);
  });
  return { id: receipt.id, code: receipt.code, slot, height, timestampMs, wallet, reference, events };
}

/** Runs a decoder. A value that lacks a field is the gateway's fault, so the caller tries another one. */
export function decodeValue<Wire, T>(decode: (value: Wire) => T, value: Wire): T {
  try {
    return decode(value);
  } catch (cause) {
    throw cause instanceof TypeError
      ? new GatewayError(`a response is malformed: ${cause.message}`, { cause })
      : cause;
  }
}
