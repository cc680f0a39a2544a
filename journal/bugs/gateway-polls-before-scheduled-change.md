# A gateway that restarted before a scheduled change took no pushed block

**Found by** a model tester of gateways.

**Symptom.** Confirmations took four times as long until the new set started, which is an hour by default.

**Cause.** The follower waited for the start slot of the latest proven set, which was only scheduled.

**Fix.** The validators that prove the sets also report their slots, and the highest selects the set to reach. The gateway's own slot cannot do that: retired keys could keep it on a fork below the start of their successors.

**Cost.** One more read per query of the sets.

**Tests.** `a_gateway_that_restarts_before_a_scheduled_change_takes_pushed_blocks`.
