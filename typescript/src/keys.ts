import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64urlnopad } from "@scure/base";
import { decodeHex } from "./encoding.js";
import { InputError } from "./errors.js";

const KEY_FILE_VERSION = 1;

/** An Ed25519 key, which may be held elsewhere, such as a non-extractable WebCrypto key. */
export interface Signer {
  /** In lowercase hexadecimal. */
  readonly publicKey: string;
  /** The id of the wallet that the key controls, if known. */
  readonly wallet?: number;
  signMessage(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** A key whose seed is in memory. */
export class SigningKey implements Signer {
  readonly publicKey: string;
  readonly #seed: Uint8Array;

  constructor(
    seed: Uint8Array,
    readonly wallet?: number,
  ) {
    if (seed.length !== 32) throw new InputError(`seed has ${seed.length} bytes, expected 32`);
    this.#seed = Uint8Array.from(seed);
    this.publicKey = bytesToHex(ed25519.getPublicKey(seed));
  }

  static generate(): SigningKey {
    return new SigningKey(ed25519.utils.randomSecretKey());
  }

  /** Decodes the content of a file that `mesa keygen` wrote. */
  static decodeKeyFile(text: string): SigningKey {
    let file: { version?: number; seed?: string; public_key?: string; wallet?: number | null } | null;
    try {
      file = JSON.parse(text) as typeof file;
    } catch {
      // The parser's message would quote the seed.
      throw new InputError("the key file is not JSON");
    }
    if (file?.version !== KEY_FILE_VERSION) {
      throw new InputError(`the key file has version ${String(file?.version)}, expected ${KEY_FILE_VERSION}`);
    }
    const key = new SigningKey(decodeHex("seed", file.seed, 32), file.wallet ?? undefined);
    if (key.publicKey !== file.public_key) {
      throw new InputError(
        `the key file has public_key ${String(file.public_key)}, expected ${key.publicKey}`,
      );
    }
    return key;
  }

  /** Returns a key file's content, which includes the secret seed. */
  encodeKeyFile(): string {
    const seed = bytesToHex(this.#seed);
    return JSON.stringify({
      version: KEY_FILE_VERSION,
      public_key: this.publicKey,
      seed,
      wallet: this.wallet ?? null,
    });
  }

  signMessage(message: Uint8Array): Uint8Array {
    return ed25519.sign(message, this.#seed);
  }
}

/** Returns whether `publicKey` has signed `token`. */
function verifyToken(publicKey: string, token: string): boolean {
  const index = token.lastIndexOf(".");
  const signature = base64urlnopad.decode(token.slice(index + 1));
  return (
    signature.length === 64 &&
    ed25519.verify(signature, utf8ToBytes(token.slice(0, index)), decodeHex("publicKey", publicKey, 32))
  );
}

export interface TokenClaims {
  aud: string;
  exp: number;
  /** The name or IP address that the client has dialed, so that this gateway cannot use the token on another. */
  host: string;
}

/** Returns the JSON Web Token of `docs/access.md`. */
async function signToken(key: Signer, wallet: number, claims: TokenClaims): Promise<string> {
  const message = [{ alg: "EdDSA" }, { iss: key.publicKey, wallet, ...claims }]
    .map((part) => base64urlnopad.encode(utf8ToBytes(JSON.stringify(part))))
    .join(".");
  return `${message}.${base64urlnopad.encode(await key.signMessage(utf8ToBytes(message)))}`;
}

/** Like `signToken`, but fails unless the signature is valid for `key.publicKey`. */
export async function signVerifiedToken(key: Signer, wallet: number, claims: TokenClaims): Promise<string> {
  const token = await signToken(key, wallet, claims);
  if (!verifyToken(key.publicKey, token))
    throw new InputError(`signMessage returned no valid signature of key ${key.publicKey}`);
  return token;
}
