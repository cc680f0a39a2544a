# A busy process starved payments

**Found** as a documented limit, and reproduced by a model tester: beside busy loops, a batch waited up to 30 s while every validator was `ready`.

**Cause.** A ledger of 100,000 wallets without `core_count` was taken for a dedicated host, and signature checks ran in `SCHED_IDLE`.

**Fix.** That class is the option `uses_idle_scheduling`, and off by default.

**Cost.** A dedicated host needs the option to keep the gain in [top-rate.md](../top-rate.md).

**Test.** `signature_checks_run_in_the_idle_class_only_if_configured` in `crates/cli/tests/monitoring.rs`.
