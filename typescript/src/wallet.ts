import { encodeAddress } from "./addresses.js";
import { checkAmount } from "./amounts.js";
import type { Client } from "./client.js";
import { encodeInteger } from "./encoding.js";
import { InputError, PaymentConflictError, UnresolvedPaymentError } from "./errors.js";
import type { Signer } from "./keys.js";
import { decodeAmount, decodeWallet, type WalletInfo } from "./models.js";
import { CANCELLATION } from "./payments/attempts.js";
import { convertKey, type PaymentIdOptions, type PaymentKey, type PaymentOutcome } from "./payments/keys.js";
import { Payer } from "./payments/payer.js";
import { SharedRead } from "./shared-read.js";
import { requestSponsorship, type Sponsor } from "./sponsors.js";
import { waitForOutcome, type Outcome } from "./submission.js";
import * as transactions from "./transactions.js";
import type { SignedTransaction } from "./transactions.js";

const FEE_ASSET = 0;
const MAX_QUEUED_PAYMENTS = 1024;
const MAX_CACHED_WALLETS = 65_536;

export interface Payment {
  /** The payee's address. */
  to: string;
  asset: number;
  /** In minor units. */
  amount: bigint;
  /** Up to 64 bytes of UTF-8. */
  reference?: string;
}

export interface PaymentOptions {
  sponsor?: Sponsor;
  /**
   * Stores the transaction for `resolvePayment`. It is sent only after this has succeeded. Another process may send the
   * stored copy, so a refusal is then reported only once the transaction has expired.
   */
  onSigned?: (transaction: SignedTransaction) => void | Promise<void>;
}

function findAccount(role: string, wallet: WalletInfo, asset: number): number {
  const account = wallet.accounts.find((account) => account.asset === asset);
  if (!account) throw new InputError(`the ${role}, wallet ${wallet.id}, has no account in asset ${asset}`);
  return account.id;
}

/**
 * Pays from one wallet. A payment without an id is signed once, and only after the preceding one is confirmed,
 * so there is never a gap in the nonces.
 */
export class Wallet {
  readonly address: string;
  /** Replace it before the first payment. */
  paymentIdOptions: PaymentIdOptions = {};
  readonly #key: Signer;
  readonly #payer: Payer;
  /** An account never changes its wallet or its asset. */
  readonly #walletReads = new Map<number, SharedRead<WalletInfo>>();
  /** The transactions, by id, whose outcome was reported as unknown. */
  readonly #unresolved = new Map<string, SignedTransaction>();
  #queueTail: Promise<unknown> = Promise.resolve();
  #queueLength = 0;

  private constructor(
    readonly client: Client,
    key: Signer,
    readonly id: number,
  ) {
    this.#key = key;
    this.#payer = new Payer({
      client,
      id,
      key,
      getOptions: () => this.paymentIdOptions,
      findFeeAccount: (wallet) => this.#findCachedAccount("fee payer", wallet, FEE_ASSET),
    });
    this.address = encodeAddress(client.options.chainId, id);
  }

  /** Opens the wallet at `address`, or else `key.wallet`. */
  static async open(client: Client, key: Signer, address?: string): Promise<Wallet> {
    const id = address === undefined ? key.wallet : client.parseAddress(address);
    if (id === undefined) throw new InputError("key.wallet and address are undefined, expected one of them");
    const wallet = new Wallet(client, key, id);
    await client.addVerifiedKey(key, id);
    const actualKey = (await client.getWallet(id)).key;
    if (actualKey !== key.publicKey)
      throw new InputError(`wallet ${id} has key ${actualKey}, expected ${key.publicKey}`);
    return wallet;
  }

  /**
   * Makes `payment` unless any worker has used `key` before, and returns that id's one outcome. After any error or
   * crash, repeat the call. Concurrent calls execute in any order, and share batches. A string is a name, such as an
   * invoice number.
   */
  async submitPayment(key: PaymentKey | string, payment: Payment): Promise<PaymentOutcome> {
    const [outcome] = (await this.submitPayments([[key, payment]])) as [PaymentOutcome];
    if (outcome.code === "payment_conflict") throw new PaymentConflictError(convertKey(key).id);
    return outcome;
  }

  /** Like `submitPayment` for any number of payments. A conflict is the code of its own outcome. */
  submitPayments(payments: Iterable<readonly [PaymentKey | string, Payment]>): Promise<PaymentOutcome[]> {
    return this.#payIds(payments, false);
  }

  /** Like `submitPayments`, but an id whose latest record is a failure runs again, with any terms. */
  retryPayments(payments: Iterable<readonly [PaymentKey | string, Payment]>): Promise<PaymentOutcome[]> {
    return this.#payIds(payments, true);
  }

  /** Makes `key` unpayable, unless it has applied. The code is `payment_cancelled` or `applied`. */
  async cancelPayment(key: PaymentKey | string): Promise<PaymentOutcome> {
    return (await this.cancelPayments([key]))[0] as PaymentOutcome;
  }

  async cancelPayments(keys: readonly (PaymentKey | string)[]): Promise<PaymentOutcome[]> {
    return this.#payer.runInstructions(
      keys.map((key) => ({ key: convertKey(key), instruction: CANCELLATION })),
      true,
    );
  }

  /** Sends nothing. Null is not final: only `cancelPayment` shows that an id will never be paid. */
  async getPaymentStatus(key: PaymentKey | string): Promise<PaymentOutcome | null> {
    return (await this.getPaymentStatuses([key]))[0] ?? null;
  }

  async getPaymentStatuses(keys: readonly (PaymentKey | string)[]): Promise<(PaymentOutcome | null)[]> {
    return this.#payer.readOutcomes(keys.map(convertKey));
  }

  /** Returns a random id that starts at the log's end. Store it before its first use. */
  generatePaymentKey(): Promise<PaymentKey> {
    return this.#payer.generateKey();
  }

  /**
   * Grows the log to at least `recordCount` records, for a refundable deposit in asset 0. Payments do that as needed,
   * but a process knows only its own, so call it before many workers start.
   */
  async reservePaymentLog(recordCount: number): Promise<void> {
    encodeInteger("recordCount", recordCount, 4);
    await this.#payer.reserveRecords(recordCount);
  }

  async #payIds(payments: Iterable<readonly [PaymentKey | string, Payment]>, passesFailures: boolean) {
    const checked = Array.from(payments, ([key, payment]) => ({
      key: convertKey(key),
      ...this.#checkPayment(payment),
    }));
    const items = checked.map(async ({ key, payee, asset, amount, reference }) => {
      const from = await this.#findCachedAccount("sender", this.id, asset);
      const to = await this.#findCachedAccount("payee", payee, asset);
      return { key, instruction: transactions.encodeTransfer(from, to, amount, reference) };
    });
    return this.#payer.runInstructions(await Promise.all(items), passesFailures);
  }

  async #findCachedAccount(role: string, wallet: number, asset: number): Promise<number> {
    let read = this.#walletReads.get(wallet);
    if (!read) {
      if (this.#walletReads.size === MAX_CACHED_WALLETS) this.#walletReads.clear();
      this.#walletReads.set(
        wallet,
        (read = new SharedRead(async () => (await this.#readWallet(wallet)).value)),
      );
    }
    const account = (await read.getValue()).accounts.find((account) => account.asset === asset);
    return account?.id ?? findAccount(role, await read.getValue(0), asset);
  }

  #checkPayment({ to, asset, amount, reference = "" }: Payment) {
    const payee = this.client.parseAddress(to);
    checkAmount("amount", amount);
    encodeInteger("asset", asset, 4);
    transactions.encodeReference(reference);
    return { payee, asset, amount, reference };
  }

  /** Signs and sends a payment without an id. After any error other than `OutcomeUnknownError`, it was not sent. */
  async sendPayment(payment: Payment, { sponsor, onSigned }: PaymentOptions = {}): Promise<Outcome> {
    const { payee, ...terms } = this.#checkPayment(payment);
    return this.#runPayment(onSigned ? "stored" : "new", async () => {
      const transaction = await this.#signPayment(payee, terms, sponsor);
      await onSigned?.(transaction);
      return transaction;
    });
  }

  /** Sends a stored transaction again, and returns its outcome, which is the original one if it has ended. */
  async resolvePayment(transaction: SignedTransaction): Promise<Outcome> {
    const sender = transactions.checkTransaction(this.client.options.chainId, transaction);
    if (sender !== this.id)
      throw new InputError(`the transaction's sender is wallet ${sender}, expected ${this.id}`);
    return this.#runPayment("restored", () => Promise.resolve(transaction));
  }

  async #runPayment(
    origin: "new" | "stored" | "restored",
    getTransaction: () => Promise<SignedTransaction>,
  ): Promise<Outcome> {
    const mayBeSent = origin === "restored";
    if (this.#queueLength === MAX_QUEUED_PAYMENTS && !mayBeSent) {
      throw new InputError(
        `the wallet already has ${MAX_QUEUED_PAYMENTS} queued payments, which is the maximum`,
      );
    }
    const confirmation = this.#queueTail.then(async () => {
      const [unresolved] = this.#unresolved.values();
      if (unresolved && !mayBeSent) throw new UnresolvedPaymentError(unresolved);
      const transaction = await getTransaction();
      const outcome = await this.#trackOutcome(
        transaction,
        waitForOutcome(this.client, transaction, "confirmed", mayBeSent),
      );
      if (outcome.status !== "refused" || origin === "new") return { transaction, outcome };
      const end = await this.#trackOutcome(
        transaction,
        waitForOutcome(this.client, transaction, this.client.options.commitment, true),
      );
      return { transaction, outcome: "record" in end ? end : outcome };
    });
    this.#queueLength++;
    this.#queueTail = confirmation.catch(() => undefined).then(() => this.#queueLength--);

    const { transaction, outcome } = await confirmation;
    if (outcome.status === "refused" || this.client.options.commitment === "confirmed") return outcome;
    // The next payment proceeds during this wait.
    return this.#trackOutcome(transaction, waitForOutcome(this.client, transaction, "finalized", true));
  }

  async #trackOutcome(transaction: SignedTransaction, wait: Promise<Outcome>): Promise<Outcome> {
    try {
      const outcome = await wait;
      this.#unresolved.delete(transaction.id);
      return outcome;
    } catch (error) {
      this.#unresolved.set(transaction.id, transaction);
      throw error;
    }
  }

  #readWallet(wallet: number) {
    return this.client.readValue("getWallet", { wallet }, decodeWallet, "confirmed");
  }

  async #signPayment(
    payeeId: number,
    terms: Required<Omit<Payment, "to">>,
    sponsor?: Sponsor,
  ): Promise<SignedTransaction> {
    const { chainId, transactionLifetimeMs } = this.client.options;
    const sponsorId = sponsor && this.client.parseAddress(sponsor.address);
    const [{ minFee, genesis }, sender, payee, feePayer] = await Promise.all([
      this.client.getGenesis(),
      this.#readWallet(this.id),
      this.#readWallet(payeeId),
      sponsorId === undefined ? undefined : this.#readWallet(sponsorId),
    ]);
    const from = findAccount("sender", sender.value, terms.asset);
    const to = findAccount("payee", payee.value, terms.asset);
    const body = transactions.encodeBody({
      wallet: this.id,
      nonce: sender.value.nonce,
      expirySlot: sender.context.slot + Math.ceil(transactionLifetimeMs / genesis.slot_duration_ms),
      // A transfer costs one unit, also with a sponsor.
      fee: decodeAmount(minFee),
      feeAccount: findAccount("fee payer", (feePayer ?? sender).value, FEE_ASSET),
      sponsor: sponsorId,
      salt: transactions.generateSalt(),
      instruction: transactions.encodeTransfer(from, to, terms.amount, terms.reference),
    });
    const cosignatures =
      sponsor && feePayer ? [await requestSponsorship(chainId, body, sponsor, feePayer.value.id)] : [];
    const signature = await transactions.authorizeTransaction(
      this.#key,
      transactions.computeId(chainId, body),
    );
    return transactions.buildTransaction(chainId, body, [signature, ...cosignatures]);
  }
}
