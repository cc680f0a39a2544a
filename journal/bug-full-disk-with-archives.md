# A start on a full disk prunes nothing if an archive is listed (open)

- **Found by** two models that changed pruning, by reading.
- **Symptom.** The validator exits at its first failed write, before it has deleted history that the archive holds. Space must be freed in another way.
- **Cause.** Pruning waits for a read-back from every archive, which runs beside consensus and is not stored.
- **Not fixed.** A read-back before the start would delay every restart, by hours for a large volume.
- **Test.** `known_issue_a_start_on_a_full_disk_prunes_nothing_if_an_archive_is_listed`, on real processes, with a file size limit for the full disk.
