# Ten rare bugs against the checks before sending

The [checks before sending](check-before-sending.md) were accepted on one condition: ten new bugs between the executors and the socket give a raw client no wrong outcome or balance. Eight did.

## Method

```sh
git checkout a32f21d && git restore --source main experiments/planted-bugs && git apply experiments/planted-bugs/rare-bugs.patch
cargo build -p mesa --features fault-injection
PYTHONPATH=python/src python experiments/planted-bugs/run_rare_bugs.py target/debug/mesa
```

Four validator processes share one bug. The client checks nothing, and predicts every receipt and balance from what it signed. It sends 540 payments through `submit`, `submitAndWait` and streams,
and reads them back through the lookups, retries, pages and a subscription: after the start, after a restart of each validator, and after a state sync of its own. That makes about 11,600 answers.
It searches for ids, so that one payment in six is the "one in 10,000". The sampler would hit those unfairly often, so it runs only in the control.

The kinds of bug were chosen before reading the checks' code. The gaps behind `history-balance`, `sync-payee`, `id-index` and `wallet-accounts` were already documented.
The tracker bug was first a wrong sequence number, which the types made hard to write, so it became a wrong connection.

## Results

| Bug | Effect | Wrong at `cbb994f` | Wrong at `a32f21d` | Refused or unreported | Times triggered |
| --- | --- | --- | --- | --- | --- |
| `control` | None | 0 | 0 | 0 | 0 |
| `committer-code` | An applied payment is stored as failed | 210, in subscriptions and `findTransactions` | 0 | 8,846 | 360 |
| `history-balance` | The history stores a credit's previous balance | 1,200 | 0 | 8,000 | 360 |
| `sync-payee` | After a state sync, a credit names another account | 620 | 0 | 2,935 | 60 |
| `id-index` | The index omits an id | 360 nulls | 0 | 360 | 450 |
| `wallet-accounts` | One wallet's oldest account is not listed | 9 | 0 | 9 | 9 |
| `restart-stale-account` | After a restart, one wallet's confirmed balances are its finalized ones | 0 | 0 | 12 | 12 |
| `admission-expired` | An admitted payment is refused as `expired`, and applies | 18 | 0 | 18 | 90 |
| `early-code` | A fetched receipt becomes a failure after its verification | 0 | 0 | 0 | 36 |
| `tracker-connection` | An outcome goes to another client's stream | 34 | 0 | 191 | 53 |
| `encoder-digit` | One amount in 10,000 loses its last digit in JSON | 360 | 0 | 939 | 1,029 |

In every run all payments executed and the chain kept finalizing. Wherever `mesa_served_answer_incidents` had risen before the restart, it kept its value.
`admission-expired` counts as a contradiction and writes no incident, so its alert ends with the process.

## Fixes

| Kind | Fix | Cost |
| --- | --- | --- |
| Wrong receipt in a record | Pages and subscriptions use the lookups' check. The exemption for old applied receipts is deleted | An old lookup in a block of 8,000 takes 3.8 ms, and 0.16 ms once the block is cached. A page ends after 1M hashed receipts |
| Omitted account | The reference counts each wallet's accounts | 4 bytes per wallet |
| Encoder | A balance is compared as parsed from its JSON, as records already were | Not measured |
| Wrong connection | A submission carries its stream's id | The right client gets no report, and retries after its timeout |
| Refusal named `expired` | It needs the signed expiry, like the status | None |
| Null for an executed id | The reference keeps hashes of the last 4M ids | 32 MB, and 0.2 to 0.8 ms of the committer per block of 8,000 |

Times are from single runs in one process, in the optimized dev profile, on a 32-core AMD EPYC with a load average of 50 to 120.

One wrong receipt makes its whole old block unreadable, which explains the thousands of refusals: here nearly every block with payments has one. Merkle nodes in the history would limit that,
and the 3.8 ms, to one chunk. They need a new history format, and were not built. While every peer has wrong stored receipts, a backfill correctly never ends.

The null took three versions. Ids of the running process alone left 180 wrong nulls after the restart and the sync, which is just when clients look up. So the first null now reads earlier ids from the stored receipts.
A direct-mapped table made the retirement of a block of 8,000 take 1.0 to 2.3 ms (median 1.3), against 0.6 to 4.2 ms (median 0.8) with 64 queues. **An older id that the index has lost still gives null.**
Excluding that takes a second complete index. The command line therefore no longer presents a null as proof.

## Found by reading

- When more than 4 blocks were finalized at once, the reference dropped the height at which the store still answered, and correct finalized reads got `timeout`. It now retires blocks by the previous finalized height.
- A transaction that the mempool dropped before its watcher was registered was not reported. A batch is now looked up in the mempool if any drop happened since it was queued.
