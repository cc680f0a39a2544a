# Batches, card holds and cancel-only markets

A payout sent one signed transfer per row, at 6.3 us of validator CPU each. `settle` took 1.9 to 2.5 us per leg, but has one reference and fails as a whole.
A failed conversion did not stop its payment, and a hold could not cover a tip or a split shipment. Rules version 5 adds five instructions for these cases.
Only the chosen designs were built. The figures for the other options are computed.

## The payment batch

| Question | Choice | Other options |
| --- | --- | --- |
| Payees in the write set | Implicit. The signed instruction names them | Declaring them adds 5 bytes to a payment's 13, and checking 255 against a list of 255 is quadratic |
| Events | A debit and a credit per payment | One debit of the total halves the receipt, but the payer's statement would have no row per payment |
| Source | One account | One per payment adds 4 bytes, and an authorization would fail per payment |
| After `insufficient_funds` | Later payments run | Stopping would make a payment's result depend on its batch, and single transfers do not stop |
| Size | 8,192 bytes, like any transaction | A higher limit changes the lanes' frames. At 200 payments the signature is already 11 ns of each |
| Fee | One more unit per 8 payments | By length alone, a unit would buy 12 times the block cost of a transfer |
| A failed payment's reference | Not indexed | A payee that searches by reference and tests for `applied` would take it as paid |

The submission stream reported only codes, so a batch with a failed payment looked like a full success. It now lists such sequences in `partial`.
Released clients require a found record to have the requested reference, so `findTransactions` gives a batch that one.

The primary's time per payment, without signature checks, from `cargo run -p mesa-differential --example measure_batches`:
one thread of a shared Xeon, the dev profile, 3M accounts, 16-byte references, and the fastest of 100 blocks of 10,000 payments.

| Payments per transaction | Decoding and planning | Running | Hashing |
| --- | --- | --- | --- |
| 1 (`transfer`) | 416 ns | 181 ns | 289 ns |
| 10 | 115 ns | 84 ns | 240 ns |
| 200 | 84 ns | 70 ns | 227 ns |

The target is 1M payments/s with a p99 under 150 ms on four validators. The first runs missed it. They used
`mesa bench --local N --workload batches --wallets 1000000 --accounts 2000000 --warmup-seconds 2` for 8 or 9 s, in the dev profile, on 14 cores of a machine with a load average of 60 to 100. None had a violation.

| Validators | Offered payments/s | Confirmed payments/s | p99, ms | us per payment on each validator |
| --- | --- | --- | --- | --- |
| 4 | 1,000,000 | 618,000; 404,000; 261,000 | 7,115; over 10,000 twice | 2.7; 3.1; 3.2 |
| 4 | 750,000 | 454,000 | 6,185 | 2.8 |
| 4 | 500,000 | 494,000; 466,000 under `perf` | 396; 848 | 2.9; 2.8 |
| 2 | 1,000,000 | 996,000 | 434 | 2.6 |

The latencies mostly measure the machine: at 500,000 the validators used 6 of the 14 cores, yet `executor-0` ran for 0.65 s of 3 s and waited 2.1 s in the run queue.
By CPU time, four validators need 11 to 13 cores at 1M, and the busiest thread about 0.4 of one. In the profile, BLAKE3 has 15%, and decoding payments 8%, because several stages decode each batch and read its references byte by byte.

### Four validators on an idle host

`mesa bench --local 4 --workload batches --wallets 1000000 --accounts 2000000 --rate 5000 --seconds 12 --warmup-seconds 2` ran three times with a release build of 1b5f1f55, over loopback on an idle 32-core AMD EPYC without AVX-512 IFMA. No earlier build ran beside it.
It meets the target. Each run confirmed and finalized all 12,081,600 payments, in 60,408 transactions of the default seed, and the history check found no violation.

| Payments/s | p50, ms | p99 | Worst second's p99 | us per payment on each validator |
| --- | --- | --- | --- | --- |
| 1,005,162 | 22.1 | 31.5 | 33.5 | 3.0 |
| 1,005,350 | 22.3 | 32.1 | 33.8 | 3.1 |
| 1,005,214 | 23.1 | 32.7 | 34.0 | 3.2 |

## The atomic batch

Every earlier market instruction finishes its checks before its first write, and an order's removal is paid for by its placement. A batch breaks both:
it could cancel 20,000 orders, fail, and do the same again for one fee.

| Option | Why it was not chosen |
| --- | --- |
| Charge for the discarded events | A leader packs by a bound that needs no state, and the bound would be 500,000 per `replace_quotes` |
| Check all instructions first | Each check depends on the earlier instructions' fills |
| Lower each instruction's own limits inside a batch | It needs a variant of three rules in both executors |

One limit on the batch's events bounds the work, and a fixed cost of 4,000 pays for it. The primary reverts a market with the undo that already rolls back blocks, and balances from the events.
Holds are excluded because their id is the transaction's nonce, and registry instructions because they need exclusive access.
A skipped quote does not fail a batch: one crossing quote would otherwise leave outdated quotes on every market.

## Holds

`extend_hold` adds an amount instead of setting one, so that it commutes with a partial capture. Setting 115 just after a capture of 40 would have reserved 155 in all.
The table's limit and the [hold fee](hold-fee.md)'s divisor both grew 64 times, so every hold that version 4 accepts still applies. With the old divisor, an issuer with 1M two-day holds would pay 4,023 minimum fees for each.
The half of the table that was reserved for small accounts is gone with the account limit. Filling the table now costs 268M minimum fees in place of 4.2M.

**What remains.** The limit allows 1,550 two-day holds a second, but memory allows fewer. A hold on an account without another takes 232 bytes in the primary (measured by the same example),
and the auditor and the chain store each have their own copy and indexes. The primary alone would need 58 GiB for a full table. An incident bundle also copies every hold.

## Cancel-only markets

The market record had no padding. The flag takes the top byte of `next_sequence`, which is 0 on every chain, so no hash or snapshot format changes.
`replace_quotes` skips new quotes instead of failing, so a maker's next round still removes its outdated orders.
