# A validator could hide a payment from a payout

**Found** by model testers with a proxy that omitted a live hold, or a payment together with an equal credit: the row was paid again. By reading, a false `findHeight`, record height or record time did the same, and so did a hidden reservation.

**Cause.** Each record was proven, but not that the list was complete, nor where it began.

**Fix.** Every transaction of the payer consumes one nonce, and the payout applies only with the true next one. So the search proves a receipt for each nonce that the history lacks, down to one that precedes the search.
One with a posting exposes the omission. A hold that matches a row is live unless the history closes it, it has expired, or its void is proven. The same receipts show a reservation.
The time before `--since`, and the five days after which a list is no copy, are computed from proven headers.

A pruned nonce has no proof, and a liar can call any nonce pruned. The state directory therefore logs the heights that its commands proved. Otherwise validators with over 1/3 of the stake must confirm it, or the user passes `--first-nonce`.
RPC does not authenticate a validator, so they count with the lowest stakes. Checking `held` against the listed holds was rejected: a closed hold of the same amount passes.

Payments that consume no nonce of the search have [their own entry](payout-misses-another-senders-payment.md).

**Cost.** One lookup for each transaction of the payer that has no posting in the searched accounts, and one proof per block of those. `--since` downloads up to 513 blocks (65 with four validators), and an old match twice that.
After 20,000 such transactions in 500 batches, a dry run of one row took 4.2, 3.9 and 4.1 s, against 0.3, 0.2 and 0.5 s before. The runs alternated on 4 validators over loopback, on a shared 32-core VM at a load average of 370 (the new binary in the optimized dev profile).

**Tests.** `payouts/omissions.rs` and `validator_cannot_hide_a_live_hold_from_a_payout`; with the previous binary each payout succeeded.
`validator_cannot_hide_a_reservation`, `validator_cannot_raise_the_height_of_a_confirmation` and `validator_cannot_move_the_start_of_a_search` each failed in a build with their check disabled: the payout succeeded.
