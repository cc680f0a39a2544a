# `transfer-batch --payment bob,100,EUR` paid 100 USD

**Found by** a model tester of other systems' bug reports.

**Symptom.** The command took `EUR` as the reference, and exited with 0.

**Cause.** A settlement's leg and a payout's row have the asset in that position, and the batch has the reference there.

**Fix.** A reference whose first field names another asset than the batch's is refused. Bare digits stay a reference, as in a payout.

**Cost.** Such a reference needs `mesa transfer`.

**Test.** `a_reference_that_names_another_asset_is_refused`.
