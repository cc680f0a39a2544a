# Changing the validator set

The stake table was fixed, so a lost key or a departed operator counted as a fault forever. The rules are C1 to C5 in [consensus.md](../docs/consensus.md#validator-sets).

The hard part is that windows pass on timeout certificates alone. Whatever block fixes the next set, the boundary can arrive while some validators know that block to be final and others do not.

## Options

Only the chosen rule was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Use the state of two epochs earlier | Two forks can reach the boundary with two sets |
| Close the old set with a finalized block, and then start the new one | A pause of about 33 slots per change, and confirmed blocks after the closing one must be discarded |
| Joint quorums of both sets | Certificates, collectors and the overlay would each need a second form |
| Operators sign the next set and its start, outside the chain | Approvals of between 1/3 and 2/3 of stake halt the ledger at that start |
| Sign in window w only after finalizing a block of w - D | D must be one constant for all networks. A large one (50,000 windows) makes every change take 33 minutes, and a small one slows networks that never change |
| **Sign only where your own certified chain cannot start an unknown set** | Chosen. The delay is a field of the change, from 128 windows on, and the rule restricts nothing while that chain is executed and schedules nothing |

Smaller choices:

- A set is adopted at finalization. Confirmation would suffice for agreement, but the guard divides up to 8 blocks ahead under the old set, which must therefore confirm them.
- Ids are reused, and a removed validator keeps its row and key with stake 0. Every table stays indexed by `ValidatorId`, and the latest key table also serves the previous set. Permanent ids would need a second index per set.
- One approval is one transaction, because 2,001 signatures fit in none.
- The set is hashed into the root of the asset table, which clients treat as opaque. Appended to the state commitment, one faulty validator's approval would have broken the balance proofs of released clients.
- A finalized read needs the next set's quorum only once replies name that set. Requiring it from the adoption on would fail reads until the joining validators had synced.
- A validator without stake runs every rule and withholds its signatures. That one condition gives a joining validator a tower, a voted root and an early start, and its entry proofs keep it from being late.

## Results

Simulator, 16 ms slots, 3 ms round trip, seed 1. The first three rows are tests in `crates/simulator/tests/simulator/validator_sets.rs`.

| Network | Change | Before | Across the changes |
| --- | --- | --- | --- |
| 8, mesh with collectors | All replaced at once | max 37 ms | p99 35, max 36 ms; reads at most 10 ms; no window lost |
| 7, mesh | All replaced in two changes, each with a power loss and a Byzantine member | | p99 83 ms |
| 12, overlay | Two replaced | p99 43 ms | p99 44, max 47 ms |
| 40, mesh | All replaced in four changes with reused ids, two power losses at each | p99 37 ms | p99 38, max 83 ms |
| 72, overlay, 136 ms slots | The same | p99 196 ms | p99 779 ms, max 1.6 s: a dead leader costs a whole timeout there |

In the second row, execution paused for about 220 ms when the validator with wrong votes gained its stake, which matches H2's one re-run per dissenter.

After the fixes below, `seeds --first 600 --count 2000 --set-changes` passed, and so did 150 seeds on an overlay of 13.
The model covers the second set on three fixed trees only. Forked trees of three blocks never reach it, and the enumeration of four blocks did not end within 200 s on three busy cores.

## What failed

- **A lost entry proof.** A removed validator sent nothing in the new set's first window. If only removed validators held that window's entry proof, the new set stalled forever. One of the first 1,040 random scenarios found it (seed 687).
- The omission detector subtracted stake that it had sampled under one set from the total of the next, and underflowed (seed 318).
- R3 counted a reply whose certificate failed verification. With a fixed set only a faulty peer sends one; now an honest one does, and the fence would have been too low.
- Without C4, an executor stall of 400 s before the change is finalized uses up its windows, and the ledger never resumes.
- The first test of stale reads passed without the rule, because the isolated validators had a pending vote that blocked the read anyway.

## A second reading

Each fault was first shown by a failing test.

| Fault | Fix |
| --- | --- |
| A lagging validator counted the read and R3 replies of reassigned ids with the stake of their former holders. 3% of the current stake gave it a stale finalized read, and a fence of 2 | A set with two adopted successors has no quorum |
| If the certificate of a scheduling block was withheld, timeout certificates used up its windows without C4. Once it appeared, the change could never be proven | C4 also follows acked blocks. Unexecuted ones were [covered later](bugs/unexecuted-block-loses-its-windows.md) |
| A child of an unsupported version kept a certified block from being executed, so C3 and C4 could restrict a network without any change | Also execute the highest certified block |
| In an overlay, a joining validator has no share to retry, so it never obtained a lost entry proof | Each rebroadcast goes to one random neighbor |
| Shares went only to the genesis columns, so a row whose ids in those were all vacant formed no sum | Round 3 includes the extra columns |

Rejected on paper: resetting C4's doubling at each confirmation. It would shorten the recovery after a stall, but three long stalls would then use up the windows.

## Replayed approvals

The state kept one digest per validator, so any wallet could resubmit the approvals of an abandoned change, displace the newer ones and block every change.
An expiry slot would still allow that for days, and a list of digests per validator has no bound. So a change has a `proposal_slot`, which must exceed that of the validator's last approval.
Admission also refuses an approval that would fail: by calculation, each has the cost of 60 transfers in the bytes of under two, and lanes are limited in bytes.
