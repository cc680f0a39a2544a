# Rule A4 demoted leaders of 0.3.0 for ordinary clock skew

- **Found by** a model tester of block times, in a rolling upgrade of a chain that began with one validator.
- **Symptom.** With one upgraded clock 30 ms ahead and 10 ms slots, 30 s had 1,427 blocks instead of 3,016, and leaders of 0.3.0 were demoted.
- **Cause.** The median's window is 1 on such a chain, so A4 refused a fall of even 1 ms, and 0.3.0 never raises a timestamp to its parent's.
- **Fix.** With a window of 1 and a rules version below 4, A4 permits a fall of under 1 s. The timestamp must be within 2 s of the local clock, so that falls cannot add up.
- **Cost.** Until version 4 is active, the times of such a chain can fall by that much, as they do on 0.3.0. A forger cannot be told from an old leader.
- **Test.** `a_window_of_1_tolerates_the_skew_of_unraised_timestamps_only_before_rules_version_4`. The other seeded chains now have version 4 in their headers, and still allow no fall.
  Without the exception, it failed at the fall of 30 ms.
