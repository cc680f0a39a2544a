# Block times and stale answers

## Block time

Records carried their leader's timestamp. With one of four clocks two days ahead, 7 of 30 rows of a statement were dated after its end. Headers cannot change for old blocks, so the
served time must be a function of stored headers. It must also be known at confirmation, because `submitAndWait` returns it.

| Option | Why not |
| --- | --- |
| The median of the blocks on both sides, as `findHeight` had | Needs later blocks, so a record's time would change |
| The median of the preceding window | Lags by half a window (1.3 s at 40 validators), and descends when a faulty leader switches from ahead to behind |
| The running maximum of that median | Monotonic in every case, but needs the whole history or a new stored column |
| Extrapolating each timestamp by slots | Skipped slots pass faster than real time, so it overshoots |
| **Extrapolating by heights, and the maximum of the last window's medians** | Chosen |

The options were compared by reasoning. The tests run five attacks by a third of 4, 7, 40 and 64 leaders: the time ascends, and is off by at most 1 ms per block of the window when
blocks take 1 ms more than a slot. With the clock two days ahead on a real cluster, all 30 rows are in the period.

What remains: the first half window after an outage is dated at its start, since one leader's jump cannot be told from a wrong clock. A chain's first window has too few clocks.
The time can descend if honest clocks step back by more than a window lasts.
Leaders later took over the first of these limits, and a minority's wrong clocks: see `bug-outage-misdates-payments.md` and `bug-wrong-clock-sets-block-times.md`.

## Statements

With two of four clocks 30 days ahead for 10 s, a statement omitted a later payment and exited with 0: `findHeight` bisects, and found the start of the excursion.

| Option | Why not |
| --- | --- |
| A running maximum, or leaders that never stamp below the last block time | Those 10 s would misdate every block of the next 30 days, and stored times would change |
| Reading 1,000 transactions beyond each bound, then one at each doubled distance | Built first (145e92c). It missed a displaced posting behind more than 1,000 others, with exit status 0 |
| Storing the lowest and highest time of each range of blocks | Exact and fast, but needs a new stored column, its migration and a new method. Not built |
| **Reading the account's whole stored history** | Chosen. The range grows to include what is found, and a row outside the period is an error |

The options were compared by reasoning. The reproduction now lists both payments. What remains: a day's statement takes time in proportion to the account's lifetime (2.0 and 2.7 s for 60,000 transactions, over loopback on an overloaded machine).

Pruned history cannot be searched, so a misdated posting in it was still omitted with exit status 0. These options were compared by reasoning:

| Option | Why not |
| --- | --- |
| Failing, or requiring `--opening-balance`, whenever the search reaches pruned history | Breaks every dated statement on a pruning validator |
| Storing the highest pruned header timestamp | One faulty leader could make statements fail forever |
| Making `findHeight` fail up to the highest pruned block time | Would also stop payouts, which use it for `--since` |
| **Storing that time, and returning it with `history_unavailable`** | Chosen. Pruning reads each row once more. An error without the time is a gap under repair, which now fails the statement too |

A validator still cannot know the times of blocks that it never stored, or pruned before it kept that time.

A posting in the first half window after an outage keeps its wrong date. If a bound lies in the outage, and the leader's timestamp puts the posting on its other side, the statement fails.
An archive of a replaced chain can never pass a quorum round, so it serves a period that ends in its finalized blocks without one.

## Stale answers

A halted validator said that a finalized payment did not exist. Comparing a block's time with the local clock would trust two clocks, so staleness uses the monotonic time since the last
confirmed block. That alone is wrong after a pause: the socket buffers deliver old blocks at once, and the validator looks current. A stall therefore ends only when a read barrier
that began after it has passed.

Only marking results would leave released clients, which ignore the field, showing old balances. Only refusing would hide the state from an operator during a halt. So a plain
read needs a quorum round, `minContextSlot` gets a marked answer, and an absence is always an error.

A wrong guess: that the round passes when the whole network is halted. In the test of a network-wide halt it fails. By the rules, a halted validator reports no further
confirmation, so a root that its peers had voted for may never be finalized on it. That would also explain `quorum_unavailable` with 2 of 4 validators halted, where the others vote
once more without a quorum. The round cannot ignore such a root, which a quorum that it does not see may have finalized.
