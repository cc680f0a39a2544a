# `wallet link` accepted a wallet that someone else controls

**Found** by a model tester of the known bugs. A stranger made the victim's key the trade key of her own wallet, or gave it to a wallet whose guardian she stayed. Payments to the linked file went to her, or she took them.

**Cause.** `link` and the payee lookup accepted either key, and guardians caused only a warning.

**Fix.** A trade key is linked only with `--trade-key`, and never names a payee, a guardian or a signer. Each guardian must be named with `--guardian`. A proof of possession for new keys would need a new rule and new instructions.

**Cost.** Those two options, for scripts that link such wallets.

**Tests.** `trade_key_is_linked_only_on_request_and_names_no_payee`, `wallet_with_a_guardian_is_linked_only_if_the_user_names_it`.
