# Priorities and hand-overs of the signature checks

## The workers' priority

The worker pool ran at nice 10, so that its long jobs would yield to the consensus and network threads. But every vote waits for that pool.
Linux gives such a thread a ninth of the weight of a normal one, so other work on the host stopped confirmations for 5 to 7 s.

| Option | Result |
| --- | --- |
| Nice 10 | The gaps above |
| `SCHED_IDLE` | Any busy process starves the workers. It remains a setting for dedicated hosts ([top-rate.md](top-rate.md)) |
| **The normal priority** | Chosen. The systemd unit also has `CPUWeight=1000` |

## Wake-up preemption

On 40 virtual machines that were 25% busy, the threads waited for a core for half as long as they ran. Runs differed more than any setting did, so one run changed the threads' policies on all machines every 2 s.
Five sites, AVX-512, Linux 7.3. Each cell is p50 / p99 in ms, over 5 or 6 intervals at 100,000 tx/s and 3 or 4 at 300,000.

| Policy | 100,000 tx/s | 300,000 tx/s |
| --- | --- | --- |
| Default | 72 / 98 | 93 / 137 |
| `SCHED_BATCH` for threads that compute | 72 / 98 | 91 / 121 |
| A slice of 100 us for threads that pass messages | 71 / 98 | 90 / 121 |
| **Both** | 70 / 94 | 90 / 122 |
| `SCHED_IDLE` for the workers | 71 / 96 | 90 / 121 |

The gain is small, and one interval of 153 ms raises the default's 137. Both together match `SCHED_IDLE`, need no privilege and change no weight, so they are the default.

## Hand-overs

A block passed through a verification thread and the worker pool even when all its signatures were cached. Now each idle executor runs its own stateless stage.
That path never divides the checks. The primary's stage then uses the execution pool, which has at most four threads.
No measurement of this change alone was kept. `experiments/thread_profile.py` prints each thread's wake-ups.

A validator with four blocks in verification divides the checks from 60% of the usual rate. Leaders choose the timestamps from which it computes that rate, so they can raise it briefly.
That is safe, because the [proof](../docs/guard.md#dividing-the-signature-checks) holds for any local choice between the assignment and the whole block.

**Rejected:** holding each finalization until the guard's next command. It would save at most one wake-up per block, by arithmetic about 0.1% of a core, so we did not measure it.
It needed a lock in every command, and dropped the held finalization when the queue was full.
