# A payout needs its total

## The problem

A payout paid outdated totals and round subtotals that had an address: rows of 1,000 and 2,500, and their subtotal of 3,500, with exit status 0. Four rounds of heuristics on labels, sums and common divisors had grown to 434 lines ([bugs/payout-pays-subtotal.md](bugs/payout-pays-subtotal.md)). They could not be completed, because the same three rows are also three payments.

The opposite fault had the same cause. Since any unread text might state another unit, every title word and column title had to be on a list, so `Example Ltd payroll` and an empty `Remarks` column were refused ([understood-input.md](understood-input.md)).

## Options

| Option | |
| --- | --- |
| More heuristics | Cannot separate equal files |
| Show the file's total, and ask for `y` | The user confirms what the file says, subtotal included |
| Accept the file's own total line | A spreadsheet's `SUM` includes the subtotals |
| Require the total only for files with free text | Guesses again |
| An option to pay without a total | Scripts would keep it, and the heuristics that protected them are gone. A program that writes a file knows its total |
| **Require the total from the payer, as an option or typed at a terminal** | Chosen |

The error for a missing total does not print the file's, so that it is not pasted back. A mismatch names the rows that have exactly the difference.

## What it allows

With the total, a wrong row or scale cannot be paid unnoticed, so unread parts are skipped by default. The total cannot show that a whole file has another currency, is not approved or is due later. A short list of such statements still stops a payout. That list is incomplete, as any is, but what it misses is an amount that the payer has confirmed.

Skipping every unknown column was a mistake that a tester found at once: a file with a column `Approved` of `yes` and `no` was paid whole, because the payer's total was the spreadsheet's sum. So a column with content still needs a known title, and the list of titles is longer.

A line with an amount and no wallet is skipped only if it is a sum of the rows, because it may be a payment that lost its wallet.

A spreadsheet's day number stays refused. Its origin is 1900 or 1904, and the wrong one makes a future date look four years old.
