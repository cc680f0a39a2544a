# Operators approve a rules version

This replaces the automatic activation of [rules-version.md](rules-version.md).

## Problem

Leaders raised the version once a quorum supported it and no live validator lacked it, or after an hour. Validators acked any version that they supported.

- With 27 of 40 validators upgraded, one faulty leader raised the version, 13 halted, and it fell silent: 0 blocks in 5 s in the simulator, against 312.
- A 5 s restart of the one old validator of four counted as "no live validator lacks it", and activated version 2 irreversibly.

## Options

| Option | Result |
| --- | --- |
| Ack a raise only if no live peer is outdated, or after half of the grace period | Tried: it stops the faulty leader. A restart still activates, and it adds a timer |
| An approval transaction on the chain | Not built. It would give every validator the same count, but the old rules have no such instruction, so it cannot activate its own version |
| A configuration key | Not built: it needs a restart |
| **Each validator acks a raise only if its operator approved it** | Chosen. The block's certificate is the proof of over 2/3, so there is no new signature, and the grace period and the liveness test are deleted |

Announcements only tell a leader when a raise will succeed. They keep their encoding: the approved version is in the field that version 2 builds read as the supported one.

A faulty validator's approval counts like any other, so it can complete a quorum and then fall silent. That stops the ledger only if honest builds are outdated,
which is why the command refuses while a peer's build lacks the version.

A new chain's first block needs no approval. Writing an approval in `--initialize` was the alternative, but the first leader would then race the announcements, and always lose with an overlay.

## Wrong guess

At first only an approving leader raised. With an overlay of 16 validators and 11 approvals, nothing activated in 3 s: only every 16th window's leader hears all approvals, and it had not approved.
Any leader now raises on a quorum of approvals.

## On processes

Four validators of the previous release were upgraded one at a time at 2,000 tx/s, with a dev build on an overloaded machine. A 6 s outage of the last old one activated nothing,
an approval survived a restart, and version 3 was active 0.1 s after the third approval. All 160,584 transactions were finalized, with no violation; the longest confirmation took 366 ms.
