# Three limits of the served history

A model that read the manual listed them as possibly fixable. No code was changed.

**A gateway prunes while the store's writer lags,** and answers `history_unavailable` for the blocks between. Its disk is finite, so for any number of blocks that it keeps, a longer lag leaves such a range. `history_retention_blocks` is that number. Waiting for the store instead would let one stopped writer fill the disks of all gateways, and end their current reads too. The error is true, and ends once the writer has caught up.

**An index that lacks an old id makes `getTransaction` return null.** Damage does not cause that, because every page has a checksum. It takes a bug in the indexing or a [dishonest writer](store-forges-records.md). No result hash covers the set of ids, so a check of an absence must read every block or a second complete index. The check keeps such a set for recent ids, and every id passes through the same indexing while it is recent. Whether a payment may be repeated depends on its nonce, and not on this index.

**An index that lacks postings whose sum is zero, or the records of a search,** has the same causes. An account's state has only its balance, which is equal with and without those postings, and the state has nothing at all about references or past fills. A counter of postings in each account would show the first case, but changes the rules and the state of every account. The samples remain the only check.

**Second reading.** A model tester of storage accepted the third argument, and weakened the others. A gateway can wait for the store while its disk has space, and [now does](gateway-prunes-ahead-of-the-store.md). Merges, rebuilds and the store's index handle an id after it is recent, and the check covers only ids that someone queries. A payout without its state directory relies on the history's search, and not on a nonce.
