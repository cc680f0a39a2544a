# One unreadable sector stopped a validator at every start

**Found by** a model tester of storage, with a flipped bit under btrfs.

**Cause.** Three paths treated EIO as fatal: the repair of a row, whose partial write reads the page; the start's read of the last block of `data`; and the scan of a log segment.
A read-ahead also failed reads of intact records up to 2 MiB before the sector.

**Fix.** An unreadable block of `rows`, of the end of `data` or of the watermark is overwritten whole, and its blocks are repaired. The scan reads such a segment block by block and reports damage.
It does not overwrite the log, because zeros there can pass for a torn tail. A failed read-ahead is repeated with the exact range.

**Cost.** None.

**Tests.** `a_volume_with_an_unreadable_block_opens_and_is_repaired` and `an_unreadable_block_of_a_segment_is_damage_and_the_other_batches_are_kept`, with simulated sectors.
