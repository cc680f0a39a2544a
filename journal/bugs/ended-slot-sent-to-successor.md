# After a recovery, `statement`, `history` and `transaction` timed out on earlier payments

**Found by** a model tester who followed the manual as a bank.

**Symptom.** They failed with `the confirmed slot is 3941, expected at least 15000`, until the successor was as old as the payment.

**Cause.** They read the owners of a record's accounts from the successor, with the record's slot as `minContextSlot`. The tests' predecessors were so short that the successor caught up during the retries.

**Fix.** An account's wallet and asset never change, so `read_accounts` reads any state, and waits for the slot only if the node lacks an account. A successor has every account of its predecessor from its genesis.
The commands' other uses of `minContextSlot` take the slot from the chain that they ask.

**Cost.** One more read if a node lags behind a new account.

**Test.** `commands_send_no_slot_of_the_ended_chain_to_its_successor`.
