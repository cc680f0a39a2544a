# A lagging gateway accused a correct validator

**Found by** a model tester of the core.

**Symptom.** After a pause of 800 blocks, a gateway logged a false report and avoided that validator for 300 s.

**Cause.** A reported height was capped at 512 above the gateway's own, and the cap then counted as the validator's claim.

**Fix.** The cap applies only after a read barrier that began after the report. Without any cap, a liar could postpone its check forever.

**Cost.** A false height is noticed one round trip later.

**Tests.** `a_gateway_that_lags_does_not_accuse_a_validator_of_a_true_report`, `a_distant_report_is_false_only_at_the_limit_of_a_later_time`.
