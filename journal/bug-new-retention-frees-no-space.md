# A new retention freed no space

**Found by** a model tester who ran the known bugs and other testers' leads.

**Symptom.** Setting `history_retention_blocks` deleted nothing for a whole retention, so it could not free a full disk, on which the chain does not advance.

**Cause.** Without a retention the history was one volume, and only whole volumes are deleted.

**Fix.** Without a retention, a volume ends after half as many blocks as precede it. Opening the store prunes before the replay writes anything.
One validator of four then still failed, because the record of the pruned time found no free block. On a full disk, the expired `data` files are therefore emptied first.

**Not fixed.** The one volume that 0.3.0 wrote ends at the upgrade, and expires one retention after that. Cutting it needs a manifest that 0.3.0 cannot read, or a copy for which a full disk has no room.
With `archive_addresses`, a volume is deleted only after a running validator has read it back from the archives, so a disk that is already full may still have to be enlarged.

**Cost.** A year at 10 ms slots has about 35 volumes, and a lookup of an old or absent transaction reads the runs of each.

**Tests.** `retention::a_new_retention_prunes_when_the_store_opens` and `retention::a_full_disk_loses_the_data_of_expired_volumes_before_the_pruning_is_recorded`.

**A later rerun.** With four full disks and no archive, the model tester's script resumed the network in one of two further runs. In the other, one validator pruned, and the three others still had under 3 MiB free after 60 s. The cause was not traced, and has no test yet.
