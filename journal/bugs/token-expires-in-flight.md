# A token that expired in flight failed a call or a subscription

**Found by** a model tester of clients, with tokens of 2 to 4 s and paused nodes.

**Symptom.** A Python subscription raised `unauthorized`. Calls, Rust and TypeScript had the same bug.

**Cause.** A client renewed its tokens once per call. A pause between `getChallenge` and the repeated call outlasted the new tokens, and the second refusal was final.

**Fix.** Rust and Python make up to four attempts, also if `authenticate` is refused. TypeScript turns the refusal of new tokens into a retryable `GatewayError`, as it does for a subscription's termination. A refused request has no effect, so its repetition is safe.

**Cost.** A token that is invalid for another reason fails with a retryable error after the retry timeout.

**Tests.** `token_that_expires_in_flight_is_renewed` in Rust and Python, and `a token that expires in flight is renewed`.

**The first fix was incomplete,** as a model tester of it found. Three consecutive pauses that each outlast a token used up the attempts in Rust and Python, and the call failed with `unauthorized`. The refusal of the last attempt's tokens is now retryable, as `timeout` in Rust and `TransportError` in Python, so the call fails over and continues until its retry timeout. A client without a key still gets `unauthorized` at once. The Rust test now has nine expiries. The others are `test_call_outlasts_many_tokens_that_expire_in_flight` and `only_a_client_without_a_key_fails_with_unauthorized`.
