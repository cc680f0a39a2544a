# An older source removed the refusal of a truncated log

- **Found by** a model tester that followed open leads.
- **Symptom.** The newest log had lost its last sectors, and was refused alone. With the disk of a validator that had stopped earlier, both steps succeeded, and the successor lacked a confirmed payment.
- **Cause.** One complete source cancelled the doubts of all others, wherever it ended. Step 3 skipped the doubts, and also an ACK whose block the disk had lost.
- **Fix.** A complete source answers for a truncated log only if it has a later block of the chain, and for a recovering or absent log only if it reaches as far. For a truncated log, step 2 also needs complete logs of over 1/3 of the stake, or confirmed blocks beyond the most that the bytes up to the watermark can hold. Step 3 applies the first rule to its own disk, with the predecessor's archive as the complete source.
- **Rejected.** Letting complete logs of over 1/3 of the stake cancel every doubt: step 3 cannot see them, so it would refuse a disk that was a source. The first fix had no bound on the lost blocks, so a source that ended within them still removed the refusal.
- **Cost.** A recovering validator that is ahead of every intact source, or a truncated log beside few sources that stopped with it, needs `--accept-height`. Two tests expected the old acceptance, and now expect the refusal.
- **Tests.** `an_older_source_does_not_answer_for_a_truncated_log`, `step_3_notices_an_ack_whose_block_its_disk_has_lost`, `random_old_damaged_and_forked_sources_lose_no_block_silently_and_pass_step_3`.
