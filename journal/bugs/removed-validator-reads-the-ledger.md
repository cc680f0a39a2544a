# A removed validator could read the whole ledger for a day

**Found by** a model tester of gateways.

**Symptom.** A removed key authenticated on a node that had not yet replayed its removal, and then read current balances and raw blocks.

**Cause.** The connection stored whether the key was a participant's when its token was presented.

**Fix.** Each request, notification and feed message looks the keys up in the confirmed state. A read for participants is checked again before its answer, because it may have waited for a later slot.

**Cost.** One lookup per validator and request on a private node.

**Tests.** `removed_validator_loses_its_rights_on_an_open_connection`. The feed uses the same check, and has no test of its own.
