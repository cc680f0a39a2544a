# A veto for a broken invariant was stored as proof of a wrong result

**Found by** a model tester of halts. After `create-value` halted all validators, those that restarted later were stored as `wrong_veto`.

**Cause.** A veto has a zero hash if the auditor refused the block. The proof compared that with the confirmed result.

**Fix.** A zero hash claims no result, for the collector and for `mesa evidence`. It still causes a re-run.

**Cost.** A liar that vetoes with a zero hash is shown as `vetoing`, without a proof. Files that 0.3.0 stored for such vetoes no longer verify.
The simulator's deep vetoer used zero as its wrong result, and now uses another hash.

**Test.** `pairs_that_a_correct_validator_signs_prove_nothing`.
