# The example page forgot a sent payment when the browser was killed

**Found by** two model testers, of the clients and of outside contracts.

**Symptom.** After a kill during "Sending…", the page said "Ready.", and a repetition paid twice.

**Cause.** The page stored the signed payment in `localStorage`, which Chromium writes to disk seconds later.

**Fix.** `onSigned` awaits an IndexedDB transaction with strict durability. The page moves payments that 0.4.0 stored into that database.

**Cost.** One disk sync before each payment, and one after it.

**Test.** "the example page resolves a sent payment after its browser is killed".
