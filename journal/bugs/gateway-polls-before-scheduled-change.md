# A gateway that restarted before a scheduled change took no pushed block

**Found by** a model tester of gateways.

**Symptom.** Confirmations took four times as long until the new set started, which is an hour by default.

**Cause.** The follower waited for the start slot of the latest proven set, which was only scheduled.

**Fix.** The validators that prove the sets also report their slots, and the highest selects the set to reach. The gateway's own slot cannot do that: retired keys could keep it on a fork below the start of their successors.

The first version of this fix let those unsigned slots select a set below `trusted_set`. A model tester of gateways found that by reading. The trusted set now counts as started again, which has no test of its own.

**Cost.** One more read per query of the sets.

**Tests.** `a_gateway_that_restarts_before_a_scheduled_change_takes_pushed_blocks`.
