# A cancelled payment applied after a recovery

- **Found by** a model tester of the clients.
- **Symptom.** A leader was cut off with a payment in an uncertified block. The others finalized its cancellation, and then lost their disks. The successor paid it, and the recovery reported no loss.
- **Cause.** The recovery kept every valid unconfirmed block, although its sources had too little stake to exclude a conflicting confirmed one.
- **Fix.** Complete logs of distinct validators with over 1/3 of each set's stake exclude that, unless one has a certificate above the chain's. Otherwise step 2 lists the transactions above the last confirmation, and needs `--unconfirmed-blocks keep` or `drop`.
- **Why it has no default.** The survivor's log is the same whether the others confirmed its blocks or replaced them. Keeping can revive a cancelled payment, and dropping can revert a confirmed one. Only the clients know which.
- **Cost.** One more decision in a recovery from archives and few validators, if it stopped under load. Empty blocks need none.
- **Tests.** `unconfirmed_transactions_need_a_decision_unless_over_a_third_of_the_stake_has_complete_logs`, `a_certified_block_without_a_confirmation_needs_the_decision_too`.
