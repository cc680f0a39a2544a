# The auditor's verdict cache

Lanes deliver a transaction 5 to 30 ms before its block. Verification is nine tenths of the auditor's first stage, so it moves to the arrival, and the
block check needs to know what has passed.

## The key

The cache holds BLAKE3 of `transaction_id || key || signature`, once per signature. That is all that a verdict depends on, the id covers the chain id,
and 128 bytes suit the library's `hash_many`. Only this option was built. The others were rejected on paper:

| Option | Why not |
| --- | --- |
| The transaction id | It covers neither keys nor signatures |
| One digest per entry | An entry can have assigned and unassigned signatures, so a hit would depend on the assignment |
| One digest per batch | A block omits some entries, and the auditor would have to trust another component's list of them |
| The 128 bytes themselves | No hash, but four times the memory |
| A shorter digest | A sender could search for a collision between a valid and an invalid signature |

The table has 131,072 buckets of four digests, first in, first out, and never allocates after its creation. By the Poisson distribution, a digest is
evicted within 15,000 later ones (30 ms at 500,000 tx/s) with a probability of 0.0007%, and within 100,000 with 0.8%. A sender can evict a chosen digest by searching
for valid signatures in its bucket, which costs far more than the one verification that it causes.

## Failed pools

A call verifies its batches as one. If that fails, each batch is verified alone, and a failed batch is bisected to its first invalid signature and then
dropped. Finding its other valid signatures would let a lying lane make the auditor verify singly.

## Cost

`benchmark_auditor arrival 10000`, CPU us per transaction, three runs on a shared 32-core AMD EPYC VM at a load average of 100:

| Call | Runs |
| --- | --- |
| `verify_batches`, 1,000 entries per call | 1.80, 2.17, 1.71 |
| `check_block_with_cache`, all hits | 0.23, 0.31, 0.23 |
| `check_block_with_verdicts`, which only decodes and hashes | 0.15, 0.17, 0.14 |

A lookup therefore costs 0.08 to 0.14 us. By `perf`, an insertion costs about as much, and the two are mostly the digests. Entries are also decoded twice, for about
0.15 us more. Keeping the decoded entries would save that, but needs a hash of the whole entry as the key, and their lists own heap memory.
