//! The open-loop load generator and the history checker (`docs/benchmarking.md`).
//!
//! [`run_benchmark`] signs a workload, sends it on schedule, builds a [`Report`] and has the checker compare
//! everything that the clients saw with the auditor's serial replay of the chain.

mod checker;
mod counters;
mod endpoints;
#[cfg(feature = "fault-injection")]
pub mod faults;
mod heavy;
mod histogram;
mod history;
mod load;
mod measurements;
mod nonces;
mod operation;
mod payment_logs;
mod recorder;
mod report;
mod routing;
mod run;
mod schedule;
mod sites;
mod subscribers;
mod trace;
mod workload;

pub use checker::{
    CheckReport, ReplayOptions, Violation, ViolationKind, check_history_files, compare_history_files,
};
pub use heavy::{HeavyClient, HeavyClientReport};
pub use load::LoadSettings;
pub use mesa_emulation::SiteMap;
pub use operation::{Operation, Operations};
pub use payment_logs::{PaymentCounts, count_payment_ids};
pub use report::{Report, merge_reports};
pub use routing::Shard;
pub use run::{Benchmark, CheckMode, Target, run_benchmark};
pub use subscribers::{NotificationReport, SubscriptionSettings};
pub use trace::{read_trace, write_json_lines};
pub use workload::{LoadShape, RateStep, Workload, WorkloadName};
