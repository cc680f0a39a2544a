# Flooding censors delay payments (open), and a marginal leader stayed

- **Found by** a model's runs of the simulator.
- **Flooding censors.** 13 of 40 give a p99 of 472 ms after the first rotation, against under 150 ms without the flood. Test: `known_issue_thirteen_flooding_censors_exceed_a_p99_of_150_ms`.
- **Marginal leader.** S4 needs two consecutive missed windows, so a leader that misses every second one is never demoted. A stricter rule would demote honest leaders that pause. Test: `known_issue_a_marginal_leader_is_not_demoted`.
- **Not reproduced.** Three flooding censors of ten were said to escape W7. With 3 seeds and 4 sizes of flood, at least two were skipped twice in six rotations, as without a flood in seed 1. Test: `a_flood_does_not_protect_three_censors_of_ten`.
- **Evading W7.** A censor that packs the oldest entry of half of the lanes is not reported. A lower threshold only makes it pack one entry of more lanes, and sampling every entry would report honest leaders that lack a batch. Test: `known_issue_a_censor_that_packs_half_of_the_lanes_is_not_reported`.

**Later.** Commit 340519ba ("Replace suspected leaders before their windows") ended the expected failure `known_issue_a_marginal_leader_is_not_demoted`.

## Failed attempts

**Flooding censors.** One honest lane needs more than an equal share of the test's full blocks of 16 KiB. With blocks of 32 KiB, its p99 is 47 ms. We weighted each lane's turn instead:

| A lane's turn | p99 with one long honest lane | With equal honest lanes |
| --- | --- | --- |
| Equal (kept) | 972 ms | Under 150 ms |
| In proportion to its pending entries | 496 ms | 782 ms |
| In proportion to its pending wallets | About 1 s | 255 ms |

A flooder controls both weights, and its paid entries look like those of a busy honest origin.

**Evading W7.** We removed the condition that most of the sampled stake is omitted, and kept that of 1/3 of all stake. At 20,000 tx/s, an honest leader that received 6 of 13 lanes 60 ms late was then reported and replaced, which it is not today. A censor would also only have to pack one entry of 2/3 of the lanes. The change was dropped.
