# Faulty origins

A lane spends every validator's bandwidth and CPU all the time, whereas a faulty leader wastes only its own windows. This entry records what faulty origins cost, and what a second reading of commit `3d94502` found.

## One implementation of the faults

`crates/mempool/src/mempool/faults.rs` rewrites the actions of a real mempool, so the simulator and real validators run the same faults.
A frame filter in the simulator would have left real machines untested.
The flood contains no invalid signature, because one would get it banned and make it cheap. Forging has two variants, because forwarded batches are not verified on arrival.

## Latency in the simulator

Latency of other validators' clients: 40 validators, a 3 ms round trip, 250 tx/s, seed 1, the first 2.8 s of a new network.
`cargo test -p mesa-simulator --test simulator faulty_origin -- --nocapture` prints the second column of figures and the last row.
Consensus deadlines and the batch interval also changed between "before" and "after", so small differences are not gains of the fixes.

| Fault | One, before: p99 ms | One, after | 13, before | 13, after |
| --- | --- | --- | --- | --- |
| None | 41 | | | |
| Withhold | 59 | 56 | 144 | 131 |
| Equivocate | 58 | 56 | 159 | 139 |
| Flood, 30 MB/s per origin | 41 | 38 | 40 | 38 |
| Forge | 41 | 38 | 46 | 46 |
| Forge, forwarded | 40 | 37 | 130 | 85 |
| Duplicate | 42 | 38 | 41 | 37 |
| Crash during the first broadcast | 40 | 38 | 364 | 361 |
| All seven among the 13 | | | 379 | 70 |

- Each leader learns separately that a lane withholds, so the whole first rotation pays for requests, which wait up to two slots. In the next 2.8 s, 13 withholders gave 51 ms and 13 equivocators 103. Letting receivers suspect a lane would end that after one block, but a faulty leader could then frame every origin with invented replies.
- The crash figure is not caused by lanes. Killing the same 13 validators at 40 ms gave 350 ms, and at 300 ms it gave 70.
- The fall from 379 to 70 is not attributed. The first guess was row 1 below, but undoing either half of its fix alone gave only 81 and 70.
- The simulator does not charge the mempool's work on batches, and its links have no bandwidth limit. It understates floods and duplicates.

## Findings

Rows 1 to 8 each have a test in `crates/mempool/tests` that failed before its fix.

| # | Who | Effect | Fix |
| --- | --- | --- | --- |
| 1 | Leader | One invented entry with a high nonce raised a wallet's predicted nonce, and its origin skipped the real transactions. 1 of 10 was confirmed after 12 slots. | Predict only consecutive nonces. The origin never skips by the prediction. |
| 2 | Origin | Replays counted as ordered entries, and paid for the verification of others: 2.2 MB of unpaid entries per 40 slots, without end. | Only the ranges that proposals name pay for verification. |
| 3 | Wallets | Three cosigners that change keys in turn kept 50 wallets' entries undecided. Those filled the lane's send limit for no fee. | Such entries do not count against the limit. |
| 4 | Wallets | Backlogs of key changes, of which one is packed per confirmation, filled the lane too. | The successor of a key change waits in the outbox. |
| 5 | Wallets | Entries behind nonce gaps used up the packer's scan, and hid all later entries of their origin. | The scan counts entries, and then continues with the last two slots' batches. It is also capped, since replays could raise it to 24 blocks. |
| 6 | Relay | An origin was charged for a relayed batch before the signature check. After one forged frame to each validator, 37 of them had to request that origin's batch from the leader. | Charge after the check. |
| 7 | Leader | An incomplete proposal retained any amount of batch data, and a batch could be as long as a frame. | Limits of 16 MiB and 128 KiB. |
| 8 | Origin | Many tiny forwarded batches made a layout longer than its payload, so a full block could exceed the proposal limit. | Such a block is sent whole. |
| 9 | Leader or origin | After one forged entry, every leader verified each whole block again, for 100,000 slots. | Leaders use the arrival verdicts, and their block reuses the new ones. |

The first fix of row 3 failed: the pool evicted the oldest batch of the validator's own lane, which held the undecided entries, and their successors counted again. The own lane now loses batches only by age.

For row 2, paying all work from layouts would have needed only one budget. It was rejected because a duplicator would take a busy origin's income and so stop its relays. Losing verification on arrival only moves that work to the block.

The gain of row 9 is unmeasured. Three alternated runs on a saturated host gave 4 to 24 ms per packed block before and 7 to 23 after, against 1.6 without a forgery.

## What remains

From reading:

- While signature checks are divided, a leader in row 9 still verifies about a third of its block before it proposes.
- Replays still raise a lane's pool limit and relay budget, up to those of a lane that carries the whole chain.
- An origin that omits just under a third of the stake is never suspected. Those peers request its batches for every block.
- 13 faulty validators and one slow one can make an honest lane suspect, which costs its clients about a slot.
- A wallet whose batch all peers have lost or evicted waits 32 slots, and its later entries count against the send limit meanwhile.

## What held

Real validators on one busy host of 32 cores, in the development profile:

| Case | Result |
| --- | --- |
| A cosigner of 96 backlogs rotates its key 86 times | No rejected entry, against 260,000 on `772eec4`. Others' p99 is 62 ms, and 34 without rotations. |
| 96 drained wallets send 300 more transfers each | 1,536 entries for 96 fees, against 28,691 |
| A wallet alternates between two validators beside 200 wallets with gaps | 19,800 tx/s, against 35 |
| An unaffordable fee is refused among 90 accepted transactions | All 90 are reported, against 62 |
| Four validators of `772eec4` are upgraded one at a time, and activate version 3 | After each step, each confirms a burst of 8,000 transfers within 0.4 s. No ban. |
| `mesa bench --local 4 --rate 3000 --seconds 4 --fault KIND:1`, twice for each fault except the crash | No violation. The control's p99 varied from 44 to 231 ms, so these runs say nothing about latency. |

3,000 random scenarios with lane faults and both modes pass. The simulated clients retry after 500 ms, which could hide a lost transaction,
so the same seeds also ran with clients that resubmit only when their validator stops or is delayed. All passed.
