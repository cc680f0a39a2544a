# `--genesis` overrode a different `--chain-id`

**Found** by model testers of the commands and of the clients: the payment was sent on a chain that `--chain-id` excluded.

**Cause and fix.** The first option was preferred. A disagreement is now an error, which costs nothing.

**Test.** `conflicting_chain_options_are_refused`.
