import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { encodeAddress, formatAmount, parseAddress, parseAmount, SigningKey } from "../src/index.js";
import { CANCELLATION, groupAttempts, type Group } from "../src/payments/attempts.js";
import { derivePaymentKey, hashId } from "../src/payments/keys.js";
import { LogScan } from "../src/payments/positions.js";
import {
  authorizeTransaction,
  buildTransaction,
  checkTransaction,
  encodeBody,
  encodeTemporaryBody,
  encodeTransfer,
  type Instruction,
} from "../src/transactions.js";

interface Vector {
  body: string;
  id: string;
  transaction: string;
  wallet: number;
  nonce: number;
  expiry_slot: number;
  fee: string;
  fee_account: number;
  cosigners: number[];
  instruction: { name: string; from: number; to: number; amount: string; reference: string };
}

function readVectors(name: string): unknown {
  return JSON.parse(readFileSync(new URL(`../../docs/${name}.json`, import.meta.url), "utf8"));
}

const {
  chain_id: chainId,
  keys,
  vectors,
} = readVectors("test-vectors") as {
  chain_id: string;
  keys: { seed: string; public_key: string; wallet: number }[];
  vectors: Vector[];
};
const addressVectors = readVectors("address-vectors") as Record<
  "addresses" | "accepted" | "refused",
  { chain_id: string; text: string; wallet: number; error: string }[]
>;

function getKey(wallet: number): SigningKey {
  return SigningKey.decodeKeyFile(
    JSON.stringify({ version: 1, ...keys.find((key) => key.wallet === wallet) }),
  );
}

test("every vector's id and signatures are reproduced from its body", async () => {
  assert.ok(vectors.length >= 37);
  for (const { body, id, transaction: encoding, wallet, cosigners } of vectors) {
    const signatures = await Promise.all(
      [wallet, ...cosigners].map((signer) => authorizeTransaction(getKey(signer), id)),
    );
    assert.deepEqual(buildTransaction(chainId, hexToBytes(body), signatures), { chainId, id, encoding });
    assert.equal(checkTransaction(chainId, { chainId, id, encoding }), wallet);
  }
});

test("the transfer vector's body is reproduced from its fields", () => {
  const vector = vectors.find((vector) => vector.instruction.name === "transfer");
  assert.ok(vector);
  const { from, to, amount, reference } = vector.instruction;
  const body = encodeBody({
    wallet: vector.wallet,
    nonce: vector.nonce,
    expirySlot: vector.expiry_slot,
    fee: BigInt(vector.fee),
    feeAccount: vector.fee_account,
    instruction: encodeTransfer(from, to, BigInt(amount), reference),
  });
  assert.equal(bytesToHex(body), vector.body);
});

test("addresses match the vectors, except that a bare wallet id is refused", () => {
  const { addresses, accepted, refused } = addressVectors;
  for (const { chain_id, wallet, text } of addresses) assert.equal(encodeAddress(chain_id, wallet), text);
  for (const { chain_id, wallet, text } of [...addresses, ...accepted]) {
    if (Number(text) === wallet) assert.throws(() => parseAddress(chain_id, text), /expected an address/);
    else assert.equal(parseAddress(chain_id, text), wallet);
  }
  for (const { chain_id, text, error } of refused) {
    const message = new RegExp(error.replace("a wallet id", "an address"));
    assert.throws(() => parseAddress(chain_id, text), { name: "InputError", message });
  }
});

test("a successor accepts only the addresses that it inherited", () => {
  const inherited = [{ chain_prefix: chainId.slice(0, 10), wallet_count: 5 }];
  assert.equal(parseAddress("ab".repeat(32), encodeAddress(chainId, 4), inherited), 4);
  assert.throws(() => parseAddress("ab".repeat(32), encodeAddress(chainId, 5), inherited), /another chain/);
});

test("amounts are converted exactly or refused", () => {
  const accepted = {
    "12.50": 1250n,
    " 12.5 ": 1250n,
    "12": 1200n,
    "12.": 1200n,
    ".05": 5n,
    "1.2300": 123n,
    "100.00": 10_000n,
    "0.250": 25n,
    "1000.250": 100_025n,
  };
  for (const [text, amount] of Object.entries(accepted)) assert.equal(parseAmount(text, 2), amount);
  assert.equal(parseAmount("184467440737095516.15", 2), 2n ** 64n - 1n);
  assert.equal(parseAmount(".0", 0), 0n);
  assert.throws(() => parseAmount("184467440737095516.16", 2), /expected at most 184467440737095516.15/);
  assert.throws(() => parseAmount("1.005", 2), /has 3 decimal places, expected at most 2/);
  assert.throws(() => parseAmount("1.250", 2), /1.250 is ambiguous.* write 1.2500 or 1250$/);
  assert.throws(() => parseAmount("25.000", 0), /25.000 is ambiguous/);
  for (const decimals of [undefined, null, "2", -1, 1.5, 256] as number[]) {
    assert.throws(() => parseAmount("12.50", decimals), { name: "InputError", message: /^decimals is/ });
    assert.throws(() => formatAmount(1250n, decimals), { name: "InputError", message: /^decimals is/ });
  }
  assert.throws(() => formatAmount(12.5 as never, 2), /amount has type number/);
  assert.throws(() => parseAmount("1".repeat(1e6), 2), /has 1000000 characters/);
  for (const text of ["", ".", "-1", "1,000", "12,50", "1 000", "1e3", "0x10", "1.2.3", "NaN"]) {
    assert.throws(() => parseAmount(text, 2), { name: "InputError", message: /expected digits/ });
  }
  assert.deepEqual(
    [formatAmount(5n, 2), formatAmount(-1250n, 2), formatAmount(7n, 0)],
    ["0.05", "-12.50", "7"],
  );
});

test("a key file is checked, and only encodeKeyFile discloses the seed", () => {
  const key = SigningKey.generate();
  const text = key.encodeKeyFile();
  assert.equal(SigningKey.decodeKeyFile(text).publicKey, key.publicKey);
  assert.deepEqual(JSON.parse(JSON.stringify(key)), { publicKey: key.publicKey });
  assert.throws(() => SigningKey.decodeKeyFile(text.slice(1)), { message: "the key file is not JSON" });
  assert.throws(() => SigningKey.decodeKeyFile("null"), /has version undefined, expected 1/);
  assert.throws(
    () => SigningKey.decodeKeyFile(text.replace(key.publicKey, "00".repeat(32))),
    /has public_key 0000/,
  );
});

test("the vectors of payment ids are reproduced", () => {
  const document = readVectors("test-vectors") as {
    version_5_vectors: { body: string; deadline_ms: number; payment_ids: string[]; terms_hashes: string[] }[];
    payment_log_step: { chain_value: string; record: string; next_chain_value: string };
  };
  const { version_5_vectors: vectors, payment_log_step: step } = document;
  const [position, transfer] = [
    { index: 9, chainValue: step.chain_value },
    encodeTransfer(4, 7, 1250n, "Café 42"),
  ];
  const ids = ["01".repeat(20), "02".repeat(20)];
  const listAttempts = (...instructions: Instruction[]) =>
    instructions.map((instruction, index) => ({ id: ids[index] as string, position, instruction }));
  for (const [nonce, attempts] of [
    [0, listAttempts(transfer)],
    [1, listAttempts(transfer, encodeTransfer(4, 9, 2n ** 64n - 1n, ""))],
    [12, listAttempts(CANCELLATION, CANCELLATION)],
  ] as const) {
    const { body, deadline_ms: deadlineMs } = vectors[nonce] as (typeof vectors)[0];
    const [{ instruction, identity }] = groupAttempts(attempts, true) as [Group];
    const sequence = { number: 12345n, deadlineMs };
    const fields = { wallet: 1, nonce, deadlineMs, feeAccount: 3, salt: 0, sequence, instruction, identity };
    assert.equal(bytesToHex(encodeTemporaryBody(fields, 1n)), body);
  }
  assert.deepEqual([hashId("mesa-terms", transfer.encoding)], vectors[0]?.terms_hashes);
  assert.equal(derivePaymentKey("INV-1001").id, "e68ee9047b5c78e9fd5a1e83db8b1edb306020d4");
  const scan = new LogScan(position);
  scan.appendRecords(hexToBytes(step.record));
  assert.deepEqual(scan.end, { index: 10, chainValue: step.next_chain_value });
  assert.equal(scan.findOutcome(ids[0] as string, true)?.height, 77);
});
