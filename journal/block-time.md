# Block times and stale answers

## Block time

Records first carried their leader's timestamp. With one of four clocks two days ahead, 7 of 30 rows of a statement were dated after its end.
The time must be equal everywhere, and known at confirmation, because `submitAndWait` returns it.

### Rules versions 1 to 4: a median

Without a rule change, the time had to be a function of stored headers. These options were compared by reasoning:

| Option | Why not |
| --- | --- |
| The median of the blocks on both sides | Needs later blocks, so a record's time would change |
| The median of the preceding window | Lags by half a window (1.3 s at 40 validators), and descends when a faulty leader switches from ahead to behind |
| The running maximum of that median | Needs the whole history or a new stored column |
| Extrapolating each timestamp by slots | Skipped slots pass faster than real time, so it overshoots |
| Extrapolating by heights, and the maximum of the last window's medians | Chosen then, and still read for those blocks |

A median of past headers cannot tell an outage from a wrong clock, and counts blocks, not stake. Each repair added a mechanism: empty blocks after outages, corrected clocks, and an ACK rule with four waivers
(`bugs/outage-misdates-payments.md`, `bugs/wrong-clock-sets-block-times.md`, `bugs/forged-timestamps.md`). That came to 636 lines with 825 of tests, and five expected failures remained.
Recurring pauses misdated payments by over 10 s, and recurring restarts kept blocks empty. A record also needed up to 513 headers, which a recovered chain may lack.

### Rules version 5: the ACK quorum checks the header

| Option | Result |
| --- | --- |
| The median of timestamps in the ACKs, as in CometBFT's BFT time | Needs no synchronized clocks, but ACKs would differ and no longer aggregate. The next block would carry the time, so it would again lag an outage. Not built |
| A stake-weighted median of the leaders' last timestamps | Fixes the counting, but not outages. Not built |
| **The header's timestamp, checked by each ACK** | Chosen. It needs no message and no wait, and replaces a mutex and two medians per block with two clock reads |

The price is that transactions need a quorum of synchronized clocks. With one of four validators down, a second one that *starts* with a wrong clock now stops payments, which the corrected clocks survived.
The details were compared by reasoning, except where a number is given:

| Question | Rejected | Chosen |
| --- | --- | --- |
| Must the time rise? | Strictly: after a leader that is 1.9 s ahead, the next ones would have to wait or creep further ahead | It may repeat |
| May a block with transactions repeat a time that is ahead? | No: one start of a quorum in the wrong year would stop the ledger for that year, and a successor chain inherits the time. A leader whose clock is behind would also lose its windows | Yes. The ancestor that set the time has passed the upper bound, so the proof holds |
| When does a leader fall back to an empty block? | After every timeout: adds a slot to each dead leader's cost. After n/3 + 3: 336 timeouts with 1,000 validators. Only by the count: one block per six windows | After five, and again after each window that confirmed only its fallback block. With two of four clocks an hour ahead, the simulator confirms 5 blocks per second |
| Which clock judges a block? | The one at the ACK: a block that waits for a confirmation (C4) would expire | The one at the block's arrival |
| May a wrong clock ack by the chain's time, or ack everything? | It would survive the case above. But a delay looks like a clock that is ahead, so the bound would depend on the network's timing. After a common backward step, one lying leader could set any time for good | No. The correction only dates its own blocks, which others check |
| What follows a step? | Following it: a common forward step is permanent. Refusing all transactions: one bad NTP server stops the ledger | Continue on `CLOCK_BOOTTIME`, and report it |
| When is a step taken after all? | If it leads closer to the last block's time: an outage of half a backward step then takes it on all validators, and they refuse its correction | While the clock has never agreed with the chain, or once a confirmed block agrees only with the system clock |
| When does a validator report that its clock is behind? | At the first confirmed block beyond the tolerance: a leader that is 1.9 s ahead then makes a host that is 0.2 s behind report itself | After 2 s of only such blocks |
| Where is the first time of version 5 bounded? | As a validity rule: a snapshot's headers need not cover 513 blocks, so validators could disagree | As an ACK rule (U5). A validator without the headers abstains |
| What do upgraded validators do under version 4? | Keeping the corrected clocks: 636 lines for a few hours. No check: a forger could push the median ahead and postpone the activation | The same A4 on the headers. Timestamps are even, because the earlier build samples only those |

Four validator processes under libfaketime went from the previous build through a rolling upgrade and the activation, with one payment at a time (269 in all). A payment's error is the distance of its date from the run of its command:

| Condition | Largest error |
| --- | --- |
| Version 4 with upgraded leaders, after a restart of all or a pause of 5 s | 5.3 s early, before rule P7 |
| One clock an hour ahead, through the activation, or an hour behind | 0.02 s, at 100 blocks per second as without a fault |
| One clock 1.9 s ahead | 1.6 s late |
| Three pauses of 2.6 s; all clocks stepped by a day, either way | 0 |
| Two clocks an hour ahead from their start | No payment and 5 blocks per second, until the clocks were corrected |

A wrong guess: that fallback blocks would come at the early timeout's pace. A validator that has completed no window since its start has no margin, so each window takes the whole timeout, and finalization takes 7 s.

A second reader found three faults, each of which now has a simulator test:

| Fault | Rejected | Chosen |
| --- | --- | --- |
| After a pause of two of four virtual machines, both ignored NTP's correction. Only fallback blocks were confirmed, so payments stopped for good although every system clock was correct | Taking any step without a quorum: after a common step of a year, the restart of two validators would make it permanent. Following the proposals of 1/3 of the stake: fails with two paused and one down | Take a step of up to 1,000 s after eight outdated blocks |
| With clocks at +1.9, 0, -0.2 and -0.2 s, only the second validator acked the first one's blocks. It started early on them, and lost 8 windows in 5 s of short epochs | | No early start on a block in the outer half of the tolerance (P3) |
| Under version 4, two outages of 5 s dated a payment 10 s early | Empty blocks whenever the median lags: slow blocks or recurring pauses would keep them empty forever | Empty blocks while the sorted timestamps have a gap in the newest half window and none in the oldest (P7). It needs no state, so restarts do not prolong it |

`time_descents.rs`, `pruned_time.rs` and the statement's search for outliers remain, because stored medians can fall. The scan for descents ends at the first block of version 5.
On a chain that starts with version 5, a statement reads two blocks per bound instead of the whole history, and the next section does not apply.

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
