# Accepted transactions got no answer under overload

- **Found by** a model's benchmark at twice the capacity: 8% of the transactions had neither an outcome nor a refusal after 10 s.
- **Cause.** Admission bounded the length of one round over the wallets, not a wallet's wait. A busy wallet's share of a full lane is far below its backlog, which stayed pending for as long as the overload lasted.
- **Fix.** Once a wallet's unsent transaction has waited 256 to 512 slots, the unsent ones are dropped, and their clients get `overloaded`. Only slots near a confirmation of that wallet count, so a stall or a catch-up drops nothing.
- **Failed attempt.** Counting only while a round exceeds a slot changed nothing in the test, because its rounds were short. Refusing at admission was rejected: the backlog builds up before the wallet's share is known.
- **Cost.** A client whose backlog exceeds 256 slots of its throughput [during an overload](burst-dropped-without-overload.md) must submit again, which both clients' wallets do. The benchmark was not repeated.
- **Tests.** `overload_ends_or_drops_each_accepted_transaction_within_10_s`, which left 57,917 transactions pending before, and `stall_with_empty_blocks_drops_no_backlog`.

## A lead that was no bug

With `--fault withhold-lane:1` or `equivocate-lane:1`, `mesa bench` left 69 and 43 transactions without an outcome. Leaders name no batch of such an origin, so its clients must fail over.
By reading, the benchmark's failover timer stops when the load ends, so up to the last 200 ms of that origin's 625 tx/s stay there. Two real runs were too loaded to confirm that.
`withholding_origin_delays_only_its_own_clients_until_they_fail_over` shows that other lanes lose no slot, and that the same bytes apply through another validator.
