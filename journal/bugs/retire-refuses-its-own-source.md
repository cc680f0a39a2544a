# `recover retire` reported a loss on a disk that was a source

- **Found by** a model tester with the history checker, in 2 of about 40 random disasters.
- **Symptom.** A leader was cut off with a payment, and the others certified a later block. Step 3 on that leader demanded `--discard-height`, and advised adding its disk, which was a source already.
- **Cause.** Step 3 selects the tip again from the predecessor's archive and its own disk. An archive's log has only confirmations, so the certificate or switch proof that had decided step 2 was missing.
- **Fix.** Step 2 writes the certificates, timeout certificates and signatures from the last confirmed block on to `predecessor/data/tip-evidence`. Every scan verifies them like a log's.
- **Rejected.** A list of the sources that step 2 has read would be simpler, but step 3 would then trust its writer.
- **Cost.** A new versioned file, which an archive ignores. Without it, step 3 behaves as before.
- **Test.** `step_3_accepts_the_disk_of_a_leader_whose_fork_step_2_has_overruled`.
