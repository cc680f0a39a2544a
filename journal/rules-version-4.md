# Rules version 4

It only corrects rules: [fills after a scheduled cancellation](bugs/fill-after-scheduled-cancel.md), [expired orders that fail a post-only one](bugs/expired-order-fails-post-only.md),
[a trade key as a guardian](bugs/trade-key-approves-as-guardian.md) and [exits with four guardians](bugs/four-guardians-prevent-exit.md).
One constraint chose among the designs: the clients of 0.3.0 check each receipt against its instruction, and must accept every new one. So there is no new code, event or record.

## On processes

Four validators of 0.3.0 were upgraded one at a time and then approved version 4, while the Python client of 0.3.0 sent about 33,000 random market instructions and followed the topics `orders` and `book`.
It accepted every receipt, including about 150 in which a quote removed a stale order, and the command of 0.3.0 accepted the 30 of those that it was given. There was no incident, and `mesa audit` passed.
In a second run, a validator that stayed on 0.3.0 halted at the activation, and caught up on the new build.

## The model checker's counts

Two tests require equal state counts under every version, and version 4 had 19 more. The version changes the block ids, which break ties between the blocks of a slot; versions 1 to 3 had the same order by chance.
With descending ids all four versions have 115,580 states, and with ascending ones 115,599. The model now builds ascending ids, and the assertion is unchanged.

## Left out

**A stolen key consumes the nonces of a wallet that requires approval.** Admission refuses such a transaction, so it takes a faulty leader, or a transaction that was queued before the policy was set.
No funds move, and the guardians replace the key with their own nonces. The only rule that keeps the nonce is a rejection, and that rule is not small:
leaders pack an entry only if no rejection can apply to it, and predict that from keys alone. They would have to track every policy, and treat `set_guardians` as a key change of every transaction that the wallet cosigns.
Otherwise a wallet could fill blocks with rejected entries, which pay nothing. Test: `known_issue_a_stolen_key_consumes_the_nonce_of_a_wallet_that_requires_approval`.

**Many wallets fill half of the hold table at `min_fee`.** Each of those holds is the same transaction, in the same state, as an ordinary new user's first holds. A rule must therefore raise the price or shorten the lifetime for both.
Released clients sign `min_fee` for them, so their holds would fail. A price by the table's occupancy lets the attacker buy the cheap part ([hold-fee.md](hold-fee.md)), and a refundable deposit needs a new field in the 32-byte hold.
The effect is bounded: every account can still place 16 holds.
