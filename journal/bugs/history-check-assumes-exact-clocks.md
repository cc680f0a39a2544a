# The history check reported violations for a clock within the tolerance

**Found by** a model tester of safety.

**Symptom.** With one validator's clock 1 s ahead, it reported thousands of violations of `commitment_depth`, and others of `valid_responses` and `stale_refusals`.

**Cause.** It took a header's time for the time at which the block was built, within 10 or 50 ms.

**Fix.** The record has the start and the end of each wrong clock. Only a block that is dated within such a period gets an earliest and a latest time, which differ by the offset, up to the tolerance of 2 s. Every other block keeps the old bounds. Raising the constants would have loosened every run.

It also read the slot in the name of a renamed proof, `former-SLOT-...`, as the accused validator.

**Test.** One record of 30 s with six offsets of 1 s has 18,427 violations with the old checker, and none with the new one. `--self-test` passes on it.
