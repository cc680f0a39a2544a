# A full disk prevented a cancellation and a revocation

**Found by** a model tester of clients.

**Symptom.** `mesa order cancel` and `mesa wallet revoke-trade-key` sent nothing if they could not write to the state directory. If the standard error was a file on that disk, or a closed pipe, they aborted before they sent.

**Cause.** Every command required its journal, although that protects only against a second payment. `eprintln!` panics if its write fails.

**Fix.** An instruction whose repetition changes nothing is sent without a journal if that cannot be written. The progress line of a submission, the outage warnings of `--follow` and a command's final error ignore a failed write. A payment still sends nothing.

**The other uses of `eprintln!` stay.** An abort there equals a kill, which every command tolerates. A payout's "May be paid twice" and the export's report of a former customer depend on it: they precede the record that ends their repetition, so ignoring every failed write would lose them. A node's logger already ignored failed writes, and only the message of a node that was exiting anyway could abort.

**Cost.** `mesa resolve` does not know a cancellation without a journal, so the error asks to repeat the command. The state directory must still be readable, and one with records of version 1 must be writable for their migration.

**Test.** `cancellation_and_revocation_need_no_disk_space`.
