# A trusted node can hide a payment from a payout

**Found by** a model tester of the payouts. With `--trust-node` and one listed node, that node omits a settlement that another wallet sent and that leaves the payer's balance unchanged. The payout pays the row again. So it does with a trusted old archive.

**It is a limit of that option, and not fixed.** Take two chains that differ only in that settlement's reference or existence. The payer's nonce and balances are equal on both, and no state or header commits to a list of an account's transactions. So only the receipts of every block in the searched range tell them apart.

- A private node gives a wallet no blocks, so nothing separates the two for a client that asks one node.
- A public node could supply all of them. That is the whole ledger's traffic for each payout, which is the work of `mesa audit`.
- A commitment to each account's history would be a new rules version, and would cover no earlier payment.

What can be checked is checked even under the option: the payer's own transactions [by nonce](payout-misses-omitted-payment.md), the running balance, and the search on every other listed node. Without the option, the payout refuses.

**Test.** `second_node_reveals_a_payment_that_a_trusted_node_omits`.

**Second reading.** A model tester of the libraries agreed that no practical fix exists without a new rules version.
