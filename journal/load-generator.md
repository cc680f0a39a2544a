# The load generator

## Problem

The headline figure is a p99 from the scheduled send time, at up to 400,000 tx/s, and also while validators
die. The generator must add almost nothing to that latency and hide none of it. Nonces make this harder: one
lost or refused transaction blocks every later one of its wallet.

Every figure here is from a 32-core machine that other builds and tests kept at a load average of 35 to 400.
Counts and CPU times are usable; latencies are not. **The target of under 2 ms of scheduling lag was not shown on
this machine.** The median lag was 0.5 to 0.9 ms in most runs, and the p99 2.4 ms at best and typically 3 to 13 ms.

## The first design

[Signing while sending](#signing-while-sending) has replaced its signing and its retries.

- **Sign first.** Signing 3M transactions took 5.9 s. The price is memory: an estimated 300 bytes per
  transaction, so a 30-minute run at 50,000 tx/s needs about 27 GB. Signing during the run was not built, because
  it would put about 10 us per transaction on the sender's cores.
- **A dispatcher without I/O.** Failover, retries and probes are a state machine that the tests drive on virtual
  time. Each sender thread owns its wallets, so a transaction takes no lock.
- **One tick per millisecond**, from a plain thread, with one message per validator and tick. A message costs about
  60 us on tunnelled networks, so a message per transaction was never an option. The tick adds 0.5 ms on average,
  which stays in the latency.

The four sender threads together used 0.25 cores at 100,000 tx/s and 0.40 cores at 400,000 tx/s, the latter with
retries (`mesa bench --local 4 --rate R --seconds 7`, thread CPU time over 4 s, one run each).

## When to give up on a validator

A wall-clock timeout would move every wallet whenever the whole network pauses. The generator therefore measures
silence on a clock that advances only when some validator confirms, by at most 25 ms at a time.

Two guesses about that clock were wrong.

1. *It scales itself with the slot length.* It does not: among many validators the confirmations of one block
   are spread out, so the clock runs in real time. With 160 ms slots, `--local 200` made 991 failovers and 408,000
   resubmissions of 35,000 transactions. The default is now 10 slots or 200 ms, whichever is longer.
2. *Any confirmation shows a better validator.* Under overload a validator can be silent for 200 ms while
   another works through its backlog, and each failover sent the whole backlog again. Now only a confirmation
   within four failover timeouts of its scheduled time advances the clock.

`mesa bench --local 4 --rate 1000000 --seconds 4 --timeout-ms 4000 --check skip`, alternately, load average 94 to 111:

| | Failovers | Resubmitted after failover | Confirmed, late ones included |
| --- | --- | --- | --- |
| Any confirmation counts | 12, 23, 19 | 2.8M, 7.4M, 5.0M | 733k, 626k, 918k |
| Only prompt ones count | 0, 0, 0 | 0, 0, 0 | 526k, 1,178k, 823k |

The throughput difference is within the noise. The price: while every confirmation is slow, a silent validator
whose connection stays open keeps its wallets.

## Retries

Rounds of at least 512 refused transactions every 10 ms produced 1.24M refusals for 5,200 transactions on a
halted network. Consecutive refused rounds now back off to 40 ms. A longer backoff would show up in the measured
time to resume.

A transaction that is refused and then confirmed in time counts as confirmed, with the wait in its latency.
Counting it as a miss was the alternative. That would score a validator that refuses at once below one that
silently queues for the same time. `confirmed_after_refusal` lets a reader apply the stricter rule.

Resending everything unanswered for half the timeout also duplicated transactions that were still waiting behind
TCP backpressure: 7.2M resubmissions of 8M transactions. The timer now waits while the connection is congested.

## A long run that became a starvation test

30 minutes at 10,000 tx/s on 4 validators and 2M accounts, with pruning and `--check live`, ran under `nice -n 19`.
Other work starved it from minute 2 to minute 11, once for 36 s without any confirmation. 5.0M of 18.0M
transactions missed the timeout. All 18.0M were confirmed in the end, and the check found no violation. The
largest validator's memory rose to about 930 MiB under the backlog and stayed between 926 and 947 MiB for the last 16 minutes,
which had no miss. The run says nothing about flat latency.

Retries of executed transactions got `history_unavailable` 7.8M times, and succeeded later.

## The reference load on one machine

`mesa bench --local 4 --rate 50000 --seconds 60 --wallets 3000000 --accounts 20000000`, every run that was made.
None had a violation.

| Slot | Load average at the end | Confirm p50 / p99 ms | Finalize p99 ms | Lag p99 ms | Misses |
| --- | --- | --- | --- | --- | --- |
| 20 ms, first version | 69 | 65 / 1,025 | 2,996 | 11.6 | 0 |
| 16 ms | 61 | 214 / timeout | timeout | 443 | 764,044 |
| 16 ms | 37 | 22 / 43 | 564 | 3.2 | 0 |
| 16 ms | 67 | 21 / 209 | 860 | 3.6 | 0 |
| 16 ms | 87 | 23 / 93 | 649 | 5.5 | 0 |

The second run almost stopped for 18 s, beginning at the first snapshot, so snapshots were the first suspect. A
run with earlier snapshots and half the CPU idle refuted the simple form of that guess: its per-second p99 stayed at
27 to 35 ms through all four, with a lag p99 of 2.4 ms. The stall did not recur, and **its cause is unknown**. The
generator itself lagged by up to 1 s, which suggests a stall of the whole machine, but no system counters were
recorded. In the last two runs, the worst seconds were those in which other work left the machine no idle time.

## Signing while sending

Thirty minutes at 300,000 tx/s would have needed 160 GB of signed transactions, and under overload the retries were a load of their own.

| Option | Why not, or what it costs |
| --- | --- |
| Sign in the sender, at the scheduled time, and give a refused nonce to the wallet's next operation | Not built. A cold wallet costs a key derivation and a signature, about 30 µs. One thread would then limit `one-sender`, and every burst would count its signing as latency |
| Sign ahead, and sign again after a refusal | Not built. One refusal shifts all later nonces of its wallet, so the senders would sign most of the traffic exactly when the network is overloaded |
| **Sign ahead within a memory bound, and separate arrivals from transactions** | Chosen. Each arrival sends its wallet's lowest nonce that is not in flight, so nothing is signed twice, and the offered load is the schedule. Each refusal leaves one signed transaction in memory until the run ends, and a sender stops the run at 16M of them |

A run that fits the bound of 1 GiB still signs nothing during the measurement, which matters when validators share the machine.

The other tables became streams: a submission is measured and dropped after 2 s, or after the timeout if it has not ended. The history, the clients' outcomes and the replayed outcomes go to files. Notifications are matched after two timeouts. Each second keeps sparse histograms instead of dense ones. Shards take wallet ids modulo their count instead of a hash, so that a shard's nonces are a dense array of 4 bytes per wallet: 80 MB for a tenth of 200M.

`mesa bench --local 1 --tls --workload national --wallets 5000000 --accounts 10000000 --rate 20000 --seconds 180 --sign-ahead-mib 64 --clients 8 --subscriptions 1000 --history FILE`, one run of a development build at a load average of about 150: the generator held 585 to 611 MB from second 15 to the end, and used 0.64 cores, or 32 µs per transaction. The check compared all 3.6M outcomes. **No run has lasted 30 minutes or had 200M wallets.**

### What the new rule for refusals gains, and what it does not

Two validators of 0.5.0 with `core_count=2` and `mempool_capacity=8192` got a trace of 5,000 tx/s, with 350,000 from second 2 to 5. It has 1,079,000 transactions, and the timeout was 5 s. The two generators ran alternately, at a load average of 50 to 100.

| | Refusal replies | Confirmed | Timed out | Misses among the 5,000 of the fourth second afterwards |
| --- | --- | --- | --- | --- |
| Retries | 1,216k, 1,199k, 961k | 658k, 746k, 965k | 20k, 11k, 0 | 1,604, 645, 0 |
| A refusal is a miss | 299k, 368k, 189k | 665k, 627k, 547k | 130k, 104k, 349k | 976, 1,095, 1,288 |

The validators refuse a quarter as often, because nothing is offered twice. **But the recovery is no faster, and more transactions time out.** We think that this is because a validator of 0.5.0 admits the successors of a refused nonce. They then wait until the busy wallet's arrivals and the gap fills have replaced thousands of lower nonces, which the old generator resent at up to 1.6M a second. Validators now refuse those successors too. Whether that removes the effect is not measured: the one attempt ran at a load average of 366, with the generator 1.8 s late.

Two biases remain. An arrival may carry an older transaction of its wallet, and counts in that one's class. And a gateway's `overloaded` may hide an execution, so the arrival that repeats the transaction is answered at once. It follows a miss, so it cannot improve a p99 that has over 1% of those.

Fault runs keep the retries, within a budget, because their question is whether any transaction is lost.

### Payment ids

`national` sends none yet. An id needs a position in its wallet's payment log that is not evicted, and a position's chain value depends on block times. So the generator must reserve the 1,000 logs before the load, read their ends during it, and sign an institution's payments no further ahead than its log retains.
