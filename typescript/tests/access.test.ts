import assert from "node:assert/strict";
import { test } from "node:test";
import {
  Client,
  OutcomeUnknownError,
  SigningKey,
  subscribeToAccounts,
  Wallet,
  type Signer,
} from "mesa-client";
import { getAccount, INITIAL_BALANCE, startCluster, USD } from "./cluster.js";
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

function buildSigner({ publicKey, wallet }: SigningKey, signMessage: Signer["signMessage"]): Signer {
  assert.ok(wallet !== undefined);
  return { publicKey, wallet, signMessage };
}

function throwLockedError(): never {
  throw new Error("the key is locked");
}

const UNSETTLED_SIGNATURE = new Promise<Uint8Array>(() => undefined);

test("a signer that fails in Wallet.open affects no other wallet", async (context) => {
  const cluster = await startCluster(context);
  const [alice, key] = [await cluster.openWallet("alice"), await cluster.readKey("bob")];
  const openBob = (signMessage: Signer["signMessage"]) =>
    Wallet.open(alice.client, buildSigner(key, signMessage));
  await assert.rejects(openBob(throwLockedError), /the key is locked/);
  await alice.client.getAssets();
  await assert.rejects(
    openBob((message) => SigningKey.generate().signMessage(message)),
    /no valid signature/,
  );
  const pendingOpen = assert.rejects(
    openBob(() => UNSETTLED_SIGNATURE),
    /the client is closed/,
  );
  const outcome = await alice.sendPayment({ to: cluster.addresses.bob, asset: USD, amount: 1n });
  assert.equal(outcome.status, "applied");
  let signatureCount = 0;
  const bob = await openBob((message) => {
    signatureCount++;
    return key.signMessage(message);
  });
  assert.equal((await getAccount(bob, USD)).balance, INITIAL_BALANCE + 1n);
  assert.equal(signatureCount, 1);
  alice.client.close();
  await pendingOpen;

  const client = await cluster.connect(cluster.urls, { outcomeTimeoutMs: 1 });
  await assert.rejects(
    Wallet.open(
      client,
      buildSigner(key, () => UNSETTLED_SIGNATURE),
    ),
    /timed out after 1 ms/,
  );
});

test("a read fails instead of omitting a key that cannot sign, until its signer is replaced", async (context) => {
  const cluster = await startCluster(context);
  const [{ client }, key] = [await cluster.openWallet("alice"), await cluster.readKey("bob")];
  client.addAccessKey(buildSigner(key, throwLockedError), 2);
  await assert.rejects(client.getWallet(2), /the key is locked/);
  const bob = await Wallet.open(
    client,
    buildSigner(key, (message) => key.signMessage(message)),
  );
  assert.equal((await getAccount(bob, USD)).balance, INITIAL_BALANCE);
});

test("another signer of a key signs its token if one fails or does not answer", async (context) => {
  const cluster = await startCluster(context);
  const key = await cluster.readKey("bob");
  for (const failSigning of [throwLockedError, () => UNSETTLED_SIGNATURE]) {
    for (const lockedIndex of [0, 1]) {
      const client = await cluster.connect(cluster.urls, {
        requestTimeoutMs: 2000,
        outcomeTimeoutMs: 8000,
        retryTimeoutMs: 20_000,
      });
      let isLocked = false;
      for (const index of [0, 1]) {
        await Wallet.open(
          client,
          buildSigner(key, (message) =>
            isLocked && index === lockedIndex ? failSigning() : key.signMessage(message),
          ),
        );
      }
      isLocked = true;
      // A new key makes the client present all tokens again.
      client.addAccessKey(await cluster.readKey("alice"), 1);
      assert.equal((await client.getWallet(2)).accounts[0]?.balance, INITIAL_BALANCE);
    }
  }
});

test("a new signer is asked first, and an earlier one after invalid signatures", async (context) => {
  const cluster = await startCluster(context);
  const [key, client] = [await cluster.readKey("bob"), await cluster.connect(cluster.urls)];
  let [isLocked, signatureCount] = [false, 0];
  await Wallet.open(
    client,
    buildSigner(key, (message) => {
      signatureCount++;
      return key.signMessage(message);
    }),
  );
  const otherKey = SigningKey.generate();
  const addSigners = async () => {
    for (let index = 0; index < 16; index++) {
      await Wallet.open(
        client,
        buildSigner(key, (message) => (isLocked ? otherKey : key).signMessage(message)),
      );
    }
  };
  await addSigners();
  // A new key makes the client present all tokens again.
  client.addAccessKey(await cluster.readKey("alice"), 1);
  await client.getWallet(2);
  assert.equal(signatureCount, 1);
  await addSigners();
  isLocked = true;
  client.addAccessKey(await cluster.readKey("carol"), 3);
  assert.equal((await client.getWallet(2)).accounts[0]?.balance, INITIAL_BALANCE);
  assert.equal(signatureCount, 2);
});

test("an unanswered token request is repeated, and ends when the client closes", async (context) => {
  const cluster = await startCluster(context);
  const key = await cluster.readKey("bob");
  const client = await cluster.connect(cluster.urls, {
    requestTimeoutMs: 2000,
    outcomeTimeoutMs: 1,
    retryTimeoutMs: 120_000,
  });
  let requestCount = 0;
  client.addAccessKey(
    buildSigner(key, (message) => (requestCount++ === 0 ? UNSETTLED_SIGNATURE : key.signMessage(message))),
    2,
  );
  assert.equal((await client.getWallet(2)).accounts[0]?.balance, INITIAL_BALANCE);

  const alice = await cluster.openWallet("alice", cluster.urls, { outcomeTimeoutMs: 2 ** 30 });
  const closingSigner = buildSigner(key, () => {
    setImmediate(() => {
      alice.client.close();
    });
    return UNSETTLED_SIGNATURE;
  });
  const onSigned = () => {
    alice.client.addAccessKey(closingSigner, 2);
  };
  await assert.rejects(
    alice.sendPayment({ to: cluster.addresses.bob, asset: USD, amount: 1n }, { onSigned }),
    OutcomeUnknownError,
  );
});

test("a signer that a 17th one evicts while it signs is kept", async (context) => {
  const cluster = await startCluster(context);
  const [key, client] = [await cluster.readKey("bob"), await cluster.connect(cluster.urls)];
  let isLocked = false;
  const buildLockableSigner = (onSignature?: () => void) =>
    buildSigner(key, (message) => {
      if (isLocked) throw new Error("the signer is locked");
      onSignature?.();
      return key.signMessage(message);
    });
  for (let index = 0; index < 15; index++) await Wallet.open(client, buildLockableSigner());
  let signatureCount = 0;
  let opening: Promise<Wallet> | undefined;
  const workingSigner = buildSigner(key, async (message) => {
    if (++signatureCount === 2) {
      // The client adds the 17th signer in the task in which that signs.
      await new Promise((resolve) => {
        opening = Wallet.open(
          client,
          buildLockableSigner(() => setTimeout(resolve)),
        );
      });
    }
    return key.signMessage(message);
  });
  await Wallet.open(client, workingSigner);
  client.addAccessKey(await cluster.readKey("alice"), 1);
  await client.getWallet(2);
  assert.ok(await opening);
  isLocked = true;
  client.addAccessKey(await cluster.readKey("carol"), 3);
  assert.equal((await client.getWallet(2)).id, 2);
});
