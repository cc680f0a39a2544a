# One neighbor let a second process sign in an overlay

- **Found by** a model that read the code.
- **Symptom.** A second process with a copy of a running validator's disk voted after the replies of one neighbor and a quorum of other validators, although its other neighbors refused it.
- **Cause.** Only neighbors are connected to the first process, so only they refuse the second. R2 needs a reply from one of them, and to the core a refusal looks like a dead neighbor.
- **Fix.** The transport tells them apart, and a refusal is authenticated by TLS. The replay, before whose end the core signs nothing, ends once 1/3 of the neighbors' stake has accepted the process, or, once every dial has a result or 20 s have passed, if at most 2/3 refuses it.
- **Rejected.** One refusal as a veto lets one faulty neighbor block a start, and a time limit on it only delays the second process. An exit of a running process would give faulty neighbors a way to stop it, which shortcuts now deny them.
- **Cost.** A start with under 1/3 of its neighbors' stake up takes up to 20 s longer if one of the others is frozen. Faulty neighbors with over 2/3 of that stake can block a start, where it took all of them.
- **What remains.** Both sign if 1/3 of that stake is faulty or disconnected from either process during the start. Requiring more replies would keep a validator with dead neighbors from starting ([the same choice](overlay-isolated-validator.md)).
- **Tests.** `one_neighbor_does_not_let_a_second_process_sign_in_an_overlay`, on real processes, where the second one voted without the fix. `a_partitioned_second_process_signs_only_after_a_neighbors_reply` shows what remains.
