//! Starts the validator's long-running threads and collects the first fatal error.

use crossbeam_channel::{Receiver, Sender};

/// Reports errors that end the process. The validator is crash-only: its disk is valid at every instant,
/// so it has no shutdown sequence.
#[derive(Clone)]
pub(crate) struct Supervisor {
    errors: Sender<anyhow::Error>,
}

impl Supervisor {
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
