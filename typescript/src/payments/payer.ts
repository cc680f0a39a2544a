// Pays each payment id at most once, from any number of workers that share a wallet and nothing else.
//
// The ledger enforces that, so every call may be repeated at any point.
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import {
  InputError,
  MigrationRequiredError,
  PaymentIdsUnsupportedError,
  PaymentUnresolvedError,
} from "../errors.js";
import type { Status, WalletInfo } from "../schema.js";
import { SharedRead } from "../shared-read.js";
import { Call, type Item, type PayerParts } from "./calls.js";
import { HEADER_MS, PaymentLog } from "./capacity.js";
import { hashId, ID_BYTES, type PaymentKey, type PaymentOutcome } from "./keys.js";
import { FIRST_POSITION, formatPosition } from "./positions.js";
import { Rounds, sleep, type Sender } from "./rounds.js";
import { isHistoryGap, RecordReader } from "./search.js";

const PAYMENT_ID_RULES_VERSION = 7;
const CREATION_TOLERANCE_MS = 5000;
const POLL_INTERVAL_MS = 10;
const MARKER_KEY = { id: hashId("mesa-migration") };
/** An `import_payments` with one zero terms hash. */
const MARKER_IMPORT = { encoding: Uint8Array.of(48, 1, ...new Uint8Array(ID_BYTES)), writtenAccounts: [] };

/** The caches of a wallet's payments. None of them is needed for safety. */
export class Payer {
  readonly #parts: PayerParts;
  /** Its value is the rules version of the genesis. */
  readonly #support = new SharedRead(() => this.#checkSupport());
  readonly #migration = new SharedRead(() => this.#checkMigration());
  readonly #markerCheck = new SharedRead(() => this.#needsMarker());
  readonly #finalityReads = new Map<number, Promise<unknown>>();

  constructor(private readonly sender: Sender) {
    const rounds = new Rounds(sender);
    this.#parts = { sender, rounds, log: new PaymentLog(sender, rounds), reader: new RecordReader(sender) };
  }

  #callMethod<T>(method: string, params: object) {
    const { gateways, options } = this.sender.client;
    return gateways.retryAttempt(options.retryTimeoutMs, (connection) =>
      connection.callMethod<T>(method, params),
    );
  }

  async #checkSupport(): Promise<number> {
    const initialVersion = (await this.sender.client.getGenesis()).genesis.rules_version ?? 0;
    if (initialVersion < PAYMENT_ID_RULES_VERSION) {
      const { rulesVersion = 1 } = (await this.#callMethod<Status>("getStatus", {})).value;
      if (rulesVersion < PAYMENT_ID_RULES_VERSION) throw new PaymentIdsUnsupportedError(rulesVersion);
    }
    return initialVersion;
  }

  /** Fails if an earlier release may have paid ids that the log lacks. It sends nothing. */
  async #needsMarker(): Promise<boolean> {
    if ((await this.#support.getValue()) >= PAYMENT_ID_RULES_VERSION) return false;
    const [{ client, id: wallet }, header] = [this.sender, await this.#parts.log.header.getValue(0)];
    if (header && (await this.#hasMarker(header.first.index > 0))) return false;
    const { value: nonce } = await client.readValue(
      "getWallet",
      { wallet },
      (info: WalletInfo) => info.nonce,
      "confirmed",
    );
    // Earlier releases use wallet nonces, also after the activation.
    if (nonce !== 0) throw new MigrationRequiredError(wallet);
    return true;
  }

  /** If the evicted records cannot be read, the marker is assumed to be among them. */
  async #hasMarker(hasEvicted: boolean): Promise<boolean> {
    const hasRecord = Boolean((await this.#parts.reader.lookUpIds([MARKER_KEY.id])).infos[0]?.record);
    if (hasRecord || !hasEvicted) return hasRecord;
    const item: Item = { key: MARKER_KEY };
    try {
      await new Call(this.#parts, [item], false).readOutcomes();
      return item.outcome !== undefined;
    } catch (error) {
      if (isHistoryGap(error) || error instanceof InputError) return true;
      throw error;
    }
  }

  async #checkMigration(): Promise<void> {
    if (await this.#needsMarker())
      await new Call(this.#parts, [{ key: MARKER_KEY, instruction: MARKER_IMPORT }], true).runInstructions();
  }

  /** A key with a position is newer than the log, so no earlier release has paid it. */
  #needsMigrationCheck(items: Item[]): boolean {
    return !this.sender.getOptions().isMigrated && items.some(({ key }) => !key.position);
  }

  async generateKey(): Promise<PaymentKey> {
    await this.#support.getValue();
    const header = await this.#parts.log.header.getValue(HEADER_MS);
    return { id: bytesToHex(randomBytes(ID_BYTES)), position: { ...(header?.end ?? FIRST_POSITION) } };
  }

  async reserveRecords(recordCount: number): Promise<void> {
    await this.#support.getValue();
    await this.#parts.log.reserveRecords(recordCount);
  }

  async runInstructions(items: Item[], passesFailures: boolean): Promise<PaymentOutcome[]> {
    await this.#support.getValue();
    if (this.#needsMigrationCheck(items)) await this.#migration.getValue();
    await this.#runCalls(items, passesFailures);
    return items.map(({ outcome }) => outcome as PaymentOutcome);
  }

  async readOutcomes(keys: PaymentKey[]): Promise<(PaymentOutcome | null)[]> {
    await this.#support.getValue();
    const items = keys.map((key): Item => ({ key }));
    // An id that an earlier release has paid would be reported as unused.
    if (this.#needsMigrationCheck(items) && (await this.#markerCheck.getValue()))
      this.#markerCheck.clearValue();
    await this.#runCalls(items, false);
    return items.map(({ outcome }) => outcome ?? null);
  }

  async #runCalls(items: Item[], passesFailures: boolean): Promise<void> {
    const groups = new Map<string | number | undefined, Item[]>();
    for (const item of items) {
      const start = item.key.position ? formatPosition(item.key.position) : item.key.creationTimeMs;
      if (!groups.get(start)?.push(item)) groups.set(start, [item]);
    }
    const runGroup = async (group: Item[]) => {
      const [{ key, instruction }] = group as [Item];
      if (key.creationTimeMs !== undefined) await this.#waitForCreationTime(key.id, key.creationTimeMs);
      const call = new Call(this.#parts, group, passesFailures);
      await (instruction ? call.runInstructions() : call.readOutcomes());
      if (this.sender.client.options.commitment === "finalized" && group.some(({ outcome }) => outcome))
        await this.#waitUntilFinalized(call.slot);
    };
    await Promise.all([...groups.values()].map(runGroup));
  }

  /** Once a confirmed block has reached it, every record of the id has that time or a later one. */
  async #waitForCreationTime(id: string, creationTimeMs: number): Promise<void> {
    const { chainState } = this.#parts.rounds;
    const deadline = performance.now() + this.sender.client.options.outcomeTimeoutMs;
    for (let { timeMs } = await chainState.getValue(); timeMs < creationTimeMs;) {
      if (performance.now() >= deadline)
        throw new PaymentUnresolvedError(id, "no block has reached its creation time");
      await sleep(POLL_INTERVAL_MS);
      ({ timeMs } = await chainState.getValue(0));
      if (creationTimeMs > timeMs + CREATION_TOLERANCE_MS)
        throw new InputError(
          `key.creationTimeMs is ${creationTimeMs}, expected at most the block time ${timeMs}`,
        );
    }
  }

  /** The calls of one slot share a read. */
  #waitUntilFinalized(slot: number): Promise<unknown> {
    const read =
      this.#finalityReads.get(slot) ??
      this.#callMethod("getSlot", { commitment: "finalized", minContextSlot: slot }).finally(() =>
        this.#finalityReads.delete(slot),
      );
    this.#finalityReads.set(slot, read);
    return read;
  }
}
