// Prints median times in milliseconds. The argument is the JSON output of `mesa cluster`.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { Client, SigningKey, Wallet } from "../../typescript/dist/index.js";

async function measureMedian(action, count) {
  const times = [];
  while (times.length < count) {
    const start = performance.now();
    await action();
    times.push(performance.now() - start);
  }
  return Number(times.sort((first, second) => first - second)[count >> 1].toFixed(1));
}

const info = JSON.parse(process.argv[2]);
const urls = info.gateways.map(({ rpc }) => rpc);
const key = SigningKey.decodeKeyFile(readFileSync(info.wallets[1], "utf8"));
const openWallet = async (commitment) =>
  Wallet.open(await Client.connect(urls, { chainId: info.chain_id, trustsNode: true, commitment }), key);
const [confirmed, finalized] = [await openWallet("confirmed"), await openWallet("finalized")];
const account = (await finalized.client.getWallet(finalized.id)).accounts[1].id;
const payment = { to: info.addresses[2], asset: 1, amount: 1n, reference: "INV-1001" };

async function sendPayments(count, wallet) {
  const outcomes = await Promise.all(Array.from({ length: count }, () => wallet.sendPayment(payment)));
  assert.ok(outcomes.every(({ status }) => status === "applied"));
}

async function readPage(limit) {
  assert.equal((await finalized.client.getHistory(account, { limit })).records.length, limit);
}

const times = {
  "1 confirmed": await measureMedian(() => sendPayments(1, confirmed), 31),
  "1 finalized": await measureMedian(() => sendPayments(1, finalized), 7),
  "100 finalized": await measureMedian(() => sendPayments(100, finalized), 1),
  "page of 10": await measureMedian(() => readPage(10), 31),
  "page of 1000": await measureMedian(() => readPage(1000), 11),
};
console.log("typescript", JSON.stringify(times));
confirmed.client.close();
finalized.client.close();
