# Acking a window's first block before its parent is certified

By A3, the first block of a window waits for its parent's certificate. Across five sites that takes about 20 ms, and the block arrives after 10. The guess was that removing the wait would save 3 ms of the mean and 10 of the p99.

`experiments/early-ack.patch` lets a validator ack a first block that extends its last ACK in the preceding slot, within an epoch. The quorums of any two certified blocks share an honest validator, whose consecutive ACKs then cover both or start at a block that passed A3. The early ACK also needs a certificate of one of the three preceding slots, so that R3's fence still covers it.

`mesa-simulator predict`, five sites, 100,000 tx/s for 4 s, AVX-512, no slow machines, one seed:

| | p50, ms | p99, ms | Mean certification, ms |
| --- | --- | --- | --- |
| A3 | 68 | 86 | 18.4 |
| Early ACK | 67 | 85 | 17.2 |
| A3, through the loss of Frankfurt | 75 | 146 | 21.4 |
| Early ACK, the same | 73 | 150 | 20.1 |

The guess was wrong: 1 ms does not justify a change of the safety proof. The patch was not model-checked.
