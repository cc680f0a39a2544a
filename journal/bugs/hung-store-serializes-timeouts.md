# A hung history store blocked reads for a minute

**Found by** a model tester of storage.

**Symptom.** The statuses of 64 old payments failed after 70 s instead of 2 s, and other reads waited for a thread meanwhile.

**Cause.** The readers of one page take turns in the cache. Each checked for an unreachable store before its wait, and then made its own request.

**Fix.** The check and the mark are inside the turn.

**Cost.** None.

**Test.** `the_readers_of_one_page_share_one_timeout`.
