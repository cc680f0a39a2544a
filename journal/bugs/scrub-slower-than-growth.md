# The scrub was slower than the history's growth

- **Found** as a documented limit.
- **Symptom.** Above about 100,000 tx/s, each pass took longer than the one before, so damage could stay undetected on every copy.
- **Cause.** A fixed rate of 32 MiB/s.
- **Fix.** The scrub pauses only while its pass is on course to end within a day. Progress is counted in receipts and index pages: a rate from the files' sizes would miss the read-ahead, which dominates for empty blocks.
- **What remains.** No pass is faster than the disk and one core. A restart gives the rest of the pass its share of a new day.
- **Cost.** Above 2.9 TB of history, more reads beside the log's writes. I did not measure their effect on latency.
- **Test.** `the_scrub_exceeds_its_rate_to_end_a_pass_in_time`. Without the fix, it times out.
