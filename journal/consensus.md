# Consensus core

Latencies here come from the simulator: virtual time, 40 validators, 20 ms slots, a 200 ms timeout, 1.5 to 3 ms per hop, fsync up to
3 ms, execution up to 6 ms. They run from submission to confirmation at the accepting validator, and show the protocol's cost, not a machine's.
The table predates the pacing change below. Each row is three seeds of 20 s after the kill (`Scenario::new(seed, 40)`, then `Fault::Kill`).

## Dead leaders

The plan relied on reputation (S2) alone. That adapts after two epochs, and an excluded leader still leads once per epoch. One dead
leader of 40 then costs a timeout every 3.2 s, which is more than 1% of transactions, so the target of p99 under 150 ms was out of reach.

Timing never affects safety, so a validator may sign TIMEOUT at once for a leader that it has not heard (W4).

| Down | W4 | p50 ms | p99 ms | Maximum ms | p99 from 1 s after the kill |
| --- | --- | --- | --- | --- | --- |
| 0 | on | 25 to 26 | 36 | 37 to 38 | 36 |
| 1 | off | 26 | 214 to 222 | 247 to 250 | 217 to 222 |
| 1 | on | 26 | 36 | 37 to 38 | 36 |
| 13 | off | 86 to 89 | 757 to 769 | 824 to 827 | 765 to 777 |
| 13 | on | 28 to 29 | 78 to 114 | 272 to 278 | 39 |

In the rows with one validator down, it was not leading when it died. The epoch was too long for S2 to act.

- Silence measured by time alone would skip honest leaders after a stall of the whole network, so the first version also required three
  windows without a signature. With 13 killed at once, two consecutive dead leaders then cost a whole timeout each: maximum 425 to 435 ms.
  Giving such a leader a quarter of the timeout brought it to 278 ms.
- A validator that is catching up signs TIMEOUTs, so it is not silent. It now abandons its own window, and the others follow.
- With an overlay, silence is not observable, so large networks still depend on S2.

## Fsyncs on the critical path

- Proposal: none. The leader persists the last slot of its window ahead of time, together with an ACK's state, and forfeits the window after a restart.
- ACK: one, for the block and the state.
- VOTE: one, started by the certificate, so it overlaps execution. Removing it was rejected on paper: if every voter lost power, no
  TIMEOUT would report the certificate, and the next leader could abandon a confirmed block.

## Read barrier

The first design asked each peer for its highest voted root with a proof, and waited for the highest. Any quorum will do, so the validator
waits until some quorum's roots are finalized locally. A liar's high root only excludes the liar, and the proof (27 signatures per reply)
is unnecessary. Simulated p99 is 6.2 to 6.6 ms, and 8.1 to 9.0 ms with 13 down.

The first version cost 78 messages per round, five rounds per slot. With reads on all 40 real machines that raised the write p99 from 58 to 90 ms.
Now one broadcast carries a validator's request and its replies to everyone, and ACK and vote frames carry both. Simulated with reads on all 40, one seed:

| | Packets a second per validator (3,900 are ACKs and votes) | Read p50 / p99 ms |
| --- | --- | --- |
| Separate replies | 23,387 | 6.8 / 9.3 |
| Shared broadcasts | 10,353 | 9.6 / 13.0 |

The simulator charges nothing per message, so it shows the added wait and not the saved CPU. The first three requests of each interval are still answered at once.

## Reputation without recursion

"Missed over half of its windows in epoch e-2" needs the schedule of e-2, which needs e-4, back to genesis, so a snapshot could not be
restored from recent headers. Counting base windows alone lets an excluded leader return while dead, because substitutes fill its windows.
S2 counts the first rotation separately, where every leader keeps its windows.

## Pacing

The next leader cannot know when the previous block was built. It subtracts its own arrival-to-certificate time from the arrival.
While the simulator delivered blocks in one hop, the estimate was too large and the chain ran up to 2.7% fast. With two hops, as shards take,
21 s (1,050 slots) gave 1,041 to 1,042 confirmed blocks, including the start.

On 40 real machines the block interval's p90 was 27 ms, which fits a late handover: packing and encoding are part of the transit, and the estimate left them out.
A leader now compares the time from its own blocks' due time to their certificate with the arrival-to-certificate time of others.
Simulated with 7 validators and 10 ms of packing, one seed: 441 blocks in 500 slots and p99 54 ms before, 501 blocks and 45 ms after.

Making up for a late block with shorter intervals was rejected on paper. The gap before a window is set by dissemination, so a shorter
window raises the share of time spent in gaps.

## Bugs that the simulator found

The first 5,000 seeds passed, which said little. Seed numbers refer to the generator of that time.

| Found in | Bug |
| --- | --- |
| 2 of 40,000 seeds (15882, 35226) | A TIMEOUT was resent with its original certificate. If a later certificate had become the entry proof, peers that missed it stayed one window behind forever. |
| 1 of 12,000 (6006) | A halted validator loaded a snapshot above the vetoed block, which it could then never replay. |
| The slowest recoveries (7864, 9.8 s) | Catch-up avoided live peers that had pruned the gap, and waited for dead ones with growing timeouts. Now 3.9 s. |
| The slowest of 100,000 (63052, 25 s) | A snapshot was requested after three "pruned" replies in a row, so one lagging or lying peer could keep resetting the count. Now 1.3 s. |

Seed 32592 was the simulator's own bug: extending a pause reordered the executors' answers.

Found on 70 local processes: with 23 disks lost, a restart stalled for 30 s, because many validators had over 1/3 of their overlay neighbors
in recovery and asked the rest only after 20 timeouts. A third of the neighbors now suffices after 1.5 timeouts.

Found by reading: a halted validator stopped reading its log 128 blocks above its snapshot, before the block that would end the halt;
R4 lost a confirmed block when a survivor held the block but no certificate; muting a neighbor could drop a certificate from the overlay.

## Model checker

A plain search over three real cores had 330,910 states for 2 blocks in 2 windows, and did not finish 3 blocks in 10 s on 6 threads (shared AMD EPYC machine).
Folding the steps that sign nothing into the next one that does gave 5,088 states, and 765,956 for 3 blocks in 2.7 s.

A wrong guess: removing A1 and L2 was expected to finalize conflicting blocks. It did not, with one restart allowed, because H1's conflict
check halts the validator that both quorums need. The lockout test removes that check too.

## Rules version 2

[slow-validators.md](slow-validators.md) replaces the silence rule above, and S2 for version 2 blocks.

**Announcing support.** A new message type was the obvious choice. A first-release overlay penalizes the sender of a frame that it cannot decode, and would not relay it either.
An announcement is therefore a `RangeReply` for height 0, which that release relays and ignores. Signaling in block headers would take a whole rotation, which is 20 minutes or more at 3,000 validators.

**Restart exports.** An export named its last acked block and its fence without proof. One false export blocked the restart, persisted a fence of 2^40 on every disk, or could name a block on an old parent.
A signed header alone does not prove that the block is available, and dropping an unavailable block after a timeout could lose a confirmed one whose holder starts late. Exports therefore carry the whole blocks.
Whether their signer leads the window needs the chain, so the state holds a list of candidates and the core drops the invalid ones. Its count is one byte, which keeps the encoding of the former `Option`.

**When the rules run.** Eleven files set a `needs_advance` flag. The core now compares a summary of its counters before and after each input.
