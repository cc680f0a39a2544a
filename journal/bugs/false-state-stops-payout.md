# One lying node stopped a payout beside correct ones

**Closed.** [Payment ids](../payment-clients.md) replaced the code that this page describes, including what it calls open. `hold_stops_a_row_only_by_its_id_whatever_a_node_says_about_holds` tests the replacement.

**Found by** `python/tests/test_altered_replies.py`, and by model testers of the commands.

| Lie | Effect | Fix |
| --- | --- | --- |
| A low height | `--pay-again` did not cover the matching payment, and counts only once | A checkpoint takes its height from a proof of the payer's nonce. If another payer has consumed that nonce meanwhile, it takes it from that transaction's proof |
| A high height | The payout refused it, unless the chain had reached it by then | The same |
| A false nonce | A later search failed, or the row expired | The same proofs contradict it |
| An old state that was once true | As for a low height | Before a new confirmation, over 1/3 of the stake proves a finalized slot, and the checkpoint must reach the highest |
| A contradiction in any search but the first | The payout stopped | Every search starts again from each other node |
| A low height of a transaction that the history lacks | No other validator confirmed that it precedes the search | Their denial counts as a contradiction |
| A high slot with a payee's account, on a private node | No validator reached it, so none confirmed the owner. A transfer failed too | A validator waits for that slot only if it lacks the account |
| An invented payment | The payout stopped, because a match needed no proof | A later search proves a history that has another payment. The first names unproven matches only after every node has failed |
| A second node's payment without a proof | The payout stopped, and named that node | It stops only if too few other validators answer |

**Cause.** The height and the nonce came from `getWallet`, and only an upper bound of the height was checked. The retry covered one search, and several of its checks returned untyped errors.

The low height of a transaction and the high slot were found after the other fixes, by one run of a payout's altered replies with each number set to 0 and to over a million, and each method answered with three errors. Every other case paid.

**Wrong guess.** A node that replays all of its state seemed to be the strongest liar. The client leaves that one before the payout starts, so the test replays only the two answers of the checkpoint.

**Cost.** `--pay-again` connects to over 1/3 of the stake once more. A node that overstates its slot by much can delay a search by the retry timeout.

**Tests.** `test_false_state_wastes_no_confirmation`, `overstated_slot_does_not_prevent_the_confirmation_of_a_payee`, `node_that_does_not_prove_its_payment_stops_no_payout_that_two_others_confirm`, and the test of altered replies, which accepts no refusal any more.
`validator_cannot_raise_the_height_of_a_confirmation` expected the refusal of a high height. It now checks what that refusal protected: the confirmation covers no later payment. A model's second reading found it as strict: with the false height as its cutoff, the last command would pay instead of failing.

## Open: an invented hold

**Found by** a model's reading, and reproduced with four validators, of which one gives a real hold the amount of a row. The payer must have held funds, and the hold's record must be pruned. The payout refuses the row until `--pay-again=LINE`, or until that node is removed from `--rpc`. Nothing is paid wrongly.

**Cause.** A list of holds has no proof, and a hold without a record matches any reference. The searches of several nodes are united, so that one correct node reveals a hold that the others omit.

**Failed attempt.** Commit 87779114 dropped a hold without a record once validators with over 1/3 of the stake listed no match of it, because one of them is correct. A model tester showed that correct validators can omit a true match: [one partial capture](partial-capture-hides-hold-from-payout.md) reached their concurrent searches alike, and the row was paid twice. That omission is fixed, but any other would also turn a refusal into a second payment, so the commit is reverted.

**Test.** `known_issue_node_invents_a_hold_with_a_pruned_record`.

## Open: a false amount of a hold with a record

**Found by** a model's reading of that attempt. A node gives a real hold, which has a row's recipient and reference, that row's amount. The record proves the reference, but not the amount, which may have changed. The payout refuses the row until `--pay-again=LINE`, or until that node is removed from `--rpc`. Nothing is paid wrongly.

**Why the attempt omitted it.** Correct validators can omit a true match that has a record: the hold may be later than their state, or have a row's payment id and another recipient, which only an archive shows. Dropping it would turn a refusal into a second payment. Refuting only a match by amount, whose record precedes the search's minimum slot, was not tried.

**Test.** `known_issue_node_gives_a_hold_the_amount_of_a_row`.
