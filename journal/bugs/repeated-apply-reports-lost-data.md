# A repeated `apply` reported lost data

**Found by** a rerun of a model tester's script that interrupts `recover apply`.

**Symptom.** On a survivor that lagged behind another, a second `apply` of the same exports usually failed with `this disk has lost data since its export`. Nothing was lost, but every operator had to export again.

**Cause.** The exported certificate was often only in the signer state. The first call replaced it by the plan's, whose block that disk lacks.

**Fix.** The comparison is skipped if the state is pending with the plan's slot, and the export's slot is lower.

**Cost.** Such a disk's loss of blocks between two calls is not reported.

**Test.** `a_lagging_survivor_can_repeat_apply`, which fails with the earlier program unless the log happens to have that certificate too.
