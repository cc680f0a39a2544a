// Reads what a signed transaction asked for (specification, section 3). A failed one has no events that tell.

const LATEST_VERSION = 4;
const COSIGNERS_OFFSET = 33;
const LIST_ITEM_BYTES = [4, 5, 5];
const LEG_BYTES = 16;
// A transaction with one of these codes has applied, or has failed before its instruction ran.
const CODES_WITHOUT_FAILED_ITEM = ["applied", "approval_required", "invalid_fee_account", "insufficient_fee_funds", "undeclared_resource"];
// By tag.
const KINDS = [
  "no operation",
  "payment",
  "settlement",
  "mint",
  "burn",
  "new wallet",
  "new account",
  "new asset",
  "new market",
  "market deposit",
  "market withdrawal",
  "order",
  "order cancellation",
  "quote replacement",
  "scheduled cancellation",
  "hold",
  "hold capture",
  "hold void",
  "key rotation",
  "trade key change",
  "validator change",
  "hold capture",
  "new asset",
  "account freeze or unfreeze",
  "deposit freeze or unfreeze",
  "guardian change",
  "key recovery",
  "order reduction",
  "order",
  "trade key change",
  "trade key revocation",
  "wallet freeze or unfreeze",
  "payment batch",
  "atomic batch",
  "hold extension",
  "hold capture",
  "market status change",
];

// Returns the index of the settlement's leg or the atomic batch's instruction that failed, or null.
export function getFailedIndex({ code, index }) {
  return CODES_WITHOUT_FAILED_ITEM.includes(code) ? null : index;
}

// Returns the `kind` of the instruction and its `legs`. A leg lacks `from` or `to` if that side is not an account.
// A batch's failed payments have no leg.
export function decodeInstruction({ transaction, receipt }) {
  if (!transaction) return { kind: "end of block", legs: [] };
  const view = new DataView(Uint8Array.from(atob(transaction), (character) => character.charCodeAt(0)).buffer);
  if (view.getUint8(0) > LATEST_VERSION) return { kind: `unknown version ${view.getUint8(0)}`, legs: [] };
  const tagOffset = LIST_ITEM_BYTES.reduce((offset, itemBytes) => offset + 1 + itemBytes * view.getUint8(offset), COSIGNERS_OFFSET);
  const [tag, start] = [view.getUint8(tagOffset), tagOffset + 1];
  const readId = (offset) => view.getUint32(start + offset, true);
  const readAmount = (offset) => view.getBigUint64(start + offset, true);
  const readLeg = (offset) => ({ from: readId(offset), to: readId(offset + 4), amount: readAmount(offset + 8) });
  const kind = KINDS[tag] ?? `unknown instruction ${tag}`;
  switch (kind) {
    case "payment":
    case "hold":
      return { kind, legs: [readLeg(0)] };
    case "settlement": {
      const readSettlementLeg = (_, index) => ({ ...readLeg(1 + index * LEG_BYTES), hasFailed: index === getFailedIndex(receipt) });
      return { kind, legs: Array.from({ length: view.getUint8(start) }, readSettlementLeg), itemName: "leg", itemCount: view.getUint8(start) };
    }
    case "atomic batch":
      return { kind, legs: [], itemName: "instruction", itemCount: view.getUint8(start) };
    case "payment batch": {
      const failedIndexes = receipt.events.flatMap(({ type, index }) => (type === "payment_failed" ? index : []));
      const legs = [];
      for (let index = 0, offset = 5; index < view.getUint8(start + 4); index++) {
        if (!failedIndexes.includes(index)) legs.push({ from: readId(0), to: readId(offset), amount: readAmount(offset + 4) });
        offset += 13 + view.getUint8(start + offset + 12);
      }
      return { kind, legs };
    }
    case "hold capture":
      return { kind, legs: [{ ...readLeg(0), amount: readAmount(LEG_BYTES) }] };
    case "mint":
      return { kind, legs: [{ to: readId(4), amount: readAmount(8) }] };
    case "burn":
      return { kind, legs: [{ from: readId(4), amount: readAmount(8) }] };
    case "market withdrawal":
      return { kind, market: readId(0), legs: [{ to: readId(4), amount: readAmount(8) }] };
    case "market deposit":
      return { kind, market: readId(0), legs: [{ from: readId(4), amount: readAmount(8) }] };
    case "order":
      return { kind, market: readId(0), legs: [] };
    default:
      return { kind, legs: [] };
  }
}
