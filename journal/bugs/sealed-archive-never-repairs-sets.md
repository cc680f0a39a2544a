# A sealed archive never repaired its set proofs

- **Found by** a model tester of the operator's tools.
- **Symptom.** With a damaged `validator-sets` it was `ready` and listed no proofs, so an audit from a snapshot called a correct block wrong.
- **Cause.** Proofs were fetched only with new blocks, and an ended chain has none.
- **Fix.** After its replay, the archive asks its sources for the proofs up to the set in its state. While it lacks that of a started set, it is `repairing`, and `getSetProofs` is `history_unavailable`.
- **Cost.** An archive whose recovery found no such proof stays `repairing`.
- **Test.** `a_sealed_archive_reports_damaged_set_proofs_and_fetches_them_again`.
