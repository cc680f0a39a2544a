# A subscription resumed after an abandoned block and missed payments

- **Found by** a model tester of mixed releases and the operator's procedures.
- **Symptom.** The restart procedure gave up 200 empty blocks. Running subscriptions reconnected without an error, and never reported a payment and an order that were finalized at the reused heights.
- **Cause.** A cursor was a bare height, which exists on both chains.
- **Fix.** Notifications carry `blockId`. Before each resubscription, both clients compare the cursor's slot and id with `getBlock` on the same socket, and fail with `AbandonedCursor` once every validator has been tried. A validator below the cursor's height is on another chain if it has reached the cursor's slot; otherwise it may lag, so the client retries. `order events` prints and accepts `--after-slot` and `--after-block`.
- **Rejected.** A new parameter of `subscribe`, which 0.3.0 refuses. The slot alone, because both chains skip slots and can meet at one height.
- **Cost.** Two more round trips per resubscription, and 77 bytes per notification. Resuming needs the cursor's block and the headers that date it, so a cursor at the very edge of the pruned history gets `history_unavailable`.
- **Limits.** A caller that passes only a height, as a 0.3.0 client does, sends the same request for both chains, so nothing can check it: `known_issue_a_subscription_that_resumes_by_height_skips_a_payment`. Only the slot is compared if a 0.3.0 validator sent the last notification, or none has arrived yet.
- **Tests.** `subscription_ends_if_its_block_is_abandoned`, `cursor_without_a_block_id_is_checked_by_its_slot`, `cursor_above_a_validator_is_checked_when_that_reaches_it`, `printed_event_cursor_names_its_block` and `python/tests/test_cursors.py`. They fail in builds without the call of `check_cursor`.

The served-answer check did not compare the new `blockId` at first, which `a_change_to_any_field_of_any_answer_is_reported` showed. It does now.

**Later.** Commit 32df57ec ("Serve and resolve across a chain that a recovery has ended") ended the expected failure `known_issue_a_subscription_that_resumes_by_height_skips_a_payment`.
