# One node's false record of a hold stopped a payout

**Closed.** [Payment ids](../payment-clients.md) replaced the code that this page describes, including what it calls open. `hold_stops_a_row_only_by_its_id_whatever_a_node_says_about_holds` tests the replacement.

**Found by** a model tester of the commands.

**Symptom.** The payer has a captured hold for a row's recipient, with another payment id. One of four validators returns a false record for that hold's nonce. The payout refuses the row, and calls the hold's reference pruned. Nothing is paid wrongly.

**Cause.** `read_hold_record` treated a record that contradicts its proof like a pruned one, which matches any row, and asked no other node.

**Fix.** After a contradiction it repeats the lookup from each other node. If none supplies a proven record, the reference remains unknown.

**Rejected.** Returning the error to `retry_search`. If some nodes are slow, the lookup has its own client, whose active node that function does not change. With one listed node, `--pay-again` could not override the error.

**Cost.** At most one more lookup and proof per listed node.

**Test.** `false_record_of_a_captured_hold_stops_no_payout`.

## Open: the separate search of a second node

**Found by** a model's reading of that fix. A node's separate search asks no other node. If it has no proven record of a hold for the recipient of a row with a payment id, it adds that hold with an unknown reference, although the first search has shown another id. A lying node achieves that by reporting the record as pruned under `--since`, or, on a private network, with a false record. The row then needs `--pay-again=LINE` or another `--rpc`. Nothing is paid wrongly.

**Proposed fix,** not attempted. Prove the hold's record on all listed nodes before such a match is added. A mistake there would turn a refusal into a second payment.

**Test.** `known_issue_second_node_withholds_the_record_of_a_hold`.
