# Forged timestamps move block times (open)

- **Found by** a model that fixed the effect of wrong clocks.
- **Symptom.** In seeded chains, leaders with under 1/3 of the stake that add an hour to their timestamps make block times fall, which breaks promise 8.
- **Cause.** The median counts blocks, and a minority of the stake can lead most of a window's blocks.
- **Not fixed.** It needs a new rules version, in which validators refuse a timestamp or the median weighs stake. The promise had been weakened to exclude this, and is restored.
- **Test.** `known_issue_forged_timestamps_of_a_minority_reverse_block_times`.
