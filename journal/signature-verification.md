# Signature verification

## Problem

Both executors verify every signature, with no curve code in common. Component benchmarks put that at 77% of a
validator's CPU time. The auditor uses `commonware-cryptography-curve25519`, so the primary needed another ZIP-215 verifier.

| Option | Outcome |
| --- | --- |
| `ed25519-zebra` | Portable, but 22 us per signature in a batch. Kept for CPUs without AVX2. |
| `ed25519-simd` | 7 us. It compiles only with AVX-512 flags, which rules out one portable binary and `cargo install --git`. |
| `ed25519-dalek`, `aws-lc-rs`, `ring` | Cofactorless: they disagree with ZIP-215 on mixed-order points, so the executors would diverge. |
| Own AVX-512 IFMA verifier, selected at run time | 2.3 us. **Chosen.** |

## Design (`crates/crypto/src/ed25519/simd`)

- **Field.** Five 51-bit limbs, eight values per vector. A product stays uncarried (below 2^61) through the additions
  that follow it and is carried once before the next multiplication. Separate types keep uncarried limbs out of IFMA,
  which would silently drop their high bits.
- **Decoding.** Eight square roots and eight SHA-512 blocks at a time. A key that repeats in a batch is decoded once.
- **Up to about 20 signatures.** The combination below, by Straus's method ([small batches](#small-batches)). At first: one equation per lane.
- **Up to 4,096 signatures.** One combination with random 126-bit weights, by Pippenger's method. A lane is a *window*, not
  a point: the point is broadcast and added to eight buckets of eight windows. Lanes cannot conflict, nothing is sorted,
  and the bucket sums are vectorized too. Buckets move through 8x8 transpositions. With 8-bit windows a signature takes
  6 vector additions.
- **Failure.** A failed batch of over 256 is retried in parts of 128, and a failed part one equation per lane. Decoded
  points and hashes are reused.

## Measurements

AMD EPYC (Zen 5) VM, Rust 1.95, release profile, no `target-cpu`. **The VM was shared and loaded: the same binary
varied by up to 1.8x.** Verifiers alternate within each run, so ratios are more reliable than absolute values.
Cells are microseconds per signature and thread, median (minimum - maximum), with distinct keys and decoding included.
The command is `cargo run --release -p mesa-crypto --example benchmark_signatures -- ...`.

| Batch | Mesa, `--rounds 7` | commonware | zebra | Mesa, `--threads 8 --rounds 5` | commonware, 8 threads |
| ---: | --- | --- | --- | --- | --- |
| 1 | 63 (57 - 64), calls zebra | 129 (116 - 133) | 64 (63 - 65) | | |
| 8 | 10.0 (9.0 - 11.4) | 17.3 (16.2 - 18.3) | 36 (36 - 36) | 8.9 (8.6 - 9.4) | 16.1 (15.6 - 16.6) |
| 27 | 5.8 (5.5 - 5.9) | 12.7 (11.9 - 12.8) | 32 (32 - 33) | 5.2 (4.9 - 5.3) | 11.5 (11.0 - 11.8) |
| 128 | 3.3 (2.5 - 3.7) | 9.6 (9.3 - 10.1) | 29 (28 - 30) | 3.3 (3.0 - 3.4) | 9.3 (8.9 - 9.5) |
| 256 | 3.0 (2.4 - 3.1) | 7.4 (6.8 - 7.8) | 27 (24 - 28) | 2.8 (2.6 - 2.8) | 7.3 (7.2 - 7.4) |
| 512 | 2.8 (1.9 - 3.0) | 6.8 (5.4 - 7.2) | 26 (21 - 28) | 2.6 (2.5 - 2.6) | 6.3 (6.3 - 6.6) |
| 1,024 | 2.3 (1.9 - 2.9) | 5.6 (4.2 - 6.4) | 22 (18 - 24) | 2.3 (2.2 - 2.4) | 5.7 (5.4 - 5.7) |
| 4,096 | 2.3 (1.9 - 2.9) | 4.8 (4.6 - 5.8) | 23 (19 - 24) | 2.5 (2.5 - 2.7) | 5.4 (5.2 - 5.6) |

Both verifiers together take 8.0 us at 1,024 on 8 threads, and the auditor's library is now 70% of that. With `--zipf`
(exponent 1 over 3 million wallets) it was 2.6 + 5.9, so merging repeated keys gains less than the noise at that size.

`experiments/ed25519-simd`, medians of 15 alternating rounds, in a less loaded minute:

| Batch | 8 | 16 | 27 | 128 | 1,024 |
| --- | --- | --- | --- | --- | --- |
| Mesa | 7.8 | 5.6 | 4.3 | 2.3 | 1.6 |
| `ed25519-simd` | 8.0 | 8.1 | 9.5 | 7.1 | 6.8 |

Invalid signatures (`--invalid-every N`, batches of 1,024): 5.4 us with one per batch, 13.5 with one in 128 and 11.5 with
one in two. One equation per lane took 8.3 to 9.9 in the same runs, so the worst case is about 1.5x that.

## Roofline

A loop of independent instructions measured 0.22 ns per 512-bit IFMA or `vpmullq`. A multiplication has 56 of them and a
squaring 36. Per signature at 1,024: two square roots are 0.53 us, six bucket additions 0.52 us and the bucket sums
0.11 us. That is **1.2 us** on the multiplier alone, against a fastest sample of 1.55. In a profile, filling buckets takes
about 45% and square roots 28%. Every call also runs a serial chain of about 250 doublings, which dominates small batches.

## What did not work

Each change was timed alone at 1,024, alternating with its baseline in 9 runs of 3 rounds. Medians followed the VM's load
(1.7 to 2.7 for one design), so the table gives minima.

| Change | Baseline | With it | Decision |
| --- | --- | --- | --- |
| Prefetch the next point's 24 bucket lines | 1.59 | 1.59 | Removed. |
| Align stack frames, because spills were unaligned 64-byte moves | 1.62, 1.55 | 1.59, 1.67 | Removed. It looked like a 20% gain at batch 8 in the first run, and lost as much in a later one. |
| Separate accumulators for low and high products, to shorten dependency chains | 1.62 | 1.67 | Removed. |
| 2 or 4 interleaved square roots instead of 3 | 1.74 | 1.67, 1.72 | Within the noise; 3 stays. |
| No 8-bit windows, so that buckets nearly fit L1 | 1.62 | 1.82 | 8-bit windows stay. |

- **Key cache** (a first version: 16,384 points per thread, always replaced), on 204,800 Zipf signatures. Medians of three runs at 1,024: 2.24, 2.16 and
  2.27 without it; 2.21, 2.18 and 1.64 with it. At 256: 3.00, 2.69, 2.62 against 2.96, 2.78, 2.54. Five of six pairs are
  within 4%. A hit can save only one square root, and the hottest keys are already merged within a batch. A later design is below.
- **One signature in eight lanes** took 60 us against zebra's 53, so single signatures went to zebra until the changes for [small batches](#small-batches).
- **Wrong guess.** Counting operations predicted 1.2 us at 1,024 and 3 us per lane. The clock is nearer 3 GHz than 4, and
  transpositions and carries overlap with multiplications less than assumed.

The AVX-512 code is new and has had no external review. Its safeguards are the second verifier and the tests.

## Repeated keys

Signatures were still the largest cost on 40 machines, and a key costs twice as much as an R: a square root and four additions. These figures use the
reference mix's own signatures, in one process that alternates the variants on groups of 8,000. They are medians of the ratio of CPU times, which resolves
differences that the table above could not. The VM was shared; the baseline took 1.26 us at 2,000 and 1.38 at 1,000.

| Batch | No cache | Cache | Sorted by key | Both |
| --- | --- | --- | --- | --- |
| 400, relative to 1,000 | 1.162 | 1.084 | | |
| 1,000 | 1 | 0.933 | 0.921 | 0.889 |
| 2,000 | 1 | 0.936 | | 0.912 |
| 4,000, relative to 2,000 | 0.969 | 0.926 | | |
| 8,000, relative to 2,000 | 0.914 | 0.901 | | |

- **The cache is used.** It is shared, has 262,144 entries of one cache line, and keeps a frequent key through three misses. It stores the result of the
  exponentiation, not the point, so the curve equation that decoding checks anyway validates each hit. That makes locks unnecessary, and a collision harmless.
  Uniform traffic was not measured; it pays a cache miss per key.
- **Sorting a block's signatures by key is not used.** With the cache it gains 2 to 5%, without counting the sort, and it needs a barrier between decoding and verification.
- **Batches stop at 2,048**, because larger ones gain 1 to 4% and lengthen the stage.
- **Sorted buckets** (`experiments/ed25519-sorted-buckets.patch`, against cac4a66) keep one accumulator per lane in registers and gather the points instead of the buckets. That removes two
  thirds of the transpositions and half of the bucket sums. It was slower on each of three cores, which both builds shared: 1.35, 1.61 and 1.95 us against 1.21, 1.36 and 1.72 at 2,000.
  The addition loop still has about 1,100 instructions, and the counting sort costs 9%.

## AVX2

**Problem.** Without IFMA the primary took about 22 us per signature, ten times as long. The target was at most twice the CPU per transaction for a whole validator.

**Design.** The algorithm keeps its eight lanes and five 51-bit limbs, in two registers per value. Only the lane operations and the limb products differ. AVX2's integer
multiplier takes 32-bit operands, which needs ten limbs and, by a count of instructions, about 280 per four products. Two double-precision FMAs give both halves of a
51-bit product exactly, which needs about 190 and changes no other layer. The ten-limb version was therefore not built. The shared source is compiled once per backend,
because a generic function cannot carry a backend's `#[target_feature]`.

The VM was a shared Zen 5 at load average 60 to 110, where medians vary by 60%. So these are minima of 33 to 243 rounds, in us per signature at 1,024 distinct keys
(`benchmark_signatures --mesa-only`). AVX-512 took 1.46 to 1.55 in the same runs. No CPU that lacks AVX-512 was available; older ones have fewer vector pipes.

| Products | Instructions per eight products | Time | Decision |
| --- | --- | --- | --- |
| Intrinsics | 550, of which about 210 use the stack | 5.4 to 5.5 | The optimizer computes all 25 products first, and spills them |
| An empty `asm!` on each sum | 547 | 5.5 | It still hoists the FMAs. The guess was that it only reassociated the sums |
| The same, inlined into the point formulas | | 5.0 to 5.1 | Superseded |
| **Five instructions per limb product in one `asm!`** | 529, of which about 80 use the stack | **4.6** | Chosen |
| The same, inlined (`experiments/ed25519-avx2-inlined-products.patch`) | | 4.6 | No gain, and a bucket addition grows from 2,200 to 4,850 instructions of code |

That is 3.0 times AVX-512. The 125 arithmetic instructions per four products, against IFMA's 50 per eight, allow about 2.5 times on four pipes against two.
For one or two signatures zebra is faster (45 us against 93 for one), so the backend passes those on.

The whole guard, in us of CPU per transaction, with and without `MESA_DISABLE_AVX512=1`, run at once. The command is that of [the division](signature-division.md):

| Blocks | AVX-512 | AVX2 | Ratio |
| --- | --- | --- | --- |
| 800 | 11.8 to 18.8 | 25.7 to 30.5 | 2.2 for the minima |
| 8,000, divided among 40 | 6.0 to 6.9 | 12.3 to 13.7 | 2.1 |

A validator adds the network and RPC, which do not depend on the switch. So a whole validator took 60, 51 and 44 us per transaction with AVX-512, and 83, 70 and 59 with AVX2:
**1.3 to 1.4 times**. That is `mesa bench --local 4 --rate 20000 --seconds 6 --wallets 100000 --accounts 600000 --tuning core_count=4` in the dev profile, in three simultaneous pairs at load average 105.
At higher rates the fixed costs weigh less, and the ratio approaches the guard's. The `blake3` library still used AVX-512 in all these runs.

## Small batches

**Problem.** Admission verifies a few signatures at a time, and consensus one. Any batch up to eight took about 50 us: 256 doublings and 128 additions per lane.

- **Four-lane doubling.** The last 240 doublings of a combination concern one point. With its coordinates in four lanes, each takes two vector products instead of seven.
- **Tables.** Up to 44 terms, each point's multiples 0 to 8 are computed once and gathered by digit, so there are no buckets to sum.

Minima of 123 rounds in us per signature, AVX-512, all four builds run at once at load average 60. Each column after the first uses the combination for every size.

| Batch | Before | Four-lane doubling alone | Tables alone | Both |
| ---: | --- | --- | --- | --- |
| 1 | 51.9 (zebra) | 46.1 | 33.7 | **22.8** |
| 2 | 23.7 | 20.3 | 15.6 | **12.2** |
| 4 | 11.4 | 11.2 | 8.8 | **7.1** |
| 8 | 6.0 | 6.5 | 5.6 | **4.7** |
| 16 | 5.2 | 4.3 | 4.1 | **3.7** |
| 27 | 3.9 | **3.4** | 4.0 | 3.8 |
| 47 | 2.9 | **2.8** | 3.6 | 3.5 |
| 128 | 2.45 | **2.13** | | |
| 400 | 1.89 | **1.78** | | |

The count of multiplications put the limit for tables at 96 terms. The measurement put it at about 20 signatures, because a gather costs as much as a multiplication.
An invalid signature in a batch of up to eight now costs the combination and then the equations per lane, about 1.5 times as much as before.

**Blocks of 800** run in four batches instead of two, and batches from 128 use the key cache. In the two quietest of 32 runs each, the primary's stage took 1.14 ms instead of
1.46 to 1.50, the block's median 3.3 ms instead of 3.4 to 3.6, and the guard about 0.6 us more CPU per transaction. The auditor's stage, 1.6 to 2.0 ms, now ends last.

**Decoding and id hashing were left alone.** In a profile of divided blocks of 8,000, decoding took a quarter as long as the primary's bucket additions, and the 16-lane hashing of
ids and receipts together a sixth.

## Tests

The unit tests are compiled once per backend. They print a notice and pass for a backend that the CPU lacks. The integration tests run every supported backend.

`crates/crypto/tests/data/ed25519-edge-cases.txt` has 613 signatures whose verdicts follow from their construction: all
14 x 14 small-order encodings, mixed-order points, non-canonical y, s + kL, off-curve points, bit flips and cancelling
errors. Mesa, zebra and commonware agree on each, alone and inside batches. A combination that wrongly *fails* is
invisible there, because the per-lane path then gives the right verdicts, so unit tests check each layer against big
integers or `curve25519-dalek`, at the limb bounds.

## BLS

`cargo run --release -p mesa-crypto --example benchmark_committee`, same VM, 3,000 validators, one thread. Checking the proofs
of possession in one batch takes 1.5 s, and only decompressing the keys 88 ms, hence `Committee::from_verified_genesis`.
A quorum of 2,001 verifies in 2.0 ms, against 1.2 ms for one share, because the absent keys are subtracted from the total.
Bisection finds one invalid share among 2,001 in 33 ms. That was measured on `Committee::find_invalid_shares`, which was
removed because consensus and the overlay bisect their own parts.

## Mutations

A review found four mutations of `algorithm/batch.rs` that accept a forgery and passed every test (the first four rows). Each row was applied alone, and failed the test named.

| Mutation | Failing test |
| --- | --- |
| One weight per key | `cancelling_errors_are_rejected_at_each_distance_with_equal_and_distinct_keys` |
| Keys are merged without their sign bit | `keys_that_differ_in_one_bit_are_not_merged` |
| Weights of 32 bits | `weights_have_126_uniform_bits_and_repeat_in_no_batch_or_thread` |
| A fixed seed | The same |
| Weights repeat every 1,024 equations | `cancelling_errors_are_rejected_at_each_distance_with_equal_and_distinct_keys` |
| Equations from index 2,048 are left out | `the_last_signature_of_a_large_batch_is_verified` |

Verdicts cannot show a short or predictable weight without a search for a forgery, so that test reads `draw_weights`. It would miss a truncation after that function, and one
process-wide generator with a fixed seed.

A combined equation that wrongly fails changes no verdict. It is now counted and logged, and the tests require a count of 0: making it fail from 300 equations on failed two of them.
The tests print each backend that the CPU lacks. `MESA_REQUIRED_BACKENDS=avx512-ifma,avx512,avx2` makes a missing one an error.
