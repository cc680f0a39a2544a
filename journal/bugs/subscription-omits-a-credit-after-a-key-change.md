# After a key change, a subscription omitted a credit

**Found by** a model tester of the clients.

**Symptom.** A merchant followed two wallets on a private node, and replaced the key of one. A batch paid both before the client had the new key. The notification had only one credit, and the cursor advanced.

**Cause.** The topic `accounts` checks each record instead of each account. The client was a party through the other wallet, so the node only hid the events that it could no longer see.

**Fix.** The subscription ends with `forbidden` if a record concerns a subscribed account that the client cannot see. It can resume from its cursor with the new key.

**Cost.** None. The work still follows the events, and not the number of accounts.

**Test.** `subscription_ends_instead_of_omitting_the_credit_of_an_account_whose_key_is_replaced`.
