# The replay from the genesis continued after a repair

- **Found by** a model tester of storage.
- **Symptom.** Peers that answered a few seconds late repaired a validator's wrong receipts. It was `ready`, and still replayed up to their height, with one core and a copy of the state.
- **Cause.** The replay looked for the remaining wrong receipts only at its last height.
- **Fix.** It also looks every 1,024 blocks, at no notable cost.
- **Test.** `a_replay_ends_at_the_last_height_that_still_has_wrong_receipts`. Without the periodic search it replays 5,000 blocks instead of 1,023.
