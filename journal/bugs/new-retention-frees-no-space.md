# A new retention freed no space

**Found by** a model tester who ran the known bugs and other testers' leads.

**Symptom.** Setting `history_retention_blocks` deleted nothing for a whole retention, so it could not free a full disk, on which the chain does not advance.

**Cause.** Without a retention the history was one volume, and only whole volumes were deleted. Log segments wait for their volume.

**First fix.** Without a retention, a volume ends after half as many blocks as precede it. Opening the store prunes before the replay writes anything.
On a full disk, the expired data is freed first, because the record of the pruned time needs a block.

**It was incomplete.** It freed nothing in the one volume that 0.3.0 wrote, and the tester's script still failed in one of two runs. Three runs at heights near 9,500 passed, and two with smaller disks, at heights near 3,000, failed with that symptom:
a first volume has 4,096 blocks, so a retention of 1,000 freed nothing below height 5,100. A loaded host fills the disk at a lower height.

**Second fix.** A volume that is longer than the retention is trimmed in place. A file in it records its first block, its expired runs are deleted, and `rows` and `data` get holes. The manifest is unchanged.
Two traps: a derived block needs up to 32 earlier rows and its anchor's data, and a repaired block lies at the end of `data`, so its offset does not bound the later ones.
Splitting by a copy needs space, and renaming the directory changes the paths of a volume that is in use.

**Cost.** A year at 10 ms slots has about 35 volumes, and a lookup of an old or absent transaction reads the runs of each. A longer retention does not backfill trimmed heights until their volume is deleted.
One new file. After a downgrade, 0.3.0 takes the holes for [damage](trimmed-payments-reported-absent.md). Without hole punching, a trim frees only log segments and runs.

**Tests.** `trimming::`, whose first test was an expected failure before, `retention::a_new_retention_prunes_when_the_store_opens` and `retention::a_full_disk_loses_the_data_of_expired_volumes_before_the_pruning_is_recorded`.
