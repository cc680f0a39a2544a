# An upgrade deleted blocks that 0.3.0 had repaired

- **Found by** a model tester of the trim's fixes.
- **Symptom.** A validator trimmed a volume, went back to 0.3.0 without a retention, and repaired it. The next upgrade deleted those blocks again, and with them the last copy of a finalized payment.
- **Cause.** 0.3.0 leaves the file `trimmed` in place, and a start applied it without reading the volume.
- **Fix.** A start removes the record if the volume's first row is intact and points beyond the freed data, which only a repair causes. Unrepaired heights then count as damaged. Reading every trimmed row would cost each start gigabytes.
- **What remains.** A repair that has not reached the first block goes unnoticed. That validator was `repairing`, so it has released no other holder.
- **Test.** `an_outdated_trim_record_deletes_no_repaired_block`.
