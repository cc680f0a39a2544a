//! Stops and continues a validator at random, as a hypervisor does on a busy host.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;

use anyhow::Context;
use mesa_emulation::PauseModel;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

/// Dropping it leaves the process running.
pub(super) struct Starvation {
    stop_sender: mpsc::SyncSender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Starvation {
    /// Starves the child process `process_id` until it exits.
    pub fn start(process_id: u32) -> anyhow::Result<Self> {
        // Unlike the id, the descriptor names no other process after another fault has killed this one.
        let process = pidfd_open(
            Pid::from_raw(process_id as i32).context("the process id is 0")?,
            PidfdFlags::empty(),
        )?;
        let (stop_sender, stop_receiver) = mpsc::sync_channel(1);
        let thread = std::thread::Builder::new().name("starvation".into()).spawn(move || {
            let sleep_unless_stopped =
                |duration| stop_receiver.recv_timeout(duration) == Err(RecvTimeoutError::Timeout);
            let send_signal = |signal| pidfd_send_signal(&process, signal).is_ok();
            loop {
                let (interval, pause) = PauseModel::STARVED.draw_cycle(&mut rand::rng());
                let continues = sleep_unless_stopped(interval)
                    && send_signal(Signal::STOP)
                    && sleep_unless_stopped(pause);
                if !send_signal(Signal::CONT) || !continues {
                    return;
                }
            }
        })?;
        Ok(Self { stop_sender, thread: Some(thread) })
    }
}

impl Drop for Starvation {
    fn drop(&mut self) {
        // The thread has ended already if the process has.
        let _ = self.stop_sender.send(());
        self.thread.take().map(JoinHandle::join);
    }
}
