# One validator could redirect a payment

**Found** by a model tester of the clients. A proxy named carol's account as bob's in `getWallet`. `transfer` and `payout` paid carol, and reported bob. With six decimals in `getAssets`, 12.50 became 125,000.00.

**Cause.** Transactions and receipts name accounts, and the lookup from a wallet had no proof.

**Fix.** An account proof holds the wallet and the asset, which never change. Payees, and the accounts in a draft's terms, are checked against one.

Decimals are compared with a second listed validator. The first plan was to rebuild the asset table's root from `getAssets`, and compare it with the state commitment of an account proof.
That fails after any validator change, because the root then also covers approvals that no method returns.

**Not fixed.** The only listed validator can still set the decimals (`known_issue_only_listed_validator_sets_the_decimals`), and any one can misreport a market's lot size. That needs a proof method for those tables.

**Cost.** One proof per distinct payee, which waits for the next confirmation, and a second connection.

**Tests.** `forged_account_redirects_no_payment`, `false_decimals_are_found_by_a_second_validator`.

A payout to 10,000 distinct payees took 11.3, 19.6 and 14.5 s, against 7.1, 8.7 and 7.6 s before. That includes the [proofs of the history](bug-payout-trusts-history.md), and has the conditions stated there.

**Regression,** found by a model tester of this fix. With two listed validators and the second frozen, every signing command waited 3 s, even a cancel, and a draft 6 s.
`order cancel` and `schedule-cancel` have no amount, and now skip the comparison. Writing a draft compares once. Test: `only_order_commands_with_an_amount_need_the_second_validator`.
Other commands still wait for that timeout, as a client does before it reports a refusal (8 s by default); a third listed validator avoids this. A timeout of 500 ms was rejected: a distant or loaded validator needs longer for the handshake and the quorum round, so the check would silently not run.
