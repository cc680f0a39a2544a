# A search reported an applied payment as absent after a key change

**Found by** a model tester of the manual.

**Symptom.** After a recovery and a key rotation, `mesa transaction --reference` said that no confirmed transaction has the reference of a payment on the ended chain.

**Cause.** A private sealed archive knows only the old key, and omits the record as another wallet's.

**Fix.** Before an empty result, the command asks each searched archive for the wallets of its keys. If one is hidden, it says that this chain was not searched, and which keys can search it.

**Cost.** A few reads per key after an empty search of an ended chain.

**Tests.** `test_search_reports_no_absence_for_a_chain_that_knew_another_key`.
