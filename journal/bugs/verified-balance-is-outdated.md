# A verified balance was older than its slot

- **Found by** a model tester of the clients' proofs. One validator withheld the proof, and reported an old balance with its old height and a current slot.
- **Cause.** The other validators confirmed the balance at that height, but nobody confirmed the height's slot.
- **Fix.** Each also confirms the pair with `getBlock`. **Cost:** one more request per confirming validator.
- **Tests.** `confirmed_balance_is_that_of_its_slot`.
