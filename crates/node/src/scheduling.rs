//! Tells Linux which threads compute for milliseconds, and which pass on messages (`journal/thread-wake-ups.md`).
//!
//! Unless the operator asks for `SCHED_IDLE`, every thread keeps its share of the CPU, so other processes starve none.

use std::io;
use std::time::Duration;

/// Prefixes of the threads that do not preempt another one when they wake up.
const BATCH_THREADS: [&str; 6] =
    ["worker", "executor", "auditor", "guard-verify", "storage-history", "storage-state"];
/// Prefixes of the other threads on the path of a vote or of a gateway's outcome. From Linux 6.12, their short slice
/// lets them preempt at once.
const URGENT_THREADS: [&str; 10] = [
    "consensus",
    "net-io",
    "log-writer",
    "mempool",
    "committer",
    "rpc",
    "guard",
    "upstream",
    "follower",
    "publisher",
];
/// The shortest slice that Linux accepts.
const URGENT_SLICE: Duration = Duration::from_micros(100);
/// A thread has its name only once it has run.
const NAMING_DELAY: Duration = Duration::from_millis(500);

/// Sets the policy of each thread that has been spawned. A failure only costs latency, and is logged.
pub fn apply_scheduling_policies(uses_idle_scheduling: bool) {
    std::thread::sleep(NAMING_DELAY);
    if let Err(error) = classify_threads(uses_idle_scheduling) {
        tracing::warn!(%error, "cannot set the scheduling policies of the threads");
    }
}

fn classify_threads(uses_idle_scheduling: bool) -> io::Result<()> {
    for task in std::fs::read_dir("/proc/self/task")?.flatten() {
        // A thread without a name file has ended.
        let Ok(name) = std::fs::read_to_string(task.path().join("comm")) else { continue };
        let has_prefix = |prefixes: &[&str]| prefixes.iter().any(|prefix| name.starts_with(prefix));
        let thread_id = task.file_name().to_string_lossy().parse().map_err(io::Error::other)?;
        let (policy, slice) = if uses_idle_scheduling && has_prefix(&["worker"]) {
            (libc::SCHED_IDLE, Duration::ZERO)
        } else if has_prefix(&BATCH_THREADS) {
            (libc::SCHED_BATCH, Duration::ZERO)
        } else if has_prefix(&URGENT_THREADS) {
            (libc::SCHED_OTHER, URGENT_SLICE)
        } else {
            continue;
        };
        match set_policy(thread_id, policy, slice) {
            Err(error) if error.raw_os_error() == Some(libc::ESRCH) => {}
            result => result?,
        }
    }
    Ok(())
}

/// Keeps the thread's nice value. A `slice` of zero selects the default.
#[allow(unsafe_code, reason = "neither the standard library nor rustix has sched_setattr")]
fn set_policy(thread_id: i32, policy: i32, slice: Duration) -> io::Result<()> {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(rustix::process::Pid::from_raw(thread_id))?,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads `attributes`, whose `size` is its length.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, thread_id, &raw const attributes, 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
