# Ed25519 or BLS certificates

## Problem

Every validator receives and verifies two certificates per slot, and each block carries one or two more. A list of Ed25519 signatures grows with
the quorum; a BLS aggregate does not, but one verification costs over a millisecond.

## Measured

`cargo run --release -p mesa-crypto --example benchmark_committee`, one thread of a 32-core EPYC VM (AVX-512 IFMA) at load average 160
from other work. Each range spans the medians of three runs, in ms. Sizes are the signatures and bitmap of the smallest quorum.

| Validators | Scheme | Sign | Add up a quorum | Verify a quorum | Find one invalid share | Bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 40 | Ed25519 | 0.008-0.013 | 0.001 | 0.10-0.16 | 0.27-0.43 | 1,733 |
| 40 | BLS | 0.16-0.24 | 0.02-0.04 | 1.1-1.8 | 12-20 | 101 |
| 1,000 | Ed25519 | 0.008-0.013 | 0.005-0.007 | 1.2-1.9 | 3.0-4.8 | 42,813 |
| 1,000 | BLS | 0.16-0.24 | 0.55-0.59 | 1.9-2.3 | 27-42 | 221 |
| 3,000 | Ed25519 | 0.011-0.013 | 0.014-0.019 | 3.2-5.2 | 7.2-11 | 128,439 |
| 3,000 | BLS | 0.16-0.24 | 1.1-1.7 | 1.9-3.1 | 33-54 | 471 |

## Decision

Ed25519 up to 64 validators: it verifies ten times faster, and both verifications are on the path to a confirmation.

BLS above that. The guess was that it would also win on CPU at 1,000 validators. It does not: batch verification keeps Ed25519 ahead until somewhere between
1,000 and 3,000. Bytes decide instead. A validator receives each certificate from three aggregators, and stores it in its block log and signer state. At 1,000 validators that is about
300 kB received per slot with Ed25519, against a block of 35 kB, and each aggregator would send 1.3 MB to its row.

Between 65 and a few hundred validators Ed25519 is probably the cheaper choice; that was not measured end to end. `scheme` in the genesis selects either, at any size.
