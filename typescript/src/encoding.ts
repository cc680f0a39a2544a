import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { InputError } from "./errors.js";

/** Encodes an unsigned little-endian integer, and refuses one that `byteCount` bytes cannot hold. */
export function encodeInteger(name: string, value: number | bigint, byteCount: 1 | 4 | 8): Uint8Array {
  const maximum = 2n ** BigInt(8 * byteCount) - 1n;
  if (!(typeof value === "bigint" || Number.isSafeInteger(value)) || value < 0 || value > maximum) {
    throw new InputError(`${name} is ${value}, expected an integer from 0 to ${maximum}`);
  }
  const bytes = new Uint8Array(8);
  new DataView(bytes.buffer).setBigUint64(0, BigInt(value), true);
  return bytes.subarray(0, byteCount);
}

export function encodeList(name: string, items: Uint8Array[]): Uint8Array {
  return concatBytes(encodeInteger(`the length of ${name}`, items.length, 1), ...items);
}

/** The error omits `text`, which may be a secret. */
export function decodeHex(name: string, text: unknown, byteCount: number): Uint8Array {
  if (typeof text !== "string" || text.length !== 2 * byteCount || !/^[0-9a-f]*$/i.test(text)) {
    throw new InputError(`${name} is malformed, expected ${2 * byteCount} hexadecimal digits`);
  }
  return hexToBytes(text);
}
