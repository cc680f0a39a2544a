# An archive took one validator's blocks against the others

- **Found by** the author of the [fix for unlinked blocks](archive-takes-unlinked-blocks.md), by reading.
- **Symptom.** An archive at or below the fork of a restart stored the abandoned blocks of a faulty validator, and then halted.
- **Cause.** A validator's page needed no link if the archive was current, or if the page was above the other validators' tip, as it is until the ledger resumes. At the tip, one validator's block also counted although the others denied it.
- **Fix.** A current archive stores only blocks that over 1/3 of the stake has. Any archive refuses a block if over 1/3 of the stake is below it, or denies it at the tip. If fewer do, it follows the validators that answer, so that one lagging entry of a short `validator_addresses` does not stop it.
  A current archive asks only the validators that proved its last anchor, with the block's slot as `minContextSlot`, and asks all of them once per turn or after a failure.
- **Rejected.** Asking all for each page would cancel and repeat the handshakes of the distant ones, and wait for a paused one whenever the others are a moment behind. Checking only for a while after an outage needs a guess of how long a restart takes.
- **Cost.** One more round trip per page, to about 1/3 of the stake, also in the delay of finalized reads. Beside empty validators with over 1/3 of the stake, an archive no longer copies a single survivor's blocks; the restart procedure keeps those.
- **Test.** `an_archive_takes_no_block_from_a_validator_that_the_others_contradict`. With the earlier binary, its first case stored the block.
