# The auditor's batch verifier

## Problem

The auditor's library took 3 to 4.6 us per signature with AVX-512 IFMA, which made it the largest cost of a validator, and had no AVX2 code: with its IFMA detection
patched out it took 19 us. Batch sizes and build flags were exhausted ([auditor.md](auditor.md)), and so were other libraries ([signature-verification.md](signature-verification.md)).

`crates/auditor-ed25519` is written from RFC 8032 and ZIP-215. It draws on that journal entry, and on none of the primary's code.
The two verifiers therefore share ideas (one value per lane, one window per lane, a cache of
hints), and no code. The library remains for single signatures, so every rejection is its verdict, and for CPUs without AVX2.

## Design

- **One generic algorithm over three fields:** radix 2^51 with IFMA, and radix 2^25.5 in 8 or 4 lanes. `pulp` tokens prove CPU support, so the crate has no `unsafe`.
  Two types, operand and product, admit at most one addition between multiplications, which is all that the limb bounds need.
- **No buckets.** A lane sorts its window's points by descending digit and keeps one running sum, which it saves once per magnitude. A point costs one
  mixed addition of 7 multiplications, and a magnitude one full addition, where Pippenger's method needs two.
- **Points are stored as (y + x) / 2, (y - x) / 2 and d x y.** The halves remove the doubling of Z, which would break the rule of one addition.
- **A key's x is cached** in 2^20 untagged entries. Every x, cached or computed, then passes the same check of the curve equation.
- **Weights have 126 bits.** Products are summed per key without reduction, and reduced once.
- **From rules version 2, a failed batch is bisected** in entry order for its first invalid signature.

## Measurements

Zen 5 VM, shared, at a load average near 100, so every core's sibling was busy. `benchmark_signatures` alternates the verifiers on fresh Zipf signers. CPU us per signature, median (worst) of 21 batches:

| Batch | IFMA | AVX-512 without IFMA | AVX2 | Library, IFMA |
| ---: | --- | --- | --- | --- |
| 4 | 33 (38) | 75 (92) | 82 (99) | 31 (47) |
| 32 | 8.4 (10.0) | 17 (20) | 20 (26) | 10.0 (12.8) |
| 400 | 3.2 (4.9) | 6.5 (7.9) | 10.8 (12.9) | 6.4 (7.7) |
| 1,000 | 2.4 (3.0) | 5.2 (6.3) | 9.2 (10.7) | 5.5 (6.3) |
| 4,000 | 2.0 (2.3) | 4.3 (5.1) | 8.0 (9.0) | 4.3 (4.6) |

The key cache was still cold there. After 200,000 signatures, in a quieter minute, batches of 2,000 took 1.38 us with IFMA. Side by side, AVX2 took 7.9 us and the library's portable code 19.2.

`benchmark_auditor check`, both builds at once on each of three cores, CPU us per transaction including decoding:

| Block | Before | After |
| --- | --- | --- |
| 800 | 3.9, 5.7, 6.1 | 2.8, 3.9, 4.5 |
| 8,000 | 3.1, 4.4, 4.6 | 1.7, 2.3, 2.5 |
| 8,000, 0.1% invalid | 10, 15, 15 | 4.0, 4.4, 4.6 |
| 8,000, all invalid | 32, 43, 45 | 3.1, 2.9, 4.4 |

## Roofline, and why AVX2 misses twice the IFMA figure

A signature in a batch of 2,000 needs about 300 multiplications and 320 squarings. With IFMA a multiplication of 8 lanes is about 85 instructions, and with AVX2 one of 4 lanes is 245, before spills: 5.8 times as many
per value. Field arithmetic is two thirds of the IFMA time, so **AVX2 takes about 4 times as long, and the target of 2 is out of reach**. Double-precision FMA would need an estimated 170 to 195 instructions, on fewer ports of Intel's CPUs. It was not built.

With IFMA the running sums take 35%, square roots 24%, sorting 5%, and hashing and scalars 6%. The square roots would vanish if the primary passed its x coordinates on as hints, which the curve check makes safe. That was not built,
because the auditor would wait for the primary.

## Option by option

Ratios of CPU time to the build before, from one process that alternates both on the same batches of 2,000.

| Change | IFMA | AVX-512 | AVX2 | Kept |
| --- | --- | --- | --- | --- |
| 19 times a limb with a 32-bit multiplication, and products returned by value | | 0.92 | 0.85 | Yes. The compiler had widened `vpmuludq` by 19 to five instructions |
| Column by column, without spills, in the multiplication only | | 1.06 | 1.01 | No |
| The same in the squaring too (`experiments/auditor-ed25519-column-order.patch`) | | 1.35 | 1.17 | No |
| Aligned stack frames | 0.99 | 1.01 | 1.00 | No |
| The multiplication inlined | | 0.93 | 1.01 | No: about 2,300 instructions per addition would exceed older CPUs' caches of decoded instructions |
| Two squaring chains in registers (IFMA), four through memory (others) | 0.99 | 0.98 | 1.00 | No |

Prefetching each signature before it is copied into its batch lost on all three cores: `check_block` took 2.35, 3.22 and 4.01 us against 2.25, 3.03 and 2.56, at a load average of 250.

The wrong guess was that spills limit the AVX2 code. Removing a quarter of the multiplication's instructions, all of them moves, gained nothing on this CPU. No CPU that really lacks AVX-512 was measured.

The code is new and has had no external review. Its tests check each layer against big integers, at the limb bounds, and run the 613 edge cases on every backend with no library behind it.

`MESA_DISABLE_AVX512=1` selects the AVX2 kernels of the verifier and of the hashing. Adding it showed that `message_hash` had never been built for AVX2, because a feature of `pulp` was off. It is now.

## Conditions for keeping the verifier

A review found no wrong verdict, but both of the project's verifiers drew their weights from `rand::rng()`, and this one's tests missed six
mutations that accept invalid signatures.

- **Generator.** Each batch gets a ChaCha20 generator from `rand_chacha`, seeded by `getrandom`. A generator per thread would save one system call
  per batch, but keeps state; it was not built. The independence test refuses `rand` as a dependency outside tests.
- **Library only.** `BlockChecker::with_library_verifier` sends every batch to `commonware-cryptography-curve25519`. Confirmations always go there.
- **False failures.** A failed batch whose signatures all pass on retry is counted and logged. The retry's verdicts stand.
- **Backends.** The tests print each backend that the CPU lacks, and fail if `MESA_REQUIRED_BACKENDS` names it.

Short or predictable weights change no verdict on inputs that were not built against them, so the tests read the scalars of the batch equation
itself (`draw_terms`). Each mutation was applied alone, on a CPU with all three backends:

| Mutation | Failing tests |
| --- | --- |
| One weight per key | `weights_have_126_random_bits_and_never_repeat` (W), `errors_in_large_batches_neither_cancel_nor_go_unchecked` (L) |
| Key merging ignores the sign bit | `adjacent_keys_that_differ_in_one_bit_are_not_merged` (K) |
| 32-bit weights | W |
| A fixed seed | W, `weights_differ_between_processes` (P) |
| A counter as the seed | P |
| Weights repeat after 16 | W, L |
| Weights repeat after 1,000 | W |
| Signatures from index 2,048 are dropped by the backend | L |
| They are dropped by its caller | `one_invalid_signature_is_found_anywhere_in_a_large_block` |
| They have weight 0 | W, L |
| A non-canonical `s` passes | `each_case_decides_its_batch` (E) |
| A batch with an undecodable point passes | E, K |
