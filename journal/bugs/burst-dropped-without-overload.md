# An idle chain dropped one wallet's accepted burst

- **Found by** a model tester of an earlier fix.
- **Symptom.** Of 60,000 accepted transfers, 26,207 were dropped with `overloaded` on an idle chain with `block_cost_limit=100000`. 0.3.0 executed all.
- **Cause.** The [limit on a backlog's wait](unanswered-under-overload.md) counted every window in which the wallet made progress, with or without an overload.
- **Fix.** It counts only the windows in which the validator refused the next nonce of another wallet as `overloaded`. A wallet's own refusals do not count, so a burst beyond its half of the mempool is not dropped either.
- **Rejected.** Counting the windows in which other wallets have a backlog drops two bursts that would both end. Never dropping a backlog that makes progress undoes the earlier fix, whose backlogs all did.
- **Cost.** While the validator refuses no other wallet, only its expiry bounds a transaction's wait. Two bursts that both exceed their shares are an overload, and can still be dropped.
- **Test.** `slow_bursts_are_not_dropped_unless_other_wallets_are_refused`, in which slot 259 dropped 24,065 transactions before. `overload_ends_or_drops_each_accepted_transaction_within_10_s` is unchanged.
