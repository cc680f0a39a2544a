# A slow state sync asked for snapshots that its peers had replaced

- **Found by** a model tester of nodes, with the script of [another bug](token-expiry-restarts-state-sync.md).
- **Symptom.** At about 16 MB/s, a new gateway had 6 to 8 failed downloads, and was not ready after 45 s.
- **Cause.** A round tries every offer at 32 MB/s, and then at 8 MB/s. The second pass reused the first one's offers, which were 25 s old with four validators, and gone.
- **Fix.** Each pass collects its own offers.
- **Rejected.** Without the first pass, a faulty peer could hold every download at 8 MB/s.
- **Cost.** One more sample of the replay's speed, and the second pass also retries peers that failed for another reason. The first pass still takes about 6 s per offer at that rate.
- **Test.** `a_download_at_the_lower_minimum_rate_uses_new_offers`.
