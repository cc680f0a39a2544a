# A key that had followed a winning attempt could not retire it

- **Found by** a model tester of the operator's tools.
- **Symptom.** A key chose attempt X, followed the winner A, and initialized it. Step 3 for an attempt that superseded A refused because of X, or falsely demanded to stop both chains.
- **Cause.** The record was compared only at its first succession, from the predecessor to X.
- **Fix.** The new attempt may replace any chain of the recorded successions, unless that skips the one that the key has initialized. X cannot start, because A has its statements without this key.
- **Cost.** None.
- **Test.** `a_key_that_has_followed_a_winning_attempt_retires_for_one_that_supersedes_the_winner`.
