# Short stalls made a validator install a snapshot and restart

- **Found by** a model tester of storage.
- **Symptom.** A validator paused for 2 to 3 s, and its peers for up to 2 s while it caught up. About 200 blocks behind, it installed a snapshot, and was `ready` after 8 s instead of 2 s.
- **Cause.** Three expired requests ask for a snapshot. The replay was then measured for 1 s within the same stall, so any download seemed faster.
- **Fix.** A snapshot within 500 blocks is compared with 5 s of replay. The request itself stays, because peers may announce blocks that they cannot send.
- **Cost.** A validator whose peers have pruned its next blocks waits up to 4 s longer for a near snapshot. The simulator keeps its 1 s sample.
- **Test.** `short_stall_is_no_reason_to_install_a_near_snapshot` covers the policy. With 14 such stalls per run on real processes, an earlier build downloaded a snapshot in 3 of 4 runs and restarted in 2. This one downloaded none in 4.
