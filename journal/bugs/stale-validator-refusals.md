# A stale validator blamed valid transactions

**Found by** model testers of the RPC server and of recorded histories, independently.

**Symptom.** A validator that was cut off, and reported `stalled`, refused a new wallet's transaction with `unknown_signer`, and others with `unauthorized_key` and `fee_unaffordable`. Clients returned these as final.

**Cause.** Only reads consulted the staleness.

**Fix.** If the validator is stale before or after the admission, a refusal that a later block could outdate becomes `catching_up`, and quotes the original cause. It still admits, because the whole network may have stalled.
Submission results, `getGenesis` and `getSetProofs` carry `stale`. `getBlock` without a height no longer counts as immutable.

**Cost.** During a stall, a transaction that really is invalid gets a retryable error.

**Tests.** `stale_validator_blames_no_transaction_for_its_state` and `latest_block_of_a_stale_validator_needs_a_quorum_round` in `crates/rpc`.
