# A validator that replayed on the corrected build asked for a corrected build

**Found by** a model tester of the status page. An operator who follows that text restarts the replay.

**Cause.** The health endpoint, `getStatus` and refusals printed the stored reason, which describes the previous process.

**Fix.** Until this process has executed the vetoed block, all three say that it is replaying. **Cost.** None.

**Test.** `a_halt_asks_for_a_corrected_build_only_after_this_build_has_failed`.
