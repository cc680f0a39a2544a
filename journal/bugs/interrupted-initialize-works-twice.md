# An interrupted `--initialize` of a successor worked twice

- **Found by** a model tester that followed open leads.
- **Symptom.** The command was killed after it had created the log, and before it had updated `key.json.retirements`. The validator ran normally, and a later `--initialize` on an emptied directory let the key sign twice. A validator that joined without that command had the same gap.
- **Cause.** Only `--initialize` recorded the chain.
- **Fix.** The log writer records it before the first signer state that is not recovering becomes durable, which precedes every signature. Only a key of the successor's genesis can initialize, so no other is recorded.
- **Rejected.** Recording at every start, or before `--initialize` creates the log, is simpler. But operators who forgot the command, or whose command was killed, could then never start that successor, although their keys had signed nothing.
- **Cost.** One write of the record, so the key's directory must be writable on such a start.
- **Tests.** `a_key_that_has_signed_for_a_successor_never_initializes_it`, and `a_start_that_signs_nothing_does_not_prevent_the_initialization` for the rejected design.
