// The format is in `docs/addresses.md`.
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { bech32 } from "@scure/base";
import { decodeHex, encodeInteger } from "./encoding.js";
import { InputError } from "./errors.js";
import type { InheritedWallets } from "./schema.js";

const PREFIX = "mesa";
const TEXT_LENGTH = 27;
const FORMAT_VERSION = 0;

/** The wallets of an ended chain, whose addresses stay valid on its successor. */
export function encodeAddress(chainId: string, wallet: number): string {
  const payload = concatBytes(
    Uint8Array.of(FORMAT_VERSION),
    decodeHex("chainId", chainId, 32).subarray(0, 5),
    encodeInteger("wallet", wallet, 4).reverse(),
  );
  return bech32.encode(PREFIX, bech32.toWords(payload));
}

/** Returns the wallet id in an address of the chain. It refuses a bare wallet id, which has no checksum. */
export function parseAddress(chainId: string, text: string, inherited: InheritedWallets[] = []): number {
  const address = typeof text === "string" ? text.trim().toLowerCase() : "";
  if (!address.startsWith(`${PREFIX}1`)) {
    throw new InputError(
      `address is ${JSON.stringify(text)}, expected an address that starts with ${PREFIX}1`,
    );
  }
  // Bech32 alone can miss an inserted or deleted character.
  if (address.length !== TEXT_LENGTH) {
    throw new InputError(`address ${address} has ${address.length} characters, expected ${TEXT_LENGTH}`);
  }
  const decoded = bech32.decodeUnsafe(address);
  if (!decoded || decoded.prefix !== PREFIX) {
    throw new InputError(`address ${address} is mistyped: its checksum does not match`);
  }
  const payload = Uint8Array.from(bech32.fromWords(decoded.words));
  const view = new DataView(payload.buffer);
  if (view.getUint8(0) !== FORMAT_VERSION) {
    throw new InputError(`address ${address} has version ${view.getUint8(0)}, expected ${FORMAT_VERSION}`);
  }
  const chainPrefix = bytesToHex(payload.subarray(1, 6));
  const wallet = view.getUint32(6);
  const isInherited = inherited.some(
    (chain) => chain.chain_prefix === chainPrefix && wallet < chain.wallet_count,
  );
  if (!isInherited && !chainId.toLowerCase().startsWith(chainPrefix)) {
    throw new InputError(
      `address ${address} belongs to another chain, whose id starts with ${chainPrefix}, expected chain ${chainId}`,
    );
  }
  return wallet;
}
