# `mesa resolve` permitted paying a transfer that a payout had paid or was paying

**Found by** a model tester of recent fixes, after 3f289847 had fixed [the simplest case](resolve-misjudges-repetitions.md#a-payouts-equal-row).

| Symptom | Cause | Test |
| --- | --- | --- |
| After a failed command had reopened the refused transfer, `resolve` said that it will never apply, although a payout had paid it | Only an unproven journal was compared, and only by `resolve ID` | `reopened_transfer_names_the_payout_with_its_equal_row` |
| The same, while the payout's row was in flight. The payout then signed it again | A row with the transfer's nonce counted only if it won that nonce | `refused_transfer_is_cancelled_and_names_the_payout_whose_equal_row_is_in_flight` |
| The same, if the payout ran after a recovery | Only payouts of the transfer's chain were compared | `refused_transfer_names_a_payout_of_the_successor_but_not_a_lost_row` |
| `resolve ID` said "do not pay again" for a row that a recovery had lost (a regression of 3f289847) | The recorded ending of an ended chain was trusted | The same test |

**Fix.** One check follows the resolution of every command. If its transfer did not apply, and a payout on that chain or a later one has an equal row, `resolve` fails and names the payout. A row of the same chain needs the transfer's nonce or a later one. It counts if it applied, which an archive must prove for an ended chain, or if its payout is running or interrupted. Such a transfer is cancelled and not sent again. Its journal is [then removed](resolve-keeps-a-repeated-journal.md).

- **Rejected.** Extending the check before the resolution by one case per symptom. It needs its own proof of the transfer's ending, and misses a payout that starts meanwhile.
- **Cost.** Resolving a transfer reads every payout journal of the wallet on its chain and the later ones. A killed transfer that was meant as a second payment beside a concurrent payout's equal row also names that payout.
- **Scope.** The row must be [signed](resolve-ignores-unsigned-row.md), and in the same state directory. An [unsent](unsent-row-cancels-later-transfer.md) or [lost](lost-row-hides-later-transfer.md) row from before the transfer can count too.

## Not changed

- A sponsor that resolves a batch by its id and the batch's sender both get its `partial` report. Only the sender pays those payments, and a settlement is never partial, so no two parties may pay again.
- A party's stored `applied` report can follow the cancellation of a newer equal settlement. It is true of the id that it names, and permits no payment.
