# A node with a wrong clock refused valid tokens and accepted expired ones

**Found by** the history check, and a model tester of stress.

**Symptom.** With a clock two hours ahead, a valid token got `unauthorized`. With one two hours behind, an expired token read a balance.

**Cause.** The expiry was compared with the system clock alone.

**Fix.** The node also measures the offset of each confirmed block's time. An offset of over 5 s that stays within 1 s for 2 s gives a second clock. Challenges and open connections use the later clock, and a token that has expired by only one gets a retryable error.
Block time alone was not built: it stands still in a stall and on a sealed archive. Neither was the later of both without the test of steadiness: after a quorum has dated a block in the future, clients would refuse every challenge until that date.

**The same mistake on an open connection,** found by a model tester with the history check. Its calls still got `unauthorized` once the later clock had passed a token. They now get `catching_up`, and the node closes the connection. Without that, no client would renew its tokens until the earlier clock had passed them too.

**While block times stand still,** found by a model tester of the core. Without a quorum of correct clocks, blocks repeat their parent's time, so the offset was never steady. A node whose clock was an hour behind accepted a token that had expired before each of those blocks. The latest block's time now bounds the later clock, if it is up to 12 hours ahead. Beyond that, clients could refuse the challenges of a misdated chain.
After a quorum has dated a block less far ahead, tokens that expire before that date get a retryable error. A clock that has been ahead since the start cannot be told from a stall, so a valid token gets `unauthorized`. Answering `catching_up` for each token that expired after the latest block would keep programs from renewing theirs in every ordinary stall. The test is `token_that_expired_before_the_latest_block_is_not_valid_at_the_later_bound`.

**A step of the clock during a stall** is now noticed without a block. The node notes its system clock whenever that agrees with a confirmed block, and continues it with the monotonic clock. If the two then differ by over 5 s, that time is a further bound. It is no replacement for the system clock, because the monotonic clock stops while the machine is suspended. The tests are `step_of_the_system_clock_after_the_last_block_widens_the_bounds` and `test_stalled_node_notices_a_step_of_its_clock`.
Noting the clock at the start too would pass the expected failure below, and was rejected: a sealed archive that boots with a wrong clock would stay wrong after the clock's correction, until its restart.

**Open: a step back by over 12 hours,** found by a model tester with the history check. Both further bounds are then dropped, so expired tokens work for 2 s, or throughout a stall. Limiting only the challenges' `exp` to those 12 hours might fix it, and was not tried. The expected failure is `known_issue_clock_that_steps_back_by_13_hours_revives_tokens`.

**Without any block that agreed with the clock, no fix exists.** Take a node that has no peer, and a token that expires at time T. In one run the time is T − 1 h, and the clock is 2 h ahead. In another the time is T + 1 h, and the clock is right. The disk, the clock and the request are equal, but the token is valid in only one, so the node is wrong in one. A clock that is behind gives the same pair. The last block's time is only a lower bound, which both runs satisfy. Answering `catching_up` whenever the verdict depends on the clock would leave a sealed archive with no token that it accepts. A stalled validator that still has peers could ask for their clocks, which was not built.

**Cost.** After its start, a node trusts its clock until a block agrees with it or it has confirmed blocks for 2 s. A sealed archive always does.

**Tests.** `node_with_a_wrong_clock_accepts_no_expired_token_and_calls_no_valid_one_invalid` and `only_a_steady_offset_counts_and_it_ends_with_the_first_agreeing_block`. `test_known_issue_node_without_new_blocks_judges_tokens_by_its_wrong_clock` is expected to fail.
