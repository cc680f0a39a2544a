export { encodeAddress, parseAddress } from "./addresses.js";
export { formatAmount, parseAmount } from "./amounts.js";
export { Client, type ClientOptions, type HistoryOptions } from "./client.js";
export * from "./errors.js";
export { SigningKey, type Signer } from "./keys.js";
export type {
  Account,
  Asset,
  BalanceEvent,
  Commitment,
  Cursor,
  HistoryPage,
  OtherEvent,
  TransactionRecord,
  WalletInfo,
} from "./models.js";
export {
  derivePaymentKey,
  type PaymentIdOptions,
  type PaymentKey,
  type PaymentOutcome,
} from "./payments/keys.js";
export { sponsorDraft, type Draft, type Sponsor } from "./sponsors.js";
export type { Outcome } from "./submission.js";
export { subscribeToAccounts, type AccountsUpdate } from "./subscription.js";
export type { SignedTransaction } from "./transactions.js";
export { Wallet, type Payment, type PaymentOptions } from "./wallet.js";
export type { TlsOptions } from "./socket.js";
