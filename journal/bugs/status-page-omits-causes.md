# The status page omitted the causes of failures and stalls

**Found** by a model tester of the status page, in Chromium. A failed settlement did not name its leg. A validator whose peers had halted said `stalled` without a next step. A hold had only its expiry slot, and a wallet had no link named for its history. At 360 pixels, a dead peer was off screen below a green header. `Show more` dropped the keyboard focus.

**Cause.** The page ignored the receipt's `index`, and only the list of validators used the peers' states. `getHolds` has no reference or transaction. The button was disabled and appended again, and each of those removes the focus.

**Fix.**

- The result names the failed leg, or the failed instruction of an atomic batch. `index` is also 0 after a failure before the instruction, so the four codes of that stage name none.
- The header names faulty peers in a second badge. The first badge still shows this validator's own condition, as the health checks do. A stall's banner names the vetoing and unreachable peers, with the next step for each.
- A hold's id is the nonce that placed it, so `getTransactionByNonce` supplies the transaction and the reference. The row remains if that history is pruned. The expiry time is extrapolated from the latest block's time and the slot duration, and is marked as an estimate.
- The button stays in place with `aria-disabled`. After the last page, the focus moves to the first new row.

**Cost.** One more lookup per shown hold, and `slotDurationMs` in `status.json`.

**Test.** Four new tests and `test_page_follows_the_chain_and_its_validators` in `crates/validator/browser-tests/test_status_page.py`. All five fail on `c04b1145`.
