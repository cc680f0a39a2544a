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

`ForestUpdate` hashes each level of about 100 books' trees together, so all SIMD lanes are used, and stores no level above a tree's last branch. The markets' two leaves are hashed in the same task.
The guard's comparison searched a list for each market's tables, which was quadratic, and now uses a map.

## Measurements

On a quiet AMD EPYC without AVX-512, with blocks of 2,000, one thread took 2,961, 3,510 and 3,318 ns per transaction to run and hash, and four took 1,449, 1,424 and 1,591.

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
