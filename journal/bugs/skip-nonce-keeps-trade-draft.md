# The owner's `skip-nonce` silently left a trade key's draft valid

**Found by** a model tester of the wallet commands.

**Symptom.** The command exited with 0, and the draft then applied, against the manual.

**Cause.** A granted trade key has its own nonces, which the owner's `noop` does not consume.

**Fix.** The command and the manual name the two commands that void such a draft. The command cannot do it alone: it does not know the trade key's drafts, and a revocation would stop the program that trades.

**Why that is a limit.** While a trade key is granted, [the rules](../../docs/specification.md#nonces-and-trade-keys) let the owner's key sign no trade nonce. Its only way to consume one is to revoke the key, send a second revocation with the trade nonce, and grant the key again. The same input also means "void my own draft", and those steps would then refuse the trading program's orders and cancellations, for good if the command is killed between them.

**Cost.** One read.

**Test.** `skip_nonce_names_the_commands_that_void_a_draft_of_the_trade_key`, which also runs both remedies.
