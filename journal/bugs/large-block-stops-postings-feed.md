# The postings feed could not pass a large block

**Found by** a model tester of load.

**Symptom.** A subscription ended with `timeout` at a block of 51,000 payments, at every resume.

**Cause.** All accounts were read at one finalized height, which the reference retains for four blocks, but each was audited only at its first row.

**Fix.** An account whose height is gone is read again and audited at once. Auditing all accounts up front would still race with a large block, and would audit those that a filter omits.

**Cost.** None for small blocks.

**Tests.** `postings_pass_a_block_that_takes_longer_than_many_new_ones`.
