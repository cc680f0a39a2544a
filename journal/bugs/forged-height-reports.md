# An intermediary made an archive's finalized reads outdated

- **Found by** a model that read the code.
- **Symptom.** Behind proxies that withheld `getRawBlocks` and lowered the height of `getSlot`, a real archive answered a finalized read without 20 finalized payments.
- **Cause.** Height reports were not signed, so only TLS authenticated them.
- **Fix.** `getSignedHeight` signs the archive's nonce, the commitment, the height and the block id in a domain of its own. It is not a read method, because an intermediary could add `minContextSlot` to one, which skips the quorum round.
  An intermediary can also pose as a validator of 0.3.0, which lacks the method. So an unsigned report counts only through TLS or a loopback address, and only before rules version 4.
- **Cost.** One new method, and one signature per report on a read thread. A report takes one request instead of two. An archive that reaches validators of 0.3.0 on other hosts without TLS is `catching_up` until over 1/3 of the stake has upgraded.
- **Test.** `an_intermediary_cannot_make_an_archive_serve_an_outdated_finalized_read` lowers, denies and replays reports. Its first step was an expected failure before.
