# A leader dropped a sponsored wallet's transactions after a recovery

- **Found by** a model that read the code.
- **Symptom.** Soon after a sponsor's recovery, one altered entry had the origin drop 984 of 1,000 accepted transactions.
- **Cause.** The sender's signature does not cover the sponsor's authorization. For 256 to 512 blocks, an `unauthorized_key` entry counts as the recovery's effect and revokes the sender's allowance. The outbox took any revoked allowance for an unpaid fee.
- **Fix.** The outbox drops only after a receipt that consumed a nonce without a fee, which no leader can cause. The allowance is still revoked, so repeated recoveries still fill no blocks.
- **Rejected.** Requiring the revoked key in the entry leaves whoever stole that key. Removing the rule lets repeated recoveries fill blocks without fees.
- **What remains.** Such a leader slows the wallet for about three confirmations after its window.
- **Test.** `altered_entry_soon_after_a_cosigners_recovery_drops_no_transaction`, which failed with 984 drops before.
