//! Handles SIGINT and SIGTERM, so that a cluster is cleaned up before the process ends.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::signal::unix::{SignalKind, signal};

static IS_INTERRUPTED: AtomicBool = AtomicBool::new(false);

/// Runs `handler` on its own thread at the first SIGINT or SIGTERM, instead of ending the process.
pub fn handle_interrupt(handler: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let (mut interrupt, mut terminate) = {
        let _guard = runtime.enter();
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?)
    };
    std::thread::Builder::new().name("interrupt".into()).spawn(move || {
        runtime.block_on(async {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
        });
        handler()
    })?;
    Ok(())
}

/// Makes SIGINT and SIGTERM set [`is_interrupted`] and fail a cluster's waits. The caller then drops the cluster,
/// which waits until its validators have released their ports and locks.
pub fn defer_interrupts() -> io::Result<()> {
    handle_interrupt(|| IS_INTERRUPTED.store(true, Ordering::Relaxed))
}

/// Whether a signal has arrived since [`defer_interrupts`].
pub fn is_interrupted() -> bool {
    IS_INTERRUPTED.load(Ordering::Relaxed)
}
