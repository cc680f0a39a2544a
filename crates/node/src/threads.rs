//! Starts the validator's long-running threads and collects the first fatal error.

use crossbeam_channel::{Receiver, Sender};

/// Starts the global pool on which both executors check signatures and hash.
///
/// Every vote waits for these threads, so they keep the normal priority (`journal/thread-wake-ups.md`).
pub fn start_worker_pool(core_count: usize) -> Result<(), rayon::ThreadPoolBuildError> {
    let builder = rayon::ThreadPoolBuilder::new().num_threads(core_count);
    builder.thread_name(|index| format!("worker-{index}")).build_global()
}

/// Makes a panic in any thread or task abort the process. A release build does so anyway; others would unwind only that
/// thread, and leave a validator running without it.
pub fn install_panic_hook() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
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
