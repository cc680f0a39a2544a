# A payout trusted one validator's history

**Found** as a documented limit, and reproduced by a model tester with a proxy that changed one reference: a copy was paid again, or `--skip-paid` left a row unpaid.

**Cause.** The running balance covers amounts, but not recipients or references.

**Fix.** Before it sends or skips a row, the search proves the closing balance, every record with a posting, and that the payer's last nonce precedes that balance.
Proving only the matching records fails, since a forged record does not match. Proving only debits lets forged credits hide one. A refusal needs no proof, so a first pass runs without them.

[Omitted records](payout-misses-omitted-payment.md) have their own entry.

**Cost.** The history is read twice, with one proof for each block that has a posting of the payer. With `--trusted-set`, an older history needs `--since`.

**Test.** `forged_history_neither_pays_nor_skips_a_row`.

One row after a history of 1,000 single transfers and 10,000 to 60,000 payout rows took 10.2, 13.0 and 10.5 s, against 3.3, 7.6 and 5.3 s before.
The runs alternated on 4 validators over loopback, with the optimized dev profile, on a shared 32-core VM at a load average of 230 to 330.
