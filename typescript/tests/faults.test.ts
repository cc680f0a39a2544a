import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { OutcomeUnknownError, subscribeToAccounts } from "mesa-client";
import type { Cursor, SignedTransaction, Wallet } from "mesa-client";
import { EUR, getAccount, getBalance, INITIAL_BALANCE, startCluster, USD } from "./cluster.js";
import { startProxy } from "./proxy.js";

/** Returns the ids of the next `count` records, and the cursor after them. */
async function receiveIds(wallet: Wallet, account: number, after: Cursor, count: number) {
  const ids: string[] = [];
  for await (const { records, cursor } of subscribeToAccounts(wallet.client, [account], after)) {
    if (ids.push(...records.map(({ id }) => id)) >= count) return { ids, cursor };
  }
  throw new Error(`the subscription ended after ${ids.length} records, expected ${count}`);
}

test("a gateway that is killed in mid-payment causes no second payment and no lost record", async (context) => {
  const cluster = await startCluster(context);
  const [first, second] = await Promise.all([
    startProxy(context, cluster.urls[0]),
    startProxy(context, cluster.urls[1]),
  ]);
  const alice = await cluster.openWallet("alice", [first.url, second.url], { commitment: "confirmed" });
  const bob = await cluster.openWallet("bob", cluster.urls, { commitment: "confirmed" });
  const { id: account, cursor } = await getAccount(bob, EUR);
  let replyCount = 0;
  // The fifth payment has applied, but its outcome is lost with the gateway.
  first.filterReply = (_, method) =>
    method !== "submitAndWait" || ++replyCount !== 5 || !cluster.killGateway(0);

  const sendPayment = () => alice.sendPayment({ to: bob.address, asset: EUR, amount: 1n });
  const [received, ...outcomes] = await Promise.all([
    receiveIds(bob, account, cursor, 10),
    ...Array.from({ length: 10 }, sendPayment),
  ]);
  assert.ok(outcomes.every(({ status }) => status === "applied"));
  assert.equal(second.listSubmissions()[0], first.listSubmissions().at(-1));
  assert.equal(new Set([...first.listSubmissions(), ...second.listSubmissions()]).size, 10);
  assert.deepEqual(
    received.ids,
    outcomes.map(({ id }) => id),
  );
  assert.equal(await getBalance(bob, EUR), INITIAL_BALANCE + 10n);

  const { id } = await sendPayment();
  assert.deepEqual((await receiveIds(bob, account, received.cursor, 1)).ids, [id]);
});

test("an unknown outcome is not retryable, and blocks the wallet until it is resolved", async (context) => {
  const cluster = await startCluster(context);
  const proxy = await startProxy(context, cluster.urls[0]);
  const alice = await cluster.openWallet("alice", [proxy.url], { outcomeTimeoutMs: 1 });
  const payment = { to: cluster.addresses.bob, asset: EUR, amount: 7n };
  proxy.filterReply = (reply, method) => {
    if (method === "submitAndWait" && reply.result) reply.result.value = [null];
    return true;
  };
  let stored = "";
  const onSigned = (transaction: SignedTransaction) => void (stored = JSON.stringify(transaction));
  const [unknown, queued] = [alice.sendPayment(payment, { onSigned }), alice.sendPayment(payment)];
  await assert.rejects(unknown, (error) => error instanceof OutcomeUnknownError && !error.isRetryable);
  const transaction = JSON.parse(stored) as SignedTransaction;
  await assert.rejects(queued, { name: "UnresolvedPaymentError", isRetryable: false, transaction });

  const restarted = await cluster.openWallet("alice", [cluster.urls[1]]);
  const outcome = await restarted.resolvePayment(transaction);
  assert.equal(outcome.status, "applied");
  await assert.rejects(
    restarted.resolvePayment({ ...transaction, chainId: "ab".repeat(32) }),
    /chainId is abab/,
  );
  await assert.rejects(restarted.resolvePayment({ ...transaction, id: "00" }), /id is 00/);
  await assert.rejects(restarted.resolvePayment({ ...transaction, encoding: "AQ==" }), /malformed/);
  await assert.rejects((await cluster.openWallet("bob")).resolvePayment(transaction), /sender is wallet 1/);

  proxy.filterReply = undefined;
  assert.deepEqual(await alice.resolvePayment(transaction), outcome);
  assert.equal(await getBalance(alice, EUR), INITIAL_BALANCE - 7n);
  const abortion = new Error("the wallet signs again");
  await assert.rejects(alice.sendPayment(payment, { onSigned: () => Promise.reject(abortion) }), abortion);
});

test("a refusal is no outcome once a copy may have been sent", async (context) => {
  const cluster = await startCluster(context);
  const [silent, refusing] = await Promise.all([
    startProxy(context, cluster.urls[0]),
    startProxy(context, cluster.urls[1]),
  ]);
  silent.filterReply = (_, method) => method !== "submitAndWait";
  refusing.filterReply = (reply, method) => {
    if (method !== "submitAndWait" || !reply.result) return true;
    const [{ id }] = reply.result.value as [{ id: string }];
    reply.result.value = [
      { id, status: "refused", error: { code: 1005, message: "", data: { name: "fee_unaffordable" } } },
    ];
    return true;
  };
  const alice = await cluster.openWallet("alice", [silent.url, refusing.url], {
    requestTimeoutMs: 5000,
    commitment: "confirmed",
  });
  assert.equal(
    (await alice.sendPayment({ to: cluster.addresses.bob, asset: EUR, amount: 1n })).status,
    "applied",
  );
  assert.ok(refusing.requests.some(({ method }) => method === "lookUpTransaction"));
  assert.equal(await getBalance(alice, EUR), INITIAL_BALANCE - 1n);
});

test("a stored payment is reported as refused only once no other process can apply it", async (context) => {
  const cluster = await startCluster(context);
  const proxy = await startProxy(context, cluster.urls[0]);
  const alice = await cluster.openWallet("alice", [proxy.url]);
  const [otherAlice, bob] = await Promise.all([cluster.openWallet("alice"), cluster.openWallet("bob")]);
  await alice.sendPayment({ to: bob.address, asset: USD, amount: INITIAL_BALANCE - 1n });
  const payment = { to: bob.address, asset: EUR, amount: 1n };

  const shortLived = await cluster.openWallet("alice", cluster.urls, { transactionLifetimeMs: 2000 });
  const refused = await shortLived.sendPayment(payment, { onSigned: () => undefined });
  assert.equal(refused.status === "refused" && refused.error.code, "fee_unaffordable");

  const refusal = new Promise<void>((resolve) => {
    proxy.filterReply = (_, method) => {
      if (method === "submitAndWait") resolve();
      return true;
    };
  });
  let stored = "";
  const onSigned = (transaction: SignedTransaction) => void (stored = JSON.stringify(transaction));
  const outcome = alice.sendPayment(payment, { onSigned });
  await refusal;
  await bob.sendPayment({ to: alice.address, asset: USD, amount: 1n });
  assert.equal((await otherAlice.resolvePayment(JSON.parse(stored) as SignedTransaction)).status, "applied");
  assert.equal((await outcome).status, "applied");
});

test("a stored payment that was never sent resolves as expired, and later as superseded", async (context) => {
  const cluster = await startCluster(context);
  const alice = await cluster.openWallet("alice", cluster.urls, { transactionLifetimeMs: 1 });
  const payment = { to: cluster.addresses.bob, asset: EUR, amount: 1n };
  // The client closes between storing and sending.
  const onSigned = () => {
    alice.client.close();
  };
  const error = await alice.sendPayment(payment, { onSigned }).catch((error: unknown) => error);
  assert.ok(error instanceof OutcomeUnknownError);
  const restarted = await cluster.openWallet("alice");
  // Finality takes more slots than the transaction's lifetime.
  await (await cluster.openWallet("carol")).sendPayment(payment);
  assert.equal((await restarted.resolvePayment(error.transaction)).status, "expired");
  await restarted.sendPayment(payment);
  assert.equal((await restarted.resolvePayment(error.transaction)).status, "superseded");
  assert.equal(await getBalance(restarted, EUR), INITIAL_BALANCE - 1n);
});

test("tokens are renewed for reads, payments and subscriptions", async (context) => {
  const cluster = await startCluster(context, "rpc.token_lifetime_seconds=4");
  const alice = await cluster.openWallet("alice", [cluster.urls[0]]);
  const { id: account, cursor } = await getAccount(alice, EUR);
  const reception = receiveIds(alice, account, cursor, 2);
  const sendPayment = () => alice.sendPayment({ to: cluster.addresses.bob, asset: EUR, amount: 1n });
  const first = await sendPayment();
  await sleep(5000);
  const second = await sendPayment();
  assert.deepEqual((await reception).ids, [first.id, second.id]);
});

test("a subscription recovers a dropped notification and a full buffer, and ends when it is aborted", async (context) => {
  const cluster = await startCluster(context);
  const proxy = await startProxy(context, cluster.urls[0]);
  const alice = await cluster.openWallet("alice", [proxy.url]);
  const { id: account, cursor } = await getAccount(alice, EUR);
  let notificationCount = 0;
  proxy.filterReply = ({ params }) => !params?.update?.transactions || ++notificationCount !== 2;
  const outcomes = await Promise.all(
    [1n, 2n, 3n, 4n].map((amount) => alice.sendPayment({ to: cluster.addresses.bob, asset: EUR, amount })),
  );
  assert.deepEqual(
    (await receiveIds(alice, account, cursor, 4)).ids,
    outcomes.map(({ id }) => id),
  );
  assert.ok(notificationCount > 4);

  // Two of these notifications exceed the buffer of a consumer that has paused.
  proxy.filterReply = (reply) => {
    if (reply.params?.update?.transactions) Object.assign(reply, { padding: " ".repeat(3 << 20) });
    return true;
  };
  const countSubscriptions = () => proxy.requests.filter(({ method }) => method === "subscribe").length;
  const previousCount = countSubscriptions();
  const abortion = new AbortController();
  const amounts: bigint[] = [];
  for await (const { records } of subscribeToAccounts(alice.client, [account], cursor, abortion.signal)) {
    if (amounts.length === 0 && records.length > 0) await proxy.latestClosure;
    amounts.push(
      ...records.flatMap(({ events }) =>
        events.flatMap((event) => (event.type === "debit" ? event.amount : [])),
      ),
    );
    if (amounts.length === 4)
      setImmediate(() => {
        abortion.abort();
      });
  }
  assert.deepEqual(amounts, [1n, 2n, 3n, 4n]);
  assert.ok(countSubscriptions() > previousCount + 1);

  await assert.rejects(
    receiveIds(alice, account, { ...cursor, chainId: "ab".repeat(32) }, 1),
    /expected a height on chain/,
  );
  await assert.rejects(receiveIds(alice, 0, cursor, 1), { code: "forbidden" });
});

test("a gateway of another chain gets no token, and a stale one is skipped", async (context) => {
  const cluster = await startCluster(context);
  const proxy = await startProxy(context, cluster.urls[0]);
  const otherChainId = "ab".repeat(32);
  const alterations: [string, object, RegExp][] = [
    ["getGenesis", { chainId: otherChainId }, /serves chain abab/],
    ["getGenesis", { end: { successorChainId: otherChainId } }, /has replaced chain/],
    ["getChallenge", { aud: otherChainId }, /the challenge has aud abab/],
    ["getChallenge", { exp: 4e9 }, /and exp 4000000000/],
  ];
  for (const [alteredMethod, fields, message] of alterations) {
    proxy.filterReply = (reply, method) => {
      if (method === alteredMethod) Object.assign(reply.result?.value as object, fields);
      return true;
    };
    await assert.rejects(cluster.openWallet("alice", [proxy.url], { retryTimeoutMs: 1 }), message);
    assert.equal(
      await getBalance(await cluster.openWallet("alice", [proxy.url, cluster.urls[1]]), EUR),
      INITIAL_BALANCE,
    );
  }
  assert.ok(proxy.requests.every(({ method }) => method !== "authenticate"));

  proxy.filterReply = (reply, method) => {
    if (method === "getAssets") Object.assign(reply.result ?? {}, { stale: { cause: "behind" }, value: [] });
    return true;
  };
  assert.equal((await (await cluster.connect([proxy.url, cluster.urls[1]])).getAssets()).length, 3);
});
