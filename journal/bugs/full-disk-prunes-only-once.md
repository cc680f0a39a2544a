# A start on a full disk gave up after one failed pruning

**Found by** a model tester of storage, as a lead.

**Symptom.** An idle validator with 4 KiB free waited for disk space, although it had expired blocks.

**Cause.** A pruning first writes a few small records. If one did not fit, the start left the loop that prunes, and only waited for 1.6% of the disk.

**Fix.** That failure is a shortage like any other, so the start prunes again every 2 s.

**Cost.** None.

**Test.** `a_start_repeats_a_pruning_whose_records_did_not_fit`.
