# Every payout failed on validators that keep less than a minute of history

**Found by** two model testers of the commands. Release 0.3.0 has it too, as a run with a retention of 3,500 blocks showed.

**Symptom.** Without an archive, even `--pay-again` failed after 15 s with "cannot tell whether another payout of this wallet is running".

**Cause.** The search for another payout's reservation read two batch lifetimes of the payer's history, which is 6,000 blocks with 10 ms slots.

**Fix.** `wait_until_unreserved` searches the part that is available, and keeps searching the new blocks until the contiguous range covers both lifetimes. A reservation in the missing part has then expired.
Ignoring the missing part would let two payouts interleave. Waiting only while the nonce is unchanged would never end for a busy wallet.

**Cost.** Each payout there waits for the missing part of the minute, and `--since` must still be retained after that. Under 128 available blocks remain an error.

**Test.** `payout_waits_for_the_expiry_of_a_pruned_reservation`, with real pruning. The previous binary fails with the message above.
