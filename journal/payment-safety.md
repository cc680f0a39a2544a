# Paying once, and showing the right result

Version 0.1.0 let a user who followed the manual pay twice, and its clients showed whatever a validator sent. Each case below was reproduced on a
running cluster first. Figures are from a shared 32-core VM over loopback, with the optimized dev profile, at a load average of 125 to 240.

## A payout file that was paid before

The journal lies beside the file, so a copy in another directory was a new payout.

| Option | Verdict |
| --- | --- |
| A journal per user, keyed by a hash of the rows | Not built. It misses another machine and a list with one more row |
| A hash of the list in a transaction | Not built. It costs a fee or the reference, misses an edited list, and knows nothing of earlier payouts |
| Search the payer's history for each row | Chosen. It needs no state and covers payments made by other means |

The search checks the running balance from the genesis to the current state, so an index that lost a payment stops the payout instead of permitting it. It is linear
in the payer's history: refusing a copy of 100,000 rows took 5.2 s, against 12.0 s for paying them. `--since` bounds it.

The first version compared references after removing case, punctuation and leading zeros. Saving a paid file in 73 other ways showed that this was too narrow: dates became
`Jan 31, 2027` or `46418`, and a list that lost its reference column passed as new. Dates are now normalized, and a whole list matches with or without references. Ignoring references altogether
was rejected, because every monthly payroll would need `--pay-again`, and a confirmation that is always given protects nobody. For the same reason `--skip-paid` skips only equal references.

The search cannot see transactions in flight. Rows are therefore signed in a canonical order from the nonce of the searched state: two runs of one list sign the same row for each nonce, and one wins.
What remains: two concurrent runs of lists that differ, or whose nonces an unrelated transaction has shifted, can both pay a row. Excluding that takes a `noop` for each of 2,048 nonces per run.
Another payer's key, or rewritten references, also make a new list.

Rows were also misread: above a sorted header, inside stray quotes, split at an unquoted comma, or under an unknown currency column. Guessing the right reading was rejected; each is refused by line.
A hosts file has the same problem without a remedy, since any word is a valid host name. A title shows only as a mix of kinds of host, so that is refused. A title above plain names still passes.

## Two equal payments

Two processes read the same nonce and slot, signed the same bytes, and both reported the one execution: 34 successes for 20 payments.

| Option | Verdict |
| --- | --- |
| A lock file per wallet | One machine only, and no help to the libraries |
| Random low bits of `expiry_slot` | A few bits at most before the lifetime changes |
| Random bytes in the reference or the fee | Visible to the payee, or costs money |
| A declared read of a random asset id that cannot exist | Chosen: 32 bits for 5 bytes, and legal in every rules version |

A `noop` has no salt, or a repeated gap repair would conflict with its own previous attempt.

## An interrupted payment

Expiry counts slots, which stop in a halt, so "wait 30 s, look it up, pay again" paid twice. A command now syncs the signed bytes before it sends them. The record is in a state directory rather
than beside the key, which is often mounted read-only. `expired` is one validator's word and no proof shows an absence, so `resolve` consumes the nonce with a `noop` and proves that receipt instead.
A lookup reports an absence only after a quorum round.

## One journal, and payouts that cannot interleave

The design above still paid twice. Payouts and single commands had separate records, so `resolve` missed 500 pending rows. A longer copy of a killed payout shifted the nonces,
and both copies paid one row. A repeated `hold place` or `order place` differed in a generated field, and passed the comparison. A resumed run forgot `--pay-again`.

There is now one journal format in the state directory, one file per command or payout, and one function that ends its transactions.

| Question | Options | Choice |
| --- | --- | --- |
| Lock | One per wallet would make `order cancel` wait for a whole payout | One per journal. The wallet's lock is held only while interrupted journals are open |
| An unrelated command finds an interrupted one | Sending it again would finish a payout that the user stopped on purpose. Refusing breaks scripts | Cancel it. The journal stays until `resolve` reports it, and blocks only a repetition |
| A lagging validator gives a stale nonce | A quorum round covers only finalized transactions. Signing again changes the id that the command printed, and a script that resolves that id would pay again | Wait up to 5 s for the slot of the wallet's last transaction. Another machine can still get `superseded` |
| Cancelling behind a nonce gap | Filling the gap released the payment in 11 of 24 tries | Wait for its expiry: 0 of 12, at 30 s each |

The guess above, that only a `noop` for every nonce can separate two machines, was wrong.

| Option | Verdict |
| --- | --- |
| One transfer per confirmation | Safe. Not built: 100,000 rows at 30 ms take 50 minutes |
| A ledger rule: each transaction names its predecessor | Not built. It needs a field in every wallet and both executors, and a client can do without it |
| The first transfer of a batch reserves the other nonces, in a declared read of a wallet that cannot exist | Chosen: 5 bytes, one confirmation and one proof per 2,048 rows |

A nonce is a compare-and-swap. A run signs its first transfer at the nonce of the state that it searched, and only if no unexpired reservation covers that nonce. It sends the rest only after a proof
that the first applied. So a competing run either loses that nonce and sends nothing more, or sees the reservation and searches again after it. The reservation comes from one validator's
history of the last minute, and version 0.1.0 neither makes nor respects one. A run that dies after its first transfer delays the next by up to 30 s.

`mesa payout --pay-again` of 100,000 rows on 4 validators, alternating, at a load average of 140: 15.2, 13.5 and 14.5 s before (3.5, 3.4, 3.3 s of user CPU), and 14.8, 14.1 and 19.7 s after
(3.8, 3.5, 3.9 s). Three earlier runs of the new version alone took 27.6, 21.2 and 15.2 s, so the noise exceeds the difference.

The other rows of a batch were `paid` on one validator's word, so a lying one could drop them. A proof per row makes the validator hash the block's receipts once per row, and was not timed.
The client instead proves one result per block and hashes that block's receipts itself. It uses a proof per row only if it cannot decode them. The same payout, in the dev profile and alternating,
took 12.6, 11.2 and 7.6 s before, and 11.1, 9.7 and 7.6 s after, at a load average of over 100.

Normalizing references is gone: it took `Rent 2027-1-11` for `Rent 2027-11-1`. Exact references alone would pay a re-saved file again, and recipient and amount alone would refuse the second rent.
So references are ignored only if over half of a list, and at least two rows, match transfers of the last five days. A copy with rewritten references is paid again if it has one row or comes later.

## Checking answers

The checks aim at single defects, so each compares two things that come from different code: events with the signed instruction, decoded values with their encoding,
`superseded` with the record of the nonce,
a balance with the last posting, a stream's id with the sent bytes, a statement with its own text read back. The commands also compare each receipt with its proof.
At first they only warned if none came within 3 s, so a lying validator could report an applied payment as failed, and its user would pay again. Such a transaction now stays unresolved.
A proxy that forwarded a transfer and answered `refused` still caused a second payment, because the command removed its journal. Payouts prove such an ending with a `noop`, but for a command
that would cost a fee on each honest refusal, and the `noop` is often refused for the same cause. So the journal stays as `.unproven`, and only an equal command with another nonce needs a proof.
If the first transaction applied, that command fails rather than exiting with 0, since it may be a new, equal payment.
A false alarm would make an account's history unreadable, so both clients run their checks over the execution vectors of every rules version.

| Path | Cost |
| --- | --- |
| Rust submission stream: id of each transaction, and its table entry | 0.4 us per transaction (best of 1,950 batches of 500) |
| Python wallet: salt, fee and checks | 61, 74, 61 us per payment before; 92, 113, 111 us after (CPU, alternating) |

A statement's opening balance was derived from its first posting, so missing postings were absorbed.
It now comes from the preceding posting or the genesis state, and the closing balance from the next posting or a proof.

Not detected by a client: a plausible wrong book level,
hold or trade; omitted postings that cancel exactly; a stream's code or `superseded`;
the balances of an `open_read_pipeline` or a bare `Connection`; a correct value under the wrong label in a table.

## Leaving a frozen validator

A frozen process keeps its sockets open, so only the 8 s request timeout noticed it.

| Option | Verdict |
| --- | --- |
| A short timeout | Not built. A finalized call takes 32 slots, and a slow link would never finish a large request |
| Server heartbeats | Not built. Old validators lack them, and silence still cannot tell a frozen server from a slow link |
| Probe after 100 ms of silence; after 150 ms more, also ask the next validator | Chosen |

The first attempt continues during the second. On a slow link it has a head start and wins, so a wrong suspicion costs a duplicate request and no change of validator.
Sending signed bytes twice is safe,
but a refusal is then no outcome. A submission also changed validator after every 2 s without an outcome, which flaps where finality takes longer; it now waits 96 slots.

`measure_failover` (an example of each client) runs continuously on 4 validators while the active one gets `SIGSTOP`. The longest wait in ms, in three alternating runs:

| Client | Read | Submission | Subscription |
| --- | --- | --- | --- |
| Python 0.1.0 | 8077, 8025, 8005 | 8418, 8155, 8116 | 8406, 8159, 8112 |
| Python | 256, 263, 254 | 404, 291, 257 | 193, 176, 257 |
| Rust | 248, 249, 252 | 257, 250, 246 | 233, 171, 164 |

Each changed validator once. Without a fault, neither changed it with 16 ms or 1,000 ms slots, nor in the tests' link that delays every answer by 600 ms.
Each further frozen validator in the list adds 300 ms.
A validator that answers probes but has lost its peers is left only when it refuses or a timeout passes.

## A run without its journal

Version 1's journal moved with the CSV file. With the journal in the state directory, an interrupted `--pay-again` run that was repeated in a new container, or after its directory was renamed,
would have paid every row again. The result file is now written before the first batch, and the existing check for a result file without a journal refuses that run. A new `--id` is accepted
only if that file has no `unresolved` row. A separate marker file would have been one more format, and would have left an earlier run's statuses in the result file.
