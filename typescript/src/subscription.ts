import type { Client } from "./client.js";
import type { Connection } from "./connection.js";
import { GatewayError, InputError, RpcError } from "./errors.js";
import { decodeRecord, decodeValue, type Cursor, type TransactionRecord } from "./models.js";
import type { Notification } from "./schema.js";

/** The interval at which a gateway reports a subscription's height while nothing changes. */
const HEARTBEAT_INTERVAL_MS = 1000;

export interface AccountsUpdate {
  /** One block's records. It is empty in the update that advances `cursor` about once a second. */
  records: TransactionRecord[];
  cursor: Cursor;
}

function decodeUpdate({ chainId, height }: Cursor, notification: Notification): AccountsUpdate {
  const { previousHeight, context, update } = notification;
  const records = update.type === "transactions" ? update.transactions.map(decodeRecord) : [];
  // An update without records may repeat the height.
  const minHeight = records.length > 0 ? height + 1 : height;
  if (previousHeight !== height || !(context.height >= minHeight)) {
    throw new GatewayError(
      `a notification covers heights ${previousHeight} to ${context.height}, expected those after ${height}`,
    );
  }
  return { records, cursor: { chainId, height: context.height } };
}

/**
 * Yields every record of `accounts` above the cursor `after` once, in order, across failures of gateways.
 * It has a socket of its own, and ends when `signal` aborts or the client closes. After an error, such as
 * `retryTimeoutMs` without a gateway, subscribe again with the last cursor.
 */
export async function* subscribeToAccounts(
  client: Client,
  accounts: number[],
  after: Cursor,
  signal?: AbortSignal,
): AsyncGenerator<AccountsUpdate, void> {
  const { chainId, commitment, requestTimeoutMs, retryTimeoutMs } = client.options;
  if (after.chainId !== chainId || !Number.isSafeInteger(after.height)) {
    throw new InputError(`after is ${JSON.stringify(after)}, expected a height on chain ${chainId}`);
  }
  const gateways = client.createGateways();
  const signals = [client.closeSignal, ...(signal ? [signal] : [])];
  const isAborted = () => signals.some((item) => item.aborted);
  const closeGateways = () => {
    gateways.close();
  };
  const topic = { type: "accounts", accounts: [...accounts] };
  let cursor = { ...after };
  let subscribed: Connection | undefined;
  let keyCount = 0;

  /** Returns `undefined` if the client has a later key, for which the gateway may have hidden something. */
  async function receiveUpdate(connection: Connection): Promise<AccountsUpdate | undefined> {
    try {
      if (!subscribed) {
        const params = {
          subscription: 0,
          topic,
          commitment,
          afterHeight: cursor.height,
          afterChainId: chainId,
        };
        keyCount = client.accessKeyCount;
        await connection.callMethod("subscribe", params);
        subscribed = connection;
      }
      const notification = await subscribed.receiveNotification(requestTimeoutMs + HEARTBEAT_INTERVAL_MS);
      if (keyCount === client.accessKeyCount) {
        return decodeValue((value) => decodeUpdate(cursor, value), notification as Notification);
      }
    } catch (error) {
      if (!(error instanceof RpcError && error.code === "forbidden" && keyCount < client.accessKeyCount)) {
        closeSubscription(connection);
        throw error;
      }
    }
    closeSubscription(connection);
    return undefined;
  }

  function closeSubscription(connection: Connection): void {
    (subscribed ?? connection).close();
    subscribed = undefined;
  }

  for (const item of signals) item.addEventListener("abort", closeGateways);
  try {
    while (!isAborted()) {
      const update = await gateways.retryAttempt(retryTimeoutMs, receiveUpdate);
      if (!update) continue;
      cursor = { ...update.cursor };
      yield update;
    }
  } catch (error) {
    if (!isAborted()) throw error;
  } finally {
    for (const item of signals) item.removeEventListener("abort", closeGateways);
    closeGateways();
  }
}
