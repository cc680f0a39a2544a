// The encodings are in section 3 of `docs/specification.md`.
import { ed25519 } from "@noble/curves/ed25519.js";
import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import { decodeHex, encodeInteger, encodeList } from "./encoding.js";
import { InputError } from "./errors.js";
import type { Signer } from "./keys.js";
import type { PositionInfo } from "./schema.js";

const ENVELOPE_BYTES = 34;
const AUTHORIZATION_BYTES = 96;
const MAX_REFERENCE_BYTES = 64;
export const TRANSFER_TAG = 1;
export const TRANSFER_BATCH_TAG = 32;
const RESERVATION_TAG = 45;
const ACCOUNT_RESOURCE = 1;
const ASSET_RESOURCE = 2;
const REGISTRY_RESOURCE = 5;
const SPONSORED_VERSIONS = [2, 4, 6];
const TRANSACTION_DOMAIN = utf8ToBytes("\x04mesa\x00");

/** A transaction that applies at most once, however often it is sent. It can be stored as JSON. */
export interface SignedTransaction {
  readonly chainId: string;
  readonly id: string;
  /** The signed bytes in base64. */
  readonly encoding: string;
}

export interface Instruction {
  encoding: Uint8Array;
  writtenAccounts: number[];
  writesRegistry?: boolean;
}

export interface Body {
  wallet: number;
  nonce: number;
  expirySlot: number;
  fee: bigint;
  feeAccount: number;
  sponsor?: number;
  /** Gives equal payments different ids. It is a declared read of an asset id, which every rules version accepts. */
  salt?: number;
  instruction: Instruction;
}

export interface TemporarySequence {
  number: bigint;
  deadlineMs: number;
}

export interface Identity {
  position: PositionInfo;
  ids: string[];
}

export interface TemporaryBody extends Omit<Body, "expirySlot" | "fee"> {
  deadlineMs: number;
  salt: number;
  sequence: TemporarySequence;
  identity?: Identity;
}

export function generateSalt(): number {
  // The highest bit keeps the salt above the ids of existing assets.
  return (new DataView(randomBytes(4).buffer).getUint32(0) | 0x8000_0000) >>> 0;
}

export function encodeReference(reference: string): Uint8Array {
  if (typeof reference !== "string" || !reference.isWellFormed()) {
    throw new InputError(`reference is ${JSON.stringify(reference)}, expected a well-formed Unicode string`);
  }
  const bytes = utf8ToBytes(reference);
  if (bytes.length > MAX_REFERENCE_BYTES) {
    throw new InputError(
      `reference has ${bytes.length} bytes in UTF-8, expected at most ${MAX_REFERENCE_BYTES}`,
    );
  }
  return concatBytes(Uint8Array.of(bytes.length), bytes);
}

export function encodeTransfer(from: number, to: number, amount: bigint, reference: string): Instruction {
  const encoding = concatBytes(
    Uint8Array.of(TRANSFER_TAG),
    encodeInteger("from", from, 4),
    encodeInteger("to", to, 4),
    encodeInteger("amount", amount, 8),
    encodeReference(reference),
  );
  return { encoding, writtenAccounts: [from, to] };
}

/** Grows the sender's payment log by up to `maxStep` pages. */
export function encodeReservation(
  account: number,
  pageCount: number,
  maxStep: number,
  maxDeposit: bigint,
): Instruction {
  const encoding = concatBytes(
    Uint8Array.of(RESERVATION_TAG),
    encodeInteger("account", account, 4),
    encodeInteger("pageCount", pageCount, 4),
    encodeInteger("maxStep", maxStep, 1),
    encodeInteger("maxDeposit", maxDeposit, 8),
  );
  return { encoding, writtenAccounts: [account], writesRegistry: true };
}

function encodeResources(kind: number, ids: number[]): Uint8Array[] {
  return [...new Set(ids)].map((id) => concatBytes(Uint8Array.of(kind), encodeInteger("resource", id, 4)));
}

export function encodeBody({ sponsor, salt, instruction, ...body }: Body, baseVersion = 1): Uint8Array {
  const declaredAccounts = instruction.writtenAccounts.filter((account) => account !== body.feeAccount);
  return concatBytes(
    Uint8Array.of(sponsor === undefined ? baseVersion : baseVersion + 1),
    encodeInteger("wallet", body.wallet, 4),
    encodeInteger("nonce", body.nonce, 8),
    encodeInteger("expirySlot", body.expirySlot, 8),
    encodeInteger("fee", body.fee, 8),
    encodeInteger("feeAccount", body.feeAccount, 4),
    encodeList("cosigners", sponsor === undefined ? [] : [encodeInteger("sponsor", sponsor, 4)]),
    encodeList("writes", [
      ...encodeResources(REGISTRY_RESOURCE, instruction.writesRegistry ? [0] : []),
      ...encodeResources(ACCOUNT_RESOURCE, declaredAccounts),
    ]),
    encodeList("reads", encodeResources(ASSET_RESOURCE, salt === undefined ? [] : [salt])),
    instruction.encoding,
  );
}

function encodeIdentity(identity?: Identity): Uint8Array {
  if (!identity) return Uint8Array.of(0);
  return concatBytes(
    Uint8Array.of(1),
    encodeInteger("index", identity.position.index, 8),
    decodeHex("chainValue", identity.position.chainValue, 20),
    encodeList("ids", identity.ids.map(hexToBytes)),
  );
}

/** Encodes a body of version 5 or 6, with the fee that it requires. */
export function encodeTemporaryBody(
  { deadlineMs, salt, sequence, identity, ...body }: TemporaryBody,
  minFee: bigint,
): Uint8Array {
  const extension = concatBytes(
    encodeInteger("salt", salt, 4),
    // No nonce is reserved, and the sequence is temporary.
    Uint8Array.of(0, 0, 1),
    encodeInteger("number", sequence.number, 8),
    encodeInteger("deadlineMs", sequence.deadlineMs, 8),
    encodeIdentity(identity),
    // There is no attachment.
    Uint8Array.of(0),
  );
  const encodeWithFee = (fee: bigint) =>
    concatBytes(encodeBody({ ...body, expirySlot: deadlineMs, fee }, 5), extension);
  const length = encodeWithFee(0n).length + AUTHORIZATION_BYTES * (body.sponsor === undefined ? 1 : 2);
  const { encoding } = body.instruction;
  const surcharge =
    encoding[0] === RESERVATION_TAG ? (encoding[9] ?? 0) >> 2 : (identity?.ids.length ?? 0) >> 3;
  return encodeWithFee(minFee * BigInt(1 + (length >> 10) + surcharge + Number(body.nonce === 0)));
}

/** Decodes the start of a body or a transaction in base64, whose layout is the same in every version. */
export function decodeEnvelope(encoding: string) {
  try {
    const bytes = Uint8Array.from(base64.decode(encoding));
    const view = new DataView(bytes.buffer);
    return {
      bytes,
      wallet: view.getUint32(1, true),
      fee: view.getBigUint64(21, true),
      cosignerCount: view.getUint8(ENVELOPE_BYTES - 1),
      sponsor: SPONSORED_VERSIONS.includes(view.getUint8(0))
        ? view.getUint32(ENVELOPE_BYTES, true)
        : undefined,
    };
  } catch (cause) {
    throw new InputError("the transaction is malformed, expected its bytes in base64", { cause });
  }
}

export function computeId(chainId: string, body: Uint8Array): string {
  return bytesToHex(blake3(body, { key: decodeHex("chainId", chainId, 32) }));
}

/** Returns the sender of a stored transaction, after checking its chain and its id. */
export function checkTransaction(chainId: string, transaction: SignedTransaction): number {
  if (transaction.chainId !== chainId) {
    throw new InputError(`the transaction's chainId is ${transaction.chainId}, expected ${chainId}`);
  }
  const { bytes, wallet, cosignerCount } = decodeEnvelope(transaction.encoding);
  const id = computeId(chainId, bytes.subarray(0, -AUTHORIZATION_BYTES * (1 + cosignerCount)));
  if (transaction.id !== id)
    throw new InputError(`the transaction's id is ${transaction.id}, expected ${id}`);
  return wallet;
}

/** A public key and its signature of a transaction id, in hexadecimal. */
export type Authorization = [publicKey: string, signature: string];

function buildSignedMessage(id: string): Uint8Array {
  return concatBytes(TRANSACTION_DOMAIN, hexToBytes(id));
}

export async function authorizeTransaction(key: Signer, id: string): Promise<Authorization> {
  return [key.publicKey, bytesToHex(await key.signMessage(buildSignedMessage(id)))];
}

export function verifyAuthorization([publicKey, signature]: Authorization, id: string): boolean {
  return ed25519.verify(
    decodeHex("signature", signature, 64),
    buildSignedMessage(id),
    decodeHex("key", publicKey, 32),
  );
}

/** `authorizations` has the sender's first. */
export function buildTransaction(
  chainId: string,
  body: Uint8Array,
  authorizations: Authorization[],
): SignedTransaction {
  const encoding = base64.encode(concatBytes(body, ...authorizations.flat().map(hexToBytes)));
  return Object.freeze({ chainId, id: computeId(chainId, body), encoding });
}
