# With `trusted_set` at the new set, a returning validator could not complete the quorum

- **Found by** a model tester of consensus.
- **Symptom.** A new set had certified its first block while the last blocks of the old set were unconfirmed. One validator then crashed, and another returned. It stayed `catching_up`, and the ledger stayed stopped with 3/4 of the stake running.
- **Cause.** Below `trusted_set`, a catch-up admitted only blocks that over 1/3 of the stake reports. Members report only confirmed blocks, and these needed the returning validator's vote.
- **Fix.** If the members report no further block, the validator follows the parent ids below its highest certificate, provided that the trusted set or a later one signed it. Those ancestors are admitted too. It uses the existing block requests, so peers of 0.4.0 answer.
- **Rejected.** Admitting old blocks whenever members report an unconfirmed start would let one lagging member and a faulty third open the filter to retired keys. Learning the links from the refused range replies fails when over 16 blocks are unconfirmed.
- **Cost.** In that state, each unconfirmed block is downloaded once more, one per round trip, after about a second. An ordinary catch-up sends no further request.
- **Tests.** `a_returning_validator_with_the_new_trusted_set_votes_for_the_last_blocks_of_the_old_one` on real processes, and `consensus_receives_an_unreported_block_of_a_retired_set_only_if_it_precedes_a_certified_one`.
