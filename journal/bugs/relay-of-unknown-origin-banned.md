# An honest relay was banned for a joining validator's batch

**Found by** a model tester of halts, by reading, and reproduced in the mempool's test network. A receiver that had not adopted the new set could not verify the origin, and stopped packing the relay's lane for 100,000 slots. That delays the relay's clients, and loses nothing.

**Fix.** A relayed batch of an origin outside the receiver's set is dropped without a ban. A leader that packs it serves it on request.
If a change gives an existing id another key, a receiver on the other set still cannot tell the batch from a forgery. That case was only read.

**Cost.** None. **Test.** `relay_of_an_origin_outside_the_validator_set_is_not_banned`.

## Two other leads of that tester, ruled out by reading

- The outbox seemed to trust the store's delta. It gets the block that the guard compared byte for byte, and the store cannot change that block. Only the injected `store:` faults replace it for both.
- A re-run can consume the served-answer check's request for the small tables. The checker repeats that request while it has none, so samples are delayed and no answer changes.
