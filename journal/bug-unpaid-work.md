# Some limits rise without a fee (open)

- **Found by** a model that read the code.
- **Restart.** The state does not record which nonces paid. A wallet with 1,000 unpaid nonces may have 16,016 unconfirmed entries after a restart, instead of 1, until one of them goes unpaid. Test: `known_issue_a_restart_counts_unpaid_nonces_as_paid`.
- **Replays.** A lane is credited for each entry whose nonce the chain consumes, whichever lane carried it. The chain's rate bounds the gain. Test: `known_issue_a_replay_raises_the_limit_of_its_lane`.
- **Holds.** A wallet's first 32 holds cost `min_fee` each, so about 57,000 wallets fill half of the table. No rule tells them from users. Test: `known_issue_many_wallets_fill_half_of_the_table_at_the_minimum_fee`.
- **Block server.** Its queue is bounded and fair, but it serves a peer as fast as that peer receives. No test shows this, because it is a rate and no limit is defined.
