# One accounting rule for peers

## Problem

The budget charged a list of four kinds of waste, and each new attack was a kind that the list lacked. In the simulator, with 40 validators:

| Attack | Before |
| --- | --- |
| Copies of a requested, invalid block | 6 blocks in 6 s, against 369 |
| Valid vetoes of an uncertified block, replayed in a cycle | 100 us each, never charged |
| A false veto, then 128 others that evict it before the re-run ends | 24 re-runs in 10 s; p99 191 ms |
| Four range servers that withhold the first block and pad the rest | A lag of 252 blocks after 30 s |

## Options

| Option | Result |
| --- | --- |
| Add the requested block to the list | Tried: it fixes the first row only |
| Count inside the `Authenticator` | Not built. The model checker's cloned cores share it, and a batch would be charged to whoever sent its last share |
| One account per peer | Not built. A faulty leader attaches invalid proofs, honest peers serve them, and we would drop those peers' votes |
| **Meter in the verifier, charge by default, refund what is useful; one account per kind of input** | Chosen. A new use of the verifier is charged without anybody remembering to |

The same rule fixes the other rows. A dispute records its dissenters when it opens, so they pay for the re-run whatever they send later.
A range server earns time only for contiguous blocks, which are the ones that can be validated, and its unvalidated blocks leave with it.

Inputs that need no verification are not priced: an honest overlay neighbor's rate has no useful bound. The event queue instead takes 32 inputs per peer and pass, where one peer could fill a pass with 2,048.

## Results

| Attack | After |
| --- | --- |
| Copies of a requested block | 369 blocks in 6 s |
| Replayed vetoes | They exhaust the sender's account |
| An evicted veto | 1 re-run; p99 41 ms |
| 4 or 13 padding servers | Caught up in 0.9 s, against 1 s with none |

## Wrong guess

A certificate below the quorum is refused without a verification, so the meter first charged nothing for it. An existing test requires that it mutes its sender, and it now counts as an invalid signature.

## Left

A batch that verifies but falls short of the quorum, because relayed aggregates overlap, is charged to nobody. Only the round-robin queue bounds it.
