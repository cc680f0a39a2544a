# An audit passed an archive that lacked an ended chain's last blocks

- **Found by** a model tester of the operator's tools.
- **Symptom.** `mesa audit --successor-genesis` exited with 0 on the archive of an attempt with fewer sources.
- **Cause.** The audit stopped at the node's height, and compared the last result only if it reached that block. It did not compare the predecessor's chain id either.
- **Fix.** The target is the successor's last height. A node that ends below it, serves a block above it, or has another chain fails the audit.
- **Cost.** None.
- **Test.** `an_ended_chain_passes_only_if_it_is_served_up_to_exactly_its_last_block`.
