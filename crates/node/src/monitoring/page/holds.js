// Reads what became of a hold after its placement.

const MAX_HISTORY_PAGES = 10;
const HISTORY_PAGE_SIZE = 100;

// `hold_placed` and `hold_changed` also select those of a timed hold.
export function listEvents(record, ...types) {
  return record.receipt.events.filter((event) => types.includes(event.type.replace(/^timed_/, "")));
}

// Returns the `hold_changed` or `hold_closed` event of the hold that `placed` names, if `record` has one.
export function findHoldEvent(record, placed) {
  return listEvents(record, "hold_changed", "hold_closed").find(({ from, holdId }) => from === placed.from && holdId === placed.holdId);
}

// Returns the sum of the hold's captures in the history of `account`, or null if that is too long or unavailable.
async function sumCaptures(catalog, placed, account, heights) {
  let [total, cursor] = [0n, undefined];
  for (let pageIndex = 0; pageIndex < MAX_HISTORY_PAGES; pageIndex++) {
    const page = await catalog.callMethod("getHistory", { account, ...heights, cursor, limit: HISTORY_PAGE_SIZE }).catch(() => null);
    if (!page) break;
    const debits = page.items.filter((record) => findHoldEvent(record, placed)).flatMap((record) => listEvents(record, "debit"));
    total = debits.reduce((sum, { amount }) => sum + BigInt(amount), total);
    cursor = page.nextCursor;
    if (cursor === null) return total;
  }
  return null;
}

// Returns the live `hold` or its `ending`, with `capturedAmount`, or else an `error`. Returns undefined unless `record` placed a hold.
export async function loadHoldState(catalog, record) {
  const [placed] = listEvents(record, "hold_placed");
  if (!placed) return undefined;
  try {
    const { context, value } = await catalog.readResult("getHold", { from: placed.from, holdId: placed.holdId });
    // Only the closing transaction is indexed by its hold, but each capture is in the history of both accounts.
    const heights = { minHeight: record.height, maxHeight: value.ending?.height ?? context.height };
    const capturedAmount = (await sumCaptures(catalog, placed, placed.from, heights)) ?? (await sumCaptures(catalog, placed, placed.to, heights));
    return { ...value, capturedAmount };
  } catch (error) {
    return { error };
  }
}
