# A replayed nonce hides a restore of the queue's store

**Found by** a model tester of the libraries. **Open.**

**Symptom.** After a restore, one faulty node of four replays an old, genuine state proof while the worker starts. If another payer's transaction precedes the forgotten ones, their ids are paid again.

**Cause.** [The check](restored-queue-store.md) ends at one node's nonce. The first round is superseded by the other payer's transaction, only that nonce is proven, and the wallet then adopts the current nonce.

**A fixed case.** One replayed proof sufficed, without another payer: the check read its own nonce, and the wallet signed with a newer one, so nothing was superseded. The check now reaches at least the nonce with which the wallet started (`test_one_replayed_proof_does_not_hide_a_restore`). By reading, the wallet can still adopt a later nonce while it resolves the backup's open transactions.

**No fix was built for the rest.** Two designs:

- Prove all skipped nonces before each round, until one executes. A busy payer could then supersede every round during its proofs.
- If the first round of a lease is superseded, send only `noop`s until one executes. Its nonce is current whatever a node says, so check up to it, and then send payments. This seems sound.

**Test.** `test_known_issue_replayed_nonce_hides_a_restore`, with both languages' workers.
