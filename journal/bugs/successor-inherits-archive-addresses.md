# A successor's configuration named the ended chain's archives and results

- **Found by** a model tester of the operator's tools.
- **Symptom.** The new validator waited for an archive of another chain before pruning, and trusted result hashes of that chain. This was found by reading.
- **Cause.** `retire` copied every key that it did not replace.
- **Fix.** It omits `trusted_results` and `archive_addresses`, and prints each omitted address. It then also clears `prunes_without_archive`, which the list had overridden.
- **Cost.** An operator who reuses an address must list it again. Until then, a validator prunes only in favor of a history store.
- **Test.** `the_successors_configuration_has_no_archive_or_result_of_the_ended_chain`.
