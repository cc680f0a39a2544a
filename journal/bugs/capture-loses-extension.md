# `hold capture` lost a hold's extension

- **Found by** a model tester of the wallet commands. A hold of 100 was extended to 900, one validator reported 100, and the capture of the whole hold released the other 800.
- **Cause.** The command proved the placement, but no proof shows that a hold is unchanged since.
- **Fix.** Without `--amount`, validators with over 1/3 of the stake must confirm the amount.
- **Rejected:** the account's proven `held`, because a node can replay a proof from before the extension. **Cost:** through a gateway alone, the command needs `--amount` or `--trust-node`.
- **Tests.** `capture_of_a_whole_hold_needs_its_confirmed_amount`.
