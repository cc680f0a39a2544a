import type { RpcError as ErrorObject } from "./schema.js";
import type { SignedTransaction } from "./transactions.js";

/** The base class of the package's errors. */
export class MesaError extends Error {
  override name = "MesaError";
  /** Whether repeating the call is safe, and may succeed later. It is false once a payment may have been sent. */
  readonly isRetryable: boolean = false;
}

/** An argument is invalid. Nothing was sent. */
export class InputError extends MesaError {
  override name = "InputError";
}

/** A gateway is unreachable, lags, serves another chain or violates the protocol. */
export class GatewayError extends MesaError {
  override name = "GatewayError";
  override readonly isRetryable = true;
}

/** @internal */
export class GatewayTimeoutError extends GatewayError {}

/** @internal An idle connection has answered no probe, and no request was sent on it. */
export class IdleConnectionError extends GatewayError {}

export type { ErrorObject };

/** A gateway answered with an error. `docs/api.md` lists the values of `code`, such as `forbidden`. */
export class RpcError extends MesaError {
  override name = "RpcError";
  override readonly isRetryable: boolean;
  readonly code: string;
  readonly retryAfterMs: number;

  constructor({ code, message, data }: ErrorObject) {
    super(`${message} (${data.name})`);
    this.code = data.name;
    this.retryAfterMs = data.retryAfterMs ?? 0;
    this.isRetryable =
      (code >= 2000 && code < 3000) || ["internal_error", "slow_consumer"].includes(data.name);
  }
}

/** `transaction` may have applied, and may still apply. Pass it to `Wallet.resolvePayment` before paying again. */
export class OutcomeUnknownError extends MesaError {
  override name = "OutcomeUnknownError";

  constructor(
    readonly transaction: SignedTransaction,
    cause: unknown,
  ) {
    super(`the outcome of transaction ${transaction.id} is unknown; last status: ${String(cause)}`, {
      cause,
    });
  }
}

/** The payment was not signed, because the earlier `transaction` needs `Wallet.resolvePayment` first. */
export class UnresolvedPaymentError extends MesaError {
  override name = "UnresolvedPaymentError";

  constructor(readonly transaction: SignedTransaction) {
    super(
      `the earlier transaction ${transaction.id} has no outcome; resolve it before sending another payment`,
    );
  }
}

/** A payment id has no outcome, and may still apply. Repeat the call, or cancel the id. */
export class PaymentUnresolvedError extends MesaError {
  override name = "PaymentUnresolvedError";

  constructor(
    readonly paymentId: string,
    readonly lastStatus: string,
    options?: { cause: unknown },
  ) {
    super(`payment id ${paymentId} has no outcome, so repeat the call; last status: ${lastStatus}`, options);
  }
}

/** The payment id has a record with other terms. */
export class PaymentConflictError extends MesaError {
  override name = "PaymentConflictError";

  constructor(readonly paymentId: string) {
    super(`payment id ${paymentId} has been used with other terms`);
  }
}

/** The chain has no payment ids. Nothing was sent. */
export class PaymentIdsUnsupportedError extends MesaError {
  override name = "PaymentIdsUnsupportedError";

  constructor(readonly rulesVersion: number) {
    super(
      `the chain has rules version ${rulesVersion}, expected 7 or later for payment ids; its operators activate that with \`mesa admin approve-rules 7\` (docs/upgrading-payers.md)`,
    );
  }
}

/** An earlier release may have paid ids that the wallet's log lacks. Nothing was sent. */
export class MigrationRequiredError extends MesaError {
  override name = "MigrationRequiredError";

  constructor(wallet: number) {
    super(
      `wallet ${wallet} may have paid this id with release 0.5.0 or earlier; import its queue stores and the payout journals of every machine with \`mesa migrate\`, and then run \`mesa migrate --finish\` (docs/upgrading-payers.md)`,
    );
  }
}

/** The wallet's payment log could not be opened or grown. */
export class ReservationFailedError extends MesaError {
  override name = "ReservationFailedError";

  constructor(readonly code: string) {
    super(`the reservation of the payment log failed with ${code}`);
  }
}
