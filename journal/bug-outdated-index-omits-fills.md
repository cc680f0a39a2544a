# An outdated index omits fills (open)

- **Found by** a model tester of the operator's tools.
- **Symptom.** A validator that backfilled version 3 blocks on 772eec4 omits their fills from `getFills` after its upgrade, without an error.
- **Cause.** That build has no keys for traders, and no file records which build wrote a run.
- **Not fixed.** An index version in the manifest would rebuild every index that 0.3.0 wrote, and 0.3.0 would refuse the new manifests. That was not attempted.
- **Test.** `known_issue_an_outdated_index_omits_the_fills_of_version_3_blocks`.
