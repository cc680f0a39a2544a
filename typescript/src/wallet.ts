import { encodeAddress } from "./addresses.js";
import { checkAmount } from "./amounts.js";
import type { Client } from "./client.js";
import { encodeInteger } from "./encoding.js";
import { InputError, UnresolvedPaymentError } from "./errors.js";
import type { Signer } from "./keys.js";
import { decodeAmount, decodeWallet, type WalletInfo } from "./models.js";
import { requestSponsorship, type Sponsor } from "./sponsors.js";
import { waitForOutcome, type Outcome } from "./submission.js";
import * as transactions from "./transactions.js";
import type { SignedTransaction } from "./transactions.js";

const FEE_ASSET = 0;
const MAX_QUEUED_PAYMENTS = 1024;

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
 * Pays from one wallet. Each payment is signed once, and only after the preceding one is confirmed,
 * so there is never a gap in the nonces.
 */
export class Wallet {
  readonly address: string;
  readonly #key: Signer;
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

  /** Signs and sends a payment. After any error other than `OutcomeUnknownError`, it was not sent. */
  async sendPayment(payment: Payment, { sponsor, onSigned }: PaymentOptions = {}): Promise<Outcome> {
    const { to, asset, amount, reference = "" } = payment;
    const payee = this.client.parseAddress(to);
    checkAmount("amount", amount);
    encodeInteger("asset", asset, 4);
    transactions.encodeReference(reference);
    return this.#runPayment(onSigned ? "stored" : "new", async () => {
      const transaction = await this.#signPayment(payee, { asset, amount, reference }, sponsor);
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
