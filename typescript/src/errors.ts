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

export interface ErrorObject {
  code: number;
  message: string;
  data: { name: string; retryAfterMs?: number };
}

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
