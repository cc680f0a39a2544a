# One wallet with most of the load

## Problem

On 40 machines in five sites, `one-sender` had a p50 of 104 to 120 ms and a p99 of 311 to 351, against a target of 150. It was slowest in its first second and after each move to another origin, and its median was 30 ms above the reference load's.

One host cannot carry that load, so `cargo run -p mesa-simulator --example busy_sender -- 95 1 SEED` runs the real mempools of 40 validators in five sites. One wallet sends 95,000 tx/s and moves once, and other clients send 5,000.
It reproduces all three symptoms. It omits the time of admission and the client's router. **No change below has run on real machines.**

## Causes

| Cause | Change |
| --- | --- |
| A lane had a burst if it sent over half of a mean block in a slot. A lane with 95% of the load always did, so each batch waited for a quorum's answers | A burst must also exceed four times the lane's own mean, which counts up to a twelfth of a full block |
| A new origin first broadcast again the thousands of transactions that unconfirmed blocks contained, at an idle lane's pace | It skips them if they are over 256, and sends them once the chain tip loses them |
| An idle lane let one wallet have 300 kB in transit, and this rate needs about twice as much | It also gets the busiest lane's length in the recent blocks, up to half of a block's spare capacity |
| The router moved a sender whenever its validator was no longer preferred. One thread admits a connection's transactions, at an estimated 8 us each without AVX-512, so 8,000 copies take 64 ms | A sender moves only if it gains more than that. Only a unit test has checked this |
| On a new network a wallet may have 16 unconfirmed entries, then 272, and then 4,624. This rate needs about 7,000, which takes three confirmations | None. The limit bounds unpaid block space |

## Each change alone

Prototypes with seed 1, as p50 / p99 in ms. "After a move" covers 400 ms, and "steady" twice 200 ms.

| Change | First second | After a move | Steady |
| --- | --- | --- | --- |
| None | 104 / 234 | 105 / 177 | 94 / 109 |
| Bursts relative to the lane's mean | 73 / 226 | 107 / 182 | 65 / 79 |
| Skipping | 104 / 234 | 100 / 130 | 95 / 113 |
| The higher send limit | 106 / 239 | 131 / 202 | 95 / 136 |
| All three | 71 / 215 | 67 / 106 | 64 / 87 |
| Also starting at the pace of the mean block (dropped) | 71 / 215 | 67 / 105 | 63 / 80 |

**Wrong guess:** that the higher limit was needless, because it loses alone. Without it, seeds 1 to 3 had a p99 of 142, 129 and 232 after the move.
Skipping first relied on the retry after 32 slots. An existing test showed that a faulty leader's invented entries could then delay a wallet for that long.

## Result

The p99 in ms, of seeds 1 to 3:

| | First second | After a move | Steady | Other clients | Requested batches |
| --- | --- | --- | --- | --- | --- |
| Before | 234; 267; 263 | 177; 166; 175 | 109; 116; 114 | 105; 100; 101 | 0; 0; 0 |
| After | 215; 254; 246 | 104; 107; 134 | 85; 82; 89 | 108; 102; 100 | 146; 386; 328 |
| Before, contention 1.8, seed 3 | 316 | 538 | 646 | 141 | 469 |
| After | 261 | 148 | 96 | 135 | 169 |

The cost is that blocks now name batches that some peers still lack. With 160,000 tx/s on contended hosts, which one origin cannot carry, other clients' p99 went from 129 and 126 to 131 and 138, and with 250,000 at contention 1 from 237 to 246.
Those runs lacked the higher send limit. The wait for a quorum came from [floods on real machines](lanes.md#floods), which need measuring again.

## Corrections

The figures above gave every lane the length of the whole recent blocks. Under an even overload, all 40 lanes then queued that much.
Of about 20,000 simulated transactions that represent 2 s of 300,000 tx/s at contention 1.8, these were confirmed 1.5 s later, in seeds 1 to 4:

| A lane also gets | Confirmed | p99 after a move, seeds 1 to 3 |
| --- | --- | --- |
| Nothing | 4,918; 11,094; 10,252; 7,892 | 142; 129; 232 |
| The recent blocks' length | 4,089; 7,361; 6,294; 7,414 | 104; 107; 134 |
| The busiest lane's length in them (chosen) | 7,176; 11,984; 8,538; 8,539 | 108; 116; 101 |

At 150,000 and 220,000 tx/s the first two gave identical runs.

A busy sender could stay with a censor that answers probes, for two reasons. With over 8,192 pending transactions its move exceeded the whole hedge budget, so a full budget now suffices.
And if the censor was late, but by less than a move costs, the router never checked the sender's progress.

## Gateways

The added latency of up to 90 ms in one site is still unexplained. These are single runs of `mesa bench --local 10 --sites docs/sites.json` on ten cores, as p50 / p99 in ms:

| tx/s | Direct | `--gateways 5` |
| --- | --- | --- |
| 3,000 | 53 / 69 | 58 / 77, and 8 to 11 more at p99 in each site |
| 12,000, which overloaded the host | 116 / 202 | 204 / 357 |

Reading the code gave three candidates:

- A direct client selects among eight validators and gets early outcomes. A site's only gateway answers after its own execution, so all of its host's pauses reach the tail. `gateway_publication_seconds` would show that.
- A gateway that is six blocks behind subscribes to whichever source's sample it reads first. In the overloaded run, Milan's gateway subscribed to four validators of other sites in turn.
- The threads `upstream`, `follower` and `publisher` lack the short slice that a validator's corresponding threads and the gateway's `rpc` threads have.

## The first burst, and a move

On 40 machines, `one-sender` then had a p99 of 180, with 338 and 204 in its first two seconds. Five or six later seconds had 155 to 220, and 37,000 hedged copies suggest as many moves.
These are the p99 of `busy_sender 95 1 SEED` in ms. **Nothing in this section has run on real machines.**

| Change | First second | After a move | Other clients |
| --- | --- | --- | --- |
| None (seed 1) | 217 | 108 | 97 |
| **Credit** (seeds 1 and 2) | 111; 118 | 128; 134 | 92; 88 |
| Credit, and three times the pace's growth | 113; 130 | 109; 105 | 99; 94 |
| Credit, and three quarters of the lane for one wallet | 103; 101 | 100; 106 | 91; 93 |
| Credit, and ten times the threshold of a burst | 80; 81 | 89; 80 | 90; 89 |
| **Credit, and bursts relative to the busiest lane** (seeds 1 to 3, after a longer warm-up) | 121; 135; 105 | 82; 80; 80 | 95; 108; 99 |

**Credit.** A balance cannot replace the limit of 16 entries per paid fee, because the first transaction can drain it. But unpaid entries are rare, so every sender now gets 16,384 until some appear, and each suspends that for one block.
An attacker gains one burst of unpaid blocks, which cost a sixteenth of their fees before, and then at most one entry per block. It can also keep the credit suspended, which restores the earlier behavior.

**Bursts.** The rest of the delay is a leader's wait for a quorum of holders. A higher threshold removes it, but [real floods](lanes.md#floods) needed that wait, and the simulator has not reproduced them. So only a load that the chain already carries is exempt.
A lane that jumps from idle, as in `settlement-bursts`, still waits for up to a window.

## Parallel admission

Signature checks were over 85% of a submission thread's time without AVX-512. A batch of 160 signatures or more is therefore verified in up to three chunks, and the rest of admission stays serial and in order.

| Option | Outcome |
| --- | --- |
| Several batches of one connection at once | Not built: each would have to wait for its predecessor, and batches mix connections |
| The global worker pool | Not built: a flood would queue ahead of a block's checks |
| Batches of 512 | One validator on eight shared cores confirmed 125,000 of 130,000 tx/s from one wallet, against 111,000, in one run. Dropped, because a test bounds a batch at 256 for the sake of light clients |
| **Batches of 256, and a pool of a quarter of the cores** | One key's signatures took 4.1 to 6.4 us each instead of 6.3 to 8.3, in nine pairs on four shared cores |

That is 1.5 times as fast, not three, presumably because of the batch's fixed cost, the wake-ups and other processes. The host was too busy to measure a connection's new limit: in two further pairs of runs, both builds fell behind at 53,000 to 86,000 tx/s.
