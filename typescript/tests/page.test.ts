import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test, type TestContext } from "node:test";
import type { SignedTransaction } from "mesa-client";
import { chromium, type Page } from "playwright-core";
import { EUR, getBalance, INITIAL_BALANCE, runProgram, startCluster, USD } from "./cluster.js";
import { startProxy } from "./proxy.js";

const MARKUP = '<img src=x onerror="document.title=1">';

function listStoredPayments(page: Page, address: string): Promise<SignedTransaction[]> {
  return page.evaluate(async (name) => {
    const opening = indexedDB.open(name);
    await new Promise((resolve) => (opening.onsuccess = resolve));
    const reading = opening.result.transaction("payments").objectStore("payments").getAll();
    await new Promise((resolve) => (reading.onsuccess = resolve));
    return reading.result as SignedTransaction[];
  }, `mesa/${address}`);
}

/** Serves the page for a new cluster, whose first gateway is behind `proxy`. */
async function servePage(context: TestContext) {
  const readExample = (name: string) =>
    readFileSync(join(import.meta.dirname, "../examples/wallet", name), "utf8");
  const files = new Map([
    ["/", { type: "text/html", content: readExample("index.html") }],
    ["/dist/main.js", { type: "text/javascript", content: readExample("dist/main.js") }],
  ]);
  const server = createServer((request, response) => {
    const file = files.get(request.url ?? "");
    response.writeHead(file ? 200 : 404, { "content-type": file?.type ?? "text/plain" }).end(file?.content);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const origin = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const cluster = await startCluster(context, `rpc.allowed_origins=["${origin}"]`);
  const proxy = await startProxy(context, cluster.urls[0]);
  const config = { chainId: cluster.chainId, gateways: [proxy.url, cluster.urls[1]] };
  files.set("/config.json", { type: "application/json", content: JSON.stringify(config) });
  const executablePath = (await runProgram("which", ["chromium"])).stdout.trim();
  return { origin, cluster, proxy, executablePath, bob: await cluster.openWallet("bob") };
}

test("the example page pays once across a reload and a killed gateway", async (context) => {
  const { origin, cluster, proxy, executablePath, bob } = await servePage(context);
  const browser = await chromium.launch({ executablePath });
  context.after(() => browser.close());
  const profile = await browser.newContext();
  const page = await profile.newPage();
  const pageErrors: Error[] = [];
  page.on("pageerror", (error) => pageErrors.push(error));
  const waitForText = (selector: string, hasText: string | RegExp) =>
    page.locator(selector, { hasText }).first().waitFor();
  async function openWallet() {
    await page.goto(origin);
    await page.getByLabel("Key file").setInputFiles(cluster.getKeyPath("alice"));
  }
  async function submitPayment(to: string, amount: string) {
    await page.getByLabel("Payee's address").fill(to);
    await page.getByLabel("Asset").selectOption("EUR");
    await page.getByLabel("Amount").fill(amount);
    await page.getByLabel("Reference").fill("Café");
    await page.getByRole("button", { name: "Pay", exact: true }).dblclick();
  }

  // The gateways do not list this origin. The page retries while the rest of the test runs.
  const foreignPage = await browser.newPage();
  await foreignPage.goto(origin.replace("127.0.0.1", "localhost"));
  await foreignPage.getByLabel("Key file").setInputFiles(cluster.getKeyPath("alice"));

  await openWallet();
  await waitForText("#balances", "1000000.00 EUR");
  await submitPayment(bob.address, "12,50");
  await waitForText("#status", /^Error: amount is "12,50"/);
  await submitPayment(MARKUP, "1");
  await waitForText("#status", /^Error: address is "<img/);
  await submitPayment(bob.address, "12.50");
  await waitForText("#status", /^Paid/);
  await waitForText("#balances", "999987.50 EUR");

  await bob.sendPayment({ to: cluster.addresses.alice, asset: USD, amount: 300n, reference: MARKUP });
  await waitForText("tbody tr", `credit3.00 USD${MARKUP}`);
  assert.equal(await page.locator("img").count(), 0);

  const otherTab = await profile.newPage();
  await otherTab.goto(origin);
  await otherTab.getByLabel("Key file").setInputFiles(cluster.getKeyPath("alice"));
  await otherTab.getByLabel("Payee's address").fill(cluster.addresses.carol);
  await otherTab.getByLabel("Amount").fill("7");

  // The page is closed after its payment has applied, and before it learns that.
  await new Promise<void>((resolve, reject) => {
    proxy.filterReply = (_, method) => {
      if (method === "submitAndWait") resolve();
      return method !== "submitAndWait";
    };
    submitPayment(bob.address, "100").catch(reject);
  });
  await page.goto("about:blank");
  cluster.killGateway(0);
  const stored = await listStoredPayments(otherTab, cluster.addresses.alice);
  await otherTab.getByRole("button", { name: "Pay", exact: true }).click();
  await otherTab.locator("#resolve").click();
  await otherTab.locator("#status", { hasText: /^An earlier payment: Paid/ }).waitFor();
  assert.equal(await otherTab.getByLabel("Amount").inputValue(), "7");
  // The reloaded page resolves the same copy where version 0.4.0 stored it.
  await otherTab.evaluate(
    (entries) => Object.assign(localStorage, Object.fromEntries(entries)).length,
    stored.map((item) => [`mesa/${cluster.addresses.alice}/${item.id}`, JSON.stringify(item)] as const),
  );
  await openWallet();
  await waitForText("#status", /^An earlier payment: Paid/);
  await waitForText("#balances", "999887.50 EUR");
  await page.locator("fieldset:enabled").waitFor();
  assert.equal(await page.evaluate(() => localStorage.length), 0);
  assert.deepEqual(await listStoredPayments(page, cluster.addresses.alice), []);
  assert.equal(await getBalance(bob, EUR), INITIAL_BALANCE + 11_250n);
  assert.equal(await page.getByRole("button").count(), 1);
  assert.deepEqual(pageErrors, []);
  await foreignPage.getByText("allowed_origins lacks http://localhost:").waitFor();
});

test("the example page opens although the gateway has pruned an account's history", async (context) => {
  const { origin, cluster, proxy, executablePath, bob } = await servePage(context);
  await bob.sendPayment({ to: cluster.addresses.alice, asset: USD, amount: 300n });
  cluster.killGateway(1);
  proxy.filterReply = (reply, method) => {
    if (
      method === "getHistory" &&
      (reply.result?.value as { items: unknown[] } | undefined)?.items.length === 0
    ) {
      const error = { code: 2005, message: "pruned", data: { name: "history_unavailable" } };
      Object.assign(reply, { result: undefined, error });
    }
    return true;
  };
  const browser = await chromium.launch({ executablePath });
  context.after(() => browser.close());
  const page = await browser.newPage();
  page.setDefaultTimeout(120_000);
  await page.goto(origin);
  await page.getByLabel("Key file").setInputFiles(cluster.getKeyPath("alice"));
  await page.locator("#status", { hasText: /^(Ready|Error)/ }).waitFor();
  assert.equal(await page.locator("#status").textContent(), "Ready.");
  await page.locator("#balances", { hasText: "1000003.00 USD" }).waitFor();
  await page.locator("tbody tr", { hasText: "credit3.00 USD" }).waitFor();
  await page.locator("#history-warning", { hasText: "history_unavailable" }).waitFor();
});

test("the example page resolves a sent payment after its browser is killed", async (context) => {
  const { origin, cluster, proxy, executablePath, bob } = await servePage(context);
  /** Runs `use` on Alice's page, and then kills every process of the browser. */
  async function runBrowser(use: (page: Page) => Promise<void>) {
    const profileOption = `--user-data-dir=${join(cluster.directory, "profile")}`;
    const options = [
      "--headless",
      "--no-sandbox",
      "--disable-background-networking",
      "--remote-debugging-port=0",
    ];
    const child = spawn(executablePath, [...options, profileOption], { detached: true });
    const exit = once(child, "close");
    try {
      let endpoint = "";
      for await (const line of createInterface(child.stderr)) {
        if ((endpoint = /ws:\/\/\S+/.exec(line)?.[0] ?? "")) break;
      }
      child.stderr.resume();
      const [profile] = (await chromium.connectOverCDP(endpoint)).contexts();
      assert.ok(profile);
      const page = await profile.newPage();
      await page.goto(origin);
      await page.getByLabel("Key file").setInputFiles(cluster.getKeyPath("alice"));
      await use(page);
    } finally {
      if (child.pid) process.kill(-child.pid, "SIGKILL");
      await exit;
    }
  }

  await runBrowser(async (page) => {
    await page.getByLabel("Payee's address").fill(bob.address);
    await page.getByLabel("Amount").fill("100");
    await new Promise<void>((resolve, reject) => {
      proxy.filterReply = (_, method) => {
        if (method === "submitAndWait") resolve();
        return method !== "submitAndWait";
      };
      page.getByRole("button", { name: "Pay", exact: true }).click().catch(reject);
    });
  });
  proxy.filterReply = () => true;
  await runBrowser(async (page) => {
    const status = await page.locator("#status", { hasText: /^(Ready|An earlier|Error)/ }).textContent();
    assert.match(status ?? "", /^An earlier payment: Paid/);
  });
  assert.equal(await getBalance(bob, USD), INITIAL_BALANCE + 10_000n);
});

test("the example page follows an account that is opened later", async (context) => {
  const { origin, cluster, executablePath } = await servePage(context);
  const runCommand = (text: string) =>
    cluster.runCommand(...text.split(" "), "--key=operator", `--state-dir=${cluster.directory}/state`);
  await runCommand("asset create GOLD --decimals 2");
  const browser = await chromium.launch({ executablePath });
  context.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(origin);
  await page.getByLabel("Key file").setInputFiles(cluster.getKeyPath("alice"));
  await page.locator("#status", { hasText: "Ready." }).waitFor();
  await runCommand("wallet open-account GOLD --owner alice");
  for (const [amount, balance] of [
    [1, "1.00"],
    [5, "6.00"],
  ]) {
    await runCommand(`asset mint --asset GOLD --to alice --amount ${amount}`);
    await page.locator("#balances", { hasText: `${balance} GOLD` }).waitFor();
  }
});
