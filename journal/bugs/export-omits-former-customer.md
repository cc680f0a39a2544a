# The export omits the last postings of a former customer (partly fixed)

**Found by** a model tester of other systems' bug reports.

**Symptom.** A customer paid, and removed the guardian before the next `export postings --guardian`. That run succeeded without the payment.

**Cause.** A node evaluates the filter in its current state. It keeps no past policy, and `set_guardians` emits no event.

**Fix.** The cursor file lists the wallets that have a row. After the last page, and periodically with `--follow`, the export reads their guardians in a later state. It names each wallet that has left, forgets it, and fails. The report precedes the commit, so a crash can only repeat it.
The export cannot fetch the missing rows itself, because a private node refuses them to a former guardian.

**Cost.** One `getWallet` per customer and check, and about 8 bytes of the cursor file. A check of 50,000 ids that no wallet has took 2 s on loopback, with a development build on a loaded host. Each 20,000 customers add 200 ms between commits and 10 s between checks. Every removal fails one run, even if no row is missing, and a stranger can cause that by naming the guardian and leaving.

**Still open.** The export does not know a wallet that joined and left between two runs, or that has no row under this cursor file. A cursor file of 0.4.0 lists none. It also misses a wallet that has returned before the check. These options were examined, but not built:

| Option | Verdict |
| --- | --- |
| Also select each wallet that has sent `set_guardians` since the block | Its earlier guardians are unknown, so a bank would get other banks' customers, also on a private node |
| Find those guardians in the wallet's earlier transactions | The search is unbounded, and fails on a pruned node, also for other banks' customers |
| Each node records the removals that it executes | It has a gap after a state sync or an upgrade, and a gateway could not serve the history store's blocks |
| `set_guardians` emits an event for each removed guardian, and the history indexes it | Complete. It needs a rules version in both executors, and access control must grant a former guardian the earlier blocks |

**Tests.** `test_export_fails_once_for_a_former_customer` and `test_following_export_fails_for_a_former_customer`. `test_known_issue_export_omits_a_former_customer_without_a_row` is expected to fail.
