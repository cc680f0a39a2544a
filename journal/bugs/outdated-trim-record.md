# An upgrade deleted blocks that 0.3.0 had repaired

- **Found by** a model tester of the trim's fixes.
- **Symptom.** A validator trimmed a volume, went back to 0.3.0 without a retention, and repaired it. The next upgrade deleted those blocks again, and with them the last copy of a finalized payment.
- **Cause.** 0.3.0 leaves the file `trimmed` in place, and a start applied it without reading the volume.
- **Fix.** A start removes the record if the volume's first row is intact and points beyond the freed data, which only a repair causes. Unrepaired heights then count as damaged. Reading every trimmed row would cost each start gigabytes.
- **It was incomplete.** An interrupted backfill leaves only the highest trimmed blocks stored again. A start now also reads downward from the last freed row, and lowers the record below them.
  I had claimed that 0.3.0 leaves this state under a longer but finite retention. A model tester showed that it stays `repairing`, because its repair needs the preceding row.
- **It also discarded valid records**, as another model tester found: a first block that was repaired before the trim looks the same while its row exists. A trim now frees the rows before the data, and one that frees no row keeps its record.
  A start still withdraws the record of such a volume if the process died before it freed a row, or if the file system has no holes. The trim has then freed none of the volume's data, unless the disk was full, and is repeated.
- **Tests.** `an_outdated_trim_record_deletes_no_repaired_block`. `an_outdated_trim_record_deletes_no_block_of_a_partial_backfill` and `a_repair_before_a_trim_does_not_invalidate_its_record` fail with the first version of the check.
