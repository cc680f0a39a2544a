# After a power loss, `mesa resolve` reported the previous payment as applied

**Found by** a model tester of the clients, in a random run with 229 power losses.

**Symptom.** The power failed between the start of a transfer and its journal. `resolve` printed `applied` for the transfer before it, so the interrupted one was never paid.

**Cause.** A reported journal was removed without a sync of its directory, so it came back.

**Fix.** Every removal of a journal or of a record of version 1 uses `remove_durably`.

**Cost.** One more fsync per command.

**Test.** `reported_journal_is_removed_durably` follows the state directory with inotify. The first report used ext4 on a loop device.
