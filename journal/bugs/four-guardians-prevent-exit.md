# A wallet that requires four guardians had no exit

- **Found by** a model tester of the ledger. With an empty fee account, `withdraw` got `fee_too_low` with `min_fee`, and `fee_unaffordable` with the required fee.
- **Cause.** An exit needed `fee == min_fee`, but four cosigners require two units. A trade key had the same condition, so it could not send a sponsored `replace_quotes` of 32 quotes.
- **Fix, in rules version 4.** Both need the required fee. Both clients and the commands already sign that fee, and those of 0.3.0 accept the receipts.
- **Cost.** An unpaid exit can now have 31 cosigners. One fee rests 32 orders, so admission takes an unpaid `cancel_order` only up to two units, or seven guardians; a cancel-all or a withdrawal may be larger.
  A stolen trade key can pad its transactions, and so spends the fee account in fewer of them. It could always spend all of it.
- **Tests.** `a_wallet_with_four_or_more_guardians_exits_without_fee_funds` and `a_trade_key_pays_exactly_the_required_fee`. Each also asserts the refusal under version 3. `python/tests/test_rules_versions.py` repeats both through admission, across an approval.
