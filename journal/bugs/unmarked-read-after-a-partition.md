# A read without `stale` lacked blocks that were confirmed long before

- **Found by** a model tester of storage with a history checker. The fixer found the slow link and the catch-up by reading.
- **Symptom.** For a few milliseconds after a partition healed, a validator's unmarked `confirmed` reads lacked blocks of 6 to 8 s earlier. Behind links whose delay grew to 10 s, they lagged by all of it.
- **Causes.** A stall ended with one new block and a read barrier, which covers what is finalized elsewhere, but not what is confirmed. And only a pause of blocks counted, so a validator that got old blocks steadily, or ended a catch-up that way, was never checked.
- **Fix.** A **verification** is a barrier followed by a stored block whose root is above the finalized height after that barrier, within one stall timeout. An honest voter of each confirmed block answers the barrier, and roots never fall along the chain, so that block descends from all of them.
  One runs after a stall, after a catch-up, and when the distance from the block time to the monotonic clock has grown by the stall timeout. The last two mark the validator only once the verification is overdue, so a wrong block time costs one round.
- **Rejected.** Waiting for 64 more blocks takes seconds with long slots, and misses empty ones. A periodic barrier costs n² messages. Counting slots against the clock would start rounds all the time on a chain that runs below its nominal rate.
- **Cost.** A stall is marked for one or two more blocks, or until the first finalized block of a new chain. A catch-up of over 2 s ends with such a mark too. No format or message changes, and 0.3.0 peers serve the barrier.

| Way to be behind | Noticed by |
| --- | --- |
| A pause, a suspended host, a partition, or a chain that stopped | No block for the stall timeout. An idle chain has empty blocks |
| A start, also after a snapshot's installation | Rule R2 keeps it `behind` until it has the certified slot. If that lasts a quarter of the stall timeout, a verification follows |
| A catch-up in steps | Its verification stays overdue between the steps |
| A slow link or executor | The growing lag. The median lags after an outage, which delays this by up to half of its window |
| An archive | The same detector, since its barrier implies a validator's. It also needs reports that are at most 2 s old |

**What remains.** `confirmed` reads take no round, so an unmarked one may lag by the stall timeout, and by a few of them while a lag builds up.
An archive takes a stale validator's height as a report, so in the first stall timeout after its start it relies on over 1/3 of the stake not being behind. That is by reading only.

**Tests.** `barrier_alone_ends_no_stall_because_it_omits_confirmed_blocks`, `validator_that_falls_behind_without_a_stall_becomes_stale` and `long_catch_up_needs_a_barrier_although_blocks_never_paused` failed before: an unmarked answer, no mark after 811 blocks, and no barrier.
On four processes behind proxies, 12 partitions whose links healed at different times gave 2 unmarked answers that lagged by 6 s, and the slow links gave 2,626.
