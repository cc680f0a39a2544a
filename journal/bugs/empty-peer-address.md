# An empty peer address stopped every start

**Found** by a model tester of validator changes. `--address 4=` was accepted, and from then on every validator exited at its start.

**Cause.** The transport treated any malformed address as a configuration error, but the ledger accepts any bytes. `check_change` also allowed an empty address for members that have no entry in `peers.json`.

**Fix.** A malformed address on the ledger is skipped, and the key's previous address is dialed. `check_change` allows an empty address only for a genesis validator that already has none. A malformed entry of `peers.json` still fails the start, because the operator can correct it. The ledger's rule is released, and stays.

**Cost.** None.

**Test.** `a_malformed_address_is_refused_by_the_commands_and_stops_no_start` in `crates/cli/tests/recovery/replacement/liveness.rs`.
