//! Support for background threads: cancellation, low priority, and writes that do not delay the log's fdatasync.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::direct_io::AppendBuffer;
use crate::error::{Result, StorageError};
use crate::files::NamedFile;

/// The most background data that one thread has in flight, and so the most that an fdatasync of the log queues behind.
pub(crate) const WRITE_PIECE_BYTES: usize = 512 << 10;

/// Tells background threads to stop, and why.
#[derive(Default)]
pub(crate) struct StopSignal {
    /// Read without a lock, because a thread at idle priority could hold one while the committer waits.
    reason: OnceLock<StorageError>,
    sleep_lock: Mutex<()>,
    condition: Condvar,
}

impl StopSignal {
    /// Raises the signal and returns whether this call was the first.
    pub fn raise_signal(&self, reason: StorageError) -> bool {
        let is_first = self.reason.set(reason).is_ok();
        let _guard = self.sleep_lock.lock();
        self.condition.notify_all();
        is_first
    }

    /// Fails if the signal is raised.
    pub fn check_signal(&self) -> Result<()> {
        self.reason.get().cloned().map_or(Ok(()), Err)
    }

    fn sleep_until(&self, deadline: Instant) -> Result<()> {
        if deadline > Instant::now() {
            self.condition.wait_while_until(
                &mut self.sleep_lock.lock(),
                |()| self.reason.get().is_none(),
                deadline,
            );
        }
        self.check_signal()
    }
}

/// Writes a new file sequentially, one piece at a time and at a limited rate.
pub(crate) struct PacedWriter<'a> {
    file: &'a NamedFile,
    stop: &'a StopSignal,
    piece_interval: Duration,
    next_piece_time: Instant,
    buffer: AppendBuffer,
}

impl<'a> PacedWriter<'a> {
    pub fn new(file: &'a NamedFile, bytes_per_second: u64, stop: &'a StopSignal) -> Result<Self> {
        let piece_interval =
            Duration::from_secs_f64(WRITE_PIECE_BYTES as f64 / bytes_per_second.max(1) as f64);
        let mut buffer = AppendBuffer::default();
        buffer.attach_file(file, 0)?;
        Ok(Self { file, stop, piece_interval, next_piece_time: Instant::now(), buffer })
    }

    pub fn append_bytes(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let (head, tail) =
                bytes.split_at(bytes.len().min(WRITE_PIECE_BYTES - self.buffer.get_buffered_length()));
            self.buffer.push(head);
            bytes = tail;
            if self.buffer.get_buffered_length() == WRITE_PIECE_BYTES {
                self.write_piece()?;
            }
        }
        Ok(())
    }

    fn write_piece(&mut self) -> Result<()> {
        self.stop.sleep_until(self.next_piece_time)?;
        self.next_piece_time = Instant::now() + self.piece_interval;
        self.buffer.write_to(self.file, 0).map(drop)
    }

    /// Writes the remaining bytes. The file still needs an fdatasync.
    pub fn finish(mut self) -> Result<()> {
        self.write_piece()?;
        self.file.set_length(self.buffer.get_offset())
    }
}

/// Sends a range of dirty pages to the device and waits for them, so that the kernel never writes a large backlog.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "the standard library has no sync_file_range")]
pub(crate) fn write_back(file: &NamedFile, offset: u64, length: usize) -> Result<()> {
    use std::os::fd::AsRawFd;

    use crate::error::IoContext;

    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call takes no pointers, and `file` keeps the descriptor open.
    if unsafe { libc::sync_file_range(file.file.as_raw_fd(), offset as i64, length as i64, flags) } == 0 {
        return Ok(());
    }
    match std::io::Error::last_os_error() {
        error if error.kind() == std::io::ErrorKind::Unsupported => file.sync_data(),
        error => Err(error).add_context("write back", &file.path),
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn write_back(file: &NamedFile, _offset: u64, _length: usize) -> Result<()> {
    file.sync_data()
}

/// Evicts the pages of an append-only file behind its writer, so that the kernel reuses them. On a virtual machine,
/// a page that was never used costs several times as much to write to (`journal/block-log.md`).
#[derive(Default)]
pub(crate) struct CacheEvictor {
    evicted_length: u64,
}

impl CacheEvictor {
    /// A multiple of the largest folio, because the kernel skips a folio that a range covers only in part.
    const STEP_BYTES: u64 = 2 << 20;

    /// Evicts the whole steps before `offset`. Dirty pages stay.
    pub fn evict_before(&mut self, file: &NamedFile, offset: u64) {
        if offset < self.evicted_length + Self::STEP_BYTES {
            return;
        }
        let end = offset / Self::STEP_BYTES * Self::STEP_BYTES;
        let start = std::mem::replace(&mut self.evicted_length, end);
        // A failure only keeps the pages.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(
            &file.file,
            start,
            std::num::NonZeroU64::new(end - start),
            rustix::fs::Advice::DontNeed,
        );
    }
}

/// Runs `job` on a thread called `name` that gets a core only when no other thread needs it. Such a thread can wait
/// for seconds on a busy machine, so `job` must take no lock that another thread waits for.
pub(crate) fn run_at_idle_priority<T: Send>(
    name: &str,
    job: impl FnOnce() -> T + Send,
) -> std::io::Result<T> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name(name.to_owned()).spawn_scoped(scope, || {
            enter_idle_class();
            job()
        })?;
        thread.join().map_err(|_| std::io::Error::other(format!("the {name} thread panicked")))
    })
}

/// Unlike a nice value, `SCHED_IDLE` lets any waking thread take the core at once.
#[allow(unsafe_code, reason = "neither the standard library nor rustix has sched_setscheduler")]
fn enter_idle_class() {
    #[cfg(target_os = "linux")]
    // SAFETY: all zeros are a valid `sched_param`, which the call only reads. A failure keeps the priority.
    unsafe {
        libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed());
        // The idle class would otherwise imply the idle I/O class, which a busy log can starve.
        libc::syscall(libc::SYS_ioprio_set, IOPRIO_WHO_PROCESS, 0, LOWEST_BEST_EFFORT_IOPRIO);
    }
}

#[cfg(target_os = "linux")]
const IOPRIO_WHO_PROCESS: libc::c_int = 1;
#[cfg(target_os = "linux")]
const LOWEST_BEST_EFFORT_IOPRIO: libc::c_int = 2 << 13 | 7;
