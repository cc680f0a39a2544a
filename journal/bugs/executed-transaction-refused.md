# The server called executed transactions `refused`

**Found by** a model tester of the clients.

**Symptom.** Of 450 applied settlements, a client returned 62 as the final outcome `Refused`.

**Cause.** Beyond 50,000 events, a response gave an executed transaction the status `refused` with `overloaded`. Released clients take a refusal for "this validator does not have it", fail over, and accept a lagging node's refusal as final.

**Fix.** `submit` and `submitAndWait` answer `pending`, so those clients repeat the submission and accept no later refusal. Lookups keep the refusal, because their `pending` says that the transaction can still apply.
The budget now also counts the receipts of superseded transactions and the old blocks that are hashed.

**Not changed.** A mempool drop, missing history and a failed check remain refusals, because clients need their errors. The current clients treat them as possibly held.

**Test.** `large_receipts_are_spread_over_several_responses` in `crates/rpc`. It used to expect the refusals. It now expects the exact number of `pending` results, and of refusals in a lookup.
