# Wrong answers about the time before a restore

Found by model testers of the operator's tools, the commands, the environment and the known bugs.
The common cause: a successor's heights start again, and readers took its history for the whole one.

| Symptom | Fix | Cost |
| --- | --- | --- |
| `balances --at` a time before the restore exported the restored balances | It refuses when the time precedes block 1 | None |
| `getTransaction` and `findTransactions` reported an applied payment as absent | An absence is `history_unavailable`, as on a pruned validator | A restored chain never returns null or an empty first page there; `lookUpTransaction` is unchanged |
| The plain id of a wallet from a lost block paid whoever opened the next wallet | The commands and both clients refuse a typed id at or above an inherited wallet count | Those wallets are named by address |
| An old cursor hid the new chain's events | After a quorum round, the server refuses an `afterHeight` over 256 above its chain. `order events` prints the chain id with its cursor | A subscription cannot start far in the future |
| `transaction` and `history` failed on the old archive, and its last 32 blocks were on no statement | On an archive that is not current they read without a quorum, and warn. `statement --until-restore` ends at its last block | One more request |

Reserving the lost ids in the successor's state was rejected: nobody knows how many there are. A program that passes numeric wallet or account ids, or an old cursor that the new chain has passed, is protected only by pinning the chain id.
The old archive still cannot prove an absence, because it does not know that its chain has ended.

Tests: `a_restored_chain_refers_to_the_old_archive_which_answers_without_validators`, and the address tests of both clients.

**Regression.** A model tester of this fix found that the 0.3.0 `mesa transaction ID` retries `history_unavailable` for 15 s, and then cannot report its own unapplied payment.
An id covers the chain id, so `getTransaction` now returns null for a transaction in the mempool or above the requested commitment. Otherwise the error has `isPermanent`, which ends the current clients' retries.
The id of a transaction that the node does not hold shows no chain, so the 0.3.0 command still reports an unknown status for it. The test is `restored_chain_reports_the_absence_of_its_own_open_transaction`.
