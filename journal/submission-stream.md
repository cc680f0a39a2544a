# JSON or a binary submission stream

**Problem.** One validator must take 50,000 tx/s for under 3 us of CPU each, besides the signature check. Base64 in JSON adds a third to the bytes, a parse and a copy.

**Decision.** JSON only. A binary frame saves about 0.8 us per transaction on the one validator that admits it. Across 40 validators that is 0.02 us of a 16 us budget,
which does not pay for a second format in the server and two clients. The binary variant is `experiments/binary-stream.patch`, against commit `a999775`.

## Measurements

`cargo run --release -p mesa-rpc --example measure_server -- RATE BATCH`: 8 s over loopback, on a 32-core EPYC VM shared with other work (load average 48 to 76).
Variants alternated, three runs each. Figures are thread CPU time in us per transaction. "Admission" includes the test chain's decoding, hashing and map insert, but no signature.

| 50,000 tx/s, 50 per message | Connection | Admission | Matching blocks |
| --- | --- | --- | --- |
| JSON, one allocation per transaction | 1.88, 2.11, 1.62 | 2.00, 1.99, 1.73 | 0.31, 0.29, 0.34 |
| **JSON, one buffer per message** | 1.89, 1.63, 1.46 | 1.92, 1.84, 1.79 | 0.30, 0.31, 0.30 |
| Binary, no copy | 1.31, 1.01, 0.73 | 2.17, 1.94, 1.56 | 0.31, 0.33, 0.28 |

The shared buffer gains about 0.2 us, which is within the spread. The batch size matters far more than the format (one run each, chosen variant):

| Transactions per message | Connection | Admission | Matching | Total |
| --- | --- | --- | --- | --- |
| 1 | 7.60 | 6.98 | 0.34 | 14.9 |
| 50 | 1.63 | 1.84 | 0.31 | 3.8 |
| 500 | 0.82 | 0.96 | 0.30 | 2.1 |

The guess that parsing would dominate was wrong. In a profile of a real validator at 50,000 tx/s, base64 and JSON string scanning were 2.6% of the samples of the RPC threads,
and the two leading context-switch symbols 11%; most of the rest was signature checking. A message wakes a runtime thread and then a submission thread, about 90 us of CPU together.
**The 3 us target is therefore missed at one message per millisecond**, and met with larger messages.

A comparison at 200,000 tx/s and a load average of 400 is left out: three of its six runs overflowed the submission queue.

## Not built

Running small batches on the connection's thread would save one wake-up per message, an estimated 0.6% of a validator's cores. It would stop single transactions from merging
into one signature batch, and would block reads for the length of the check.
