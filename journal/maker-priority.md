# Cancels and quotes before takers

## Problem

Lanes are packed round-robin, so a maker's cancel and a taker's order in one block ran in an arbitrary order. A maker was filled at a price that it had already withdrawn.

## Options

A block at 350,000 tx/s has up to 5,600 entries. With 8% market traffic, about 200 are takers and 250 are cancels or quotes.

| Option | Result |
| --- | --- |
| Defer takers and their wallets' later nonces | Not built. Takers are Zipf-distributed payers, so one order of a busy wallet would also move hundreds of its payments |
| Name the moved entries as further ranges | Not built. Each splits a range in three, which adds 20 bytes: about 5 kB per proposal, by calculation |
| Advance a cancel together with all earlier nonces | Rejected: a taker would append a cancel to jump the queue |
| Advance makers, and let peers derive the order from the unchanged ranges | Chosen. The price is that the classification is part of the lanes' wire format |

Markets are not compared. Advancing a cancel past another market's taker harms nobody, and saves a table per market.

## Measurements

The mempool tests' network: 40 mempools on one thread, 5,600 entries per block, 300,000 Zipf wallets and the reference mix. Development profile on a 32-core machine with a load average above 50.
Each figure is the median of 40 blocks; the three runs alternate.

| Version | Packing, us | A peer's rebuild, us | Proposal, bytes |
| --- | --- | --- | --- |
| Before | 1,671, 1,912, 1,816 | 179, 151, 160 | 2,793 |
| Decode each entry that is no transfer, and copy entry by entry | 2,161, 1,539, 1,803 | 375, 331, 358 | 2,793 |
| Classify by tag, and shift the runs between moved entries in place (chosen) | 1,945, 1,670, 1,632 | 334, 296, 315 | 2,793 |

The order costs about 150 us per block, or 27 ns per entry, on every validator. The packing times vary by more than that.
