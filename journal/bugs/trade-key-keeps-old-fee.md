# After a fee change, a trade key could not cancel or quote for up to 30 s

**Found by** a model tester of the clients.

**Symptom.** After `propose-change --min-fee N --delay 6s`, a running wallet got about 40 refusals with `unauthorized_key`.

**Cause.** A trade key must sign the exact fee, so an old one is `unauthorized_key`. Rust and Python read the fee again only after `fee_too_low`, or at their poll.

**Fix.** They also read it after `unauthorized_key`. The `noop`s of a resolution take the same path.

**Cost.** One read after each such refusal.

**Test.** `trade_key_learns_a_new_fee_from_its_refusal`, in Rust and in Python.
