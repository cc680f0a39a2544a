// Sends the attempts of concurrent calls in rounds. Each round has a temporary nonce sequence to itself.
//
// After any doubt the sequence is dropped, and the ids are signed again in another. So no round waits for another.
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import type { Client } from "../client.js";
import { GatewayError, MesaError, RpcError } from "../errors.js";
import type { Signer } from "../keys.js";
import { decodeAmount, decodeValue } from "../models.js";
import type { BlockSummary, TransactionRecord, TransactionStatus } from "../schema.js";
import { Semaphore } from "../semaphore.js";
import { SharedRead } from "../shared-read.js";
import { requestSponsorship } from "../sponsors.js";
import { getWaitTimeout, NONCE_REFUSALS } from "../submission.js";
import * as transactions from "../transactions.js";
import type { Identity, Instruction, SignedTransaction, TemporarySequence } from "../transactions.js";
import { groupAttempts, readResults, type Attempt, type AttemptResult } from "./attempts.js";
import type { PaymentIdOptions } from "./keys.js";

export const MAX_ROUND_ATTEMPTS = 1024;
const MAX_CONCURRENT_ROUNDS = 128;
/** A round that is not full starts this long after the previous one, so that calls share transactions. */
const ROUND_INTERVAL_MS = 2;
/** It leaves 20 s of the ledger's limit for a block time that has fallen behind the estimate. */
const SEQUENCE_LIFETIME_MS = 100_000;
const MAX_TRANSACTION_LIFETIME_MS = 60_000;
export const CHAIN_STATE_MS = 10_000;

/** The wallet that pays. */
export interface Sender {
  client: Client;
  id: number;
  key: Signer;
  getOptions(): PaymentIdOptions;
  /** Returns a wallet's account in asset 0. */
  findFeeAccount(wallet: number): Promise<number>;
}

export interface Content {
  instruction: Instruction;
  identity?: Identity;
}

interface Request {
  attempts: Attempt[];
  resolve(results: AttemptResult[]): void;
  reject(error: unknown): void;
}

export function sleep(delayMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

export class Rounds {
  readonly chainState = new SharedRead(() => this.#readChainState());
  /** It has at most one request per `MAX_ROUND_ATTEMPTS` ids of each waiting call. */
  readonly #queue: Request[] = [];
  readonly #permits = new Semaphore(MAX_CONCURRENT_ROUNDS);
  /** The sequences in which every signed transaction has executed. */
  readonly #idleSequences: (TemporarySequence & { nextNonce: number })[] = [];
  #isDispatching = false;

  constructor(private readonly sender: Sender) {}

  async #readChainState() {
    const { client } = this.sender;
    const [{ minFee }, block] = await Promise.all([
      client.getGenesis(),
      client.readValue("getBlock", {}, ({ timestampMs }: BlockSummary) => timestampMs, "confirmed"),
    ]);
    return { minFee: decodeAmount(minFee), timeMs: block.value, readTime: performance.now() };
  }

  /** Sends up to `MAX_ROUND_ATTEMPTS` once. */
  sendAttempts(attempts: Attempt[]): Promise<AttemptResult[]> {
    return new Promise((resolve, reject) => {
      this.#queue.push({ attempts, resolve, reject });
      if (!this.#isDispatching) void this.#startRounds();
    });
  }

  async #startRounds(): Promise<void> {
    this.#isDispatching = true;
    while (this.#queue.length > 0) {
      await this.#permits.acquirePermit();
      let count = 0;
      const end = this.#queue.findIndex(({ attempts }) => (count += attempts.length) > MAX_ROUND_ATTEMPTS);
      const requests = this.#queue.splice(0, end < 0 ? Infinity : end);
      void this.#runRound(requests)
        .catch((error: unknown) => {
          for (const request of requests) request.reject(error);
        })
        .then(() => {
          this.#permits.releasePermit();
        });
      if (end < 0) await sleep(ROUND_INTERVAL_MS);
    }
    this.#isDispatching = false;
  }

  async #runRound(requests: Request[]): Promise<void> {
    const usesBatches = !this.sender.getOptions().sendsSingleTransfers;
    const groups = groupAttempts(
      requests.flatMap(({ attempts }) => attempts),
      usesBatches,
    );
    const [sent, results] = [await this.sendInSequence(groups), new Map<Attempt, AttemptResult>()];
    for (const [index, { attempts, identity }] of groups.entries()) {
      const result = sent[index] as TransactionRecord | MesaError;
      const ownResults =
        result instanceof MesaError ? attempts.map(() => result) : readResults(identity.ids, result);
      for (const [offset, attempt] of attempts.entries())
        results.set(attempt, ownResults[offset] as AttemptResult);
    }
    for (const request of requests)
      request.resolve(request.attempts.map((item) => results.get(item) as AttemptResult));
  }

  /** Signs `contents` in one temporary sequence, and sends them. A retryable error leaves an outcome unknown. */
  async sendInSequence(contents: Content[]): Promise<(TransactionRecord | MesaError)[]> {
    const { transactionLifetimeMs } = this.sender.client.options;
    const { minFee, timeMs, readTime } = await this.chainState.getValue(CHAIN_STATE_MS);
    // The client's clock is not used, so it may be wrong. After an outage, one round expires.
    const currentMs = timeMs + Math.floor(performance.now() - readTime);
    const deadlineMs = currentMs + Math.min(transactionLifetimeMs, MAX_TRANSACTION_LIFETIME_MS);
    let sequence = this.#idleSequences.pop();
    while (sequence && sequence.deadlineMs < deadlineMs) sequence = this.#idleSequences.pop();
    sequence ??= {
      number: BigInt(`0x${bytesToHex(randomBytes(8))}`),
      deadlineMs: currentMs + SEQUENCE_LIFETIME_MS,
      nextNonce: 0,
    };
    const signed: SignedTransaction[] = [];
    for (const content of contents)
      signed.push(await this.#signContent(content, sequence, sequence.nextNonce++, deadlineMs, minFee));
    const results = await this.#submitTransactions(signed);
    // The estimate of the block time, or the fee, may be the cause of an error.
    if (results.some((result) => result instanceof MesaError)) this.chainState.clearValue();
    else if (this.#idleSequences.push(sequence) > MAX_CONCURRENT_ROUNDS) this.#idleSequences.shift();
    return results;
  }

  async #signContent(
    { instruction, identity }: Content,
    sequence: TemporarySequence,
    nonce: number,
    deadlineMs: number,
    minFee: bigint,
  ): Promise<SignedTransaction> {
    const { client, id: wallet, key } = this.sender;
    const [{ chainId }, { sponsor }] = [client.options, this.sender.getOptions()];
    const sponsorId = sponsor && client.parseAddress(sponsor.address);
    const feeAccount = await this.sender.findFeeAccount(sponsorId ?? wallet);
    const salt = transactions.generateSalt();
    const fields = {
      wallet,
      nonce,
      deadlineMs,
      feeAccount,
      sponsor: sponsorId,
      salt,
      instruction,
      sequence,
      identity,
    };
    const body = transactions.encodeTemporaryBody(fields, minFee);
    const cosignatures =
      sponsor && sponsorId !== undefined ? [await requestSponsorship(chainId, body, sponsor, sponsorId)] : [];
    const signature = await transactions.authorizeTransaction(key, transactions.computeId(chainId, body));
    return transactions.buildTransaction(chainId, body, [signature, ...cosignatures]);
  }

  /** It stops at the first transaction that ends without executing, because that blocks the later nonces. */
  async #submitTransactions(signed: SignedTransaction[]): Promise<(TransactionRecord | MesaError)[]> {
    const { client } = this.sender;
    const results = new Map<SignedTransaction, TransactionRecord | MesaError>();
    let openError: MesaError = new GatewayError("an earlier transaction of its sequence did not execute");
    try {
      await client.gateways.retryAttempt(client.options.outcomeTimeoutMs, async (connection) => {
        const open = signed.filter((transaction) => !results.has(transaction));
        const params = { transactions: open.map(({ encoding }) => encoding), commitment: "confirmed" };
        const { value } = await connection.callMethod<TransactionStatus[]>("submitAndWait", {
          ...params,
          timeoutMs: getWaitTimeout(client),
        });
        let pendingError: MesaError | undefined;
        for (const [index, transaction] of open.entries()) {
          const result = decodeValue((statuses) => decodeStatus(transaction.id, statuses[index]), value);
          if ("pendingError" in result) {
            pendingError ??= result.pendingError;
            continue;
          }
          results.set(transaction, result);
          if (result instanceof MesaError) {
            client.gateways.avoidGateway(connection.url);
            return;
          }
          client.raiseMinSlot(result.slot);
        }
        if (pendingError) throw pendingError;
      });
    } catch (error) {
      if (!(error instanceof MesaError)) throw error;
      openError = error;
    }
    return signed.map((transaction) => results.get(transaction) ?? openError);
  }
}

function decodeStatus(
  id: string,
  status?: TransactionStatus,
): TransactionRecord | MesaError | { pendingError: MesaError } {
  if (status?.status === "executed" && status.receipt.id === id && Array.isArray(status.receipt.events))
    return status;
  if (status?.status === "refused") {
    const error = new RpcError(status.error);
    if (error.isRetryable) return { pendingError: error };
    return [...NONCE_REFUSALS, "expired"].includes(error.code) ? new GatewayError(error.message) : error;
  }
  const error = new GatewayError(`a gateway reports transaction ${id} as ${String(status?.status)}`);
  return status?.status === "pending" || status?.status === "unknown" ? { pendingError: error } : error;
}
