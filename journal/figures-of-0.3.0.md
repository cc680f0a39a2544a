# The figures of version 0.3.0

These were the published figures of commit `6840ba9`, in one site. `772eec4` is the release before it, on the same machines. [docs/performance.md](../docs/performance.md) has the current ones.
Times are in milliseconds, and each value is one run.

The fixes of `ff3b092f` came later, and made payouts slower. They did not change the latency on one machine of 32 cores (AMD EPYC, loopback), in three alternating runs each:

| `mesa bench --local 4 --rate 50000 --seconds 60 --wallets 3000000 --accounts 20000000` | Confirmed, p99 | Finalized, p99 | CPU per transaction and validator, µs |
| --- | --- | --- | --- |
| 0.3.0 | 26.8, 26.0, 26.6 | 357, 355, 357 | 48.5, 47.2, 48.3 |
| With the fixes | 26.5, 26.5, 30.8 | 356, 357, 364 | 48.4, 47.9, 55.1 |

## Hardware and method

40 virtual machines of 8 vCPUs (AMD EPYC with AVX-512 IFMA, 32 GiB) run one validator each, and 6 more run the clients. The round trip is 3 ms, through a tunnel that uses the validators' cores.
The machines differ in speed by a factor of up to 1.7, and p99 varies more between sets of machines than between runs. Set A ran 500,000 tx/s and the named faults, and set B the other rows up to [Heavy clients](#heavy-clients).
Two or three machines of set B lost 1.6 to 3.4 vCPUs to other work on their hosts, and their clients set its p99. The tables therefore also give the p99 of the median validator's clients.

```sh
# On validator host I of 40
mesa genesis --hosts-file hosts --seed SEED --host-index I --rpc-bind 0.0.0.0 --wallets 3000000 --accounts 20000000 \
  --tuning uses_idle_scheduling=true --tuning rpc.access=public
mesa validator --config mesa-data/validator-I/config.toml
# On client host J of 6, each with a sixth of the validators
mesa bench --rpc ADDRESSES --wallets 3000000 --accounts 20000000 --rate 50000 --seconds 60 \
  --seed SEED --shard J/6 --start-at UNIX_TIME --check after --output json > J.json
mesa bench-merge *.json
```

The binary is the default release build, stakes are equal, and the first second is included. Runs use `--check skip` unless a history check is mentioned.

## Latency by load

Each run of 60 s began on a new network, and every transaction was confirmed. The history check covered the three runs at 50,000 tx/s and the first at 500,000, and found no violation. In the other two, the network was stopped before it ended.

| Load | Seconds | p50 | p99 | Median validator's p99 | Final p99 | CPU per transaction, us |
| --- | --- | --- | --- | --- | --- | --- |
| 50,000 tx/s | 60 | 32; 34; 34 | 74; 95; 70 | 54; 63; 56 | 415; 447; 415 | 34.7 |
| The same on `772eec4` | 15 | 33 | 82 | 52 | 615 | 29.9 |
| 350,000 tx/s | 30 | 62 | 115 | 100 | 749 | 9.3 |
| 500,000 tx/s | 60 | 102; 90; 107 | 661; 208; 717 | 162 in the second | 1,514; 1,113; 1,438 | 8.2 |
| 100,000 tx/s, `requote-bursts` | 12 | 38 | 103 | 70 | 455 | 23.0 |
| 100,000 tx/s, `settlement-bursts` | 20 | 38 | 133 | 82 | 598 | 23.6 |
| 100,000 tx/s, `one-sender` (95% from one wallet) | 10 | 55 | 378, and at most 109 from second 4 | | 632 | 16.2 |

A validator holds at most 5.8 GiB at 50,000 tx/s, against 5.0 on `772eec4`, and 6.4 GiB at 500,000.

The limit is [CPU time](top-rate.md#with-lanes) on the slowest third of the machines: the network confirms at most about 570,000 tx/s. At 500,000, a second without a delay has a p99 of 115 to 170.
The backlog from a delay takes seconds to drain, and falls on the busiest wallets. Each run had such a delay in its third second. A validator that falls 128 blocks behind refuses submissions, which the clients retry.

| Case | Result |
| --- | --- |
| 20,000 finalized reads/s per validator, beside 50,000 tx/s, for 10 s | Read p50 / p99 23 / 113, and write p99 107. A read needs a quorum round |
| All validators pause for 300 ms at 350,000 tx/s | p99 is 934 in the second of the pause, then 268 and 96. The busiest wallet's is 963, 367 and 96 |
| 1,100,000 tx/s are offered for 10 s | 556,000 tx/s are confirmed meanwhile. Refusals take 234 ms at the median and 2.6 s at p99, and 8% of the transactions reach the 10 s timeout without one. That run predates the [drop of slow backlogs](../docs/api.md#mempool) |

## Slow and Byzantine validators

The clients avoid the faulty validators. Rows with a fault name use the `fault-injection` build and `mesa admin inject-fault`. A fault begins with the load at 50,000 tx/s, and within 3 s at 350,000.

| Load | Fault | Seconds | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- | --- |
| 50,000 tx/s | Three sites with round trips of 20 ms | 15 | 67 | 123 (median validator: 94) | 184 |
| | 13 are killed | 15 | 42 | 82 | 124 |
| | The same on `772eec4` | 15 | 62 | 135 | 169 |
| | 13 `censor` | 20 | 32 | 113 | 188 |
| 350,000 tx/s | One is killed | 15 | 63 | 145 | 295 |
| | One `withhold-lane` | 10 | 70 | 122 | 182 |
| | Then also one `equivocate-lane` | 10 | 69 | 112 | 163 |
| | Then also one `flood-lane` | 10 | 74 | 124 | 165 |
| | Then also one `forge-lane` | 10 | 78 | 195 | 276 |

## Heavy clients

One [heavy client](../docs/benchmarking.md#heavy-clients) uses one validator for 7 s, beside 50,000 tx/s. No other client was refused.

| Heavy client | Its transactions per second | p99 of all others | p99 of the others on its validator |
| --- | --- | --- | --- |
| None, before and after | | 74; 64 | 57; 53 |
| `retries`, `nonce-gap`, `invalid-signatures`, `unpaid-fees` | At most 43 | At most 72 | At most 54 |
| `expiring-gap` | 0 | 169, all on another client host | 56 |
| `slow-reader`, `proofs-and-history`, `large-batches` | 0 | At most 79 | At most 66 |
| `idle-connections` | 0 | 67 | 80 |
| `large-reads` | 0 | 73 | 171 |
| `large-settlements` | 1,200 | 73 | 59 |
| `mass-cancels` | 21,000 | 74 | 63 |
| `payment-flood` | 24,000 | 67 | 57 |
| `book-flood` | 45,000 | 75 | 83 |
| `many-wallets` | 50,000 | 79 | 94 |
| `mass-opening` | 52,000 | 72 | 125 |
| `crossing-requotes` | 75,000 | 77 | 63 |
| `hold-flood` | 82,000 | 74 | 87 |

`--workload growth --rate 80000 --seconds 630 --check live` took 4 validators from 20M to 45M accounts. p50 / p99 was 25 / 78, the longest gap in confirmations was 68, and memory ended at 11.5 GiB.

## Recovery

A run of 600 s at 50,000 tx/s had 42 scheduled random faults: kills, pauses, partitions, delays, slow disks, disk losses, lying validators, shared bugs, and six power losses, of which four hit all 40.
Seven heavy clients ran in turn, and two changes replaced eight validators. The power losses of the first 237 s covered the whole data directory. The later ones covered the log, because the device that loses writes holds only 8 GiB. They did not cover the eight successors' files.

All 30M transactions were finalized. Neither the history check nor the 30 checks of `mesa check-promises` found a violation. p50 / p99 was 51 ms / 21 s. The longest gap in confirmations was 14 s for the checker, and 23 s for a client host with a third of the validators.

## Replacing validators

On `7f0698a`, four changes replaced all 40 validators during 400 s at 50,000 tx/s, and three were killed meanwhile. p50 / p99 was 40 / 151 with no violation, and a client with only the genesis verified a balance.
Each successor shared the machine of the validator that it replaced. While ten of them loaded the state and the history, a second's p99 reached 475.

## Other sizes

| Network | Load | p50 / p99 |
| --- | --- | --- |
| 4 validators | 50,000 tx/s | 17 / 27 (`772eec4`: 22 / 35) |
| | 200,000 tx/s | 35 / 60 (`772eec4`: 37 / 98) |
| 300 validators, shortly before `78bbb6a` | 1,000 tx/s | 195 / 300 |
| | 5,000 tx/s | 312 / 954 |
| 3,000 validators, the first 17 s | 5,000 tx/s | Each second's p50 was 0.7 to 1.4 s, and its p99 2.2 to 5.8 s |
| The whole run, in which 10% of the machines then lost power | 5,000 tx/s | 1.1 s / 14.4 s |

The rows with 4 validators are medians of three alternated runs of `mesa bench --local 4 --seconds 10` on one machine of 32 vCPUs without AVX-512 IFMA.
The larger networks had three validators on each one-core machine and 5,000 wallets, with `--tuning core_count=1`, `forward_interval_ms=40`, `served_check_cpu_percent=0.1` and `snapshot_min_interval_s=10`,
and `mesa bench --failover-ms 8000 --timeout-ms 90000 --send-interval-us 20000`. Every transaction was confirmed, and the history check found no violation.

- With 300 validators at 1,000 tx/s, confirmations resumed 6.9 s after a power loss from which 10% of the machines did not return. The promise checker passed.
- With 3,000, the load ran for 45 s, from 40 s after the start. The promise checker ran beside it, and was stopped before its final audit, so it gave no verdict. Its partial record has no wrong answer.

## Features for banks and market makers

Four local validators (a release build shortly before that commit, `core_count = 2`, 10 ms slots) with 100,000 wallets, behind the documented nginx TLS proxy. The host had 32 cores and a load average of 35 to 77 from other work.
Each cell is the time in milliseconds for the small and the large input, including signing, until the last confirmation. The Rust and Python programs assert their results.
Rust is the worst of three runs; Python and the commands ran once. A command includes about 90 ms for its start and connection.

| Task | Small / large input | Rust | Python | Commands |
| --- | --- | --- | --- | --- |
| Encode and parse addresses | 1 / 100,000 | <0.1 / 89 | 0.6 / 4,780 | 93 to pay one |
| Find a wallet by key | Among 100,000 | 7 | 5 | 95 |
| Sponsored payments with UUIDs | 1 / 1,000 customers | 26 / 181 | 12 / 346 | 85 / - |
| Sponsored payout to addresses, until finalized | 1,000 / 100,000 rows | - | - | 653 / 12,056 |
| Find payments by UUID | 1 / 1,000 | 1 / 55 | 2 / 262 | 100 / - |
| Capture holds with their references | 1 / 1,000 | 19 / 197 | 19 / 572 | 111 / - |
| Freeze accounts | 1 / 1,000 | 16 / 77 | 15 / 124 | 138 / - |
| Recover wallets | 1 / 999 | 31 / 169 | 10 / 127 | 91 / - |
| Mint with the operator's key and two guardians | 1 / 1,000 | 13 / 118 | 7 / 183 | 97 / - |
| Balances at a past height | 1 / 100,000 wallets | 5 / 998 | 3 / 1,230 | 103 / 3,629, after every wallet was paid again |
| Reprice with a crossing quote, keeping the others' priority | 2 / 32 quotes | 17 / 15 | 11 / 7 | 91 / 121 |
| Reduce orders | 1 / 1,000 | 10 / 62 | 11 / 114 | 110 / - |
| Fill or kill | 1 / 256 fills (Python: 100) | 16 / 17 | 11 / 11 | 73 / 78 |
| Place expiring orders | 1 / 1,000 | 13 / 59 | 10 / 105 | 125 / - |
| Replay order events | About 5,300 | 228 | 227 | 989 for 6,665 in 6,600 blocks |

A cancel that was sent just after a taker's order shared its block and ran first in 400 of 400 trials. A sponsor's statement of 209,015 postings took 6.0 s.
In Chromium at 1,280 and 360 pixels, without TLS, the status page loaded in 170 ms, showed a payment in 53 ms, and the first page of an account with over 100,000 postings in 79 ms.
