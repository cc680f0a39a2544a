# The primary on 1,000 markets

## Problem

On `many-markets`, the `executor` thread was 88% busy at 150,000 tx/s, and 0.4% of the blocks ran in parallel. Every maker's wallet joined all of its markets into one conflict component.
A block changes a few records in each of about 600 books, and each book's two trees were hashed one node at a time, through 16 levels.

## The first pass

The nonce and the fee of a seat-funded instruction are taken in a serial pass, and the instruction then runs in its market's task (`crates/executor/src/first_pass.rs`).

| Option | Verdict |
| --- | --- |
| A wallet qualifies if nothing else in the block accesses it or its fee account | One payment to a maker, anywhere in the block, joins all of its markets again |
| **An entry qualifies if every earlier access to those two records is a qualifying entry's** | Chosen. Each record sees the accesses in block order, and a payment affects only the maker's later entries. It takes one forward pass over the sorted accesses |
| Run everything else serially, and defer the seat-funded instructions to one task per market | Needs no condition on wallets. But a taker that pays from accounts forces its market's earlier instructions into the serial pass, and payments would not overlap the markets. By reasoning only |

If the block may append a wallet or a fee account of the first pass, the schedule is planned again without it. Falling back to the serial loop failed the test that failing blocks also use the scheduler.
The fault `first-pass-race` ignores the earlier accesses, and the guard vetoes it.

A taker that pays from accounts still joins its market to the payments' component. If such takers concentrate in the busiest markets, those run serially.

## Hashing

`ForestUpdate` hashes each level of 50 to 100 books' trees together, so all SIMD lanes are used, and stores no level above a tree's last branch. The markets' two leaves are hashed in the same task.
The guard's comparison searched a list for each market's tables, which was quadratic, and now uses a map.

## Measurements

`cargo run --release -p mesa-differential --example benchmark -- --wallets 100000 --accounts 666666 --markets 1000 --workload many-markets --rate 125000 --block-size 2000 executor --threads 1,4`.
Cells are the median ns per transaction of three alternating runs. The quiet machine is an AMD EPYC without AVX-512. The other has AVX-512, a load average of about 20, and builds without LTO.

| Change | Machine | Stage | Before | After |
| --- | --- | --- | --- | --- |
| Hashing the books together | Shared | Hashing, one thread | 4,073, 3,536, 3,873 | 1,205, 1,566, 1,380 |
| The first pass | Quiet | Running, four threads | 1,574, 2,204, 1,650 (the serial loop) | 604, 593, 671 |
| Prefetching a group's books, one level of pointers at a time | Quiet | Running, one thread | 1,306, 1,602, 1,488 | 1,223, 1,469, 1,395 |

**Wrong guess:** that cache misses were most of a requote's time. The prefetch gains 6 to 8% of that stage on one thread, and nothing measurable on four. The profile is flat.

With all changes, on the quiet machine, the default schedules every block. Running and hashing, with the change lists, take **2,778, 3,243 and 3,053 on one thread, and 1,345, 1,475 and 1,271 on four**: 2.1 to 2.4 times as fast, for 31 to 57% more CPU time.
On 40 validators under `national`, the `executor` threads fell from 4.6 µs per transaction to 3.0, although they now read through the base table. That is one profile of each build, at about 150,000 and 170,000 tx/s.

`mesa bench --local 4 --workload many-markets --rate 125000 --seconds 8 --clients 32 --check skip` on the quiet machine's 32 vCPUs, where the signature checks and admission take over a third of the CPU time:

| Build | Refused | p50, ms | Unaffected payments' p99, ms |
| --- | --- | --- | --- |
| [Before](first-measurement-after-segments.md), with one client | 7%, 17%, 8% | 91, 153, 109 | Over 1% refused |
| Now | 0, 8%, 5% | 118, 133, 150 | 290, 304, 275 |

**That misses 150 ms.** The bursts offer 375,000 tx/s, of which 76 to 92 ms wait for execution on a machine without idle cores. It was not run on 40 machines.

## Payers pass makers under overload

The busiest payer of a Zipf load sends 3% of all transactions, more than any maker, so the throttle treated it as a backlog. Market instructions now form a second class.
While leaders throttle, they pack payers' backlogs before makers', makers' backlogs fill at most 3/8 of a lane, and they do not congest it.

In the simulator, seven validators are offered twice their capacity in cancels, beside one payer of 4,800 transactions:

| The payer's refused transactions | One site | Three sites |
| --- | --- | --- |
| One class | 3,707 | 3,959 |
| The packer's order and the lane's limit | 2,525 | 0 |
| Also, makers' backlogs do not congest the lane | 0 | 0 |

The throughput is the same within 1%. One payer passes the makers with at most a sixth of a block, so a flooding wallet cannot take their share.
Ending the payers' scan at half of the block, instead of three quarters, refused 61 and 580 again, because makers with few pending entries fill that half. The omission detector therefore expects a lane's share of a quarter of a throttled block.
