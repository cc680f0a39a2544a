# A gateway took the successor's validators for a quorum of its own chain

- **Found by** a model tester that repeated old reproductions.
- **Symptom.** A gateway ran through a recovery that reused the addresses. It halted with "a quorum confirmed block X", and wrote `abandoned-chain`.
- **Cause.** The state sync counts unsigned replies with the stake of their position in `validator_addresses`. Its feed connections checked neither the chain nor the validator, so one validator could also count twice.
- **Fix.** Each such connection first passes the check of the gateway's other queries. The feed is opened before that check, so a node that takes over the address in between closes it. The feed's protocol is unchanged.
- **Cost.** One more connection and `getStatus` per feed connection of the state sync. Pushed blocks carry signatures, and are unaffected.
- **Test.** `a_gateway_does_not_count_the_successors_validators_as_a_quorum_of_its_own_chain`.
