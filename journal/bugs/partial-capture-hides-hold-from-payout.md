# A partial capture during a payout's search hid a live hold

**Found by** a model tester of payouts.

**Symptom.** A hold of 100 matches a row. Its payee captures 40 with `--keep-remainder` during the payout's search, and the payout pays the row too, without a report. Release 0.4.0 does so with one trusted node. An [attempt to refute invented holds](false-state-stops-payout.md#open-an-invented-hold) extended it to four correct validators.

**Cause.** The search reads the list of holds before the balance, and dropped each hold that exceeded the account's held funds. A capture between the two reads left a listed amount of 100 and held funds of 60. The capture of 40 matches no row.

**Fix.** While the account has held funds, a hold remains unless it exceeds those plus its captures in the searched history. That sum includes the captures before the list, because the pages of a list may have different slots.

**Cost.** A lying node can overstate a partly captured hold by those captures, which can only stop a row.

**Test.** `partial_capture_during_the_search_hides_no_hold`.
