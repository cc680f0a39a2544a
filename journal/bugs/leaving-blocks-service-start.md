# `systemctl restart` did not return on a removed validator

**Found by** a model tester of the operator's tools, by reading.

**Symptom.** A removed validator that was restarted sent its state `leaving` to systemd, but no `READY=1`. The command waited until the validator exited, which takes as long as the new members' backfill.

**Cause.** Only `ready`, `repairing` and `halted` ended a start, and `leaving` hides the first two.

**Fix.** `leaving` ends it too. It costs nothing.

**Test.** `a_network_outlives_its_only_genesis_validator` reads the notification of the real process. On the previous build it lacked `READY=1`.
