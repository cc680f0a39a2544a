//! Support for background threads: cancellation, low priority, and writes that do not delay the log's fdatasync.

use std::fs::File;
use std::ops::Range;
use std::path::Path;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::DiskSpace;
use crate::direct_io::{ALIGNMENT, AppendBuffer};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{self, NamedFile};

/// The most background data that one thread has in flight, and so the most that an fdatasync of the log queues behind.
pub(crate) const WRITE_PIECE_BYTES: usize = 512 << 10;
/// A restart replays the blocks that arrived during a snapshot's write, and their original records stay in memory.
const TARGET_WRITE_DURATION: Duration = Duration::from_secs(60);
/// Above its configured rate, a writer occupies the disk for at most one part in this many.
const MIN_INTERVAL_PER_WRITE: u32 = 3;
/// A large file is freed by this many bytes per `REMOVAL_STEP_INTERVAL`.
pub(crate) const REMOVAL_STEP_BYTES: u64 = 8 << 20;
pub(crate) const REMOVAL_STEP_INTERVAL: Duration = Duration::from_millis(8);
/// That of the signature workers. At a lower priority, no snapshot ends while they use every core.
const BACKGROUND_NICE_INCREMENT: i32 = 10;

/// Tells background threads to stop, and why.
#[derive(Default)]
pub(crate) struct StopSignal {
    /// Read without a lock, because a thread at low priority could hold one while the committer waits.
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

    pub fn sleep_until(&self, deadline: Instant) -> Result<()> {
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
    /// The interval shrinks down to this while the disk is idle for most of it.
    min_piece_interval: Duration,
    next_piece_time: Instant,
    buffer: AppendBuffer,
    /// Whether a write fails before it takes the disk's headroom.
    pub keeps_headroom: bool,
}

impl<'a> PacedWriter<'a> {
    pub fn new(file: &'a NamedFile, bytes_per_second: u64, stop: &'a StopSignal) -> Result<Self> {
        let piece_interval =
            Duration::from_secs_f64(WRITE_PIECE_BYTES as f64 / bytes_per_second.max(1) as f64);
        let mut buffer = AppendBuffer::default();
        buffer.attach_file(file, 0)?;
        Ok(Self {
            file,
            stop,
            piece_interval,
            min_piece_interval: piece_interval,
            next_piece_time: Instant::now(),
            buffer,
            keeps_headroom: false,
        })
    }

    /// Permits a higher rate for a file of `byte_count` that would take over `TARGET_WRITE_DURATION`.
    pub fn raise_rate_for(&mut self, byte_count: u64) {
        let piece_count = byte_count.div_ceil(WRITE_PIECE_BYTES as u64).max(1);
        self.min_piece_interval = TARGET_WRITE_DURATION.div_f64(piece_count as f64).min(self.piece_interval);
    }

    fn compute_interval(&self, write_duration: Duration) -> Duration {
        (write_duration * MIN_INTERVAL_PER_WRITE).clamp(self.min_piece_interval, self.piece_interval)
    }

    pub fn append_bytes(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            if self.buffer.fill_to(WRITE_PIECE_BYTES, &mut bytes) {
                self.write_piece()?;
            }
        }
        Ok(())
    }

    fn write_piece(&mut self) -> Result<()> {
        self.stop.sleep_until(self.next_piece_time)?;
        let start_time = Instant::now();
        if self.keeps_headroom {
            let file_length = self.buffer.get_offset();
            let byte_count = file_length.saturating_sub(self.file.get_length()?);
            DiskSpace::check_headroom(&self.file.path, byte_count, file_length)?;
        }
        self.buffer.write_to(self.file, 0)?;
        self.next_piece_time = start_time + self.compute_interval(start_time.elapsed());
        Ok(())
    }

    /// Writes the remaining bytes. The file still needs an fdatasync.
    pub fn finish(mut self) -> Result<()> {
        self.write_piece()?;
        self.file.set_length(self.buffer.get_offset())
    }
}

/// Removes `path`, and frees its blocks in steps unless something else refers to them. Freeing a snapshot at once
/// delays the log's fdatasync by over 40 ms (`journal/storage-cost.md`).
pub(crate) fn remove_file_gradually(path: &Path) -> Result<()> {
    if !files::is_present(path)? {
        return Ok(());
    }
    let file = NamedFile::open_writable(path);
    files::remove_file(path)?;
    if let Ok(file) = &file
        && let Some(file) = file.file.get_descriptor()
        && let Some(mut length) = get_unreferenced_length(file)
    {
        // After a failure, closing the file frees the rest.
        while length > REMOVAL_STEP_BYTES && file.set_len(length - REMOVAL_STEP_BYTES).is_ok() {
            length -= REMOVAL_STEP_BYTES;
            std::thread::sleep(REMOVAL_STEP_INTERVAL);
        }
    }
    Ok(())
}

/// Frees the first `length` bytes of `path` in the same steps. They then read as zeros.
pub(crate) fn free_prefix_gradually(path: &Path, length: u64) -> Result<()> {
    free_ranges_gradually(path, std::slice::from_ref(&(0..length)))
}

/// Frees the disk blocks of `path` that lie wholly within one of `ranges`.
pub(crate) fn free_ranges_gradually(path: &Path, ranges: &[Range<u64>]) -> Result<()> {
    // Zeroing a part of a block would write it.
    let block_bytes = ALIGNMENT as u64;
    let align_range =
        |range: &Range<u64>| range.start.next_multiple_of(block_bytes)..range.end - range.end % block_bytes;
    let ranges = Vec::from_iter(ranges.iter().map(align_range));
    NamedFile::open_writable(path)?.file.free_ranges(&ranges).add_context("punch a hole in", path)
}

/// Returns the length of `file` if it has no name and no other open descriptor in any process.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither the standard library nor rustix has F_SETLEASE")]
fn get_unreferenced_length(file: &File) -> Option<u64> {
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::MetadataExt;

    /// From `asm-generic/fcntl.h`; the `libc` crate omits it for glibc.
    const F_SETSIG: libc::c_int = 10;

    let length = file.metadata().ok().filter(|metadata| metadata.nlink() == 0)?.len();
    // SAFETY: the commands below take no pointers, and `file` keeps the descriptor open.
    let run_command =
        |command, argument: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), command, argument) == 0 };
    // The kernel grants a write lease only on a file's sole descriptor. An open that races with the lease raises a
    // signal, which must be one that is ignored by default.
    let is_sole_descriptor = length > REMOVAL_STEP_BYTES
        && run_command(F_SETSIG, libc::SIGURG)
        && run_command(libc::F_SETLEASE, libc::F_WRLCK)
        && run_command(libc::F_SETLEASE, libc::F_UNLCK);
    is_sole_descriptor.then_some(length)
}

#[cfg(not(target_os = "linux"))]
fn get_unreferenced_length(_file: &File) -> Option<u64> {
    None
}

/// Makes the calling thread yield to consensus. Only Linux has a nice value per thread. A failure keeps the priority.
pub(crate) fn lower_thread_priority() {
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(BACKGROUND_NICE_INCREMENT);
    }
}

/// Runs `job` on a thread called `name` that yields to consensus. It can wait for a core, so `job` must take no lock
/// that another thread waits for.
pub(crate) fn run_at_low_priority<T: Send>(name: &str, job: impl FnOnce() -> T + Send) -> std::io::Result<T> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name(name.to_owned()).spawn_scoped(scope, || {
            lower_thread_priority();
            job()
        })?;
        thread.join().map_err(|_| std::io::Error::other(format!("the {name} thread panicked")))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_file_on_a_fast_disk_exceeds_the_configured_rate() {
        let (directory, stop) = (tempfile::tempdir().unwrap(), StopSignal::default());
        let file = NamedFile::open_writable(&directory.path().join("file")).unwrap();
        let compute_interval_us = |byte_count, write_us| {
            let mut writer = PacedWriter::new(&file, 128 << 20, &stop).unwrap();
            writer.raise_rate_for(byte_count);
            writer.compute_interval(Duration::from_micros(write_us)).as_micros()
        };
        assert_eq!(compute_interval_us(1 << 30, 200), 3906);
        assert_eq!(
            [200, 1000, 5000].map(|write_us| compute_interval_us(30 << 30, write_us)),
            [976, 3000, 3906]
        );
    }

    #[test]
    fn gradual_removal_keeps_the_content_for_a_reader_or_a_hard_link() {
        let directory = tempfile::tempdir().unwrap();
        let (path, link_path) = (directory.path().join("file"), directory.path().join("link"));
        let length = 3 * REMOVAL_STEP_BYTES;
        File::create(&path).unwrap().set_len(length).unwrap();
        std::fs::hard_link(&path, &link_path).unwrap();
        remove_file_gradually(&path).unwrap();
        let reader = File::open(&link_path).unwrap();
        remove_file_gradually(&link_path).unwrap();
        assert_eq!(reader.metadata().unwrap().len(), length);

        File::create(&path).unwrap().set_len(length).unwrap();
        remove_file_gradually(&path).unwrap();
        remove_file_gradually(&path).unwrap();
        assert!(files::list_names(directory.path()).unwrap().is_empty());
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_low_priority_job_leaves_the_callers_priority_unchanged() {
        let read_nice_value = || rustix::process::nice(0).unwrap();
        let nice_value = read_nice_value();
        assert_eq!(run_at_low_priority("job", read_nice_value).unwrap(), (nice_value + 10).min(19));
        assert_eq!(read_nice_value(), nice_value);
    }
}
