# A failed write to stderr aborted the validator

**Found** by model testers of the environment and of library contracts. With the log's reader gone, three validators aborted together at their next log line.

**Cause.** `tracing_subscriber` reports a failed write with `eprintln!`, which panics on the same stream.

**Fix.** `log_internal_errors(false)`, for validators and archives. `mesa cluster` likewise ignores a failed report of an exit. Wallet commands still end on a failed write to stderr, and their journal makes a repeat safe.

**Cost.** None.

**Test.** `a_validator_runs_while_its_log_cannot_be_written` in `crates/cli/tests/monitoring.rs`.
