# Planted bugs between the executors and the screen

**Goal:** each of 30 new single bugs, and of three that both executors share, is stopped before a client sees it or is detected within 10 s under load.

**Result: not met.** At first 21 of the 30 met it, and after three fixes 24. The shared three halt the network. The other six are in a client's last step,
where nothing checks at run time. Each of them now fails a test.

## Method

A language model that had written none of the checks wrote the bugs. It chose them before it read how answers are sampled, but after it read the server's and the clients' own
consistency checks. Real bugs may differ from model-written ones. Three turned out to equal bugs in `experiments/served-answers` (index-hold-payee, history-reference, stream-watermark),
so the second run has three more of those areas.

```sh
git checkout b57266c && git restore --source main experiments/planted-bugs && git apply experiments/planted-bugs/bugs.patch
cargo build -p mesa --features fault-injection && pip install ./python
python experiments/planted-bugs/run_bugs.py target/debug/mesa
```

- Each bug ran once per table, on 4 validators with `core_count=2`, 20,000 wallets and 500 tx/s of `mesa bench`. It was armed after 8 s of load; the shared ones from the start.
- A probe then used the answer through a client or a command, with a known expected value. Logs were watched for 20 s more. Every bug changed a value.
- The time is in seconds from the first changed value to the **first** validator's alarm. The check often triggers a bug itself before a client does, which gives 0.0.
- history-run and the control write index runs after 8,192 entries instead of 2 million. The early outcomes' probe stalls one validator, and the finalized reads' probe pauses one.
- The control runs every probe without a bug. In both runs all its answers were right, and it raised no alarm.

"An error" is a halted or suspended validator, a lost connection, or an answer that the client or the server refused. "Exit" ends the validator's process.

## Before the fixes (ec342d2, load average 160 to 280 on 32 cores)

| Bug | Change | The probe got | Alarm, seconds |
| --- | --- | --- | --- |
| delta-seat | The delta omits a seat whose only change is `cancel_at_slot` | An error | Halt, 0.0 |
| receipt-expiry-event | The block receipt loses `hold_closed` after hashing | An error | Halt, 0.0 |
| commit-finality | The replica finalizes the newest confirmed block | Wrong | **None** |
| commit-read-barrier | Finalized reads bypass queued commits | Wrong | **None** |
| store-hold-table | The base state skips closed holds | Wrong | Suspension, 0.2 |
| view-change-index | Accounts use the wallets' change index | Wrong | Suspension, 0.1 |
| index-level-quantity | A level keeps a removed order's lots | Wrong, again after the rebuild | Suspension, 0.0 |
| index-hold-payee | A hold is indexed only under its payer | Wrong, again after the rebuild | Suspension, 0.0 |
| index-seat-range | A wallet without a seat finds the next seat | An error | Suspension, 2.4 |
| history-reference | Only transfers' references are indexed | Wrong | Suspension, 0.5 |
| history-run | A descending scan of a run skips an entry | An error | Suspension, 0.1 |
| cursor-block | A cursor skips the rest of its block | An error | Suspension, 0.0 |
| holds-cursor | Page 2 of holds starts one hold late | Wrong | Suspension, 0.1 |
| block-time-cache | The cache of times ignores the height | An error | Suspension, 0.0 |
| rpc-trade-key | `tradeKey` shows the main key | An error | Suspension, 0.0 |
| lookup-unknown | An unknown transaction is `expired` | Wrong | **None** |
| stream-retry-code | A retried failure has code 0 | Wrong | Suspension, 0.0 |
| stream-watermark | The watermark is the confirmed height | An error | Suspension, 0.0 |
| early-receipt-copy | Verified early receipts lose their codes | An error | Suspension, 0.3 |
| subscription-scheduled-cancel | Book deltas omit the block receipt | Wrong, again after the rebuild | Suspension, 1.1 |
| subscription-resume | `afterHeight` skips a block | Wrong, again after the rebuild | Suspension, 0.7 |
| proof-finality | A finalized proof shows only confirmation | An error | Suspension, 0.0 |
| json-symbol | A symbol loses its 16th character | Wrong | Suspension, 0.5 |
| event-hold-reason | `expired` becomes `voided` | Wrong | Suspension, 0.1 |
| client-lookup | Rust `find_outcome` maps `unknown` to `Expired` | Wrong | **None** |
| client-book | Rust `LocalBook` drops a partly removed level | Wrong | **None** |
| cli-order-funds | `order list` shows locked funds as free | Wrong | **None** |
| cli-statement-counterparty | A statement shows an account as the wallet | Wrong | **None** |
| python-is-applied | `is_applied` ignores the code | Wrong | **None** |
| python-pages | Iteration stops after one page | Wrong | **None** |
| priority | Both executors: the newest order is first | An error | Halt, 0.0 |
| hold-expiry | Both executors: a hold closes one slot late | An error | Halt, 0.0 |
| multiply | Both executors: price times quantity wraps | An error | Halt, 0.0 |

## Fixes

| Uncovered kind | Fix |
| --- | --- |
| What is finalized. The check took it from the replica | The replica compares each commit with the signed root, and exits rather than publish it |
| The recency of a finalized read | The same for released reads. The check requires a quorum round during its own reads |
| The status of an open transaction in `lookUpTransaction` | The check looks up the keys that it sends to `getTransactionStatuses` |
| The same wrong answer after a rebuild | A start repeats the checks before it answers clients |
| A client's last step | No fix at run time: it would be a second copy of each line, with the same last step. Tests pin the labelled values and `is_applied` |

An exit costs availability: with a shared bug, every validator stops. A suspension would not do, because the store would already have finalized the block.

## After the fixes (b57266c, load average 23 to 49)

The last six bugs are new. They were written with knowledge of the fixes, and the first three are one of each fixed kind.

| Bug | Change, if new | The probe got | Alarm, seconds |
| --- | --- | --- | --- |
| delta-seat | | An error | Halt, 0.0 |
| receipt-expiry-event | | An error | Halt, 0.0 |
| commit-finality | | An error | Exit, 0.0 |
| commit-read-barrier | | An error | Exit, 0.0 |
| store-hold-table | | An error | Suspension, 0.0 |
| view-change-index | | Wrong | Suspension, 0.0 |
| index-level-quantity | | Right | Suspension, 0.0 |
| index-hold-payee | | An error | Suspension, 0.0 |
| index-seat-range | | An error | Suspension, 0.0 |
| history-reference | | An error | Suspension, 0.0 |
| history-run | | An error | Suspension, 0.4 |
| cursor-block | | An error | Suspension, 0.0 |
| holds-cursor | | An error | Suspension, 0.0 |
| block-time-cache | | An error | Suspension, 0.0 |
| rpc-trade-key | | An error | Suspension, 0.0 |
| lookup-unknown | | Wrong | Suspension, 0.3 |
| stream-retry-code | | An error | Suspension, 0.0 |
| stream-watermark | | An error | Suspension, 0.0 |
| early-receipt-copy | | An error | Suspension, 0.3 |
| subscription-scheduled-cancel | | An error | Suspension, 1.0 |
| subscription-resume | | Wrong | Suspension, 0.3 |
| proof-finality | | An error | Suspension, 0.0 |
| json-symbol | | Wrong | Suspension, 1.0 |
| event-hold-reason | | Wrong | Suspension, 0.0 |
| client-lookup | | Wrong | **None** |
| client-book | | Wrong | **None** |
| cli-order-funds | | Wrong | **None** |
| cli-statement-counterparty | | Wrong | **None** |
| python-is-applied | | Wrong | **None** |
| python-pages | | Wrong | **None** |
| priority | | An error | Halt, 0.0 |
| hold-expiry | | An error | Halt, 0.0 |
| multiply | | An error | Halt, 0.0 |
| finality-above-root | Consensus finalizes one block above the root | An error | Exit, 0.0 |
| read-without-round | A WebSocket's finalized reads skip the round | Wrong | Suspension, 1.3 |
| status-nonce-gap | A transaction behind a nonce gap is `superseded` | Right | **None** |
| history-key-limit | Only 16 postings of a receipt are indexed | An error | Suspension, 0.0 |
| find-height | `findHeight` skips an equal time | Wrong | Suspension, 0.4 |
| subscription-taker | The `fills` topic omits the taker | Wrong | Suspension, 1.0 |

- status-nonce-gap raised no alarm, because the check signs nothing and so has no transaction in the mempool. The Python client, which checks `superseded` against the nonce's record
  and fails over, returned the right answer. A client without that check would be told `superseded`.
- With index-level-quantity a rebuilt validator answered again after 36 s, so the repetition can miss a fault that needs a change of the book.
- The other validators followed within 3.5 s, except where only one had the fault. Another exception is index-seat-range, whose answers the server refuses: up to 31 s, or no alarm on one validator.
- The six undetected bugs were also run against the tests, and each failed one. The assertions for cli-order-funds and python-is-applied are new; a search found no earlier one.

[docs/guard.md](../docs/guard.md#what-it-cannot-catch) lists what remains uncovered.
