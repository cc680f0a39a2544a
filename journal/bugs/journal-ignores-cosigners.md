# A settlement's second payer could not resolve it, or paid it twice

**Found by** a model tester of the clients, in three forms. All had one cause: the journal assumed that a transaction concerns only its sender, and that only the submitting command can repeat a payment.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a killed `settle submit` that applied, the same `settle create` and `settle sign` succeeded. The other party submitted the file, and both legs were paid twice | Only `submit` read the journal, although a signature can be the last step on the payer's machine | `settle create` and every `sign` run the check of `submit` | `interrupted_settlement_blocks_writing_and_signing_its_repetition` |
| `mesa resolve` told the second payer that nothing was interrupted | It listed the journals by sender | It also sends again those that have the wallet's signature. Only the sender can cancel one | `cosigner_resolves_an_interrupted_settlement` |
| On a private node, a cosigner who submitted a void settlement kept its journal for ever, and every equal settlement was refused | The proof of `superseded` is the receipt of another transaction, which that node shows only to its parties | Validators with over 1/3 of the stake, or a trusted node, confirm the status itself | `a_cosigner_learns_that_a_settlement_is_void_and_submits_its_replacement` |

**Rejected.** Showing the superseding transaction to the cosigner would disclose the sender's other payment.

**Cost.** `sign` now reads the state directory, if that exists. It creates none.
