# The test of a twin's double ACK depended on its seed

**Found by** `each_misbehavior_is_proven`, after [a peer's lag was measured over three heartbeats](burst-window-replaces-honest-leader.md).

**Symptom.** With seed 1, a twin among 19 validators was not proven within 3 s.

**Wrong guess.** That the change weakened the detection. Of seeds 0 to 23, 22 had a proof within 3 s both before and after it, and all 24 within 6.6 s.

**Cause.** The proofs appear at a few fixed times, each in about half of the remaining runs. That fits the twin's windows as leader. Why a window yields no proof was not traced.

**Fix.** That case needs a proof in 6 of 8 seeds, within the same 3 s. A detector that succeeded in half of the runs would pass with a probability of 14% instead of 50%. The other cases are unchanged. A second model read the change: it is stricter below a detection rate of about 80%, and more lenient above.
