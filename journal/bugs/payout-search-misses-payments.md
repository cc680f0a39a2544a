# A payout's search missed earlier payments

**Found** by model testers of the commands and of the known bugs. A row was paid again if a settlement or a capture had paid it, if a spreadsheet had rewritten its reference in a short or old list, or if `--since` lay in an outage.

**Causes and fixes.**

- Only transfers matched. Now every debit with a counterparty does, and so do live holds. A settlement pays several rows with one id, so the payout's own payments are excluded by id and leg; by id alone, skipping one leg would hide the others.
- References were compared exactly, or ignored for most of a recent list. `payout/references.rs` adds what spreadsheets do to a whole cell: numbers, dates, case and encodings.
  An earlier normalization took `Rent 2027-1-11` for `Rent 2027-11-1`, so text around a date stays text, and reordered fields match only between different formats. Matching on recipient and amount alone would stop every payroll.
- Blocks after an outage are dated at its start, so the search begins 129 blocks before `--since`.

**Cost.** A row without a reference needs a confirmation if the recipient ever got that amount. A reference that a person rewrites still matches only by the five-day rule.

**Tests.** `settlements_holds_and_rewritten_references_are_earlier_payments`, `since_includes_the_blocks_that_an_outage_may_have_misdated`, and the unit tests of `references.rs`.
