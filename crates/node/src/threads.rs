//! Starts the validator's long-running threads and collects the first fatal error.

use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};

/// An executor can panic because of a wrong result in an earlier block. Within this time the other executor finishes that
/// block, and the veto is stored and sent.
const ABORT_DELAY: Duration = Duration::from_secs(2);

/// Starts the global pool on which both executors check signatures and hash.
///
/// Every vote waits for these threads, so they keep the normal priority (`journal/thread-wake-ups.md`).
pub fn start_worker_pool(core_count: usize) -> Result<(), rayon::ThreadPoolBuildError> {
    let builder = rayon::ThreadPoolBuilder::new().num_threads(core_count);
    builder.thread_name(|index| format!("worker-{index}")).build_global()
}

/// Makes a panic in any thread or task abort the process. A release build does so anyway; others would unwind only that
/// thread, and leave a validator running without it.
///
/// The thread first sleeps for `ABORT_DELAY` with its locks held, which the others cannot tell from a pause before the panic.
pub fn install_panic_hook() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        std::thread::sleep(ABORT_DELAY);
        std::process::abort();
    }));
}

/// Reports errors that end the process. The validator is crash-only: its disk is valid at every instant,
/// so it has no shutdown sequence.
#[derive(Clone)]
pub struct Supervisor {
    errors: Sender<anyhow::Error>,
}

impl Supervisor {
    /// Returns a supervisor and the receiver of its first error.
    pub fn new() -> (Self, Receiver<anyhow::Error>) {
        let (errors, receiver) = crossbeam_channel::bounded(1);
        (Self { errors }, receiver)
    }

    /// Ends the process with `error`, unless an earlier error already does.
    pub fn report_fatal_error(&self, error: anyhow::Error) {
        let _ = self.errors.try_send(error);
    }

    /// Runs `body` on a thread called `name`. Its error is fatal.
    pub fn spawn_thread(
        &self,
        name: &'static str,
        body: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
    ) -> std::io::Result<()> {
        let supervisor = self.clone();
        std::thread::Builder::new().name(name.into()).spawn(move || {
            if let Err(error) = body() {
                supervisor.report_fatal_error(error.context(format!("the {name} thread stopped")));
            }
        })?;
        Ok(())
    }
}
