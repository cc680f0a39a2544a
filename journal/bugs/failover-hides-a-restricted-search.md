# A failover between two archives hid that a search was restricted

**Found by** a model tester of the recovery, in 4 of 4 runs.

**Symptom.** With `--old-archive A,B`, of which only B lists the key as a participant, `mesa transaction --reference` said that no confirmed transaction has the reference of a finalized payment. It took one connection reset to A at the right moment.

**Cause.** The command inferred a filtered search from a second request, for the receipt proof of a zero id. A answered the search with a filtered, empty page, and B answered the probe.

**Fix.** Each answer of `findTransactions` has `isRestricted`, and the probe is deleted. A search takes several turns, during which the client's rights can change, so the field is true if any turn was filtered.

**Wrong guess.** A field of the page is not enough. A successor ends an empty search with an error, so the error's `data` has it too.

**Release 0.4.0** filters without the field, so its silence means unknown. The command then denies only a transaction "that this node shows". Treating silence as restricted would refuse a search on a public archive of 0.4.0.

**The libraries** have no probe. Rust and Python expose the field in `Page`, and TypeScript has no such search.

**Test.** `test_search_reports_no_absence_for_a_chain_that_knew_another_key` printed the wrong absence before the fix.
