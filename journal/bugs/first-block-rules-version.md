# A chain's first block could have any rules version

- **Found by** a model tester of the operator's tools: a network that had stayed at version 2 ran version 3 after a restore, 4 times in 4. A reading found the reverse: a faulty first leader could choose version 1 for a state of version 3.
- **Cause.** The genesis recorded no version. A first block had its leader's highest one, and validators acked that or any lower one.
- **Fix.** A successor's `name` ends with the version of the archive's last block, because released clients refuse a new genesis field. A validator acks a first block only with that version, or with its build's highest if the name has none.
  Only the ACK rule changed, so stored chains stay valid.
- **Rejected.** Acking every version from 3, so that a new network can mix builds: a faulty first leader would still choose between 3 and 4.
- **Cost.** A new network starts only if over 2/3 of its stake runs builds with the same highest version. Release 0.3.0 ignores the name, so a restore needs this release on the archive and on the validators.
- **Tests.** `a_restore_keeps_the_rules_version` and `a_first_block_is_acked_only_with_the_version_of_the_genesis_or_else_of_the_build`. Both were expected failures before the fix.
- **The same mistake.** `approve-rules` compared peers with this build's highest version, so approving 3 would have reported every 0.3.0 peer as outdated. It now compares with the approved one.
