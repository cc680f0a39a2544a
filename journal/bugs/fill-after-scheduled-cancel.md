# An order was filled after its scheduled cancellation

- **Found by** a model tester of the ledger: with one of four validators killed, 17 of 542 fills came after the maker's `cancel_at_slot`. It also happened in that slot itself, and while other seats filled the block receipt.
- **Cause.** Only the end of a block cancelled a suspended seat's orders. Matching tested an order's `expiry_slot`, but not its seat.
- **Fix, in rules version 4.** A suspended seat's order is stale, like an expired one: matching expires it, and fill-or-kill does not count it.
  That left one path: a late `schedule_cancel` ended the suspension and revived the orders. It now fails with `seat_suspended` while the suspended seat has orders.
- **Rejected.** `order_cancelled` among fills, and any event in `schedule_cancel`: the clients of 0.3.0 refuse both receipts. Marking the orders as expired without an event: 20,000 writes per fee, repeatable within a block.
  Cancelling at the start of the block: the block receipt is last, so its events would be out of order, and it can still be full.
- **Cost.** A renewal that arrives in the first block at or after its deadline fails, and must be sent again. The topic `orders` gives an order that a quote removed the cause `expired`, not `scheduled`. Version 3 keeps the bug.
- **Tests.** `no_order_is_filled_from_the_slot_of_its_scheduled_cancellation` and `an_order_whose_cancellation_a_full_block_receipt_postponed_is_neither_filled_nor_revived`. Each also runs version 3, and asserts the late fill there.
