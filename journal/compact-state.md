# Packed wallets and accounts

The target has 200M wallets and 400M accounts in 64 GiB, and a validator keeps the state three times. A wallet with two accounts took 208 bytes in the primary and 152 in the chain store,
which is 67 GiB before the auditor's copy. The figures are computed from the layouts.

| Change | Bytes saved per wallet with two accounts |
| --- | --- |
| A wallet without a trade key takes 48 bytes in place of 80 | 32 in each copy |
| An account with nothing held and a balance below 2^52 takes 16 bytes in place of 32 | 32 in each copy |
| The primary recomputes a wallet's leaf instead of storing it | 32 |
| The chain store's change index has at most 2^23 elements | About 8 |

They now take 112 and 80 bytes. A record that has no packed form is **wide**, and is kept whole in a sharded hash map. The encodings and hashes are unchanged.

The costs: changing a wallet hashes its three siblings too, and each access to a wide record takes a lock and a lookup.
An account with a live hold is wide, so the saving shrinks on a ledger with many [card holds](batches.md#holds).

The first version built the hold index from the unpacked account table, which a packed state leaves empty. A validator whose snapshot had a live hold panicked at every start.
The differential tests had loaded only the unpacked form, and now load the packed one.
