# One node's answer set the fee that a wallet signed

**Found by** a model tester of the clients. A false `minFee` in `getGenesis` made a payment of 0.01 USD cost 400,000 USD. With `trusted_set`, the Python client also accepted a fork's validator set and its fee. And while a lower fee was scheduled, every draft paid it too early and was refused.

**Cause.** The chain id does not cover `minFee`. Python checked `trusted_set` only for confirmations. Both clients looked at the last `transaction_lifetime` of a draft instead of its whole life.

**Fix.** The first `estimate_slot_after` fetches the validator sets, and takes the fee from the global record in an account proof. Python connects only to a node whose sets reach the trusted one, as Rust does. The fee covers the time from the current slot to the expiry. `mesa admin propose-change` took its default fee from one node too, and now uses the proven one. A default fee limit was rejected, because it would break programs on expensive networks.

**Cost.** A client's first signing takes two more calls, waits for one confirmation, and so fails on a chain that has no confirmed block. A validator that withholds new sets can still make a client pay a fee that the chain really had earlier.

**Tests.** `reported_minimum_fee_is_…`, `draft_pays_the_current_fee_before_a_reduction` and `test_proofs_and_fees_follow_validator_changes`.
