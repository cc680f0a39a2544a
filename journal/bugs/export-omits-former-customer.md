# The export omits the last postings of a former customer

**Found by** a model tester of other systems' bug reports.

**Symptom.** A customer paid, and removed the guardian before the next `export postings --guardian`. That run succeeded without the payment.

**Cause.** A node evaluated the filter in its current state. It kept no past policy, and `set_guardians` emits no event.

**First attempt** (820b5f6f). The export listed the wallets with a row in its cursor file, read their guardians after each run, and failed once for each that had left. Ordinary churn then stopped every export, and so could a stranger who named the guardian and left. A wallet that joined and left between two runs was still omitted.

**Fix.** The invariant: above a node's `completeAfterHeight`, the filter selects a posting exactly if the wallet had the guardian at that transaction or at a later one.

- The store records the wallet, the guardian, the height and the entry index of each removal, before the block becomes visible. It reads the block's entries, because the delta lacks a guardian that one block both adds and removes.
- A former guardian gets only postings that it was allowed to read just before the removal, so the access rule is unchanged.
- A restart replays only the blocks above the last snapshot, which is too little for a nightly export. So the record is saved before each snapshot is published. If that file does not reach the loaded snapshot, the record starts there.
- Each page and notification states the record's start, because a feed can fail over. The first attempt's check now fails a run only if it has read a block up to that height, and not for a wallet that the same node has selected.
- The served-answer check takes the selection as an input, and its samples have no `guardian`. A wrong record is therefore undetected, as a wrong policy is.

**Cost.** The store reads the instruction tag of each confirmed entry, which was not measured. Each snapshot replaces one more file, of 20 bytes per removal and at most 5 MB. The export still makes one `getWallet` per customer and check, to forget former customers: 50,000 took 2 s on loopback, with a development build.

**Unrecorded removals.** A node does not know the removals below the snapshot from which it started after a state sync, an upgrade from 0.4.0 or the loss of the file, nor those that it has evicted. For those blocks the export warns, and fails once for each customer that has left, even if no row is missing.
It first knew a customer only by an earlier row, so it omitted a wallet that joined and left within those blocks, which is every former customer of a first export.
The block in which a wallet names the guardian needs no record, however. Pages and notifications now list those wallets as `newCustomers`, and the export tracks them like wallets with a row. The guardian was allowed to read that transaction. The cost is one more read of each entry's tag for a filter with a guardian, and the field has no served-answer check.

**Eviction.** The record holds 262,144 removals, and evicted the oldest, so one wallet could evict all others with 38,000 transactions. It now evicts the oldest removal of a wallet with over 64 first. A full record has two more indexes in memory, an estimated 45 MB at most. The file is unchanged.

- Counting each pair once was the first idea. A wallet can name ever new guardians without their consent, and a start from an older snapshot needs a pair's earlier removals.
- Always evicting from the wallet with the most would, in a record that ordinary churn has filled, evict today's wallet with two removals before last year's with one.

**Still open.**

- 4,096 wallets with 64 removals each still evict all others (`known_issue_many_wallets_evict_all_removals`). No bounded record prevents that: anyone can open wallets, and their removals look like those of customers. An unbounded one would let the same transactions exhaust the memory of validators. An evicted customer now fails the export as above.
- The export omits a wallet that named the guardian before the export's first block, has no row, and left in unrecorded blocks (`test_known_issue_export_omits_an_unrecorded_customer_from_before_its_start`). If the node has pruned that naming, no fix exists on it. Take two histories in which the wallet names this guardian or another one, and then pays and removes it. Their later transactions and their current states are equal, so the export must omit the payment in both or fail in both, and the second is plain use. If the node has the block, only reading the whole history finds it.

| Option for that remainder | Verdict |
| --- | --- |
| Fail for every such block | The first export would fail on every upgraded network and every new gateway, with no node that could serve it |
| Also select each wallet that has sent `set_guardians` since the block | Its earlier guardians are unknown, so a bank would get other banks' customers |
| Rebuild the record from the genesis and all blocks | Not built. It reads the whole history, which a pruned node lacks |
| `set_guardians` emits an event for each removed guardian, and the history indexes it | Not built. It is complete only from a new rules version on |

**Tests.** `guardian_filter_selects_a_former_customer_up_to_its_removal`, the unit tests of `guardian_removals.rs`, and `python/tests/test_export.py`. The two later fixes have `test_export_fails_once_for_an_unrecorded_customer_without_a_row` and `one_wallet_evicts_only_its_own_removals`.

**Superseded.** From rules version 7 the history [indexes the removals](../postings.md#former-customers), and the separate record is deleted.
