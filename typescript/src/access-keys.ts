import { signVerifiedToken, type Signer, type TokenClaims } from "./keys.js";

const MAX_SIGNERS_PER_KEY = 16;

/** The signers of one public key, which sign its access tokens. */
export class AccessKey {
  /** In the order in which they are asked. It is never empty. */
  signers: Signer[];
  /** The earliest of `signers`, which is never evicted. */
  #oldestSigner: Signer;
  #replacementCount = 0;

  constructor(
    signer: Signer,
    private readonly wallet: number,
    /** The next presentation to its host takes this token, and does not call the signer. */
    private unusedToken?: { host: string; token: string },
  ) {
    this.signers = [signer];
    this.#oldestSigner = signer;
  }

  replaceSigners(signer: Signer): void {
    this.signers = [signer];
    this.#oldestSigner = signer;
    this.#replacementCount++;
  }

  /** Makes `signer` the first. If it is new, it may evict the last. */
  promoteSigner(signer: Signer): void {
    const others = this.signers.filter((other) => other !== signer);
    const evictable = others.filter((other) => other !== this.#oldestSigner);
    const evicted = others.length < MAX_SIGNERS_PER_KEY ? undefined : evictable.at(-1);
    this.signers = [signer, ...others.filter((other) => other !== evicted)];
  }

  /** Returns the token of the first signer that succeeds, or fails with the last one's error. */
  async signToken(claims: TokenClaims): Promise<string> {
    const { unusedToken } = this;
    this.unusedToken = undefined;
    if (unusedToken?.host === claims.host) return unusedToken.token;
    const replacementCount = this.#replacementCount;
    let lastError: unknown;
    for (const signer of this.signers) {
      if (!this.signers.includes(signer)) continue;
      // If it never answers, the next connection asks the others first.
      this.signers = [...this.signers.filter((other) => other !== signer), signer];
      try {
        const token = await signVerifiedToken(signer, this.wallet, claims);
        // It returns even if a new signer has evicted it meanwhile.
        if (replacementCount === this.#replacementCount) this.promoteSigner(signer);
        return token;
      } catch (error) {
        lastError = error;
      }
    }
    throw lastError;
  }
}
