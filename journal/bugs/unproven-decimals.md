# One validator set an amount's decimals and asset

**Found** by a model tester of the clients: with six decimals in `getAssets`, 12.50 became 125,000.00. By reading, a market's pair and sizes, the asset of `hold capture --amount`, and the sender's own account were one validator's word too.

**Cause.** The state commitment covers the assets and markets, but no method opened those tables.

**Failed attempts.** Rebuilding the asset root from `getAssets` fails while a validator change has approvals, which the root also covers, and cannot work for markets, whose leaves cover their books.
Comparing with a second listed validator left a single `--rpc` address unprotected, and made every signing command wait 3 s if the only other one was frozen. Validators with 1/3 of the stake would have ended the use of one address.

**Fix.** The proof of account 0, which both clients already read for the fee, has the preimage of both roots. Signing commands, `--verify` and `market list` use only that. The sender's account and a hold's accounts are proven like a payee's.
A liar can omit the field as release 0.3.0 does, so the fallback is a proof too: the Rust client rebuilds the asset root, with the approvals of the latest set's proof. Orders are then refused, except cancellations.

**Cost.** Two more proofs per payment, each of which waits for a confirmation. That answer grows by 32 bytes per asset and 104 per market, to at most 140 kB. No second validator is asked.
Orders need an upgraded validator, and so do payments while a change has pending approvals. At first every signing command did, so a run against 0.3.0 could not submit the remaining approvals; those without an amount now need no proof.

**Tests.** `catalog.rs` in the commands' tests: all four failed with the previous binary, which paid. `test_catalog_is_proven` in Python.

**Regression.** The served-answer check drew accounts uniformly, so it almost never saw the catalog, and `a_change_to_any_field_of_any_answer_is_reported` once timed out. A quarter of its proofs are now of account 0.
