// Private gateways that serve TLS and require a client certificate, and the host that tokens name.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { GatewayError, InputError, subscribeToAccounts, Wallet, type Signer } from "mesa-client";
import { EUR, getAccount, startCluster } from "./cluster.js";

test("gateways with TLS", async (context) => {
  const cluster = await startCluster(context, "--tls", "--tls-client-certificates");
  const getPath = (name: string) => join(cluster.directory, "mesa-data/tls", name);
  const [caFile, certificateFile, keyFile] = [
    getPath("ca.pem"),
    getPath("client.pem"),
    getPath("client.key"),
  ];
  const tls = { caFile, certificateFile, keyFile };

  await context.test("a wallet pays and subscribes, with tokens for the dialed host", async () => {
    const [key, hosts] = [await cluster.readKey("alice"), new Set<unknown>()];
    const signer: Signer = {
      publicKey: key.publicKey,
      wallet: key.wallet,
      signMessage: (message) => {
        const [header, claims = ""] = Buffer.from(message).toString().split(".");
        if (header?.startsWith("eyJ"))
          hosts.add((JSON.parse(Buffer.from(claims, "base64url").toString()) as { host: unknown }).host);
        return key.signMessage(message);
      },
    };
    const alice = await Wallet.open(await cluster.connect(cluster.urls, { tls }), signer);
    const { id: account, cursor } = await getAccount(alice, EUR);
    const outcome = await alice.sendPayment({ to: cluster.addresses.bob, asset: EUR, amount: 1n });
    assert.equal(outcome.status, "applied");
    for await (const { records } of subscribeToAccounts(alice.client, [account], cursor)) {
      if (records.some(({ id }) => id === outcome.id)) break;
    }
    assert.deepEqual([...hosts], ["127.0.0.1"]);
    assert.equal((await alice.client.getWallet(2)).isHidden, true);
  });

  await context.test("a connection needs the authority and the client certificate", async () => {
    await assert.rejects(
      cluster.connect([cluster.urls[0].replace("https", "http")], { retryTimeoutMs: 1 }),
      /HTTP status 400: this port serves TLS/,
    );
    await assert.rejects(
      cluster.connect(cluster.urls, { tls: { certificateFile, keyFile }, retryTimeoutMs: 1 }),
      /certificate/,
    );
    await assert.rejects(cluster.connect(cluster.urls, { tls: { caFile }, retryTimeoutMs: 1 }), GatewayError);
  });

  await context.test("unusable options are refused", async () => {
    for (const options of [
      { ...tls, caFile: getPath("absent.pem") },
      { ...tls, keyFile: caFile },
      { keyFile },
    ])
      await assert.rejects(cluster.connect(cluster.urls, { tls: options }), InputError);
    await assert.rejects(
      cluster.connect([cluster.urls[0].replace("https", "http")], { tls }),
      /expected https/,
    );
  });
});
