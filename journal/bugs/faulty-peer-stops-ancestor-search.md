# A faulty peer could use up the attempts of the ancestor search

- **Found by** a model that read [the fix](trusted-set-blocks-catch-up.md). It was shown on the filter alone, not on processes.
- **Symptom.** A validator with the new `trusted_set` could stay `catching_up`, and with it a ledger that needs its vote.
- **Cause.** Each round had one attempt, which went to the first peer whose block was refused. A peer that repeats such a block, and answers no request, always came first.
- **Fix.** Each peer has one attempt per round. Only the first can move the search to a later certificate.
- **Rejected.** Asking every peer would download each block from all of them.
- **Cost.** Up to one request per peer and round. A faulty peer that answers first and then stops can still slow the search to one block per round.
- **Test.** `consensus_receives_an_unreported_block_of_a_retired_set_only_if_it_precedes_a_certified_one`.
