// The encodings are in section 3 of `docs/specification.md`.
import { base64 } from "@scure/base";
import { TRANSFER_BATCH_TAG, TRANSFER_TAG } from "./transactions.js";

const LISTS_OFFSET = 33;
/** The length of a cosigner, of a written resource and of a read resource. */
const LIST_ITEM_BYTES = [4, 5, 5];
const ATOMIC_BATCH_TAG = 33;
const FIXED_FIELD_BYTES: Partial<Record<number, number>> = {
  9: 16,
  10: 16,
  12: 12,
  14: 12,
  27: 20,
  28: 39,
  39: 39,
  40: 12,
};
/** The offset of the count that ends an instruction's fixed fields, and the length of a counted item. */
const COUNTED_FIELD_BYTES: Partial<Record<number, [number, number]>> = {
  1: [16, 1],
  11: [31, 8],
  13: [4, 25],
};

/**
 * Returns the reference of each payment or instruction of a batch in base64, up to the first instruction of a
 * later rules version. Any other transaction has none.
 */
export function listBatchReferences(transaction: string): string[] {
  const bytes = base64.decode(transaction);
  const readByte = (index: number) => bytes[index] ?? 0;
  const readReference = (index: number) =>
    new TextDecoder("utf-8", { ignoreBOM: true }).decode(
      bytes.subarray(index + 1, index + 1 + readByte(index)),
    );
  let offset = LIST_ITEM_BYTES.reduce((start, length) => start + 1 + length * readByte(start), LISTS_OFFSET);
  const batchTag = readByte(offset);
  if (batchTag !== TRANSFER_BATCH_TAG && batchTag !== ATOMIC_BATCH_TAG) return [];
  offset += batchTag === TRANSFER_BATCH_TAG ? 5 : 1;
  const references: string[] = [];
  for (let count = readByte(offset++); count > 0; count--) {
    if (batchTag === TRANSFER_BATCH_TAG) {
      references.push(readReference(offset + 12));
      offset += 13 + readByte(offset + 12);
      continue;
    }
    const tag = readByte(offset++);
    const counted = COUNTED_FIELD_BYTES[tag];
    const length = counted
      ? counted[0] + 1 + counted[1] * readByte(offset + counted[0])
      : FIXED_FIELD_BYTES[tag];
    if (length === undefined) break;
    references.push(tag === TRANSFER_TAG ? readReference(offset + 16) : "");
    offset += length;
  }
  return references;
}
