# `getStateProof` reveals a small market's deposits by trial

**Found by** a model tester of gateways. It is open.

**Symptom.** A key without a wallet found the owner and the amount of a market's only deposit in seconds.

**Cause.** The catalog in the answer has the root of each market's seats and orders, and their leaves have no salt. Each table's commitment also has its `length`, so any key reads the number of holds without a guess.

**Still to try.** None was built, and nothing shows that no fix exists. A model's second reading proposed the first two.

- Withhold `getStateProof` on private nodes, by a setting or after a release. Signed responses let a client confirm keys, nonces, fees and the catalog by stake. The cost is the wallets of 0.4.0 on such nodes.
- Zero the roots of seats, orders and holds in both `state` and `getBlock.stateHash`. Released clients compare only those two, so they keep working. The cost is a second hash for each recent height, and old and new validators disagree during an upgrade.
- Salt the leaves. That changes the state hash, so it needs a rules version, in both executors. `journal/access-control.md` describes the same for accounts.

The first was tried with a proxy that answers `forbidden`. `mesa transfer --trust-node` then fails with "no validator proves the assets and markets", in 0.4.0 and since, because the libraries read the catalog, the fee, keys and nonces only through this method. So a refusal stops every wallet on a private node until its client is rewritten.

The second was then traced through the code, but not built. It can work, and needs all of these:

- The account table's root must be zero too. It then salts the real `state_hash`, which old blocks and earlier answers have disclosed.
- Only the executor has the roots of the wallets, assets, policies and trade sequences. It would have to pass them on with each block, and each node would keep the masked hashes of some minutes, because a confirming validator is asked about another node's height. Older blocks would show a zero `stateHash`.
- Masking from rules version 6 on avoids the disagreement during an upgrade. One remains between a private and a public node in one client's list.
- `getSetProofs` would still disclose the real roots at each validator change.

Omitting the catalog alone does not help. `state` holds the root of all markets, whose other inputs are public or can be guessed too.

**Test.** `test_known_issue_state_proof_reveals_the_only_deposit` is expected to fail.
