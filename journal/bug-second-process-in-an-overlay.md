# One neighbor lets a second process sign in an overlay (open)

- **Found by** a model that read the code.
- **Symptom.** A second process with a copy of a running validator's disk acks a block after the replies of one neighbor and a quorum of other validators. Without that neighbor it does not.
- **Cause.** Only neighbors are connected to the first process, so only they refuse the second. R2 needs a reply from one of them.
- **No fix yet.** A refusal looks like a dead neighbor. Requiring more replies would keep a validator with dead neighbors from starting.
- **Test.** `known_issue_one_neighbor_lets_a_second_process_sign`.
