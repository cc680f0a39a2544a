# A busy payer supersedes every barrier of the queue

**Found by** a model tester of the queue, in both languages. [The barrier](replayed-nonce-hides-queue-restore.md) caused it, and no release had it.

**Symptom.** Another payer sends 300 transactions per second, and the worker has a round-trip time of 100 ms. Its checkpoint stops, it stores superseded `noop`s without end, and it tries no payment. After the payer stopped, the next payment took 29 s in Rust, and over 120 s in Python.

**Cause.** A barrier's round had at most 64 `noop`s. The other payer consumed more nonces than that between the worker's read of the nonce and their arrival. That time included the restore check of the previous round, so it grew with the round.

**Fix.** The worker reads the nonce directly before it signs, and each round has four times as many `noop`s, up to 2,048. Python proves superseded transactions 64 at a time. One by one, a round of 256 needed 768 round trips.
In the tester's case, the checkpoint now follows the payer, and the payment takes 2.3 s in Rust and 2.4 s in Python, as without the bug.

Rejected, without a trial:

- Doubling. Each round waits for finality, and the payer's backlog, which the worker must prove, grows meanwhile.
- Counting a superseded round as a stall. The next lease would start with one `noop` again.
- The same limit for the `noop`s before ordinary payments. Concurrent rounds raise their count together, so the fees would grow much faster.

**Cost.** Up to 2,048 minimum fees per lease, and only after a wholly superseded round of 1,024. One more proof of the nonce per round of `noop`s. A payer that consumes over 2,048 nonces during one signature and one round trip still supersedes every round.

**Test.** `test_barrier_executes_beside_a_busy_payer`, with both languages' workers. `known_issue_payer_of_3000_nonces_per_round_trip_starves_the_queue` shows the remaining limit in Rust's count of `noop`s, which Python shares. A test with real rounds of that size did not end within 150 s on a loaded host.
