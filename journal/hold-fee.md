# The hold fee

Under rules version 2, 128 wallets could fill half of the hold table for 49 days with 2.1M minimum fees. Every other account was then limited to 16 holds.
The figures below are computed, not measured.

| Option | Why it was not chosen |
| --- | --- |
| An account limit proportional to the vacant records | The vacancy falls exponentially, so several hundred accounts still reduce the limit to 16 |
| A fee by lifetime for every hold | Released clients pay `min_fee`, so their long holds would fail on an empty ledger |
| A fee by lifetime and table occupancy | The attacker buys the cheap first part, and everyone else pays the high price |
| A higher required fee, as a rejection | Leaders predict which entries consume a nonce, and cannot see the holds |

Version 3 prices a hold by its lifetime and by its own wallet's holds, once 262,144 holds are live. A fee below that fails with `limit_exceeded`, which released clients know.
The count is per wallet, because one wallet can have an account in every asset.
After the free 262,144, the other 112 wallets pay about 8.4M minimum fees each for the longest lifetime: 450 times the old total. Shorter holds need renewing, so they cost at least half as much.

**What remains.** Wallets are cheap. About 57,000 wallets with 32 holds each still fill half of the table for a little more than the old price.
No rule can tell them from ordinary users while a first hold of the longest lifetime costs `min_fee`. With a `min_fee` of 0 the rule has no effect.
