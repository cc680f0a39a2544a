import assert from "node:assert/strict";
import { test } from "node:test";
import { subscribeToAccounts } from "mesa-client";
import { getAccount, startCluster, USD } from "./cluster.js";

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
