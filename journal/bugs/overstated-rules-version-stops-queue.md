# One overstated rules version stopped a queue's worker

- **Found by** a model tester of the clients.
- **Symptom.** On a chain with version 4, one validator answered one `getStatus` with 5. The worker then signed batches for the life of its process, and each was refused as `malformed`.
- **Cause.** A version of 5 or more was never read again, and nothing proves it.
- **Fix.** After a `malformed` refusal, both workers assume version 4 until their next reading, 10 s later. A node that keeps lying then costs one cancelled round per reading.
- **Rejected.** Reading the version every 10 s believes the same node again, and makes the intake depend on a node.
- **Cost.** For those 10 s, the worker refuses new instructions that need version 5.
- **Test.** `test_overstated_rules_version_does_not_stop_a_worker`, for both languages.

**Later.** The version is now [proven](understated-rules-version.md), which replaced this fix.
