# `getStateProof` revealed a small market's deposits by trial

**Found by** a model tester of gateways. It is fixed for state proofs and blocks, and open for set proofs.

**Symptom.** A key without a wallet found the owner and the amount of a market's only deposit in seconds.

**Cause.** The catalog in the answer had the root of each market's seats and orders, and their leaves have no salt. Each table's commitment also has its `length`, so any key read the number of holds without a guess.

**Fix.** From rules version 6, a client that is no participant gets the proof of a masked state, whose account root is zero and which has no holds, seats, orders or order sequences. Its `getBlock` has the hash of that state. Clients only check the proof's paths, and compare its hash with other validators' `stateHash`, so those of 0.4.0 need no change.
A confirming validator is asked about another node's height, and only the executor has the wallets' root. So the executor keeps a second tree of masked markets, and the masked commitments of its last 16,384 distinct states by `state_hash`. No rule and no stored format changes.

**Cost.** An estimated 5 MB per node, and a second Merkle path for each changed market, which [does not show in the p99](../cost-of-the-bug-fixes.md#with-the-masked-state). Older blocks show such a client a zero `stateHash`. A chain keeps the leak until it approves version 6.

**The first fix broke the upgrade.** It masked under every rules version, so a validator of 0.4.0 and a later one contradicted each other. A model tester found that a client with one of each could not pay, nor one with all of six unequal stakes. `state_is_masked_from_the_first_block_of_rules_version_6` shows the correction.

**Rejected.**

- Withholding the method was tried with a proxy that answers `forbidden`. `mesa transfer --trust-node` then fails with "no validator proves the assets and markets", because the libraries read the catalog, the fee, keys and nonces only through it.
- Omitting the catalog alone does not help. `state` holds the root of all markets, whose other inputs are public.
- Comparing the records instead of a hash needs no history, but a busy wallet has another nonce on each validator.

**Still open.** `getSetProofs` has the real commitment of each block that scheduled a set, and so the same guess works for that block. Masking cannot fix it: the preceding set has signed only the real `state_hash`, and the only link from that to `set_hash` is its preimage, which has the markets' root. Refusing the method would leave a wallet unable to learn the validators whose stake it counts. A fix needs salted roots, which is a rules version in both executors, and would not cover earlier changes.

**Tests.** `state_proof_and_state_hash_depend_on_no_balance_hold_or_order` and `test_state_proof_hides_the_only_deposit_and_validators_confirm_it`. `test_known_issue_set_proof_reveals_the_only_deposit` is expected to fail.
