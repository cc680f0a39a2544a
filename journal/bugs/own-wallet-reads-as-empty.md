# A client's own wallet read as empty on a private node

**Found by** model testers of gateways and of the clients.

**Symptom.** A wallet's balance was 0, a search for a paid reference was empty, and a subscription lost 31 to 41 of 4,700 credits, without an error.

**Cause.** The connection lacked a key that the client had, in five ways:

- `authenticate` dropped the expired keys and reset the expiry, so a new key, or the first 256 of a renewal, silently replaced the others.
- A socket counted as private only after its first presentation had ended, so a cancelled one stopped all later ones.
- The 2,049th key was ignored.
- Only a call presented new keys, and a subscription's socket makes none.
- By reading: a read that was sent before the first presentation could be answered between two of its calls.

**Fix.** The node keeps an expired key, and answers `unauthorized` until that key is renewed. Presenting all keys each time would not have covered a renewal in several calls.
A socket is private from the first refusal. A subscription records how many keys were presented before it began, discards a message that arrives after the client got another key, and resumes from its cursor. Presenting the key on the open socket would have left a window of two round trips.
`add_access_key` fails at the limit. `Wallet.open` fails there only if the node hides the wallet, so public nodes and a guardian's key still serve any number of wallets.

**Cost.** A program that renewed only some of a connection's keys must reconnect. A new key restarts the client's subscriptions. Rust's `add_access_key` returns a `Result`.

**Tests.** `crates/rpc/tests/server/tokens.rs`, `python/tests/test_tokens.py` and `typescript/tests/access.test.ts`.
