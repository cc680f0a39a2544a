# `mesa audit --follow` waited silently after a restore

- **Found by** a model that read the code.
- **Symptom.** After a reconnection to the restored chain, the audit got empty pages until that chain passed its height.
- **Cause.** It compared the chain id only in a served block, and a restored chain starts at height 0.
- **Fix.** Above height 0, each new connection first compares the chain id of `getStatus`. A mismatch ends the audit with an error, and with its report. The auditor is unchanged.
- **Rejected.** Failing on a lower height would also end the audit of a validator that catches up after a disk loss.
- **Cost.** One request per connection.
- **Test.** `following_ends_when_a_restore_replaces_the_chain`, with a mock validator. It fails without the fix.
