# One lying node made commands fail beside correct ones

**Found by** model testers of the commands, and by `python/tests/test_altered_replies.py`.

| Lie | Effect | Fix |
| --- | --- | --- |
| A wrong, missing or frozen account, a missing hold, or a low balance | A transfer, a capture or a payout was refused | `Client::retry_on_each_node` repeats the lookup and its proofs on each listed node |
| A history or a record that the proofs contradict | A payout's search failed | It starts again from each other node |
| An applied record with another slot, height or balance | The command ended as unresolved | The transaction goes to the next node, whose record is proven |
| No trade sequence in a proof | A trade key signed wallet nonces, and was refused. A revocation took a wrong nonce | An absence has no proof, so the other nodes are asked |
| An outcome's slot in the far future | Confirmed reads waited 10 s on every node | A slot beyond [the proven bound](reported-slot-sets-deadlines.md) is replaced by one that this node proves |

**Cause.** The lookup and its proof were separate calls. Only the proof failed over, and every node then contradicted the first one's answer.

**Rejected:** moving the active node and repeating the lookup. A hedged request can return to the liar. Capping the slot at the bound would still delay each read by 2 s.

**Cost.** A lookup that rightly fails, and opening a wallet with a trade key from before rules version 5, ask every listed node. A slot within the bound can still delay a read by 2 s, and a client that has signed nothing has no bound.

A payout needed [further fixes](false-state-stops-payout.md).

**Tests.** `commands_use_other_nodes_after_a_wrong_account`, `payout_searches_another_node_after_an_inconsistent_history`, and in Rust and Python `omitted_trade_sequence_comes_from_another_node` and `confirmed_read_waits_for_no_overstated_outcome_slot`.
