# The served check keeps sums instead of a copy

The check of served answers had each wallet's nonce and account count, and a 32-bit hash of each account: 20 bytes per wallet with
two accounts, or 3.7 GiB at 200M wallets. Comparing the chain store with itself would check nothing.

## Decision

It keeps one secretly keyed 64-bit sum of record hashes per 16 records: 1.5 bytes per wallet, or 0.28 GiB. Only the auditor's
prior and new records change a sum. A hash covers the record's id, so swapped records and errors that cancel are found.

A read that no retained block answers takes the record's group from the store's finalized state, and accepts it if it has the sum.
Otherwise it reverts the group through the few blocks between the sums' height and the store's, with the auditor's prior values, and
tries again. So the result is the auditor's record whatever height the answer names, and no caller passes a view.

| Option | Why not |
| --- | --- |
| Sums at the confirmed tip | Their update would delay each confirmation, and a finalized read would revert about 50 blocks |
| The caller supplies the group at the answer's height | Statuses and expiries have no view, and a confirmed read would apply about 50 blocks |

## Effects

- Fields are compared whole against a record that 64 bits vouch for, where an account had 32 bits.
- A wallet's accounts are checked by walking the verified list, not by their count.
- One wrong record refuses the 16 of its group. A transaction whose nonce the store has lost is refused after its block leaves the
  retained ones, where the copy could still report it. The node is `inconsistent` in both cases, and a restart repairs it.

## Cost

3M wallets and 20M accounts, uniform ids, no unfinalized block, a development build at a load average of about 100, three runs:

| | CPU time |
| --- | --- |
| Reading an account from the store | 0.40 to 0.44 µs |
| The same, and one lookup in a dense table, which stands for the earlier check | 0.66 to 0.71 µs |
| The same, and the verification of its group | 1.41 to 1.54 µs |
| That, and the comparison of its JSON | 2.02 to 2.14 µs |
| Checking a nonce | 1.25 to 1.30 µs |
| Building the sums at a start | 93 ms of wall time |

So a checked record costs about 0.8 µs more, mostly for 16 separate reads of the store. At this size the sums take 11.5 MB instead of 116 MB.
