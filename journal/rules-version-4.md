# Rules version 4

It only corrects rules: [fills after a scheduled cancellation](bug-fill-after-scheduled-cancel.md), [expired orders that fail a post-only one](bug-expired-order-fails-post-only.md),
[a trade key as a guardian](bug-trade-key-approves-as-guardian.md) and [exits with four guardians](bug-four-guardians-prevent-exit.md).
One constraint chose among the designs: the clients of 0.3.0 check each receipt against its instruction, and must accept every new one. So there is no new code, event or record.

## Left out

**A stolen key consumes the nonces of a wallet that requires approval.** Admission refuses such a transaction, so it takes a faulty leader, or a transaction that was queued before the policy was set.
No funds move, and the guardians replace the key with their own nonces. The only rule that keeps the nonce is a rejection, and that rule is not small:
leaders predict from keys alone which entries consume a nonce, and charge a lane for the rejected ones. They would have to track every policy, and any sponsor could void
the queued transactions of its customers, and get their origin penalized, with one `set_guardians`.

**Many wallets fill half of the hold table at `min_fee`.** Each of those holds is the same transaction, in the same state, as an ordinary new user's first holds. A rule must therefore raise the price or shorten the lifetime for both.
Released clients sign `min_fee` for them, so their holds would fail. A price by the table's occupancy lets the attacker buy the cheap part ([hold-fee.md](hold-fee.md)), and a refundable deposit needs a new field in the 32-byte hold.
The effect is bounded: every account can still place 16 holds.
