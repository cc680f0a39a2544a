import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { runProgram, startCluster } from "./cluster.js";

test("an error has no secret of a gateway's URL", async (context) => {
  const cluster = await startCluster(context);
  const [scheme, host] = cluster.urls[0].split("://");
  const url = `${scheme}://bank:dummy-1@${host}/?key=dummy-2`;
  const cases: [string, string][] = [
    [url, `://${host}/...`],
    [`${url}#fragment`, `://${host}/...`],
    [`${scheme}://${host}/dummy-1`, `://${host}/...`],
    [`${scheme}://bank:dummy-1/dummy-2@${host}`, "://..."],
    [`${scheme}://bank:dummy-1?dummy-2@${host}`, "://..."],
  ];
  for (const [item, expected] of cases) {
    await assert.rejects(
      cluster.connect([item], { chainId: "ab".repeat(32), retryTimeoutMs: 1 }),
      (error) => {
        assert.ok(inspect(error).includes(expected) && !inspect(error).includes("dummy"), inspect(error));
        return true;
      },
    );
  }
});

test("Node's own WebSocket is not used, because it cannot terminate", async (context) => {
  const { urls, chainId } = await startCluster(context);
  const program = `
    Object.defineProperty(globalThis, "navigator", { value: { userAgent: "Node.js/24" } });
    Object.defineProperty(globalThis, "WebSocket", { value: class { constructor() { process.exit(3); } } });
    const { Client } = await import("mesa-client");
    const client = await Client.connect(${JSON.stringify(urls)}, { chainId: "${chainId}", trustsNode: true });
    client.close();
    console.log("closed");`;
  const options = { cwd: import.meta.dirname };
  const { stdout } = await runProgram(process.execPath, ["--input-type=module", "--eval", program], options);
  assert.equal(stdout, "closed\n");
});
