# An archive counted the heights of stale validators

**Found by** the author of a fix for unmarked reads, by reading.

**Symptom.** An archive was started while every validator was halted. For its first 2 s it answered `confirmed` reads without `stale`, although nothing showed that it had every confirmed block.
The reproduction shows the missing mark. It does not make the archive lag, which needs a confirmation that only an unreachable validator has.

**Cause.** A stale validator answered `getSignedHeight` after a read barrier, which covers only the finalized blocks. The archive ignored the `stale` field, and its own stall timeout had not expired yet.

**Fix.** A stale validator signs no height at `confirmed`. Checking the field in the archive would not do, because the signature does not cover it.
Release 0.3.0 signs nothing and is reached only through an authenticated connection, so there the archive checks the field. Reports at `finalized` are unchanged.

**Cost.** An archive that starts while the validators are stale is `catching_up`, and then `stalled`, as if they were unreachable. A new one does not record that it has caught up, so a restore from it needs `--accept-height`.

**A regression**, found by a model tester of this fix: `systemctl restart` of an archive did not return during a halt. An archive now ends its start once it serves as a stale node. The tester's script failed before that, and `the_start_of_an_archive_ends_while_the_validators_are_halted` tests it.

**Test.** `reports_of_stale_validators_do_not_make_an_archive_current` got an unmarked answer on the previous build. The check for release 0.3.0 has no test.
