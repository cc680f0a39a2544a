# Wallets and accounts at the minimum fee can exhaust every validator's memory

**Found by** a model that read the rules after [the same bug of holds](holds-exhaust-memory.md). It is open, and was not run to exhaustion.

**Symptom.** Any wallet can send `open_wallet` and `open_account` for one minimum fee each, and no record is ever removed. The only limit is 2^31 records per table, at which one copy of both tables takes 224 GiB. A validator with 200M wallets and 400M accounts [measured](../../docs/performance.md#memory-and-storage) 60 GiB, so about 200M transactions fill a machine of 32 GiB. That takes 70 minutes at 50,000 tx/s, and a restart loads the same tables.

**Cause.** Neither the fee nor the limit depends on the memory that a network has.

**Open.** It needs a rules version, in both executors.

- A lower constant, as for holds, would exclude the networks of 400M accounts that Mesa supports. A capacity in the genesis, which a validator change can raise, would not. As for holds, the fee should double in steps over its second half, or the minimum fee buys the whole capacity.
- A refusal at admission needs no version, but one faulty validator ignores it, and it would refuse real customers too.

Meanwhile the fees go to the operator, the growth is visible for a long time, and validators can raise `min_fee`.

**Test.** `known_issue_full_wallet_and_account_tables_exceed_64_gib`.
