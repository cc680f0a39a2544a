# `mesa audit` accused a correct gateway of a wrong answer

**Found by** one of 21 runs of `.ci/check-history` on an overloaded host.

**Symptom.** "The notification has height 2418, expected above 2418", for a subscription to `accounts`.

**Cause.** A resumed subscription sends a heartbeat at its unchanged height once its search takes over a second. Nodes omit it for their own checks, but an audit is an ordinary client, and still required each notification to advance.

**Fix.** The check of a replay skips up to 30 such heartbeats, after comparing their `previousHeight` and block id. The audit of release 0.4.0 can still fail this way on a later node.

**Test.** None has a search of over a second on demand.
