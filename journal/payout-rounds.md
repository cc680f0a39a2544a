# Payouts beside other payers, in batches, and by id

This is the design of release 0.5.0. [Payment ids](payment-clients.md) replaced it.

Beside a program that sent one payment after another from its wallet, a payout paid 0 of 1,000 rows in four runs. It signed its first row at the nonce of the state that it had searched, and the program always consumed that nonce during the search.
It also signed one transfer per row, and could tell rows apart only by heuristics.

## Why it does not use the payment queue

The plan was to pay through `PaymentQueue`. Comparing the two safety arguments ruled that out, so it was not built:

| A payout guarantees | The queue |
| --- | --- |
| A copy on another machine, or a run that has lost its state directory, pays no row twice | Knows only its own store, and signs a superseded payment again without a search. Two copies with two stores would both pay |
| A killed payout pays nothing more until the user resumes it, and unpaid rows can be corrected | Sends every stored payment whenever it is open, and cannot withdraw one |
| A failed row, or one that a recovery lost, is paid by the next run | Treats both as the id's final outcome |
| Journals of ff3b092f resume | Would need them migrated, with their confirmations |

The payout therefore keeps its journal, and shares `split_payments` and the tracker with the queue.

A second review asked whether a private SQLite queue could at least replace `rounds.rs`. It would delete nothing. The search, the reservations and the journal's migration would all stay, and the queue would need a hook before each signing, a withdrawal and a repeatable failure. Each weakens its argument that an id has one outcome.

## Other payers

| Option | Verdict |
| --- | --- |
| Sign a superseded row again | Not built. The transaction that superseded it may be a copy's payment of that row |
| Search the new blocks, and try the searched nonce again | Used for the second attempt. It costs no fee, but a busy payer wins again |
| Reserve the nonces first, and search afterwards | Chosen from the third attempt on |
| Reserve 2,047 nonces with one `noop`, and sign after the search | Not built. It saves `noop`s, but the unused reservation would delay the next payout by up to 30 s |
| A channel wallet | Not built. It needs a key, and other machines' proof of completeness follows only the payer's nonces |

A round is signed at once, with one expiry slot: 8 to 1,024 `noop`s, and then the payments. Each `noop` reserves the rest of the round.

1. The first quarter of the `noop`s is sent. The first that applies, at nonce L, is proven.
2. The search continues from its last checkpoint, and proves every nonce below L. If one of them has a reservation that covers L, the round is dropped. If a payment matches an unpaid row, the run stops.
3. The payments are journaled, and sent behind the `noop`s whose nonces are still free.

Of two overlapping reservations, only the one with the lower nonce passes step 2, and a payout without `noop`s waits for both. So no other payout's row executes between a search and the rows that it checked.
A payer that ignores reservations can still pay a row during a round, as it could before during a round's later rows, or just after the payout.
That used to stop the run, but would now pass unnoticed. So a round that met another payer is followed by a search for its own rows, and a match fails the run.

A first version missed one case, found by reading: a sponsored or free `noop` changes no balance of its sender, so the search for reservations, which read the accounts' histories, did not see it. That search now also looks up the recent nonces that no history lists.

A round without `noop`s is now [sent one transaction at a time](bugs/payout-misses-payment-during-run.md#a-transfer-that-supersedes-one-row-and-pays-a-later-one). The measurements below precede that.

## Batches

The first row of a round stays a single transfer, because ff3b092f cannot decode a reservation in a batch. A round has 2,048 rows, and up to 16,384 after a fast one, which keeps its receipts within one response.
The journal stores a batch once, with an entry per row, and records failed payments before the batch's ending.

Batches exposed three faults:

- The search excluded the payout's own payments by transaction, recipient and amount. After `--skip-paid` had counted the second of two such payments of a batch, the first was hidden instead, and its row could be paid again. The reference is now compared too.
- A slow link reduced requests to 16 items at least, which is 650 KB of batch receipts. The limit now falls to 1.
- `list_payment_codes` reported a payment after an unknown event as applied. `Code::Unknown` was no remedy, because callers take it for a failure and pay again, so it is an error.

## Payment ids

| Option | Verdict |
| --- | --- |
| Keep ids in the state directory | Not built. Without it, a new id could not be told from a paid one, so every recurring row would still need `--pay-again` |
| Replace the reference with the id | Not built. The payee needs the reference |
| Append `id=ID` to the reference | Chosen. The id is public, and takes part of the 64 bytes |

Payments without an id still match by the heuristics, in both directions, because a copy of a file may gain or lose the column.

## Measurements

`experiments/payout_time.py`, with release builds and four local validators with `core_count=2`, on 10 cores of a loaded 32-core AMD EPYC, over loopback. Seconds until finalized, alternating:

| Case | Before | After |
| --- | --- | --- |
| 100,000 rows, 100 payees | 9.20, 9.29, 8.79 | 3.31, 3.19, 3.07 |
| 100,000 rows, 10,000 payees | 9.51, 9.80, 9.88 | 3.67, 3.35, 3.43 |
| 100,000 rows, 100,000 payees | Refused | 8.46 in one run, and later 12.5, 16.5, 16.3. The command took 7.0 to 7.9 s of CPU |
| 10 rows after 1M transactions, with `--since` | 0.49, 0.50, 0.51 | 0.49, 0.50, 0.50 |
| A statement of that period | 0.39, 0.39, 0.38 | 0.39, 0.39, 0.37 |
| 1 row after 1M transactions, without `--since` | Not run | 46.3 |

The refusal was a bug: the letters between two digits of 3 of those addresses spelled a label such as `sum`, so their rows resembled totals.

Three processes with separate state directories paid overlapping lists of ids beside a busy payer, once with a sponsor. After 47 kills, the ledger had each of 18,660 ids once. The other payers had 128 of 11,598 payments superseded.

## Many payees

Each payee took one `getWallet` and one account proof, so 100,000 took three times as long as 100.

| Option | Verdict |
| --- | --- |
| Confirm the owners with 1/3 of the stake, as on a private node | Not built. It replaces a proof with trust |
| A method that loops over the guard's single proofs | Not built. Under load each waits for a block, and the proofs would have different blocks |
| `getAccountListProof`: one job on the primary's thread, with shared inner nodes | Chosen. It finds the accounts too. A list of 1,000 takes 16 permits, so a connection has one in the guard's queue |

An omitted wallet, a private node and an earlier release fall back to single lookups, so a payout of a non-participant on a private node has not gained.

## Long histories

The search read the history twice, first without proofs so that a refusal was quick. That pass now runs only if the proven one fails, and the next page is read during a page's proofs.
Beside a trade key, the search for reservations read a minute of the fee account's history. After one page with few of the wallet's nonces, it now looks the nonces up.

A payout without `--since` cannot reach 1 s after 1M transactions while it proves that no payment of the wallet is omitted, because that proof reads every receipt.

| Option | Why not |
| --- | --- |
| `findTransactions` for each row's reference | It finds only an equal reference. It would miss one that a spreadsheet rewrote, a row without one, a recent copy with new references, and an id with other terms. Its absence has no proof |
| The payee's history | A private node refuses it, and the payer's nonces no longer show that it is complete |
| A local index of proven payments | The first payout on each machine gains nothing, and one node's omission would be stored for good |
| A default period | An older copy would be paid again |

These are seconds, from `payout_time.py` with release builds on an idle 32-core AMD EPYC, alternating. The two changes of the search were not timed separately.

| Case | Before | After |
| --- | --- | --- |
| 100,000 rows, 100,000 payees | 10.77, 9.81, 9.07 | 2.78, 2.43, 2.42 |
| 100,000 rows, 100 payees | 2.63 | 2.42 |
| 2 rows in EUR after 200,000 requotes | 4.32 | 0.41 |
| 2 rows in USD, the fee asset, after them | 12.27 | 4.36 |
| 10 rows after 1M transactions, without `--since` | 40.06, 37.62, 40.62 | 20.68, 17.66, 20.60 |

Half of the last case is the command's one thread, which mostly decodes JSON. Reading ranges of heights on several threads was not built.
