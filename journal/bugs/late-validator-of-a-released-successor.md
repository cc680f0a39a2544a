# `--initialize` left a late validator of a 0.4.0 successor without a next step

- **Found by** a model that read [the higher threshold](destroyed-key-starts-two-successors.md).
- **Symptom.** Release 0.4.0 started a successor with half of the stake or less. A validator that returned later was told to collect statements that do not exist.
- **Cause.** The command is offline, and the files of a running successor equal those of one that must not start.
- **Fix.** The refusal names both cases. A validator of a running successor starts without `--initialize`, and recovers from its peers like one with a lost disk.
- **Rejected.** Accepting the old threshold for a genesis of 0.4.0 would let two such successors start, and a genesis does not show which release wrote it.
- **Test.** `the_refusal_of_a_released_minority_successor_names_the_step_for_a_late_validator`.
