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

**Still open.** A node does not know the removals below the snapshot from which it started after a state sync, an upgrade from 0.4.0 or the loss of the file. It also drops the oldest beyond 262,144, which a stranger can cause for the fees of 38,000 transactions of one wallet (`known_issue_one_wallet_evicts_all_removals`). Keeping only each pair's last removal was not attempted: a start from an older snapshot needs the earlier ones, and distinct pairs would still fill the record. For those blocks the export warns, and fails for a wallet with an earlier row, even if no row is missing. It omits a wallet without one.

| Option for that remainder | Verdict |
| --- | --- |
| Fail for every such block | The first export would fail on every upgraded network and every new gateway, with no node that could serve it |
| Also select each wallet that has sent `set_guardians` since the block | Its earlier guardians are unknown, so a bank would get other banks' customers |
| Rebuild the record from the genesis and all blocks | Not built. It reads the whole history, which a pruned node lacks |
| `set_guardians` emits an event for each removed guardian, and the history indexes it | Not built. It is complete only from a new rules version on |

**Tests.** `guardian_filter_selects_a_former_customer_up_to_its_removal`, the unit tests of `guardian_removals.rs`, and `python/tests/test_export.py`. There, `test_known_issue_export_omits_an_unrecorded_customer_without_a_row` is expected to fail.
