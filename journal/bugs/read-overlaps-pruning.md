# A read that overlapped a pruning failed although the history store had its blocks

- **Found by** two models, as 2 failures in 90 runs of `resumed_subscription_sends_heartbeats_while_it_searches_the_index`.
- **Symptom.** A gateway's page failed with `history_unavailable`, so a subscription stopped using the index.
- **Cause.** A read lists its sources first. While it searched the slow store, a pruning deleted a local volume that it had listed.
- **Fix.** A node that serves from a store repeats a failed read if its first local block has changed meanwhile, up to eight times.
- **Wrong guess.** That the search had ended before the first heartbeat was due.
- **Test.** `a_page_that_overlaps_a_pruning_is_read_from_the_store`.
