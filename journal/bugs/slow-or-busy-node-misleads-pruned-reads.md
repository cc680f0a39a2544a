# A slow archive or a busy validator misled the lookup of a pruned hold

- **Found by** a model tester of the two fixes that caused it: [the probe](frozen-node-slows-each-pruned-read.md) and [the ranking of errors](last-error-hides-pruned-history.md).
- **Symptoms.** With an archive that was 2 s slow, a payout took a hold's reference for unknown, so it refused an unrelated row, or counted a capture by the recipient's reference. One `overloaded` validator failed `payout --since` and `hold capture`.
- **Causes.** The lookups used only the nodes that had passed the probe. After any other error than pruned history, the callers retried with `read`, whose final "pruned" they took for a failure.
- **Fix.** If the probed nodes lack a record, the payout asks all nodes, until that has failed once. The callers share `Client::read_stored`, which retries everything except unavailable history.
- **Cost.** A frozen node delays a payout by one more timeout.
- **Tests.** `node_that_fails_the_probe_still_supplies_a_pruned_hold` and `briefly_overloaded_node_does_not_fail_the_lookup_of_a_pruned_hold` failed before the fix. `lookups_of_pruned_holds_exclude_a_partitioned_node` now expects one lookup on that node instead of none.
