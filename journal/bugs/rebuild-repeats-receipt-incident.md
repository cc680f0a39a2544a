# The restart that repaired wrong receipts reported a new incident

**Found by** a model tester of old bugs.

**Symptom.** A corrected build replaced the receipts, but was `inconsistent` again until a second restart.

**Cause.** The replay and the scrub reported the wrong receipts that the rebuild was replacing.

**Fix.** A rebuild reports none among the stored heights above its snapshot. If it stores wrong ones again, the next snapshot is rejected, which is an incident.

**Cost.** None.

**Test.** `the_rebuild_after_an_incident_does_not_report_the_receipts_that_it_replaces`.
