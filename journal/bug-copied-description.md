# A copied description creates the same chain again (open)

- **Found by** a model that read the code.
- **Symptom.** Two directories with the same `network.toml` give one chain id, so a new network can import the first one's ledger.
- **Cause.** The record of created chains lies next to the description, and a copy has none. Refusing every recorded chain does not help.
- **No fix yet.** Each operator builds the genesis from a copy and must get the same id, so nothing local tells that from a second network.
- **Test.** `known_issue_a_copied_description_creates_the_same_chain`.
