# A refusal waits for a frozen second validator (open)

- **Found by** a model tester of the commands, with two listed validators and one frozen.
- **Symptom.** A refusal is returned after a timeout: 3 s in Rust without a connection, and otherwise 8 s. Signing commands waited too, until the [decimals were proven](bug-unproven-decimals.md).
- **Cause.** No proof covers a refusal, so it is checked with a second validator. A third listed one avoids the wait.
- **Not fixed.** A frozen validator cannot be told from a slow one. A timeout of 500 ms was rejected: a distant or loaded validator needs longer for the handshake and the quorum round, so the check would silently not run.
- **Test.** `test_known_issue_a_refusal_waits_for_a_frozen_second_validator`, in Python.
