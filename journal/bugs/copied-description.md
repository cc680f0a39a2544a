# A copied description creates the same chain again (a limit)

- **Found by** a model that read the code.
- **Symptom.** Two directories with the same `network.toml` give one chain id, so a new network can import the first one's ledger.
- **Cause.** The record of created chains lies next to the description, and a copy has none. Refusing every recorded chain does not help.
- **No fix exists in the command.** Each operator builds the genesis from a copy, offline, and must get the same id. That run and one for a second network have the same inputs, so they have the same output.
- **Rejected.** A random nonce or a date in the description is copied with it. One on the command line is the existing `name` again. A record beside each private key misses a copied key, and asking the listed peers finds nothing once the first network has stopped. Only a genesis that one operator creates and all others receive would help, and that gives up their independent check.
- **Test.** `a_copied_description_creates_the_same_chain_only_with_the_same_name`.
