# A damaged journal of an ended payout stopped every resend

- **Found by** a model tester of recent fixes. It was a regression of [eae88014](resolve-ignores-payout-rows.md), and never released.
- **Symptom.** With one changed byte in an `.ended` file, `resolve` failed for every command of the wallet, and advised an archive.
- **Cause.** It read all payout journals, whatever the instruction.
- **Fix.** It reads them only for a transfer. That still fails, because the file may have an equal row, but the error says when the file can be moved away.
- **Test.** `damaged_payout_journal_stops_only_transfers_until_it_is_moved_away`.
