# A refused start deleted both snapshots

**Found by** a model tester of the contracts with the operating system.

**Symptom.** One start under `ulimit -v`, with 5,462 seats or more in a market, left `snapshots/` with one file and no sidecar.
A pruning network that did this on every validator had no usable state.

**Cause.** The verifier's errors were strings, so a failed `mmap` counted as damage at a start and in the scrub, and as a wrong answer after a snapshot was written.
The quarantine renamed every snapshot to one name and deleted its sidecar.

**Fix.** The verifier returns a `StorageError`, and only wrong content or EIO is damage. A quarantine renames both files under their height.
They are deleted once a snapshot at or above them is published, except the highest. A snapshot with a damaged sidecar no longer counts among the retained two.

**Cost.** None.

**Tests.** `catch_up::a_start_without_address_space_keeps_the_snapshots` on a real process, and the last three tests of `crates/storage/tests/store/snapshots.rs`.
