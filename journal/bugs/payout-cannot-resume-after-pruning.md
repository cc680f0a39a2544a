# The same command cannot continue a payout that outlasted its node's retention

**Open. Found by** a model tester of payouts.

**Symptom.** A gateway kept 7,000 blocks. A payout of 1,100 single transfers with `--since` was killed once its start was pruned. The rerun failed with `history is unavailable`, and advised the same command. Only a later `--since`, after the round's expiry, finished it. No row was paid twice.

**Cause.** The checkpoint and `checked_height` advance only in memory. A rerun searches from `decisions.end_height`, which is the previous run's start, and from `--since`.

**Proposed fix,** not attempted. Journal the searched height after each round.

**Test.** None. The reproduction takes four minutes.
