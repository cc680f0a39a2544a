# `order events` could print a cursor without its block

**Found by** a model that checked whether a cursor of an abandoned chain skips events.

**Trial.** Four validators ran the restart procedure, which abandoned about 400 blocks. A printed cursor, one without `--after-block` and a running `--follow` all failed with an error. A bare `--after-height` skipped an order silently, which is a [known limit](subscription-resumes-after-abandoned-block.md).

**Symptom.** For a bare height that was not below the latest one, the command printed that bare height as the cursor to continue with. It showed on processes with a height 200 blocks ahead.

**Cause.** With no block to replay, it read no notification, which supplies the slot and the id.

**Fix.** It waits for one notification in that case.

**Cost.** It waits until the chain has passed that height, and up to 1 s for a heartbeat. With 400 ms slots, a height 200 blocks ahead fails after 41 s with a timeout. A command that fails before its first notification still prints the cursor that it was given.

**Test.** `printed_event_cursor_names_its_block_without_a_replay`, which fails without the fix.
