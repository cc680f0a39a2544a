# An intermediary makes an archive's finalized reads outdated (open)

- **Found by** a model that read the code.
- **Symptom.** Behind proxies that withhold `getRawBlocks` and lower the height of `getSlot`, a real archive answers a finalized read without 20 finalized payments.
- **Cause.** Height reports are not signed, so only TLS authenticates them.
- **No fix yet.** A validator would have to sign the archive's nonce, which is a new method.
- **Test.** `known_issue_an_intermediary_makes_an_archive_serve_an_outdated_finalized_read`.
