// Payment ids on private gateways. `python/tests/test_payment_workers.py` has several processes.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { derivePaymentKey, encodeAddress, SigningKey, sponsorDraft, Wallet } from "mesa-client";
import type { Draft, Payment, PaymentIdOptions, PaymentKey } from "mesa-client";
import { LogScan } from "../src/payments/positions.js";
import type { PaymentRecords } from "../src/schema.js";
import {
  EUR,
  getAccount,
  getBalance,
  INITIAL_BALANCE,
  PROGRAM,
  runProgram,
  startCluster,
  USD,
} from "./cluster.js";
import { startProxy } from "./proxy.js";

const SMALL_LOG = { maxLogRecords: 32 };

async function startPayer(context: TestContext, ...tuning: string[]) {
  const cluster = await startCluster(context, ...tuning);
  const payment: Payment = { to: cluster.addresses.bob, asset: EUR, amount: 1n };
  const bob = await cluster.openWallet("bob");
  /** Returns alice's wallet without the caches of earlier payments. */
  async function startWorker(options: PaymentIdOptions = {}, urls?: string[]) {
    const wallet = await cluster.openWallet("alice", urls);
    wallet.paymentIdOptions = options;
    return wallet;
  }
  const listPayments = (count: number, prefix: string) =>
    Array.from({ length: count }, (_, index) => [`${prefix}-${index}`, payment] as const);
  const readPaidAmount = async () => Number(((await getBalance(bob, EUR)) ?? 0n) - INITIAL_BALANCE);
  return { cluster, payment, startWorker, listPayments, readPaidAmount };
}

test("an id has one outcome, also for the commands", async (context) => {
  const { cluster, payment, startWorker, readPaidAmount } = await startPayer(context);
  const alice = await startWorker();
  assert.equal(await alice.getPaymentStatus("a"), null);
  const first = await alice.submitPayment("a", payment);
  assert.deepEqual([first.isApplied, first.isRepeated, first.logIndex], [true, false, 0]);
  assert.deepEqual(await alice.submitPayment("a", payment), {
    ...first,
    isRepeated: true,
    transactionId: null,
  });
  assert.deepEqual(await alice.getPaymentStatus("a"), { ...first, isRepeated: true });
  await assert.rejects(alice.submitPayment("a", { ...payment, amount: 2n }), {
    name: "PaymentConflictError",
  });
  assert.deepEqual(
    (await alice.cancelPayments(["a", "b"])).map(({ code }) => code),
    ["applied", "payment_cancelled"],
  );
  assert.equal((await alice.retryPayments([["b", payment]]))[0]?.code, "payment_cancelled");

  const excessive = { ...payment, amount: INITIAL_BALANCE };
  assert.equal((await alice.submitPayment("c", excessive)).code, "insufficient_funds");
  assert.ok((await alice.submitPayment("c", excessive)).isRepeated);
  assert.ok((await alice.retryPayments([["c", payment]]))[0]?.isApplied);

  await cluster.runCommand(
    ..."transfer --key alice --to bob --asset EUR --amount 0.01 --payment-id d".split(" "),
  );
  assert.ok((await alice.submitPayment("d", payment)).isRepeated);
  for (const key of ["", undefined, null, 7, { id: "12" }, derivePaymentKey("e", Date.now() + 3_600_000)])
    await assert.rejects(alice.submitPayment(key as PaymentKey, payment), { name: "InputError" });
  assert.equal(await readPaidAmount(), 3);
});

test("concurrent calls share full sponsored batches, and grow the log", async (context) => {
  const { cluster, payment, startWorker, listPayments, readPaidAmount } = await startPayer(context);
  const [carol, carolKey] = [await cluster.openWallet("carol"), await cluster.readKey("carol")];
  const signDraft = (draft: Draft) => sponsorDraft(carol.client, carolKey, draft, 100n);
  const alice = await startWorker({ sponsor: { address: carol.address, signDraft } });
  const payments = listPayments(5000, "INV").map(
    ([name], index) => [name, { ...payment, reference: "x".repeat(index % 65) }] as const,
  );
  const outcomes = await Promise.all(payments.map((item) => alice.submitPayment(...item)));
  assert.equal(new Set(outcomes.map(({ logIndex }) => logIndex)).size, 5000);
  assert.ok(new Set(outcomes.map(({ transactionId }) => transactionId)).size < 100);
  assert.ok(
    (await alice.submitPayments(payments)).every(({ isApplied, isRepeated }) => isApplied && isRepeated),
  );
  const cancellations = await alice.cancelPayments(listPayments(300, "other").map(([name]) => name));
  assert.ok(cancellations.every(({ code }) => code === "payment_cancelled"));
  assert.equal(await readPaidAmount(), 5000);
});

test("a wallet without funds for a deposit pays ids that a command sponsors", async (context) => {
  const { cluster, payment, startWorker, readPaidAmount } = await startPayer(context);
  const key = SigningKey.generate();
  await writeFile(join(cluster.directory, "dave.json"), key.encodeKeyFile(), { mode: 0o600 });
  await cluster.runCommand("wallet", "open", "--key", "carol", "--new-key", "dave.json");
  const dave = await Wallet.open(await cluster.connect(), key, encodeAddress(cluster.chainId, 4));
  await cluster.runCommand("wallet", "open-account", "EUR", "--key", "carol", "--owner", "dave.json");
  await (await startWorker()).submitPayment("funds", { ...payment, to: dave.address, amount: 9n });
  await assert.rejects(dave.submitPayment("a", payment), /fee_unaffordable/);
  async function signDraft(draft: Draft) {
    const path = join(cluster.directory, "draft.json");
    await writeFile(path, JSON.stringify(draft));
    await cluster.runCommand("draft", "sponsor", path, "--key", "carol");
    return JSON.parse(await readFile(path, "utf8")) as Draft;
  }
  dave.paymentIdOptions = { sponsor: { address: cluster.addresses.carol, signDraft } };
  for (const name of ["a", "b", "a"]) assert.ok((await dave.submitPayment(name, payment)).isApplied);
  assert.equal(await readPaidAmount(), 2);
});

test("an evicted id keeps its outcome", async (context) => {
  const { payment, startWorker, listPayments, readPaidAmount } = await startPayer(context);
  const alice = await startWorker(SMALL_LOG);
  await alice.submitPayments(listPayments(20, "earlier"));
  const generated = JSON.parse(JSON.stringify(await alice.generatePaymentKey())) as PaymentKey;
  const keys = ["named", generated, derivePaymentKey("timed", Date.now())];
  await alice.submitPayments(keys.map((key) => [key, payment]));
  await alice.cancelPayment("cancelled");
  await alice.submitPayments(listPayments(60, "filler"));
  for (const trustsIdIndex of [false, true]) {
    const wallet = await startWorker({ ...SMALL_LOG, trustsIdIndex });
    const newKeys = [
      `new-${String(trustsIdIndex)}`,
      derivePaymentKey(`timed-${String(trustsIdIndex)}`, Date.now()),
    ];
    const outcomes = await wallet.submitPayments(
      [...keys, "cancelled", ...newKeys].map((key) => [key, payment]),
    );
    assert.deepEqual(
      outcomes.map(({ isApplied, isRepeated }) => `${Number(isApplied)}${Number(isRepeated)}`),
      ["11", "11", "11", "01", "10", "10"],
    );
    assert.ok((await wallet.cancelPayment("named")).isApplied);
    assert.deepEqual(
      (await wallet.getPaymentStatuses(["named", "absent"])).map((item) => item?.code),
      ["applied", undefined],
    );
    await assert.rejects(wallet.submitPayment("named", { ...payment, amount: 2n }), {
      name: "PaymentConflictError",
    });
  }
  assert.equal(await readPaidAmount(), 20 + 3 + 60 + 4);
});

test("forged records and false outcomes pay no id again", async (context) => {
  const { cluster, payment, startWorker, listPayments, readPaidAmount } = await startPayer(context);
  await (await startWorker(SMALL_LOG)).submitPayments(listPayments(60, "filler"));
  const [proxy, forgedScan] = [await startProxy(context, cluster.urls[0]), new LogScan()];
  proxy.filterReply = (reply, method) => {
    if (method !== "getPaymentRecords") return true;
    const page = reply.result?.value as PaymentRecords;
    const records = Buffer.from(page.records, "base64").map((byte, index) => (index % 64 ? byte : byte ^ 1));
    forgedScan.appendRecords(records);
    Object.assign(page, { records: Buffer.from(records).toString("base64"), chainValue: null });
    page.log.end.chainValue = forgedScan.end.chainValue;
    return true;
  };
  const alice = await startWorker(SMALL_LOG, [proxy.url, cluster.urls[1]]);
  const outcome = await alice.submitPayment("filler-0", payment);
  assert.deepEqual([outcome.code, outcome.isRepeated, outcome.logIndex], ["applied", true, 0]);
  const { records } = await alice.client.getHistory((await getAccount(alice, USD)).id);
  assert.equal(records[0]?.code, "invalid_position");

  proxy.filterReply = (reply, method) => {
    if (method === "submitAndWait" && reply.result) reply.result.value = [{ status: "expired" }];
    return true;
  };
  assert.ok(
    (await (await startWorker(SMALL_LOG, [proxy.url, cluster.urls[1]])).submitPayment("new", payment))
      .isApplied,
  );
  assert.equal(await readPaidAmount(), 61);
});

test("a wallet of an earlier rules version waits for its migration", async (context) => {
  const { cluster, payment, startWorker, readPaidAmount } = await startPayer(
    context,
    "--chain=rules_version=6",
  );
  const [alice, bob, carol] = [
    await startWorker(),
    await cluster.openWallet("bob"),
    await cluster.openWallet("carol"),
  ];
  await assert.rejects(alice.submitPayment("a", payment), /approve-rules 7/);
  assert.equal((await alice.sendPayment(payment)).status, "applied");
  const config = join(cluster.directory, "mesa-data/validator-0/config.toml");
  await runProgram(PROGRAM, ["admin", "--config", config, "approve-rules", "7"]);
  while (!(await alice.generatePaymentKey().catch(() => undefined))) await setTimeout(50);
  await assert.rejects(alice.submitPayment("a", payment), { name: "MigrationRequiredError" });
  await assert.rejects(alice.cancelPayment("a"), /mesa migrate --finish/);
  // A log without pages evicts this record, which does not show a migration.
  alice.paymentIdOptions = { maxLogRecords: 0 };
  assert.ok((await alice.submitPayment(await alice.generatePaymentKey(), payment)).isApplied);
  await assert.rejects(alice.submitPayment("a", payment), { name: "MigrationRequiredError" });
  await assert.rejects(alice.getPaymentStatus("a"), { name: "MigrationRequiredError" });
  // Release 0.5.0 may use a wallet nonce after the activation, too.
  await carol.sendPayment(payment);
  await assert.rejects(carol.cancelPayment("a"), { name: "MigrationRequiredError" });
  assert.equal((await bob.cancelPayment("a")).code, "payment_cancelled");
  await cluster.runCommand("migrate", "--key", "alice", "--finish");
  assert.ok((await alice.submitPayment("a", payment)).isApplied);
  assert.equal(await readPaidAmount(), 4);
});
