# The advice for `keep-through` could revive a cancelled payment

**Found by** a model tester of recovery.

**Symptom.** An operator who passed the highest height that a client had seen confirmed kept a payment whose cancellation was confirmed.

**Cause.** That height belonged to the lost fork.

**Fix.** The refusal and the manual ask for the height that the refusal lists for the last confirmed transaction. The tester's control passed with that height. Only text changed, so there is no new test.
