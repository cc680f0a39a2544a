# Validators with 21% of the stake redirected a payment by hiding their validator set

- **Found by** a model tester of the clients' proofs. A network had grown from 4 to 7 validators. Two new ones withheld their proofs, served no set proof and relayed the identity challenge to two genesis validators. `mesa transfer` paid another wallet.
- **Cause.** The client refreshed the sets only from the answering node, so it counted stake in set 0, which needs 2 validators instead of 4.
- **Fix.** Before it counts stake, the client asks every listed node for its sets, at most once in 30 s. [Signed responses](relay-counts-as-a-validator.md) also stop the relay.
- **Rejected:** a signature of the set's hash. A correct validator's signed answer is true in any set, and a faulty one signs whatever set it claims. Stopping the poll after some share of the answers is unsafe too, because the faulty nodes may hold all the stake of an old set. **Cost:** a frozen listed node delays the first confirmation by about 1.3 s, and one that answers only probes by the request timeout. A client that lists no correct node still needs `trusted_set`.
- **Tests.** `stake_counts_in_the_latest_set_of_any_listed_node`.
