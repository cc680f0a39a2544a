# The benchmark's history checker

## Problem

A benchmark figure counts only if every answer was right, and the check runs on rented machines. It must take no
expected value from the validators, and should cost less time than the run.

## Options

| Option | Outcome |
| --- | --- |
| Check each receipt in the sender | The submission stream reports a slot, an index and a code, not receipt bytes. Asking for more would change the load being measured. |
| Start from a validator's recent snapshot | Fast on a long chain, but a wrong state that all validators share would become the expected value. Not built. |
| Skip signatures in the replay | A forged signature that a validator accepted would pass. Not built. |
| Replay from the genesis, and keep 16 bytes per entry | Chosen. |

The replay keeps an id prefix and a code for each entry, so client records are checked afterwards in any order.
That gives three modes from one implementation: after the run, during it (for pruned histories), and once for
the history files of several runs. Served receipts are compared byte for byte, so a client's position and code
pin down its whole receipt. Nonce order is counted from the served receipts, not by the auditor, so that check
survives a bug in the auditor's nonce rule.

Balances cannot be read at a chosen height. The checker reads them first, replays up to the highest height that
answered, and compares each account that did not change after its read.

## Measurements

32 cores, shared, load average about 65, one run: 3.0M transactions and 1.14M balances over 20M accounts took 3.5 s
to load and 14.3 s to check, after a run of 60 s. With `--check live`, 0.1 s remained after 18M transactions.

The control run, `mesa bench --local 4 --fault scheduler-race --fault remove-gate`, finalized a wrong result on all
four validators. The checker reported `wrong_finalized_result` and `wrong_receipt` at the injected slot. With the
gate in place, the same fault gave one veto and no violation.

## Limits

The replay is the auditor's code, so it cannot find what the auditor and the executor both get wrong. Repeated
runs on one network replay the whole chain each time, unless they are checked together.

## Why it is not `mesa audit`

Both replay with the auditor, and share its code for that. The rest of this checker compares what an audit never sees or reports: each outcome that a sender received,
every touched balance, the nonce order of the served receipts and every validator's result. It also lists all violations, where an audit stops at its first divergence.
Merging them would move those checks into the audit and delete little more than the loop that fetches blocks.
