# A token that expired in flight failed a call or a subscription

**Found by** a model tester of clients, with tokens of 2 to 4 s and paused nodes.

**Symptom.** A Python subscription raised `unauthorized`. Calls, Rust and TypeScript had the same bug.

**Cause.** A client renewed its tokens once per call. A pause between `getChallenge` and the repeated call outlasted the new tokens, and the second refusal was final.

**Fix.** Rust and Python make up to four attempts, also if `authenticate` is refused. TypeScript turns the refusal of new tokens into a retryable `GatewayError`, as it does for a subscription's termination. A refused request has no effect, so its repetition is safe.

**Cost.** A token that is invalid for another reason fails after four attempts, and in TypeScript as a `GatewayError` after `retryTimeoutMs`.

**Tests.** `token_that_expires_in_flight_is_renewed` in Rust and Python, and `a token that expires in flight is renewed`.

**Still open**, found by a model tester of this fix. Three or four consecutive pauses that each outlast a token use up the attempts in Rust and Python, and the call fails with `unauthorized`. Nothing is sent or lost. No fix was tried: the last refusal could become retryable, as in TypeScript, if a client without a key still fails at once. The test is `known_issue_read_fails_if_three_consecutive_tokens_expire_in_flight`.
