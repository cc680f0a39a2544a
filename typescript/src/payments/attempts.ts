// Packs attempts into transactions, and reads each attempt's result from its receipt. It has no I/O.
import { concatBytes } from "@noble/hashes/utils.js";
import { GatewayError, MesaError } from "../errors.js";
import type { PositionInfo, TransactionRecord } from "../schema.js";
import { TRANSFER_BATCH_TAG, TRANSFER_TAG, type Identity, type Instruction } from "../transactions.js";
import { buildOutcome, ID_BYTES, type PaymentOutcome } from "./keys.js";
import { formatPosition } from "./positions.js";

export const CANCELLATION: Instruction = { encoding: Uint8Array.of(47), writtenAccounts: [] };
const MAX_IDS = 255;
/** The tag and the paying account. */
const TRANSFER_PREFIX_BYTES = 5;
/** What 8,192 bytes leave for the payments and the ids of a sponsored batch. */
const MAX_PAYMENT_BYTES = 7895;
/** The codes with which the check of an id fails, so that the ledger appends no record. */
const CHECK_FAILURES = [
  "duplicate_payment",
  "payment_conflict",
  "payment_cancelled",
  "earlier_failure",
  "position_evicted",
  "invalid_position",
];

export interface Attempt {
  id: string;
  position: PositionInfo;
  instruction: Instruction;
}

/** A string is the code of a transaction that has appended no record. A retryable error leaves the result unknown. */
export type AttemptResult = { outcome: PaymentOutcome; slot: number } | string | MesaError;

export interface Group {
  instruction: Instruction;
  identity: Identity;
  attempts: Attempt[];
}

function joinAttempts(attempts: Attempt[]): Group {
  const [{ instruction, position }] = attempts as [Attempt];
  const identity = { position, ids: attempts.map(({ id }) => id) };
  if (attempts.length === 1 || instruction === CANCELLATION) return { instruction, identity, attempts };
  const encoding = concatBytes(
    Uint8Array.of(
      TRANSFER_BATCH_TAG,
      ...instruction.encoding.subarray(1, TRANSFER_PREFIX_BYTES),
      attempts.length,
    ),
    ...attempts.map((attempt) => attempt.instruction.encoding.subarray(TRANSFER_PREFIX_BYTES)),
  );
  return {
    instruction: { encoding, writtenAccounts: instruction.writtenAccounts.slice(0, 1) },
    identity,
    attempts,
  };
}

/** Only attempts with one position share a transaction, because another id's may have passed a record. */
export function groupAttempts(attempts: Attempt[], usesBatches: boolean): Group[] {
  const lists: Attempt[][] = [];
  const openLists = new Map<string, { list: Attempt[]; byteCount: number }>();
  for (const attempt of attempts) {
    const { encoding } = attempt.instruction;
    const kind = `${formatPosition(attempt.position)}:${encoding.subarray(0, TRANSFER_PREFIX_BYTES).join()}`;
    const length = ID_BYTES + Math.max(0, encoding.length - TRANSFER_PREFIX_BYTES);
    const canJoin = attempt.instruction === CANCELLATION || (encoding[0] === TRANSFER_TAG && usesBatches);
    let open = openLists.get(kind);
    if (!canJoin || !open || open.list.length === MAX_IDS || open.byteCount + length > MAX_PAYMENT_BYTES) {
      openLists.set(kind, (open = { list: [], byteCount: 0 }));
      lists.push(open.list);
    }
    open.list.push(attempt);
    open.byteCount += length;
  }
  return lists.map(joinAttempts);
}

/** Returns the result of each of `ids`, which are those of the transaction of `record`. */
export function readResults(ids: string[], { receipt, slot, height }: TransactionRecord): AttemptResult[] {
  // Each id has a failed check, or else a record, in the order of the ids.
  const results: AttemptResult[] = CHECK_FAILURES.includes(receipt.code) ? [receipt.code] : [];
  let isValid = true;
  for (const event of receipt.events) {
    if (event.type === "payment_failed" && CHECK_FAILURES.includes(event.code)) {
      isValid &&= event.index === results.length;
      results.push(event.code);
    } else if (event.type === "payment_repeated") {
      const failure = results.pop();
      isValid &&= typeof failure === "string";
      const code = failure === "payment_conflict" ? failure : event.code;
      results.push({ outcome: buildOutcome({ ...event, code }, true), slot });
    } else if (event.type === "payment_recorded") {
      isValid &&= event.paymentId === ids[results.length];
      results.push({ outcome: buildOutcome({ ...event, height }, false, receipt.id), slot });
    }
  }
  if (results.length === 0 && receipt.code !== "applied") return ids.map(() => receipt.code);
  if (isValid && results.length === ids.length) return results;
  throw new GatewayError(`the events of transaction ${receipt.id} contradict its payment ids`);
}
