import { base64 } from "@scure/base";
import { checkAmount } from "./amounts.js";
import type { Client } from "./client.js";
import { InputError } from "./errors.js";
import type { Signer } from "./keys.js";
import { decodeWallet } from "./models.js";
import {
  authorizeTransaction,
  computeId,
  decodeEnvelope,
  verifyAuthorization,
  type Authorization,
} from "./transactions.js";

/** A transaction's body in base64, with signatures by wallet id. Its JSON is the file of `mesa draft`. */
export interface Draft {
  version: 1;
  chain_id: string;
  body: string;
  signatures: Record<number, Authorization>;
}

/** A wallet that pays the fees of another. */
export interface Sponsor {
  address: string;
  /** Returns `draft` with the sponsor's signature, typically from a server that calls `sponsorDraft`. */
  signDraft(draft: Draft): Promise<Draft>;
}

/** The sponsor signs before the sender, so that it cannot send a payment whose request appears to have failed. */
export async function requestSponsorship(
  chainId: string,
  body: Uint8Array,
  sponsor: Sponsor,
  wallet: number,
): Promise<Authorization> {
  const draft = await sponsor.signDraft({
    version: 1,
    chain_id: chainId,
    body: base64.encode(body),
    signatures: {},
  });
  const authorization = draft.signatures[wallet];
  if (!authorization || !verifyAuthorization(authorization, computeId(chainId, body))) {
    throw new InputError(`signDraft returned no valid signature of wallet ${wallet} for this payment`);
  }
  return authorization;
}

/** Signs `draft` as its sponsor, if that authorizes nothing but a fee of at most `maxFee`. */
export async function sponsorDraft(
  client: Client,
  key: Signer,
  draft: Draft,
  maxFee: bigint,
): Promise<Draft> {
  checkAmount("maxFee", maxFee);
  const { chainId } = client.options;
  if (draft.chain_id !== chainId) throw new InputError(`chain_id is ${draft.chain_id}, expected ${chainId}`);
  const { bytes, wallet, fee, cosignerCount, sponsor } = decodeEnvelope(draft.body);
  if (sponsor === undefined || sponsor !== key.wallet || cosignerCount !== 1) {
    throw new InputError(
      `the draft has sponsor ${String(sponsor)} among ${cosignerCount} cosigners, expected only key.wallet, which is ${String(key.wallet)}`,
    );
  }
  if (fee > maxFee) throw new InputError(`fee is ${fee}, expected at most ${maxFee}`);
  await client.addVerifiedKey(key, sponsor);
  // A signature is valid for every signer that has its key.
  const sender = (await client.readValue("getWallet", { wallet }, decodeWallet, "confirmed")).value;
  if ([sender.key, sender.tradeKey].includes(key.publicKey)) {
    throw new InputError(
      `the sender, wallet ${wallet}, has the sponsor's key, so the signature would authorize the payment`,
    );
  }
  const authorization = await authorizeTransaction(key, computeId(chainId, bytes));
  return { ...draft, signatures: { ...draft.signatures, [sponsor]: authorization } };
}
