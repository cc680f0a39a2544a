# An error told any token who sent a transaction

**Found by** a model tester of gateways.

**Symptom.** `lookUpTransaction` and `getTransactionStatuses` with a known id and a wrong key returned the real wallet, nonce and expiry slot.

**Cause.** The message held the stored key, and the access rules restrict no error.

**Fix.** The message holds only the request's values.

**Cost.** The error has no `expected`.

**Tests.** `lookup_with_a_wrong_key_does_not_name_the_sender`.
