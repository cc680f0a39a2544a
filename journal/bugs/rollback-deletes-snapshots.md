# A rollback after the activation of rules version 3 deleted the snapshots

**Found by** a model tester of the operators' tools.

**Symptom.** `772eec4` started on a pruning network's directories, discarded the signer state and withdrew both snapshots. The current build then had no state.

**Cause.** A snapshot's header has no checksum, so every build took an unknown version for damage.

**Fix.** An unknown version is damage only if the file has a known layout, and is otherwise refused.

The released builds cannot change, and 0.3.0 must still open the directory, which rules out a new sidecar version. Once version 3 is active and the first segment is gone, the log gets an empty file whose name
those builds parse as that segment's. `772eec4` fails to open the segment before it writes anything, and 0.3.0 tolerates a missing one. While the first segment exists, those builds still withdraw the snapshots,
but the log can rebuild the state unless the validator has skipped blocks in a state sync.

**Cost.** None.

**Tests.** `snapshots::a_later_format_is_refused_and_a_changed_version_is_damage` and `retention::a_file_stops_earlier_builds_once_version_3_has_removed_the_first_segment`.

The support for a downgrade to a build without rules version 3 was [deleted later](../health.md#programs-before-ff3b092f), with its test.
