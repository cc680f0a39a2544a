// Slow links, routers that drop connections, busy proxies and very many calls.
import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { subscribeToAccounts } from "mesa-client";
import { EUR, getAccount, startCluster } from "./cluster.js";
import { startProxy } from "./proxy.js";

/** Relays TCP connections to a gateway. */
async function startLink(context: TestContext, gatewayUrl: string) {
  const sockets: Socket[] = [];
  const link = {
    url: "",
    bytesPerSecond: Infinity,
    /** The status line and the headers of the response to each new connection. */
    refusal: undefined as string | undefined,
    connectTimes: [] as number[],
    /** The first connections, this many, forward nothing. */
    droppedCount: 0,
    closeConnections: () => {
      for (const socket of sockets) socket.destroy();
    },
  };
  const server = createServer((client) => {
    const number = link.connectTimes.push(performance.now());
    sockets.push(client.on("error", () => undefined));
    if (link.refusal) {
      client.resume().end(`HTTP/1.1 ${link.refusal}\r\nContent-Length: 0\r\n\r\n`);
      return;
    }
    const gateway = connect(Number(new URL(gatewayUrl).port), "127.0.0.1");
    sockets.push(gateway);
    client.on("data", (data) => number > link.droppedCount && gateway.write(data));
    void (async () => {
      for await (const data of gateway as AsyncIterable<Buffer>) {
        for (let offset = 0; offset < data.length; offset += 2000) {
          const chunk = data.subarray(offset, offset + 2000);
          if (link.bytesPerSecond < Infinity) await sleep((1000 * chunk.length) / link.bytesPerSecond);
          client.write(chunk);
        }
      }
    })().catch(() => client.destroy());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  link.url = `ws://127.0.0.1:${(server.address() as AddressInfo).port}`;
  context.after(() => {
    link.closeConnections();
    server.close();
  });
  return link;
}

test("a download may take longer than the request timeout", async (context) => {
  const cluster = await startCluster(context);
  const link = await startLink(context, cluster.urls[0]);
  const bob = await cluster.openWallet("bob", [link.url], { requestTimeoutMs: 1500, retryTimeoutMs: 1 });
  const { id: account, cursor } = await getAccount(bob, EUR);
  const rows = Array.from({ length: 500 }, (_, index) => `P${index},${bob.address},1.${index % 10},EUR\n`);
  await writeFile(join(cluster.directory, "rows.csv"), `payment_id,wallet,amount,asset\n${rows.join("")}`);
  const options = ["--id=may", "--key=alice", "--state-dir=state", "--expect-total=725"];
  await cluster.runCommand("payout", "rows.csv", ...options);
  link.bytesPerSecond = 20_000;
  const countUpdates = async () => {
    let recordCount = 0;
    for await (const { records } of subscribeToAccounts(bob.client, [account], cursor)) {
      if ((recordCount += records.length) > 0) break;
    }
    return recordCount;
  };
  const [page, recordCount] = await Promise.all([bob.client.getHistory(account), countUpdates()]);
  assert.ok(page.records.length >= recordCount && page.nextCursor === null);
});

test("a history page that times out is requested again with a lower limit", async (context) => {
  const cluster = await startCluster(context);
  const proxy = await startProxy(context, cluster.urls[0]);
  const bob = await cluster.openWallet("bob", [proxy.url], { requestTimeoutMs: 2000 });
  const listLimits = () => proxy.requests.flatMap(({ params }) => params.limit ?? []);
  proxy.filterReply = (_, method) => method !== "getHistory" || listLimits().length > 1;
  await bob.client.getHistory((await getAccount(bob, EUR)).id);
  assert.deepEqual(listLimits().slice(0, 2), [100, 13]);
});

test("a call replaces an idle connection that a router has dropped", async (context) => {
  const cluster = await startCluster(context);
  const link = await startLink(context, cluster.urls[0]);
  const bob = await cluster.openWallet("bob", [link.url], { retryTimeoutMs: 1 });
  link.droppedCount = 1;
  await sleep(2100);
  await Promise.all(Array.from({ length: 10 }, () => bob.client.getAssets()));
  assert.equal(link.connectTimes.length, 2);
});

test("calls share their reconnections, and wait as a busy proxy asks", async (context) => {
  const cluster = await startCluster(context);
  const link = await startLink(context, cluster.urls[0]);
  const bob = await cluster.openWallet("bob", [link.url], { retryTimeoutMs: 60_000 });
  for (const [refusal, maxCount] of [
    ["502 Bad Gateway", 50],
    ["429 Too Many Requests\r\nRetry-After: 1", 3],
  ] as const) {
    [link.refusal, link.connectTimes] = [refusal, []];
    link.closeConnections();
    const reads = Promise.all(Array.from({ length: 200 }, () => bob.client.getAssets()));
    await sleep(2000);
    const [firstTime = 0] = link.connectTimes;
    assert.ok(link.connectTimes.filter((time) => time < firstTime + 2000).length < maxCount);
    link.refusal = undefined;
    await reads;
  }
});

test("queued reads do not time out", async (context) => {
  const cluster = await startCluster(context);
  const bob = await cluster.openWallet("bob", [cluster.urls[0]], {
    requestTimeoutMs: 5000,
    retryTimeoutMs: 1,
    commitment: "confirmed",
  });
  const wallets = await Promise.all(Array.from({ length: 30_000 }, () => bob.client.getWallet(bob.id)));
  assert.ok(wallets.every(({ id }) => id === bob.id));
});
