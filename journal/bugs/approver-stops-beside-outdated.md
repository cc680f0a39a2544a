# An approver that stops beside outdated validators stops the ledger (open)

**Found by** reading [rules-approval.md](../rules-approval.md), and reproduced in the simulator. Of four validators, one is outdated and three approve with `--allow-outdated`. The version activates, the outdated one halts, and one approver stops. Nothing is confirmed until the outdated validator upgrades or the approver returns.

**Why no rule fixes it.** Until it stops, a faulty approver sends exactly what a correct one sends. An activation that leaves outdated stake D behind survives faulty stake F only if D + F is under 1/3, so tolerating every F under 1/3 needs D = 0.
That is the command's default. Enforcing it in consensus would let any one validator block every upgrade by claiming to be outdated, which is the case that `--allow-outdated` exists for.

**Test.** `known_issue_an_approver_that_stops_beside_an_outdated_validator_stops_the_ledger`.

**Failed attempt.** We let a leader raise the version only once every member had approved it. The test's ledger then never activated the version, and three tests of the activation beside an outdated or stopped validator failed.
Returning to the old version after the stop cannot work either: the outdated validator would have to execute the confirmed blocks of the new one.
