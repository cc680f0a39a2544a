# Why cores are idle at the ceiling

## Problem

Release 0.5.0 carried 510,000 tx/s on four of eight cores, while two were idle and nine threads waited for one. Later builds fell to about 200,000 tx/s under a backlog, with the same picture.

**Result.** Most of the waiting is harmless, and no policy for the threads moves the latency. Under a backlog, the cores are idle because one thread of the whole network, the leader's `mempool`, limits the rate.
That is measured for the later builds. For 0.5.0, whose packing took about 1.4 µs per transaction, it is only plausible.

## The waiting threads

`perf sched` on two of 40 validators showed that about a sixth of the pools' waiting follows a wake-up. The rest follows a preemption or a `sched_yield`, which rayon calls up to 32 times before a worker sleeps. Such a thread stays in its run queue, often while another CPU is idle.
The traces cover only 0.1 to 0.2 s each. The machines' kernel also has a `sched_vcpu_pack` setting, whose effect we did not isolate.

`experiments/thread_policies.py` changed the policies on all 40 validators every 3 s within one load, and `yield_switch.c` turned yields off. Five sites, 8 vCPUs, `national` at 100,000 tx/s through gateways, two intervals per variant:

| Variant | p50 / p99, ms | A block in the guard, ms | Threads waiting | Context switches/s |
| --- | --- | --- | --- | --- |
| Default | 83 / 104 | 12.8 | 3.4 | 25,600 |
| The executors and the auditor preempt the signature checks | 83 / 105 | 12.5 | 3.0 | 25,500 |
| Signature checks in `SCHED_IDLE` | 84 / 104 | 13.4 | 2.6 | 25,000 |
| Slices of 0.3 ms for all of them | 85 / 104 | 13.7 | 3.2 | 26,800 |
| No yields | 87 / 110 | 13.7 | 2.2 | 17,400 |
| No yields, with preemption | 84 / 106 | 13.3 | 2.3 | 18,700 |
| The same, with each pool's threads pinned to different CPUs | 84 / 110 | 12.2 | 1.8 | 17,800 |

**Wrong guess:** that yields and stacked wake-ups delay the serial stages. Removing them halves the waiting and changes no stage beyond the noise, so the defaults stay.
Under overload, pinning with preemption and `SCHED_IDLE` confirmed 10 to 14% more, and pinning with preemption shortened the serial stages by 5 to 28% per transaction. But those loads were in the loop below, and that deserves a repetition without it.

## The leader's mempool thread

Offered 450,000 tx/s, the chain made 14 to 27 blocks a second, with 129 window timeouts in 48 s and two or three rollbacks a second. The executors' stages ran 30 to 75% of the time. Most loaded blocks took 30 to 130 ms to pack.
A late block is longer, the lanes' limits follow the blocks' length, and packing took time in proportion to the lanes. So one delay sustained itself.

`cargo run --release -p mesa-mempool --example measure_backlog -- 3 20` times a leader and a follower among 40 lanes, with blocks of 12,100 transfers and 3M wallets in a plain array.
The figures are CPU ms per block on a machine with a load average above 100, from one or two runs each. Compare only within a row.

| Change | Step | Before | After |
| --- | --- | --- | --- |
| All lanes share the skip budget of four, backlogs are counted per lane, and senders are read 64 at a time | Packing with six blocks of backlog, throttled by a temporary switch | 29.7 | 20.2 |
| | The same without the throttle | 20.0 | 15.7 |
| The unconfirmed nonces are in an open-addressed table whose rows are prefetched | A leader's whole block | 19.6, 19.6 | 12.0, 13.8 |
| | A follower's | 9.6, 9.2 | 4.6, 4.8 |
| A wallet cache of 3,500 records instead of 65,536. Rejected, because a long own lane would then be read again for each block | Packing | 10.3, 7.9, 7.2 | 9.1, 6.9, 7.2 |

Two faults cost more with the real store than here. A batch whose first entry was already ordered had its wallets read one at a time, and so had the omission check of a whole block, at the end of a window.

A leader still needs about 1 µs per transaction on this thread, plus its own lane and the store's reads. So **800,000 tx/s needs packing to leave that thread or to start before the slot**, for example by decoding and checking each batch on arrival while this validator is one of the next leaders.

## Other waste in the profile

From profiles of 40 validators under `national`, in µs per transaction. The runs differ in rate and machines, so only large changes count.

| Thread | Cause | Before | After |
| --- | --- | --- | --- |
| `storage-verify` | It read receipts through the page cache, whose new pages the host must map. It now reads directly | 1.06 | 0.32 |
| `storage-batch` | A comparison sort, now a radix sort | 0.84 | 0.45 |
| `storage-history` | Receipt groups were hashed one at a time | 0.53 | 0.30 |
| `rpc-submit` | A thread waited for jobs with the filler's lock, so each batch woke two. Locally, the wake-ups per batch fell from two to one, as in 0.5.0 | | |

## What remains of the regression against 0.5.0

Four validators and the generator on a quiet machine of 32 vCPUs without AVX-512, three alternating runs:

| Load | Build | p50, ms | p99, ms | CPU µs per transaction |
| --- | --- | --- | --- | --- |
| 50,000 tx/s, 20M accounts | 0.5.0 | 18.2, 18.2, 17.9 | 27, 27, 27 | 56.3, 55.2, 53.8 |
| | `35f54ea1` | 19.7, 19.2, 19.5 | 29, 28, 29 | 61.0, 59.1, 60.6 |
| 200,000 tx/s | 0.5.0 | 34, 34, 33 | 80, 127, 63 | 27.3, 27.1, 27.4 |
| | `35f54ea1` | **62, 50, 65** | 129, 89, 128 | 29.2, 29.2, 29.4 |

**The regression is not removed, and at 200,000 tx/s its median has grown.** The wait for votes is 26 to 35 ms instead of 15, on a machine whose 32 vCPUs are over 70% busy.
In a profile of two validators, `auditor-hash` takes 1.1 µs more per transaction and `executor` 0.25, which is the expected price of the one base table. Whether that alone explains the wait is not established.
