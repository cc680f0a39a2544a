# A capture between two pages of holds was counted twice

**Found by** a model tester of payouts, with one trusted node and with four correct validators. Release 0.4.0 has it too.

**Symptom.** An account has over 1,000 live holds. One on the first page matches a row of 100, was extended or has no record, and has a capture of 10. Its payee captures 1 more before the search reads the second page. The payout pays the row too, without a report.

**Cause.** The search added to a hold's listed amount its captures up to the slot of the last page. The listed 90 did not reflect the second capture, so the sum was 101. [An earlier fix](partial-capture-hides-hold-from-payout.md) had corrected only the filter of the holds.

**Fix.** `read_account_holds` returns the slot of each outgoing hold's page, and the search adds that hold's captures up to there. The balance is read from the highest slot of any page on.

**Cost.** One map entry for each live hold, and no further request.

**Test.** `partial_capture_between_pages_of_holds_is_counted_once`, whose proxy ends the first page after one hold. It failed without the fix.
