# A leader drops a sponsored wallet's transactions after a recovery (open)

- **Found by** a model that read the code.
- **Symptom.** Soon after a sponsor's recovery, one altered entry has the origin drop 984 of 1,000 accepted transactions. None of them executes, so they can be submitted again.
- **Cause.** The sender's signature does not cover the sponsor's authorization. For 256 to 512 blocks, an `unauthorized_key` entry counts as the recovery's effect and revokes the sender's allowance.
- **No fix yet.** Requiring the revoked key in the entry leaves whoever stole that key. Removing the rule lets repeated recoveries fill blocks without fees.
- **Test.** `known_issue_a_leader_revokes_an_allowance_soon_after_a_cosigners_recovery`.
