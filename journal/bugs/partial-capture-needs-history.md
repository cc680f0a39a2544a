# A partial capture failed once its hold's block was pruned

**Found by** a model tester of the manual.

**Symptom.** `mesa hold capture --keep-remainder` failed with `history_unavailable` on a gateway, an hour after the hold was placed.

**Cause.** It read the hold's reference without the fallback of a final capture.

**Fix.** Both kinds use one function, which omits the reference with a warning. The libraries' `build_capture` still returns the error, so that a program decides.

**Cost.** None.

**Tests.** `partial_capture_needs_no_history`.
