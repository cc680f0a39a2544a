# The address of a lost wallet paid a stranger

- **Found by** a model tester of the operator's tools.
- **Symptom.** A kept uncertified block and a lost finalized one opened different wallets with one id. On the successor, the lost wallet's address paid the other.
- **Cause.** The inherited `wallet_count` was that after the last block, confirmed or not.
- **Fix.** It is the count after the last confirmed block, unless the sources [exclude a conflict](cancelled-payment-applies-after-recovery.md). Step 3 does not have those sources, so it accepts any count from that of the archive's last confirmation to that of the last block. This includes the successors of 0.4.0.
- **Cost.** A wallet of such a block needs its new address, and that chain id differs from the one that 0.4.0 computes. Step 3 of 0.4.0 refuses it.
- **Test.** `a_wallet_of_a_block_that_may_conflict_with_a_lost_one_inherits_no_address`.
