# An outdated index omitted fills

- **Found by** a model tester of the operator's tools.
- **Symptom.** A validator that backfilled version 3 blocks on 772eec4 omitted their fills from `getFills` after its upgrade, without an error.
- **Cause.** That build has no keys for traders or hold endings, and no file records which build wrote a run.
- **Fix.** The first start checks the index of the stored version 3 blocks against their receipts, newest first, and rebuilds a run that lacks a key. Until it has reached a height, those two searches treat the height as missing. `history/index-check` records the progress.
- **Rejected.** An index version in the manifest: it rebuilds every index, and 0.3.0 would refuse the manifest. Checking only blocks without a logged proposal: it misses a run that the old build has rebuilt.
- **Cost.** Once after the upgrade, older fills and hold endings are `history_unavailable` while their receipts are read at up to 128 MB/s. An unreadable block suspends the check until it is repaired. One new file, which earlier builds ignore.
- **Test.** `an_outdated_index_is_rebuilt_and_omits_no_fill_meanwhile`, an expected failure before.
