# The documented downgrade made finalized history unreadable

**Found by** a model tester of the operators' tools.

**Symptom.** After a rolling downgrade to `cac4a66` or `772eec4`, every validator was `ready` and none could read some finalized blocks.

**Cause.** Derived rows and compacted segments were written from the first start, while a downgrade was still permitted. Neither earlier build reads them.

**Fix.** Both are written only from rules version 3 on, whose activation ends the possibility of a downgrade.
What 0.3.0 has already written stays, so a directory that it has opened cannot go back to those builds.

**Cost.** A network below version 3 stores its empty blocks at their full size.

**Test.** `damage::no_row_is_derived_and_no_segment_is_compacted_before_rules_version_3`. Two older tests of those formats now use a version 3 chain.

The support for a downgrade to a build without rules version 3 was [deleted later](../health.md#programs-before-ff3b092f), with its test.
