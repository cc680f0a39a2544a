# Some limits rise without a fee (partly fixed)

**Found by** a model that read the code.

## Fixed

- **Restart.** The state does not record which nonces paid, and a start counted all of them. A wallet with 1,000 unpaid nonces could have 16,016 unconfirmed entries instead of 1.
  A start now counts one fee per wallet, and replayed blocks add theirs. Cost: after a restart, an idle wallet's burst needs up to three confirmations to reach full speed on that validator. Test: `restart_counts_no_earlier_nonce_as_paid`, the former expected failure.
- **Block server.** It served a peer the same blocks as fast as that peer received them. One rate for all requests would have to exceed the chain's, so only heights up to the highest one served to that peer are limited, to 16 MiB/s.
  Cost: a peer that lost its disk gets such heights at that rate from each validator. Test: `only_repeated_heights_are_limited_to_16_mib_per_second_and_peer`; without the limit, it serves 100 blocks instead of 16.

## Open

- **Replays.** A lane is credited for each entry whose nonce the chain consumes, whichever lane carried it. The chain's rate bounds the gain. Test: `replays_raise_the_limit_of_a_lane_by_no_more_than_the_blocks_hold`.
  Not crediting a copy that arrives after its block would pass that test and gain nothing, because a copier that forwards at once earns the same. Crediting only the first or the packed copy lets it take an honest lane's credit, and so have that lane's batches dropped.
- **Holds.** A wallet's first 32 holds cost `min_fee` each, so about 57,000 wallets fill half of the table. No rule tells them from users. Test: `min_fee_buys_32_holds_of_the_longest_lifetime_and_a_half_full_table_leaves_16_per_account`.
