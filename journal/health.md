# One definition of health, durable files, and the upgrade from ff3b092f

## Health

**Problem.** With two of four validators killed, `mesa status` printed `ready` and exited with 0, while `/health/ready` said `stalled`. It did the same after 80 s of a hung fsync, and nothing named the disk. There were four definitions: `Readiness` for `getStatus`, `State` for monitoring, the status page's incident count, and the server's staleness.

**Decision.** One function per kind of node returns a `Condition`, and every view prints it. `readiness` and `/health/serving` are one projection of its state.

| Option | Result |
| --- | --- |
| Put all states into `readiness` | Released clients decode them as unknown. A program that waits for `ready` or `catching_up` would then hang on a repairing or starting node. Rejected |
| Add `condition`, and leave `readiness` alone | A released `mesa status` would still exit with 0 in a stall. Rejected |
| Add `condition`, and derive `readiness`, with one new value `unavailable` | Chosen |
| Publish the whole condition every 250 ms | `getStatus` would say `ready` after a halt for that long. Only the inputs that need a duration are sampled |

- The state `inconsistent` keeps `/health/serving` at 200. A shared bug lets one request put every validator into it, and the affected answers are refused anyway.
- Staleness stays a property of each answer, after 10 window timeouts. It becomes a state only after 25, so that a short delay does not remove a validator from its load balancer.
- A hung fsync adds no histogram sample, so each write and sync registers itself while it runs. The age is part of the reason, and is no state: a slow sync of a large snapshot does not stop the votes, and a hung log stalls the validator within 5 s.

**Status page.** The old test compared each cell's lines as text, and passed while the amounts were drawn beside the wrong wallets. The new one compares positions in Chromium, and fails on ff3b092f. `ageMs` is the time since the process confirmed a block, which is 0 during a replay, so the page shows the block's time instead. A screenshot found a fault in my own change that the tests missed: a restarted validator asked for another restart while it was `starting`.

**systemd.** `multi-user.target` waited for a quorum. Notifying once the port listens was the suggested fix. But a node also waits for its validator set before it listens, and the documented rolling upgrade relies on `systemctl restart` returning only when the validator votes. `DefaultDependencies=no` removes the ordering instead, as `systemd-analyze verify` shows for both units. The start job itself stays pending until a quorum runs.

## Durable files

Storage, key files, incident bundles and the commands each had a replacement, and one lacked the directory's fsync. `crypto` and `guard` do not depend on `storage`, so the shared one is the crate `files`. Storage's segments, runs and snapshots stream into their own temporary files, and share its `rename_durably`. Three hints that may be lost keep plain writes: the last slot, the nonce log and the BLS marker.

A mistake: the temporary name became random, so I pointed a full-disk test's link to `/dev/full` at the target instead, and did not run it. That gives another error than `ENOSPC`, and the test failed. It now uses the simulated file system.

## Programs before ff3b092f

| Mechanism | Result |
| --- | --- |
| Downgrade marker; no compaction before rules version 3 | Deleted. An existing marker is still ignored |
| Replay from the genesis in `receipt_repair.rs` | Deleted. A new archive computes the same receipts with both executors, and the validator already copied them from it |
| `index_check.rs`, 153 lines | **Kept.** I replaced it with 33 lines that discard unchecked indexes once. The four fixtures of earlier releases then reported damage, and one unreadable block would have made its whole run unsearchable, although the old index answers for it |
| Announcements as a `RangeReply` for height 0 | ff3b092f discards a whole frame that has an unknown message, votes included. So `Message::Announcement` is sent once version 5 is active, and is always decoded. The next release can delete the old encoding's sender |
| Forwarding without lanes before rules version 3 | Kept: ff3b092f uses it on such a chain, so its rolling upgrade needs it |

`.ci/check-upgrade` kills one validator at a time, so each payment in between needs the votes of both releases. It also empties one disk of each release. Its first version failed on shards that a restarted validator discards while it is behind, which is not a decoding error.
