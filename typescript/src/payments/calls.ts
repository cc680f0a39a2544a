// Drives the ids of one call to their outcomes: selects a position, sends, and repeats after any doubt.
import { MesaError, PaymentUnresolvedError, RpcError } from "../errors.js";
import type { PositionInfo } from "../schema.js";
import { TRANSFER_TAG, type Instruction } from "../transactions.js";
import type { AttemptResult } from "./attempts.js";
import { HEADER_MS, type PaymentLog } from "./capacity.js";
import { buildOutcome, hashId, ZERO_HASH, type PaymentKey, type PaymentOutcome } from "./keys.js";
import { FIRST_POSITION, formatPosition, isFinal, LogScan, type LogSize } from "./positions.js";
import { MAX_ROUND_ATTEMPTS, sleep, type Rounds, type Sender } from "./rounds.js";
import { ChainMismatchError, isHistoryGap, Search, type Findings, type RecordReader } from "./search.js";

/** A refusal may come from an old fee, a lagging gateway, or another call's transaction in the round. */
const MAX_REFUSAL_COUNT = 2;
const RETRY_DELAY_MS = 100;
const HISTORY_UNAVAILABLE_CODE = 2005;

export interface Item {
  key: PaymentKey;
  /** It is absent in a call that only reads. */
  instruction?: Instruction;
  outcome?: PaymentOutcome;
}

export interface PayerParts {
  sender: Sender;
  log: PaymentLog;
  reader: RecordReader;
  rounds: Rounds;
}

/** Sets the outcomes of items whose keys have one start. */
export class Call {
  /** A slot that has the record of each outcome. */
  slot = 0;
  #creationTimeMs: number | undefined;
  /** The search from a start other than index 0. */
  #ownSearch: Search | undefined;
  #mustAdvance = false;
  #maxHeaderAgeMs = HEADER_MS;
  #refusalCount = 0;
  #lastStatus = "pending";

  constructor(
    private readonly parts: PayerParts,
    private readonly items: Item[],
    /** Whether a position may pass a recorded failure. */
    private readonly passesFailures: boolean,
  ) {
    const { position, creationTimeMs } = (items[0] as Item).key;
    this.#creationTimeMs = creationTimeMs;
    this.#ownSearch = position && this.#createSearch(position);
  }

  #createSearch(start: PositionInfo): Search {
    return new Search(new LogScan(start, listIds(this.items)));
  }

  /** Continues from index 0. */
  #discardStart(): void {
    this.#ownSearch = this.#creationTimeMs = undefined;
    this.parts.log.header.clearValue();
  }

  /** Takes the position from the gateway's index of ids. */
  async #lookUpPosition(ids: string[]): Promise<Findings> {
    const { infos, slot } = await this.parts.reader.lookUpIds(ids);
    let lowest: PositionInfo | undefined;
    const records = infos.map(({ record, status, position, retryPosition }, index) => {
      if (record && isFinal(record, this.passesFailures)) return record;
      const own = status === "not_found" ? position : retryPosition;
      if (!own) {
        const message = `the gateway's index of ids is incomplete, so it has no position for ${String(ids[index])}`;
        throw new RpcError({
          code: HISTORY_UNAVAILABLE_CODE,
          message,
          data: { name: "history_unavailable" },
        });
      }
      if (!lowest || own.index < lowest.index) lowest = own;
      return undefined;
    });
    return { position: lowest ?? FIRST_POSITION, records, slot };
  }

  /** With `mustAdvance`, the position is the log's end. */
  async #findPosition(ids: string[], size: LogSize, mustAdvance: boolean): Promise<Findings> {
    const { sender, reader } = this.parts;
    const shared = reader.sharedSearch;
    for (let attemptCount = 0; ; attemptCount++) {
      try {
        if (!this.#ownSearch && shared.scan.end.index === 0 && (mustAdvance || shared.shouldAdvance(size))) {
          if (sender.getOptions().trustsIdIndex) return await this.#lookUpPosition(ids);
          const timeMs = this.#creationTimeMs;
          const start = timeMs === undefined ? undefined : await reader.findOlderPosition(timeMs, size);
          this.#ownSearch = start && this.#createSearch(start);
        }
        return await reader.searchRecords(
          this.#ownSearch ?? shared,
          ids,
          size,
          this.passesFailures,
          mustAdvance,
        );
      } catch (error) {
        if (!(error instanceof ChainMismatchError)) throw error;
        this.#discardStart();
        if (attemptCount >= sender.client.gateways.count) throw error;
      }
    }
  }

  /** Sets the outcome of each id that has a record. It sends nothing. */
  async readOutcomes(): Promise<void> {
    const { log, reader } = this.parts;
    const header = await log.header.getValue(0);
    if (!header) return;
    const [ids, size] = [listIds(this.items), log.computeSize(header)];
    const { infos, slot } = await reader.lookUpIds(ids);
    const startIndex = this.#ownSearch?.scan.end.index ?? 0;
    const findings = infos.every(({ record }) => (record?.index ?? startIndex) >= size.firstIndex)
      ? { records: infos.map(({ record }) => record), slot }
      : await this.#findPosition(ids, size, true);
    this.slot = findings.slot;
    for (const [index, item] of this.items.entries()) {
      const [record, info] = [findings.records[index], infos[index]];
      if (record)
        item.outcome = buildOutcome(
          record,
          true,
          info?.record?.index === record.index ? info.transactionId : null,
        );
    }
  }

  /** Gives each id an outcome. The timeout restarts whenever one gets it. */
  async runInstructions(): Promise<void> {
    this.#mustAdvance = this.passesFailures && this.items[0]?.instruction?.encoding[0] === TRANSFER_TAG;
    let [open, deadline] = [[] as Item[], 0];
    for (;;) {
      const remaining = this.items.filter(({ outcome }) => !outcome);
      if (!remaining[0]) return;
      if (remaining.length !== open.length)
        deadline = performance.now() + this.parts.sender.client.options.outcomeTimeoutMs;
      if (performance.now() >= deadline)
        throw new PaymentUnresolvedError(remaining[0].key.id, this.#lastStatus);
      try {
        await this.#runAttempt((open = remaining));
      } catch (error) {
        if (!(error instanceof MesaError && error.isRetryable) || isHistoryGap(error)) throw error;
        this.#lastStatus = error.message;
        await sleep(RETRY_DELAY_MS);
      }
    }
  }

  async #findRecords(ids: string[], size: LogSize): Promise<Findings> {
    try {
      return await this.#findPosition(ids, size, this.#mustAdvance);
    } catch (error) {
      if (!isHistoryGap(error)) throw error;
      // A retained record needs no history.
      const { infos, slot } = await this.parts.reader.lookUpIds(ids);
      if (!infos.every(({ record }) => record && isFinal(record, this.passesFailures))) throw error;
      return { position: FIRST_POSITION, records: infos.map(({ record }) => record ?? undefined), slot };
    }
  }

  async #runAttempt(items: Item[]): Promise<void> {
    const { log, rounds } = this.parts;
    log.pendingCount += items.length;
    try {
      const size = await log.prepareLog(this.#maxHeaderAgeMs);
      const { position, records, slot } = await this.#findRecords(listIds(items), size);
      [this.#mustAdvance, this.#maxHeaderAgeMs] = [false, HEADER_MS];
      for (const [index, item] of items.entries()) {
        const [record, { encoding }] = [records[index], item.instruction as Instruction];
        if (!record) continue;
        const isConflict =
          encoding[0] === TRANSFER_TAG &&
          ![ZERO_HASH, hashId("mesa-terms", encoding)].includes(record.termsHash);
        item.outcome = buildOutcome(isConflict ? { ...record, code: "payment_conflict" } : record, true);
        this.slot = Math.max(this.slot, slot);
      }
      const sent = items.filter(({ outcome }) => !outcome).slice(0, size.countSendable(position.index));
      const attempts = sent.map(({ key, instruction }) => ({
        id: key.id,
        position,
        instruction: instruction as Instruction,
      }));
      const replies = Array.from({ length: Math.ceil(sent.length / MAX_ROUND_ATTEMPTS) }, (_, index) =>
        rounds.sendAttempts(attempts.slice(index * MAX_ROUND_ATTEMPTS, (index + 1) * MAX_ROUND_ATTEMPTS)),
      );
      await this.#recordResults(sent, (await Promise.all(replies)).flat(), position);
    } finally {
      log.pendingCount -= items.length;
    }
  }

  async #recordResults(items: Item[], results: AttemptResult[], position: PositionInfo): Promise<void> {
    const { log, reader } = this.parts;
    let [refusal, unknown]: [PaymentUnresolvedError?, MesaError?] = [];
    for (const [index, item] of items.entries()) {
      const result = results[index] as AttemptResult;
      if (typeof result === "string") {
        [this.#lastStatus, this.#maxHeaderAgeMs] = [`failed with ${result}`, 0];
        if (!["position_evicted", "invalid_position", "no_payment_log"].includes(result))
          throw new PaymentUnresolvedError(item.key.id, this.#lastStatus);
      } else if (result instanceof MesaError) {
        if (result.isRetryable) unknown = result;
        else
          refusal ??= new PaymentUnresolvedError(item.key.id, `refused: ${result.message}`, {
            cause: result,
          });
      } else {
        log.observedLength = Math.max(log.observedLength, result.outcome.logIndex + 1);
        [item.outcome, this.slot] = [result.outcome, Math.max(this.slot, result.slot)];
      }
    }
    this.#mustAdvance = results.includes("position_evicted");
    if (results.includes("invalid_position")) {
      const search = this.#ownSearch ?? reader.sharedSearch;
      await search.lock.acquirePermit();
      if (formatPosition(search.scan.end) === formatPosition(position)) reader.discardSearch(search);
      search.lock.releasePermit();
      this.#discardStart();
    }
    if (refusal) {
      if (++this.#refusalCount >= MAX_REFUSAL_COUNT) throw refusal;
      this.#maxHeaderAgeMs = 0;
    } else if (unknown) {
      this.#lastStatus = unknown.message;
      await sleep(RETRY_DELAY_MS);
    }
  }
}

function listIds(items: Item[]): string[] {
  return items.map(({ key }) => key.id);
}
