# Beside a flood, each `fok` order of a burst waits a round

**Found by** a model tester of gateways, as a regression of the pacing of a lane by its discard cost.

**Symptom.** While 2,000 wallets sent 5,000 atomic batches a second through the same validator, ten `fok` orders took 6 s instead of 1.5 s. A single one took 0.6 s instead of up to 8 s, so the pacing stays.

**Cause.** A turn takes one entry, whatever its cost, and the wait for a turn causes no `overloaded`.

**Open.** No fix was tried, and there is no test. A turn could take a quantum of discard cost.
