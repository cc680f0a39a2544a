# One unanswered token signature hung a TypeScript client permanently

- **Found by** a model tester of the clients, with a custom `Signer` that lost one request.
- **Symptom.** A signed payment never ended, not even after `outcomeTimeoutMs` or `close`. Every later read hung too, although the signer answered again.
- **Cause.** All calls of a connection await one presentation of tokens, which awaited the signers outside the connection's timers and its failure.
- **Fix.** That wait ends when the connection closes, or after a quarter of `outcomeTimeoutMs` and at least `requestTimeoutMs`. The error is retryable, so the next connection asks the signer again.
- **Rejected.** `requestTimeoutMs` alone (5 s) would refuse an interactive signer. The default of 30 s equals a payment's lifetime, so a slower signer could not pay before either.
- **Cost.** A lost request delays the client's calls by 30 s. A call tries every gateway, so with a signer that never answers it fails after 30 s per gateway.
- **Unchanged.** The signature of a payment has no timeout. It delays only its own wallet, and nothing has been sent by then.
- **Rust and Python** sign tokens only with keys in memory, so they have neither this fault nor that of a [failed `Wallet.open`](typescript-failed-open-breaks-client.md). That is from reading.
- **Test.** `an unanswered token request is repeated, and ends when the client closes`, which hangs without the fix.
