# A start on a full disk pruned nothing if an archive was listed

- **Found by** two models that changed pruning, by reading.
- **Symptom.** The validator exited at its first failed write, before it had deleted history that the archive holds.
- **Cause.** Pruning waits for a read-back from every archive, which ran beside consensus and is not stored.
- **Fix.** A start tries to allocate one snapshot and one log segment. If that is refused, it reads expired blocks back and prunes them before consensus starts, until the allocation succeeds, nothing more has expired or an archive fails.
- **Rejected.** A read-back before every start, which can take hours. Storing the verified heights, which says nothing about an archive that has lost its disk since.
- **Cost.** A start on a nearly full disk waits for that read-back, or for up to 10 s for a silent archive.
- **Test.** `a_start_on_a_full_disk_prunes_the_blocks_that_an_archive_serves`, on real processes, with a file size limit for the full disk. Its earlier form waited for the validator's exit before it started the archive; it now checks both orders. Without the fix, the second start exits with every volume.
