# One unreadable block hid up to 255 intact ones from a backfill

**Found** by a model tester of the core. With one row damaged on every peer, a wiped validator never copied the blocks above it in the same request, on any pass.

**Cause.** The empty blocks just below the damage have no covering confirmation, so the server failed the request instead of naming where its history resumes. The client then skipped the whole range.

**Fix.** The server answers `Gap` with the height above the damage whenever it can prove no block before it. The uncovered empty blocks stay missing, because no peer can prove them.

The first fix covered only damage inside the requested range. A state sync asks for the single block at which its replay stopped, so the script then never finished its sync.

**Cost.** None.

**Test.** `a_block_that_is_damaged_on_every_peer_hides_no_later_block_from_a_backfill` in `crates/cli/tests/recovery/history.rs`.
