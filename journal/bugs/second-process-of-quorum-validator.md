# A second process of a validator with over 2/3 of the stake forked the chain

**Found by** a model tester of the operators' tools.

**Symptom.** Two copies of one directory both became `ready`, and each finalized another payment with the same nonce.

**Cause.** Peers refuse a second process, so it gets no R2 reply. A validator that is a quorum alone needs none, and its peers lack the 1/3 of the stake whose refusals end a running process.

**Fix.** Such a validator ends its replay only once half of its peers' stake has accepted it, or if no more stake refuses than accepts it once every dial has a result.
My first version waited 2 s for those, and the test forked once on a loaded machine whose handshakes took longer.
Requiring a reply would keep it from running while its peers are down, and obeying any refusal would let one faulty peer stop the ledger.

**Cost.** With frozen peers it starts up to 20 s later. A second process that reaches no peer still signs, as does that of the only validator.

**No fix exists for that.** The promises require progress whenever over 2/3 of the stake runs, so such a validator must sign after a start although no peer answers. A second process on a copy of its directory that reaches no peer has the same disk and receives the same messages, none, so it signs too.
Requiring a peer at the start would not suffice either: if the first process is cut off afterwards, the peers accept the second, and both are a quorum. Only a quorum that always includes another validator prevents it, which is a stake of at most 2/3.

**Test.** `a_second_process_of_a_validator_with_a_quorums_stake_signs_nothing`, whose last assertion fails on the earlier build.
`an_isolated_second_process_with_over_two_thirds_of_the_stake_runs_its_own_chain` shows what remains.
