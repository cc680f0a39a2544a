# A Python subscription reconnected after every 4 MiB

**Found by** a model tester of the clients.

**Symptom.** A prompt reader reconnected 6 times in 200 updates.

**Cause.** The count of unread bytes only grew.

**Fix.** Reading a message subtracts its length.

**Cost.** None.

**Test.** `test_a_read_update_frees_its_part_of_the_buffer`.
