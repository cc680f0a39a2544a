# Stalls on loaded hosts, and latency beside a heavy client (open)

A model compared the recorded cases with later fixes. It repeated none of them: they need the reference load on dedicated machines, and their logs were not kept.

| Case | Evidence | Verdict |
| --- | --- | --- |
| [18 s and 10 s](../storage-cost.md#three-stalls) at 50,000 tx/s | The load generator lagged by 1 s too. 32 busy processes cut the rate to as little as 4,000, and a bulk writer on the log's disk stopped confirmations for 3.7 s | Probably the host. Not proven |
| [6.6 s](../guard.md) after `stall:500` | A load average of 128. Three repeats under 10 resumed within 595 ms | Probably the host |
| [Timeouts](../joining-validators.md#measurements) during replacements | Only at load averages of 176 to 452 on 32 cores. The same 4 validators at 50,000 tx/s had a p99 of 34 ms at 22 | The host |
| [Restarts of 17 to 43 s](../storage-cost.md#three-stalls) | Comparable starts spent 6 to 9 s loading, 3 to 7 s replaying and up to 48 s catching up. A [later run](../promise-checker.md#ten-minutes-of-random-faults-on-40-machines) had 1 of 244 over 15 s | One validator's catch-up, and no stall of the ledger |
| [Gaps of 14 and 23 s](../figures-of-0.3.0.md#recovery) under random faults | Four power losses hit all 40 validators, and a restart took a median of 5.2 s and up to 26.5 s in that other run | Consistent with a restart of everything. The gaps were not matched with the schedule |
| A p99 of [171 ms](../figures-of-0.3.0.md#heavy-clients) beside `large-reads` | Only on its validator. The similar `large-batches` is [harmless on loopback](../rpc-fairness.md#many-small-requests) | Probably that machine's uplink |
| 169 ms beside `expiring-gap` | 56 ms on its validator, and all slow transactions on another client host. An earlier run had 64 ms | Probably that host |
| 475 ms during replacements | Each successor loaded its state on the machine of the validator that it replaced | Probably the shared machines |

Two later fixes remove causes of such stalls, but nothing ties them to these runs: [idle scheduling](idle-scheduling-starves-payments.md) and [the missing request for a snapshot](stalled-network-prevents-state-sync.md).

**Test of a heavy client.** `known_issue_a_heavy_client_with_many_connections_stays_on_the_runtime` counts the one known way in which the server itself lets a client queue work in front of the others:
[small requests on many connections](../rpc-fairness.md#many-small-requests). It is not the cause of the two measured cases. The first one's queue is probably in the kernel's interface, where the server can count nothing, and the second one's on a client's host.

**No test of the stalls.** An expected failure must fail for the bug's own reason, and pass once that is gone. No such reason is known:

- The stalls of 18, 10 and 6.6 s and the gaps left no log, and did not recur with counters. There is no queue or event to count.
- The two mechanisms that imitate them are in the kernel: busy processes take the cores of workers at nice 10, and another file's dirty pages delay the log's `fdatasync`. The validator's work is the same with and without them, so only a clock shows them, and the simulator has no host scheduler. A test of the nice value would only repeat a chosen setting.
- A restart's time is its state's size and its missed blocks over the machine's speed. No count of either is too high.

**Later.** Commit 8b3acf24 ("Make serving follow changes, and add a postings feed") ended the expected failure `known_issue_a_heavy_client_with_many_connections_stays_on_the_runtime`.
