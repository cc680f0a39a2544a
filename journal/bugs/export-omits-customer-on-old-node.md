# Open: the export does not report a customer that a node of 0.4.0 omits

**Found by** a model tester of the export, shortly before release 0.5.0.

**Symptom.** On a node of 0.4.0, `export postings --guardian` exited with 0 and without a wallet's postings, although the manual promised a failure that names it. It printed only the warning "upgrade the node". The wallet had either

- joined, paid and left between two runs, or
- left before a read and rejoined before the check.

The command of 0.4.0 omits those postings too, without a warning. If a wallet left and rejoined while that command exported, [the new one does not detect it](export-exempts-an-omitted-customer.md) either.

**Cause.** Such a node sends no `newCustomers`, from which `Customers::add_batch` learns of a wallet without a row, and of a rejoin.

**Not tried.** No fix was attempted, because no time was left to test one. The tester proposed to refuse `--guardian` on a node without `completeAfterHeight` unless an option allows it, which would stop exports during a rolling upgrade. The manual now states the limit, which is not a fix.

**Remedy.** Upgrade the node first. In a manual check with the binary of 0.4.0, an export without `--guardian` had the missing rows. After the node's upgrade, a new export from height 0 named the wallet that had left, and had the rows of the one that had rejoined.

**Test.** `test_known_issue_export_omits_a_customer_on_a_node_of_0_4_0`, in which a proxy imitates that release. Neither case of a rejoin has a test.
