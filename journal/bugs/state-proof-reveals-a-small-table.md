# `getStateProof` reveals a small market's deposits by trial

**Found by** a model tester of gateways. It is open.

**Symptom.** A key without a wallet found the owner and the amount of a market's only deposit in seconds.

**Cause.** The catalog in the answer has the root of each market's seats and orders, and their leaves have no salt.

**Options.** None was built.

- Omitting the catalog does not help. `state` holds the root of all markets, whose other inputs are public or can be guessed too.
- Omitting `state` ends the method. Every released wallet command needs it on a private node, to confirm keys, fees and decimals by one hash.
- Salted leaves change the state hash, so they need a rules version, in both executors. `journal/access-control.md` describes the same for accounts.

`docs/access.md` lists the leak.
