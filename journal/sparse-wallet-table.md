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
