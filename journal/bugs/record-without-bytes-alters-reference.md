# A record without its bytes passed with any reference

- **Found by** a model tester of the wallet commands. One validator removed a record's bytes and supplied `creditReferences`. The receipt's proof still held, so a payout paid a row again or skipped an unpaid one, and `transaction --verify` showed another invoice's reference.
- **Cause.** A proof covers the receipt and the transaction's id. Only the bytes link that id to the sender, the nonce and the references. Any applied record without bytes was accepted as a block receipt, or as a batch that a private node hides.
- **Fix.** With a proof, a record needs its bytes unless its id is the proven block's. Without one, validators with over 1/3 of the stake must report the same sender, nonce, sponsor and references. Both libraries also refuse a block receipt with a reference or a debit as they read it, so that the next node answers.
- The check of the record's form does not suffice: without a fee, a mint has only a credit, like a block receipt. **Cost:** the proof of one block receipt downloads its block.
- **Tests.** `payout_ignores_a_reference_without_the_transactions_bytes`, `transaction_does_not_pass_as_a_block_receipt`, `validators_confirm_each_field_of_a_hidden_batch`, and Python's `test_record_without_bytes_has_no_reference_or_debit`.
