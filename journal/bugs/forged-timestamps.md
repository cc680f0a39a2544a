# Forged timestamps moved block times

- **Found by** a model that fixed the effect of wrong clocks.
- **Symptom.** In seeded chains, leaders with under 1/3 of the stake that add an hour to their timestamps made block times fall, which breaks promise 8.
- **Cause.** The median counts blocks, and a minority of the stake can lead most of a window's blocks.

**Fix.** A validator withholds its ACK (rule A4, `leader_clock/ack_rule.rs`), so validity and stored times are unchanged. It judges a block by its own ancestors, and refuses only a timestamp that
puts the block time over 2 s ahead of its corrected clock, or after which even raised timestamps could not prevent a fall. The core ignores the verdict for a certified block and after 8 TIMEOUTs without a confirmation.

| Attempt | Result |
| --- | --- |
| Refusing a median below the parent's time | Rejected by reasoning: ordinary skew does that, and a leader of 0.3.0 never raises its timestamps. The rule now simulates the next half window |
| Refusing whenever a majority agrees with the local clock | With a minority stopped and clocks that stepped, a seeded chain had no block for 49 windows. The stopped leaders' samples outlast a step, so two groups can each have a majority. A validator now refuses nothing while 1/3 of the stake or the parent's time contradicts its clock |
| Taking every even timestamp for a clock | Times still fell under forgers that change their offset. A tolerated lead makes correct leaders raise their timestamps, which look like clocks that are ahead. A raised timestamp now repeats its leader's steady sample |

**Cost.** No format or rules version changes. Each ACK computes one block time. A leader whose clock is wrong and uncorrected loses windows, and may be demoted.

**What remained.** The rule lapsed before validators had compared their clocks, and after 8 timeouts: see `wrong-clock-after-a-restart.md`.

**Test.** `leader_clock::tests`, where the constant forger and the restarted clock were expected failures before; `consensus/tests/timestamps.rs`; and on real processes `forged_timestamps_neither_move_nor_reverse_block_times`.

A later exception for leaders of 0.3.0 is in `ack-rule-demotes-skewed-old-leaders.md`.
