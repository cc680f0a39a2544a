# The same command could not continue a payout that outlasted its node's retention

**Found by** a model tester of payouts.

**Symptom.** A gateway kept 7,000 blocks. A payout of 1,100 single transfers with `--since` was killed once its start was pruned. The rerun failed with `history is unavailable`, and advised the same command. Only a later `--since`, after the round's expiry, finished it. No row was paid twice.

**Cause.** The checkpoint advanced only in memory. A rerun searched from the previous run's start, and from `--since`.

**Fix.** Before each round, a `searched` record journals the height below which no payment matches an unpaid row. A rerun whose first height is pruned starts there, if a digest shows that the rows, `--since` and `--first-nonce` are those of that search.
An edited file still fails, because no run has searched the pruned blocks for its new rows. So does a payout that stays stopped for longer than the retention.

**Rejected.** Always starting there would be faster, but a rerun with better nodes would no longer find what a trusted node had omitted.

**Cost.** One more sync of the journal per round.

**Test.** `payout_continues_its_search_after_its_start_is_pruned`, in which a proxy reports the blocks as pruned.

## The fix paid skipped rows again

**Found by** a model tester of that fix. A run found 300 payment ids as paid, and was killed, or filled its disk, between its `decisions` record and the record of those rows. After pruning, the same command paid all 300 again, and exited with 0.

**Cause.** The first record claimed that no payment below its height matches an unpaid row, which became true only with the second.

**Fix.** A run that skips rows writes both in one `skipped` record. Writing the rows first was rejected, because rows without decisions mark a journal of version 1.

**Test.** `payout_that_stops_after_its_first_record_pays_no_skipped_row_after_pruning`.
