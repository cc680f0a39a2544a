//! Starts child processes that do not outlive this process.

use std::fs::File;
use std::io;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, mpsc};

use anyhow::Context;

type SpawnRequest = (Command, mpsc::SyncSender<io::Result<Child>>);

/// Linux sends the parent-death signal when the spawning thread ends, so one permanent thread spawns every child.
static SPAWNER: LazyLock<mpsc::SyncSender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, requests) = mpsc::sync_channel::<SpawnRequest>(0);
    std::thread::spawn(move || {
        for (mut command, reply) in requests {
            reply.send(command.spawn()).expect("the caller waits for the reply");
        }
    });
    sender
});

/// Spawns `command`. On Linux, the child is killed when this process ends, however it ends.
pub fn spawn_child(mut command: Command) -> io::Result<Child> {
    request_parent_death_signal(&mut command);
    let (sender, reply) = mpsc::sync_channel(1);
    SPAWNER.send((command, sender)).expect("the spawner thread never ends");
    reply.recv().expect("the spawner thread never ends")
}

/// Like [`spawn_child`], and appends the child's output to the file at `log_path`.
pub(crate) fn spawn_logged_child(mut command: Command, log_path: &Path) -> anyhow::Result<Child> {
    let log = (File::options().create(true).append(true).open(log_path))
        .with_context(|| format!("cannot open {}", log_path.display()))?;
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    let context = format!("cannot run {}", command.get_program().display());
    spawn_child(command).context(context)
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "the signal must be requested between fork and exec")]
fn request_parent_death_signal(command: &mut Command) {
    use std::os::unix::process::CommandExt;

    use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};

    let parent_id = getpid();
    let request_signal = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have ended before the request took effect.
        if getppid() == Some(parent_id) { Ok(()) } else { Err(io::ErrorKind::NotFound.into()) }
    };
    // SAFETY: the closure makes two system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(request_signal) };
}

#[cfg(not(target_os = "linux"))]
fn request_parent_death_signal(_: &mut Command) {}
