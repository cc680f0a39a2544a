# A settlement's second payer could not resolve it, or paid it twice

**Found by** a model tester of the clients, in three forms. All had one cause: the journal assumed that a transaction concerns only its sender, and that only the submitting command can repeat a payment.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a killed `settle submit` that applied, the same `settle create` and `settle sign` succeeded. The other party submitted the file, and both legs were paid twice | Only `submit` read the journal, although a signature can be the last step on the payer's machine | `settle create` and every `sign` run the check of `submit` | `interrupted_settlement_blocks_writing_and_signing_its_repetition` |
| `mesa resolve` told the second payer that nothing was interrupted | It listed the journals by sender | It also sends again those that have the wallet's signature. Only the sender can cancel one | `cosigner_resolves_an_interrupted_settlement` |
| On a private node, a cosigner who submitted a void settlement kept its journal for ever, and every equal settlement was refused | The proof of `superseded` is the receipt of another transaction, which that node shows only to its parties | Validators with over 1/3 of the stake, or a trusted node, confirm the status itself | `a_cosigner_learns_that_a_settlement_is_void_and_submits_its_replacement` |

**Rejected.** Showing the superseding transaction to the cosigner would disclose the sender's other payment.

**Cost.** `sign` now reads the state directory, if that exists. It creates none.

## Regressions of the fix

**Found by** a model tester of it.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `resolve` reported a settlement that a payout had skipped, and never the row in flight | A journal counted as cosigned if its first transaction had another sender | Only a command's journal does | `resolve_reports_the_row_of_a_payout_that_skipped_the_settlement_of_another_sender` |
| `resolve --cancel` cancelled nothing beside a cosigned settlement, and its advice sent the wallet's own transfer | The refusal ended the loop, even if the settlement had applied | An executed one is reported. Any error of a cosigned one follows the other reports, and its advice names the id | `cosigned_settlement_prevents_no_cancellation_of_an_own_transaction` |
| `resolve --cancel` printed `applied` for the repetition of an expired settlement, and then exited with 1 | It looked only for each transaction's own receipt, which the replaced one lacks | It proves the receipt of the nonce, so it also reports a superseded settlement. If a private node withholds that receipt, it fails as before, and `resolve ID` ends the journal | `cancelling_cosigner_gets_one_report_of_an_expired_settlement_and_its_applied_repetition` |
| `resolve --cancel` named only the last of two unsent settlements | Each error replaced the preceding one | It prints all | `cancelling_cosigner_learns_of_each_unsent_settlement_and_of_each_void_one` |
| A sponsor's `resolve` removed the journal of a transfer, whose sender then paid again | Every signature selected a journal | A sponsor must name the id, except for a settlement, in which it may also pay a leg | `sponsor_resolves_only_a_transfer_that_it_names` |
| `settle sign` failed with `HOME=/dev/null` | A path through a file was an error | It has no journal, like a missing one | `signer_needs_no_directory_at_its_state_path` |

## Two parties with one state directory

The first party's `resolve` removed the journal, so the second was told that nothing was interrupted, although the settlement had applied.

Before it removes the journal of an applied transaction, `resolve` now stores the proven report for each other party, as `WALLET.ID.report-v1`. That party's `resolve` prints it after its other reports, and removes it. The file blocks no command. After a recovery it is proven again on the archive, and if that fails, the error names the file.

| Rejected | Why |
| --- | --- |
| Keeping the journal for the other parties | On a party's own machine nothing would end it, and it would refuse every equal settlement |
| Keeping a copy that blocks nothing, and proving it again | Once the history is pruned, the second party's `resolve` would fail |
| Also keeping the report of an unapplied transaction | The first party may have paid again since, and a second `superseded` would permit another payment |

**Cost.** Each resolved, applied transaction leaves a small file for each other party that never resolves in that directory. A party that resolves much later gets the old report, with its id and slot. On a full disk the journal stays, with a warning.

**Tests.** `each_party_with_one_state_directory_gets_the_report_of_an_applied_settlement_once`, and `only_one_party_with_one_state_directory_may_repeat_a_cancelled_settlement` for the last row. `stored_report_of_a_lost_transaction_is_not_reported_as_applied` covers a recovery.
