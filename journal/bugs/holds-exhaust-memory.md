# Holds at the minimum fee could exhaust every validator's memory

- **Found by** a model reader of the manual, and measured by a model tester of stress.
- **Symptom.** A hold takes 655 bytes in a validator, not the 230 of the manual. About 820 wallets could fill 32 GiB with one-day holds at `min_fee`, long before the limit of 2^28. A restart would load the same holds.
- **Cause.** The hold fee counted only the wallet's own holds, and wallets are cheap.
- **Fix.** In rules version 6 the table has 2^24 records, which is 10 GiB. In its second half the hold fee is at least twice `min_fee`, and doubles every 2^19 holds. Filling the table then costs 2^36 minimum fees. Whoever spends less only raises the price for others to about that amount divided by 2^19.
- **Rejected.** A lower limit alone lets 16M minimum fees deny all holds for 31 days. A fee at admission would work without a new version, but the served state has no count of live holds, only the table's highest length, and a faulty validator would ignore it.
- **Cost.** A network can no longer have over 16.7M live holds, whatever its memory. From 8.4M, a client that pays `min_fee` gets `limit_exceeded`. A chain is protected only once it has approved version 6.
- **Tests.** `from_8_388_608_live_holds_every_wallet_pays_twice_the_minimum_fee` runs both executors at that size. The higher steps and the limit have unit tests in each.
