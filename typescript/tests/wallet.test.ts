import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { Client, encodeAddress, SigningKey, sponsorDraft, Wallet } from "mesa-client";
import type { ClientOptions, Draft, Payment } from "mesa-client";
import {
  EUR,
  getAccount,
  getBalance,
  INITIAL_BALANCE,
  REPOSITORY,
  runProgram,
  startCluster,
  USD,
} from "./cluster.js";

test("the manual's example pays once", async (context) => {
  const cluster = await startCluster(context);
  const example = /```js\n(.*?)```/s.exec(
    await readFile(join(REPOSITORY, "docs/typescript.md"), "utf8"),
  )?.[1];
  assert.ok(example);
  const source = example.replace('"mesa-client"', JSON.stringify(import.meta.resolve("mesa-client")));
  await writeFile(join(cluster.directory, "pay.mjs"), source);
  const words = ["pay.mjs", cluster.chainId, cluster.addresses.bob, ...cluster.urls];
  for (let runCount = 0; runCount < 2; runCount++) {
    const { stdout } = await runProgram(process.execPath, words, { cwd: cluster.directory });
    assert.equal(stdout, "applied\nINV-1001\n");
  }
  assert.equal(await getBalance(await cluster.openWallet("bob"), USD), INITIAL_BALANCE + 1250n);
});

test("equal concurrent payments each apply once, and the history lists them", async (context) => {
  const cluster = await startCluster(context);
  const alice = await cluster.openWallet("alice");
  const payment = { to: cluster.addresses.bob, asset: EUR, amount: 5n, reference: "Café" };
  const payments = Array.from({ length: 20 }, (_, index) =>
    index === 3 ? { ...payment, amount: 2n ** 64n - 1n } : payment,
  );
  const outcomes = await Promise.all(payments.map((payment) => alice.sendPayment(payment)));
  assert.deepEqual(
    outcomes.map((outcome) => "record" in outcome && [outcome.status, outcome.record.code]),
    payments.map((item) => (item === payment ? ["applied", "applied"] : ["failed", "insufficient_funds"])),
  );
  const account = await getAccount(alice, EUR);
  assert.equal(account.balance, INITIAL_BALANCE - 19n * 5n);

  const first = await alice.client.getHistory(account.id, { limit: 10 });
  const second = await alice.client.getHistory(account.id, { cursor: first.nextCursor ?? "" });
  assert.deepEqual([first.records.length, second.nextCursor], [10, null]);
  const records = outcomes.flatMap((outcome) => (outcome.status === "applied" ? outcome.record : []));
  assert.deepEqual([...first.records, ...second.records], records.toReversed());

  const payee = (await alice.client.getWallet(alice.client.parseAddress(payment.to))).accounts[EUR];
  assert.equal(payee?.balance, null);
  assert.equal(first.records[0]?.reference, "Café");
  assert.deepEqual(first.records[0].events.slice(1), [
    { type: "debit", account: account.id, amount: 5n, balance: account.balance, reference: "Café" },
    { type: "credit", account: payee.id, amount: 5n, balance: null, reference: "Café" },
  ]);
  await assert.rejects(alice.client.getHistory(payee.id), { code: "forbidden", isRetryable: false });
});

test("two clients of one wallet pay exactly what they report", async (context) => {
  const cluster = await startCluster(context);
  const wallets = await Promise.all(cluster.urls.map((url) => cluster.openWallet("alice", [url])));
  const payment = { to: cluster.addresses.bob, asset: EUR, amount: 1n };
  // Both sign before either sends, so both have one nonce.
  const signings: (() => void)[] = [];
  const onSigned = () =>
    new Promise<void>((resolve) => {
      if (signings.push(resolve) === wallets.length) for (const release of signings) release();
    });
  const outcomes = await Promise.all(wallets.map((wallet) => wallet.sendPayment(payment, { onSigned })));
  assert.deepEqual(outcomes.map(({ status }) => status).sort(), ["applied", "superseded"]);
  assert.equal(await getBalance(await cluster.openWallet("bob"), EUR), INITIAL_BALANCE + 1n);
});

test("an amount above 2^53 is paid and read exactly", async (context) => {
  const cluster = await startCluster(context);
  await cluster.runCommand(
    "asset",
    "mint",
    "--key",
    "operator",
    "--to",
    "alice",
    "--asset",
    "EUR",
    "--amount",
    "100000000000000000",
  );
  const [alice, bob] = await Promise.all([cluster.openWallet("alice"), cluster.openWallet("bob")]);
  const amount = 2n ** 63n + 1n;
  assert.equal((await alice.sendPayment({ to: bob.address, asset: EUR, amount })).status, "applied");
  assert.equal(await getBalance(bob, EUR), INITIAL_BALANCE + amount);
});

test("a sponsor pays the fee of a new wallet, and signs nothing more", async (context) => {
  const cluster = await startCluster(context);
  const key = SigningKey.generate();
  await writeFile(join(cluster.directory, "dave.json"), key.encodeKeyFile(), { mode: 0o600 });
  await cluster.runCommand("wallet", "open", "--key", "carol", "--new-key", "dave.json");
  await cluster.runCommand("wallet", "open-account", "EUR", "--key", "carol", "--owner", "dave.json");
  const dave = await Wallet.open(await cluster.connect(), key, encodeAddress(cluster.chainId, 4));
  const [carol, carolKey] = await Promise.all([cluster.openWallet("carol"), cluster.readKey("carol")]);
  await carol.sendPayment({ to: dave.address, asset: EUR, amount: 100n });
  const feeBalance = await getBalance(carol, USD);

  const payment = { to: cluster.addresses.bob, asset: EUR, amount: 10n };
  const unsponsored = await dave.sendPayment(payment);
  assert.equal(unsponsored.status === "refused" && unsponsored.error.code, "fee_unaffordable");

  const sendSponsored = (wallet: Wallet, signDraft: (draft: Draft) => Promise<Draft>) =>
    wallet.sendPayment(payment, { sponsor: { address: carol.address, signDraft } });
  const signInLibrary = (draft: Draft) => sponsorDraft(carol.client, carolKey, draft, 1n);
  async function signWithCommand(draft: Draft): Promise<Draft> {
    const path = join(cluster.directory, "draft.json");
    await writeFile(path, JSON.stringify(draft));
    await cluster.runCommand("draft", "sponsor", path, "--key", "carol");
    return JSON.parse(await readFile(path, "utf8")) as Draft;
  }
  const alterByte = (index: number, value: number) => (draft: Draft) =>
    signInLibrary({
      ...draft,
      body: Buffer.from(draft.body, "base64")
        .fill(value, index, index + 1)
        .toString("base64"),
    });
  const [versionIndex, feeIndex, nonceIndex] = [0, 21, 5];
  await assert.rejects(sendSponsored(dave, alterByte(versionIndex, 1)), /has sponsor undefined/);
  await assert.rejects(sendSponsored(dave, alterByte(feeIndex, 2)), /fee is 2, expected at most 1/);
  await assert.rejects(sendSponsored(dave, alterByte(nonceIndex, 9)), /no valid signature/);
  await assert.rejects(sendSponsored(carol, signInLibrary), /would authorize the payment/);
  assert.equal((await sendSponsored(dave, signInLibrary)).status, "applied");
  assert.equal((await sendSponsored(dave, signWithCommand)).status, "applied");
  assert.equal(await getBalance(dave, EUR), 80n);
  assert.equal(await getBalance(carol, USD), (feeBalance ?? 0n) - 2n);
});

test("each credit of a batch has its own reference", async (context) => {
  const cluster = await startCluster(context);
  const payments = ["bob,1,INV-1", "carol,2,INV-2", "bob,3,INV-3"].map((payment) => `--payment=${payment}`);
  await cluster.runCommand("transfer-batch", "--key", "alice", ...payments);
  const bob = await cluster.openWallet("bob");
  const { records } = await bob.client.getHistory((await getAccount(bob, USD)).id);
  const events = records.flatMap(({ events }) => events);
  assert.deepEqual(
    events.flatMap((event) => (event.type === "credit" ? [[event.amount, event.reference]] : [])),
    [
      [100n, "INV-1"],
      [300n, "INV-3"],
    ],
  );
});

test("bad input is refused before anything is sent", async (context) => {
  const cluster = await startCluster(context);
  const alice = await cluster.openWallet("alice");
  const payment = { to: cluster.addresses.bob, asset: USD, amount: 1n };
  const badFields: [object, RegExp][] = [
    [{ amount: 12.5 }, /amount has type number, expected a bigint/],
    [{ amount: 0n }, /amount is 0, expected 1 to/],
    [{ amount: 2n ** 64n }, /expected 1 to 18446744073709551615/],
    [{ to: 2 }, /address is 2, expected an address/],
    [{ to: encodeAddress("ab".repeat(32), 2) }, /another chain/],
    [{ to: encodeAddress(cluster.chainId, 99) }, /not_found/],
    [{ asset: 9 }, /has no account in asset 9/],
    [{ asset: "USD" }, /asset is USD, expected an integer/],
    [{ reference: "é".repeat(33) }, /reference has 66 bytes/],
    [{ reference: "\ud800" }, /well-formed/],
  ];
  for (const [fields, message] of badFields) {
    await assert.rejects(alice.sendPayment({ ...payment, ...(fields as Partial<Payment>) }), {
      message,
      isRetryable: false,
    });
  }
  const onSigned = () => Promise.reject(new Error("the storage is full"));
  await assert.rejects(alice.sendPayment(payment, { onSigned }), /the storage is full/);
  assert.equal((await alice.client.getWallet(alice.id)).nonce, 0);
  assert.equal((await alice.sendPayment(payment)).status, "applied");

  await assert.rejects(
    Wallet.open(alice.client, await cluster.readKey("alice"), payment.to),
    /wallet 2 has key/,
  );
  await assert.rejects(cluster.connect([]), /at least one gateway/);
  await assert.rejects(cluster.connect(["rpc.bank.example"]), /expected one such as wss:/);
  await assert.rejects(cluster.connect(cluster.urls, { chainId: undefined }), /chainId is malformed/);
  await assert.rejects(
    Client.connect(cluster.urls, { chainId: cluster.chainId } as ClientOptions),
    /trustsNode/,
  );
});
