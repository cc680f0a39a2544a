# After a log hole, a validator replays instead of installing a snapshot (open)

- **Found by** a model tester of snapshot installation. The wait for the logged blocks above a hole causes it.
- **Symptom.** In 5 of 8 runs, a validator with a hole and a slow executor replayed 20,000 blocks in 27 to 41 s, where a snapshot takes 2 to 7 s. It did catch up.
- **Cause, by reading.** `DetachedBlocks::take_linkable` removes no finalized entry while the core is backlogged, so `update_log_end_height` follows the tip beyond the log's end.
- **A second lead.** In 1 of 8 runs, a snapshot still skipped the logged blocks above a hole that peers could fill. `is_log_replayed` samples the tip at only two instants.
- **Not tried yet.** Compare with the last logged height instead of the tip, unless the replay has stalled. The wait stays meanwhile, because without it those blocks were lost.
- **Test.** None yet.
