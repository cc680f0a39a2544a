// Starts private clusters with the `mesa` binary: `MESA_BINARY`, or the workspace's debug build.
import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { TestContext } from "node:test";
import { promisify } from "node:util";
import { Client, SigningKey, Wallet, type ClientOptions } from "mesa-client";

export const REPOSITORY = join(import.meta.dirname, "../..");
export const USD = 0;
export const EUR = 1;
/** Of each demo wallet, in USD and in EUR. */
export const INITIAL_BALANCE = 100_000_000n;
export const runProgram = promisify(execFile);
export const PROGRAM = process.env.MESA_BINARY ?? join(REPOSITORY, "target/debug/mesa");
const PORT_BLOCK_LENGTH = 32;

interface ClusterInfo {
  chain_id: string;
  addresses: [operator: string, alice: string, bob: string, carol: string];
  validators: [{ rpc: string; monitoring: string }];
  gateways: [{ rpc: string; pid: number; monitoring: string }, { rpc: string; pid: number }];
}

export type Cluster = Awaited<ReturnType<typeof startCluster>>;

/** As in `mesa-testnet`, a UDP socket on a block's first port reserves the block. */
async function reservePorts(context: TestContext): Promise<number> {
  for (let attempt = 0; attempt < 200; attempt++) {
    const basePort = 10_000 + PORT_BLOCK_LENGTH * randomInt(500);
    const lock = createSocket("udp4");
    try {
      await once(lock.bind(basePort, "127.0.0.1"), "listening");
      for (let port = basePort; port < basePort + PORT_BLOCK_LENGTH; port++) {
        const server = createServer();
        await once(server.listen(port, "127.0.0.1"), "listening");
        await once(server.close(), "close");
      }
      context.after(() => lock.close());
      return basePort;
    } catch {
      lock.close();
    }
  }
  throw new Error(`cannot find ${PORT_BLOCK_LENGTH} consecutive free ports`);
}

/** Starts one validator and two gateways, which stop with the test. `tuning` may also have whole options. */
export async function startCluster(context: TestContext, ...tuning: string[]) {
  const directory = await mkdtemp(join(tmpdir(), "mesa-typescript-"));
  const settings = ["core_count=2", "rpc.access=private", ...tuning].map((setting) =>
    setting.startsWith("--") ? setting : `--tuning=${setting}`,
  );
  const options = [
    "--validators=1",
    "--gateways=2",
    `--base-port=${await reservePorts(context)}`,
    ...settings,
  ];
  const child = spawn(PROGRAM, ["cluster", "--output=json", "--chain=slot_duration_ms=4", ...options], {
    cwd: directory,
  });
  const exit = once(child, "close");
  let log = "";
  child.stderr.on("data", (data: Buffer) => (log += data.toString()));
  const clients: Client[] = [];
  context.after(async () => {
    for (const client of clients) client.close();
    child.kill();
    await exit;
    await rm(directory, { recursive: true });
  });
  const firstLine = await createInterface(child.stdout)[Symbol.asyncIterator]().next();
  if (firstLine.done) throw new Error(`mesa cluster exited: ${log}`);
  const { chain_id: chainId, addresses, validators, gateways } = JSON.parse(firstLine.value) as ClusterInfo;
  const urls = [gateways[0].rpc, gateways[1].rpc] as [string, string];

  const getKeyPath = (name: string) => join(directory, `mesa-data/wallets/${name}.json`);
  const readKey = async (name: string) => SigningKey.decodeKeyFile(await readFile(getKeyPath(name), "utf8"));
  async function connect(clientUrls: string[] = urls, clientOptions: Partial<ClientOptions> = {}) {
    // A loaded machine must not cause a failover that the test did not inject.
    const defaults = { chainId, trustsNode: true, requestTimeoutMs: 60_000 } as const;
    const client = await Client.connect(clientUrls, { ...defaults, ...clientOptions });
    clients.push(client);
    return client;
  }
  return {
    directory,
    chainId,
    urls,
    validatorUrl: validators[0].rpc,
    gatewayPageUrl: gateways[0].monitoring,
    statusPageUrl: validators[0].monitoring,
    addresses: { alice: addresses[1], bob: addresses[2], carol: addresses[3] },
    getKeyPath,
    readKey,
    connect,
    openWallet: async (name: string, clientUrls?: string[], clientOptions?: Partial<ClientOptions>) =>
      Wallet.open(await connect(clientUrls, clientOptions), await readKey(name)),
    killGateway: (index: 0 | 1) => process.kill(gateways[index].pid, "SIGKILL"),
    runCommand: (...words: string[]) =>
      runProgram(PROGRAM, [...words, "--rpc", urls[1], "--trust-node"], {
        cwd: directory,
        env: { ...process.env, XDG_STATE_HOME: directory },
      }),
  };
}

export async function getAccount(wallet: Wallet, asset: number) {
  const { accounts, cursor } = await wallet.client.getWallet(wallet.id);
  const account = accounts.find((account) => account.asset === asset);
  if (!account) throw new Error(`wallet ${wallet.id} has no account in asset ${asset}`);
  return { ...account, cursor };
}

export async function getBalance(wallet: Wallet, asset: number): Promise<bigint | null> {
  return (await getAccount(wallet, asset)).balance;
}
