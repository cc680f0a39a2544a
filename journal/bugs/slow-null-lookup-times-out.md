# A slow null lookup failed with `timeout`

**Found by** `.ci/check-object-store`, once, with S3 on an overloaded machine.

**Symptom.** A ready gateway answered `getTransaction` of an unknown id with "the auditor's result at the answer's height is not retained".

**Cause.** By reading, each of the four attempts searched the store's index for longer than the check retains the answer's height. The failure was not reproduced.

**Fix.** An id that has not executed at a later height had not executed at the answer's height either, so the check accepts that. An id that has executed by then is still inconclusive.

**Test.** The last assertions of `first_null_lookup_loads_the_stored_ids_on_no_read_thread`.
