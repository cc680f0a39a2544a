# A store's backup that is older than the retention stops sealing and pruning

- **Found by** a model tester of the operator's tools.
- **Symptom.** No later block is sealed, and the warning named heights from 1, which the store has.
- **Cause.** A writer continues only at the catalog's last height, and a catalog cannot express a gap.
- **Open.** A gap needs a new catalog version, which was not attempted. The warning now names only the heights that the store lacks.
- **Tests.** `a_failure_to_seal_names_only_the_heights_that_the_store_lacks`, and `known_issue_a_store_backup_older_than_the_retention_stops_sealing_and_pruning`. `known_issue_an_operators_own_store_stops_after_an_outage_longer_than_the_retention` shows the same effect after a writer's outage.
