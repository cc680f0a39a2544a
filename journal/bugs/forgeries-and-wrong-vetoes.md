# One faulty validator ends blocks, or delays them by a veto

- **Found by** a model that read the code.
- **Forgeries.** While nothing is verified on arrival, only the leader that packed a forgery knows its origin. With one forgery for each leader, an origin among 10 ends 9 blocks in a rotation. Verifying full blocks would not fit in a slot. Test: `known_issue_a_forgery_for_each_leader_ends_blocks_of_every_leader`.
- **Wrong veto.** It causes a re-run of every unfinalized block, which delays a confirmation by 205 ms among 40 simulated validators. That re-run is how a veto is checked. Test: `known_issue_a_wrong_veto_delays_confirmations_beyond_150_ms`.

**Later.** Commit 8f8adc24 ("Verify the lane from which another leader packed a forgery") ended the expected failure `known_issue_a_forgery_for_each_leader_ends_blocks_of_every_leader`. Commit ac87ebfd ("Re-run only the blocks that a dissent can concern") ended the expected failure `known_issue_a_wrong_veto_delays_confirmations_beyond_150_ms`.
