# Evidence can name a correct validator around a restart by rule R4 (that rule is deleted)

**Found by** reading [evidence.md](../evidence.md), and reproduced on the consensus core. A validator acks one of an equivocating leader's two blocks, and loses its disk. The restart plan has it ack the other one. Whoever kept the first ACK holds a valid `double_ack` proof. No block or answer is wrong.

**Why it stays.** The validator cannot know what it signed, and the plan needs its ACK. The two statements are the same bytes as a real equivocation, so no verifier can tell them apart.
Ignoring slots up to the fence in the collector would not help `mesa evidence`, nor slots above the fence that the lost validators had signed.
The fix is a restart counter in every signed statement. Released clients and auditors verify confirmations without one, so it would break them.
A collector could skip every slot that may precede the restart, but nobody knows the highest abandoned slot, a validator that started empty knows of no restart, and real offenses would go unrecorded.
A correct validator that returns with abandoned blocks now [sends none of them](returning-validator-halts-ledger.md) if its chain is the higher one, which removes the ordinary source of old statements.

**Test.** `known_issue_a_restart_plan_makes_a_correct_validator_ack_two_blocks_of_one_slot`.

**Later.** Commit 44ff3f45 ("Delete the restart procedure that kept the chain id") ended the expected failure `known_issue_a_restart_plan_makes_a_correct_validator_ack_two_blocks_of_one_slot`.
