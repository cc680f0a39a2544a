# A record of version 1 blocked cancellations on a full disk

- **Found by** a model tester of the clients, as a lead from the code.
- **Symptom.** With a transaction record of version 1 in the state directory and no disk space, `order cancel` failed with `cannot migrate`, whichever wallet had sent that transaction.
- **Cause.** Opening the state directory migrated those records, which writes a journal.
- **Fix.** The migration precedes the search for interrupted commands and the lookup of a transaction. Every payment still passes it, and cancellations and revocations do not.
- **Cost.** A payment lists the state directory once more.
- **Test.** `cancellation_needs_no_disk_space_to_migrate_a_version_1_record`.
