# Answering clients without waiting for a slow machine's executors

## Problem

One machine of 40 serves 2.5% of the clients, so it alone decides p99. In one run at 50,000 tx/s, a machine with 42% steal time took 57 ms to execute a block where the others
took 6, and p99 was 224 ms instead of about 55. The quorum had confirmed each block long before.

## Options

| Option | Why not |
| --- | --- |
| A lagging validator skips the signatures of confirmed blocks | Its next vote covers those blocks, so it would vote without both checks |
| It refuses writes | A refusal is a miss, and every wallet would have to move |
| The load generator avoids slow validators | It improves the figure and helps no other client |
| It fetches receipts for every client | A client could no longer read its own write, or use a new wallet at once, on the same validator. Making reads and admission wait would bring the delay back |
| **It fetches receipts for streams that ask** | Chosen. Existing programs see no change |

A confirmation fixes the receipts' hash, so any voter can supply them and none has to be trusted. An early pass expires nothing: the block before it may be missing, and may hold the transaction.

## Result

40 machines, one run of 12 to 13 s each, p99 in ms:

| Case | Without | With |
| --- | --- | --- |
| 50,000 tx/s, ten busy loops on one machine | 103 (that machine 37 ms behind) | 60 (50 ms behind) |
| 220,000 tx/s | 145 | 150 |
| 250,000 tx/s, in runs with different steal times | 148 | 244 |
| 280,000 tx/s | 169, 172 | 164 |

**Wrong guess:** we built it to raise the highest rate. It does not. Near saturation the quorum itself is slow, the fetch takes 21 ms at the median and 160 at p99, and it costs the slow machine
7% of a core. It helps when one machine is much slower than the rest.
