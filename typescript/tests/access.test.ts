import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, subscribeToAccounts } from "mesa-client";
import { getAccount, startCluster, USD } from "./cluster.js";
import { startProxy } from "./proxy.js";

test("a subscription uses a key that is added later, also after the tokens have expired", async (context) => {
  const cluster = await startCluster(context, "rpc.token_lifetime_seconds=4");
  const bob = await cluster.openWallet("bob");
  const { id, cursor } = await getAccount(bob, USD);
  const updates = subscribeToAccounts(bob.client, [id], cursor);
  await updates.next();
  for (const [delayMs, expected] of [
    [0, ["first", "second"]],
    [4000, ["third", "fourth"]],
  ] as const) {
    await new Promise((resolve) => setTimeout(resolve, delayMs));
    bob.client.addAccessKey(await cluster.readKey("carol"), 3);
    const payments = [
      `${cluster.addresses.bob},1,${expected[0]}`,
      `${cluster.addresses.carol},2,${expected[1]}`,
    ];
    const options = payments.map((payment) => `--payment=${payment}`);
    await cluster.runCommand("transfer-batch", `--key=${cluster.getKeyPath("alice")}`, ...options);
    let record;
    while (!record) record = (await updates.next()).value?.records[0];
    assert.deepEqual(
      record.events.flatMap((event) => (event.type === "credit" ? event.reference : [])),
      expected,
    );
  }
});

test("each credit of a batch has its own reference, with or without the payer's key", async (context) => {
  const cluster = await startCluster(context);
  const [to, key] = [cluster.addresses.bob, (name: string) => `--key=${cluster.getKeyPath(name)}`];
  const payments = [`${to},1,Café`, `${to},9000000,unpaid`, `${to},2,INV-2`].map(
    (text) => `--payment=${text}`,
  );
  await assert.rejects(cluster.runCommand("transfer-batch", key("alice"), ...payments), /index 1/);
  await cluster.runCommand("order", "deposit", key("carol"), "--amount=1000", "--asset=USD");
  await cluster.runCommand("order", "replace", key("carol"), "--bid=10@20");
  const order = ["--side=sell", "--quantity=3", "--price=20", `--to=${to}`, "--amount=7", "--asset=USD"];
  await cluster.runCommand("order", "convert", key("alice"), ...order, "--reference=FX-1");
  const bob = await cluster.openWallet("bob");
  const { id } = await getAccount(bob, USD);
  for (const [name, wallet] of [
    ["bob", 2],
    ["alice", 1],
  ] as const) {
    bob.client.addAccessKey(await cluster.readKey(name), wallet);
    const events = (await bob.client.getHistory(id)).records.flatMap((record) => record.events);
    assert.deepEqual(
      events.flatMap((event) => (event.type === "credit" && event.account === id ? event.reference : [])),
      ["FX-1", "Café", "INV-2"],
    );
  }
});

test("a token that expires in flight is renewed", async (context) => {
  const cluster = await startCluster(context);
  const { id } = await cluster.openWallet("bob");
  for (const refusedMethod of ["authenticate", "getWallet"]) {
    const proxy = await startProxy(context, cluster.urls[0]);
    let refusalCount = 0;
    proxy.filterReply = (reply, method) => {
      if (method === refusedMethod && refusalCount++ < 2) {
        const error = { code: 3004, message: "the token expired", data: { name: "unauthorized" } };
        Object.assign(reply, { result: undefined, error });
      }
      return true;
    };
    const client = await Client.connect([proxy.url], { chainId: cluster.chainId, trustsNode: true });
    context.after(() => {
      client.close();
    });
    client.addAccessKey(await cluster.readKey("bob"), id);
    assert.ok((await client.getWallet(id)).accounts.length > 0);
  }
});
