# A validator could hide another sender's payment, or an earlier hold, from a payout

**Found** by reading, as the remainder of [the proof of every nonce](payout-misses-omitted-payment.md), and reproduced with a proxy.

**Symptom.** A row was paid again if the active validator omitted a settlement or capture that another wallet sent, or a live hold that was placed before `--since`, even with honest validators in `--rpc`.
The omission was thought to need an equal credit. With `--since` it needs none, because the opening balance has no proof.

**Cause.** Such a payment consumes no nonce of the payer within the search, and the other listed validators served only as failover.

**Fix.**

- Each listed node repeats the search alone, until validators with over 1/3 of the stake, and at least two, have answered. A resumed payout does so before it resends.
  The results are united, not compared: honest nodes differ in their height and in what they have pruned. A node that adds a payment must prove its history.
  Each node finds the height of `--since` itself, since a false low one would exclude the nodes that prune.
- The record of a listed hold is proven, so that a forged reference cannot mask the hold that another node lists.

**Not fixed: only one node answers.** A settlement that credits and debits the payer equally leaves the payer's wallet and account records as they are in a chain without it, in every block. So no proof of them can show it.
Only every receipt of every block would, and a day has 8.6M blocks. A fix needs a posting count in the account record, which changes the state's format.
That node can also hide a live hold that precedes `--since`. The proof of the earlier nonces prevented this, but [was undone](unrelated-hold-stops-payout.md).
Refusing such a payout was rejected: it would end every payout through one address, such as a public endpoint, and one crash would stop a payout that lists two.

**Cost.** One more read of the history on each node that is asked, concurrently and without proofs. With two listed nodes, a frozen one delayed a payout by 3 s.
After 20,000 payments, a dry run of one row took 3.6, 3.0 and 2.5 s, against 3.1, 1.8 and 1.7 s before. The runs alternated on 4 validators over loopback, with the optimized dev profile, on a shared 32-core VM at a load average of 550.
Any listed node, not only the active one, can stop a payout with an invented payment, and the error names it; if too few others answer, it can also stall the search. Against a payer with live holds, it can also invent one with a pruned record, which needs `--pay-again=LINE`.

**Tests.** In `payouts/omissions.rs`: the four with `another_listed_node`, and `second_node_must_prove_its_payment_and_its_outage_stops_no_payout`.
With the previous binary, each payout succeeded. Open: `known_issue_only_answering_node_hides_another_senders_settlement` and `known_issue_only_answering_node_hides_a_hold_that_precedes_the_search`.

[A later design](../understood-input.md) closed the open case.

**Later.** Commit 4d5353d9 ("Refuse an unproven answer of one node without --trust-node") ended the expected failures `known_issue_only_answering_node_hides_another_senders_settlement`, `known_issue_only_answering_node_hides_a_hold_that_precedes_the_search`.
