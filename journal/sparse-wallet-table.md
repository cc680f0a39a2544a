# The mempool's wallet table is sparse

The table had a row of 24 bytes for every wallet: the confirmed nonce, the count of unconfirmed entries, the allowance and two
key fingerprints. That is 4.5 GiB at 200M wallets, and every start filled it from the chain store, one wallet at a time.

## Options

| Option | Why not |
| --- | --- |
| The same rows in a bounded cache | An eviction forgets an allowance of 0, so an attacker's other wallets reset it. The store can also be ahead of the mempool's thread, so a cached key has no defined height, and a key change can go unnoticed |
| A map of the unpaid senders with a limit | At the limit it must forget one, or treat everyone as unpaid |
| Counters shared by hash | An attacker's wallet inherits another sender's allowance |

## Decision

Each field got the structure that fits its lifetime:

| Field | Structure | Size |
| --- | --- | --- |
| Confirmed nonce and keys | Read from the chain store, and cached until the next confirmed block | About one block's senders |
| Nonce at the tip | A row while the sequence has unconfirmed entries | 24 bytes per such sequence |
| An allowance above one fee | 65,536 buckets of 8 rows, by a secretly seeded hash. A new row replaces the lowest | 4 MiB |
| An allowance of 0 | One bit, which only that sequence's own fee clears | 0.25 bytes per wallet, in the pages that have such a bit |

Losing a high allowance is harmless in kind: a restart does the same, and the sender regains it within three confirmations.
Keys are now compared whole. Key changes are taken from the block's entries and recovery events, since no earlier key is kept.

## Cost

One validator, 3M wallets, uniform payers at 30,000 tx/s, a load average of about 100 on 32 cores, two alternating runs. The validator is
the origin and the leader of every transaction, which is the worst case. The mempool's thread took 5.2 µs per transaction in the release
build of 0.5.0, and 8.2 and 8.3 µs in a development build that also has the new packer. In a profile with four validators the table and
its reads of the store were about half of that thread's 3.3 µs, and a third of that was the search of unfinalized deltas. Reading only
the nonce from a base table that needs no such search is the next step.

## Following blocks without reading their senders

The suspect for the thread's rise was its rescans of the own lane. A profile on 40 validators showed another cause: `get_wallet` was the largest symbol at every load, and 6% of all samples under a backlog at 400,000 tx/s, against about 0.1% for `update_lanes` at 200,000.
By the code, each block read all its senders, each reached batch read its own again after their confirmation, and each fork or rejection read the whole pool, which can exceed the cache of 65,536 records.

| Change | Work before | Work now |
| --- | --- | --- |
| A row is taken from the entries, and compared with the state when it is used | A read per entry of each block | None, except for leaders, origins and temporary sequences |
| The pool follows the rows | A read per entry of a reached batch, and per pooled entry in a rebuild | Two per batch, and in a rebuild one per entry that has left the unconfirmed blocks |
| An entry of the own lane is checked once | A decoding per pending entry and confirmation | Again only after a change of a key, the fee or the rules, or at its batch's earliest expiry |
| A view without a new slot keeps the lane's sums | A scan per view | A scan per block and per confirmation. It is still linear in the lane |

In a test with eight validators and a backlog of 1,000 senders, one that neither sends nor packs reads fewer than 100 wallets.

The first two changes were timed together, as the thread's CPU time per confirmed transaction: release builds `3283f9f4` and `43963cfe`, which also differ elsewhere, 4 validators, `uniform` over 500,000 wallets, alternating, at a load average of 100 to 300 on 32 cores.

| Rate | Before, µs | After, µs |
| --- | --- | --- |
| 20,000 tx/s | 3.35, 4.31, 5.22 | 3.82, 5.07, 4.57 |
| 80,000 tx/s | 2.94, 2.53, 2.65 | 2.29, 2.37, 2.43 (which refused 11%) |

So the gain is about 10% at the higher rate, and not resolved at the lower. With four validators each is the origin and the leader of a quarter, and those reads remain. The backlog on 40 validators, and the last two changes, are not measured.
