# The export omits the last postings of a former customer

**Found by** a model tester of other systems' bug reports.

**Symptom.** A customer paid, and removed the guardian before the next `export postings --guardian`. That run succeeded without the payment.

**Cause.** A node evaluates the filter in its current state. It keeps no past policy, and `set_guardians` emits no event.

**Open.** No fix was built. These were considered:

| Option | Verdict |
| --- | --- |
| Also select each wallet that has sent `set_guardians` since the block | Its earlier guardians are unknown, so a bank would get other banks' customers, also on a private node |
| The export reads the policy of each wallet in its output | One read per customer and run. It misses a customer without a row in that file, and a private node then refuses the missing postings |
| Nodes index each removal of a guardian with its height | Still to try. The index must survive a state sync and reach the history store, and access control must grant a former guardian the earlier blocks |

**Test.** `test_known_issue_export_omits_a_former_customers_last_payment` is expected to fail.
