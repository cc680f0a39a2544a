# `getHold` showed a stranger when a hold expired

**Found by** a model tester of gateways.

**Symptom.** A wallet with any event in a block receipt got that receipt as the `ending` of another wallet's hold.

**Cause.** The rule asked only whether the reader is a party of the record.

**Fix.** The reader must see the payer or the recipient of that hold.

**Cost.** None.

**Tests.** `block_receipt_keeps_only_the_events_of_its_reader`.
