// The twin of `python/tests/payment_worker.py`, which describes the arguments and the output.
import { readFileSync } from "node:fs";
import { Client, MesaError, SigningKey, Wallet } from "mesa-client";

const [EUR, CONCURRENT_CALLS] = [1, 12];
const [chainId = "", keyFile = "", urls = "", maxLogRecords, to = "", ...names] = process.argv.slice(2);
const options = { chainId, trustsNode: true, commitment: "confirmed", retryTimeoutMs: 120_000 } as const;
const client = await Client.connect(urls.split(","), options);
const wallet = await Wallet.open(client, SigningKey.decodeKeyFile(readFileSync(keyFile, "utf8")));
wallet.paymentIdOptions = { maxLogRecords: Number(maxLogRecords) };

async function payNames(): Promise<void> {
  for (let name = names.pop(); name; name = names.pop()) {
    try {
      const { code, logIndex } = await wallet.submitPayment(name, {
        to,
        asset: EUR,
        amount: 1n,
        reference: name,
      });
      console.log(`${name} ${code} ${logIndex}`);
    } catch (error) {
      if (!(error instanceof MesaError)) throw error;
      console.error(error.message);
      names.push(name);
    }
  }
}

await Promise.all(Array.from({ length: CONCURRENT_CALLS }, payNames));
client.close();
