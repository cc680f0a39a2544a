# Acking a window's first block before its parent is certified

By A3, the first block of a window waits for its parent's certificate. Across five sites that takes about 20 ms, and the block arrives after 10. The guess was that removing the wait would save 3 ms of the mean and 10 of the p99.

Rule A6 lets a validator ack a first block that extends its last ACK in the preceding slot, within an epoch. The quorums of any two certified blocks share an honest validator, whose consecutive ACKs then cover both or start at a block that passed A3. The early ACK also needs a certificate of one of the three preceding slots, so that R3's fence still covers it.

`mesa-simulator predict`, five sites, 100,000 tx/s for 4 s, AVX-512, no slow machines, one seed:

| | p50, ms | p99, ms | Mean certification, ms |
| --- | --- | --- | --- |
| A3 | 68 | 86 | 18.4 |
| Early ACK | 67 | 85 | 17.2 |
| A3, through the loss of Frankfurt | 75 | 146 | 21.4 |
| Early ACK, the same | 73 | 150 | 20.1 |

The guess was wrong, and 1 ms did not justify a change of the safety proof. [Real machines](randomized-switches.md) then showed 1.5 to 2.9 ms of the p99, which was the largest gain of 17 ideas, so we adopted it.

## The conditions

We first argued that each condition is needed, and the model checker then found the predicted counterexample without it.

| Condition | Without it |
| --- | --- |
| A later slot of a window needs the entry (A2) | Validators ack a whole window that no quorum has entered. A certificate in it then permits an early ACK above the fence of a lost disk |
| A certificate above the first slot of the parent's window | The same, directly: the ACK is two windows ahead of what the peers report |
| The parent is in the same epoch | A disjoint validator set certifies a child of one last block, while the old set confirms another |

All trees of three blocks after a prefix of three have no conflict (`mesa-simulator model --prefix 3 --blocks 3`). The counterexamples need six or seven blocks, whose full search did not end in 150 s, so those tests withhold some certificates.
A disaster recovery needs no change: the certificate of A6 is on the signer's disk, and the early block follows it in consecutive slots.
