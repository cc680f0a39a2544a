# The owner's `skip-nonce` silently left a trade key's draft valid

**Found by** a model tester of the wallet commands.

**Symptom.** The command exited with 0, and the draft then applied, against the manual.

**Cause.** A granted trade key has its own nonces, which the owner's `noop` does not consume.

**Fix.** A warning was not enough, because a script saw only the exit status. With a granted trade key, the main key's `skip-nonce` now fails before it signs, and names the command for each kind of draft. `--main-key-only` states that the draft is the main key's.

**Why it does not void both.** While a trade key is granted, [the rules](../../docs/specification.md#nonces-and-trade-keys) let the owner's key sign no trade nonce. Its only way to consume one is to revoke the key, send a second revocation with the trade nonce, and grant the key again. The same input also means "void my own draft", and those steps would then refuse the trading program's orders and cancellations, for good if the command is killed between them.

**Cost.** One read.

**Test.** `skip_nonce_fails_if_it_may_leave_a_draft_of_the_trade_key_valid`, which also runs both remedies.
