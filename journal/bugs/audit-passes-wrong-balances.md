# `mesa audit` passed a node whose every balance was wrong

- **Found by** a model tester of the clients' proofs. The wrong answers claimed a height 1,000,000 above the tip. The audit passed, with no unanswered request.
- **Cause.** An answer at a height that the replay did not reach was dropped without being counted.
- **Fix.** A height that its slot cannot have is a wrong answer, because each block has a later slot. Any other answer whose height the replay does not reach in time counts as unanswered. It cannot fail the audit, because a replay may lag behind a correct node.
- **Tests.** `audit_reports_a_wrong_balance_beside_correct_blocks`.
