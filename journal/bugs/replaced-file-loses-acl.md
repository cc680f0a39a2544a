# Replacing a file dropped its ACL and gave its group access

**Found by** a model tester of outside contracts.

**Symptom.** After `statement --out` on a file with one named reader, the file's group could read it.

**Cause.** Only the mode was copied, whose group bits are the ACL's mask.

**Fix.** `PendingFile` copies the ACL before the mode, and removes one that only the directory's default gave it. It also keeps the group where it may not keep the owner.

**Cost.** Three system calls per replacement.

**Test.** `replaced_file_keeps_its_acl_and_inherits_none`.
