import type { Client } from "./client.js";
import { GatewayError, OutcomeUnknownError, RpcError } from "./errors.js";
import { decodeRecord, decodeValue, type Commitment, type TransactionRecord } from "./models.js";
import type { TransactionStatus } from "./schema.js";
import type { SignedTransaction } from "./transactions.js";

const MAX_WAIT_MS = 60_000;
/** These refusals end once the other transaction with this nonce does. */
export const NONCE_REFUSALS = ["nonce_consumed", "nonce_conflict", "nonce_too_far_ahead"];

/** How a payment ended. Unless `status` is `applied`, it moved nothing but the fee of a failure, and may be signed again. */
export type Outcome = { id: string } & (
  | { status: "applied" | "failed"; record: TransactionRecord }
  | { status: "superseded" | "expired" }
  /** No gateway has admitted it, and any stored copy can no longer apply. */
  | { status: "refused"; error: RpcError }
);

type WireStatus = { id: string } & TransactionStatus;

export function getWaitTimeout(client: Client): number {
  return Math.min(Math.ceil(client.options.requestTimeoutMs / 2), MAX_WAIT_MS);
}

/** Throws a retryable error if the transaction has no outcome yet. */
function decodeOutcome(id: string, result: WireStatus): Outcome {
  const reportedId = result.status === "executed" ? result.receipt.id : result.id;
  if (reportedId !== id) throw new GatewayError(`a status has id ${reportedId}, expected ${id}`);
  switch (result.status) {
    case "executed":
      return {
        id,
        status: result.receipt.code === "applied" ? "applied" : "failed",
        record: decodeRecord(result),
      };
    case "superseded":
    case "expired":
      return { id, status: result.status };
    case "refused": {
      const error = new RpcError(result.error);
      if (error.isRetryable) throw error;
      if (NONCE_REFUSALS.includes(error.code)) throw new GatewayError(error.message);
      return { id, status: "refused", error };
    }
    default:
      throw new GatewayError(`the transaction is ${result.status}`);
  }
}

/**
 * Sends the same bytes until they have an outcome at `commitment`. Every failure is an `OutcomeUnknownError`.
 * `mayBeSent` is false only if no copy of the bytes can have reached a gateway.
 */
export async function waitForOutcome(
  client: Client,
  transaction: SignedTransaction,
  commitment: Commitment,
  mayBeSent: boolean,
): Promise<Outcome> {
  const { id, encoding } = transaction;
  const timeoutMs = getWaitTimeout(client);
  let sendCount = mayBeSent ? 1 : 0;
  try {
    return await client.gateways.retryAttempt(client.options.outcomeTimeoutMs, async (connection) => {
      const params = { transactions: [encoding], commitment, timeoutMs };
      const submitted = await connection.callMethod<[WireStatus]>("submitAndWait", params, () => sendCount++);
      let outcome = decodeValue(([status]) => decodeOutcome(id, status), submitted.value);
      if (outcome.status === "refused" && sendCount > 1) {
        // An earlier copy can still apply, so only the chain can end this transaction.
        const refusal = outcome.error;
        const found = await connection.callMethod<WireStatus>("lookUpTransaction", {
          transaction: encoding,
          commitment,
        });
        outcome = decodeValue((status) => decodeOutcome(id, status), found.value);
        if (outcome.status === "refused") throw new GatewayError(refusal.message);
      }
      client.raiseMinSlot("record" in outcome ? outcome.record.slot : submitted.context.slot);
      return outcome;
    });
  } catch (cause) {
    throw new OutcomeUnknownError(transaction, cause);
  }
}
