# A restore accepted a truncated archive log after one start

- **Found by** a model tester of the operator's tools.
- **Symptom.** An archive's log lost its tail, and the archive was started once, as the restore's first step needs. `mesa recover from-archive` then succeeded at height 322 of 646, without a finalized payment.
- **Cause.** A log reports damage until a new state record is appended. The archive appended its format marker at the start, before it had fetched any block again.
- **Fix.** The follower appends the marker once the archive is current. A new log waits too, because an archive that lost its whole disk and has half caught up drops blocks just as silently. It has [a condition without a time limit](new-archive-trusts-lagging-source.md): on a loaded machine, a young archive followed the chain without ever counting as current, and its restore was refused.
- **Cost.** A damaged archive that was refilled only from another archive, after the validators were lost, needs `--accept-height`.
- **Test.** `a_restore_refuses_a_damaged_log_until_the_archive_has_caught_up`.
