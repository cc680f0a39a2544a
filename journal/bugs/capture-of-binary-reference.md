# Python's `build_capture` failed on a reference that is not UTF-8

**Found by** a model tester of the clients, with a reference that was cut to 64 bytes inside a character.

**Cause.** It encoded the record's lossy text again, which gave 66 bytes.

**Fix.** It copies the bytes from the record's transaction, at no cost.

**Test.** `test_capture_copies_a_reference_that_is_not_text`.
