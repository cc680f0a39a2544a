# `mesa audit` passed a node whose every balance was wrong

- **Found by** a model tester of the clients' proofs. The wrong answers claimed a height 1,000,000 above the tip. The audit passed, with no unanswered request.
- **Cause.** An answer at a height that the replay did not reach was dropped without being counted.
- **Fix.** A height that its slot cannot have is a wrong answer, because each block has a later slot. So is a height above the end of the node's own blocks, in a page that was requested 5 s after the answer, if the answer's own connection does not serve that block either. Any other answer whose height the replay does not reach in time counts as unanswered.
- **Wrong guess.** The first fix let an answer with a far height and a far slot pass as unanswered, because a replay may lag behind a correct node. The height that the node reports with a page does not depend on that lag, and the audit fails unless it serves those blocks. The second fix assumed that nodes behind one address differ by under 5 s. A model tester showed that a node may lag by 10 window timeouts, so the audit accused honest nodes behind a balancer.
- **Tests.** `audit_reports_a_wrong_balance_beside_correct_blocks` and `a_height_beyond_the_pages_is_wrong_only_if_the_answering_node_lacks_that_block`.
