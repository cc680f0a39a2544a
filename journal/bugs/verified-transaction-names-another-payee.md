# `mesa transaction --verify` showed an unproven payee and asset

- **Found by** a model tester of the clients.
- **Symptom.** One node made a payment of ACME to one wallet appear as a verified payment of EUR to another.
- **Cause.** A receipt has only account ids and minor units. Their owners, symbols and decimals came from unproven reads, also in the report of each command that signs.
- **Fix.** Both prove the catalog and the owners. The time still has no proof.
- **Cost.** One account proof for each account in a text report.
- **Test.** `verified_transaction_and_report_have_the_proven_payee_and_asset`.
