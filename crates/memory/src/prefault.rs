//! Touches the huge page after a table's end on a background thread.
//!
//! In a virtual machine, the first write to a huge page takes about 10 ms while the host maps it. Without this
//! module, the block that appends the page's first record would wait for that (`journal/table-growth.md`).

use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, LazyLock, Mutex, Once, PoisonError};

/// A further request is dropped, which only costs speed.
const MAX_QUEUED_REQUESTS: usize = 256;

struct Request {
    is_mapped: Arc<Mutex<bool>>,
    address: usize,
    byte_count: usize,
}

static REQUESTS: LazyLock<SyncSender<Request>> = LazyLock::new(|| {
    let (sender, receiver) = sync_channel(MAX_QUEUED_REQUESTS);
    let serve_requests = move || receiver.into_iter().for_each(populate_pages);
    std::thread::Builder::new().name("prefault".into()).spawn(serve_requests).expect("a thread can start");
    sender
});

fn populate_pages(Request { is_mapped, address, byte_count }: Request) {
    let is_mapped = is_mapped.lock().unwrap_or_else(PoisonError::into_inner);
    if *is_mapped {
        // SAFETY: the lock keeps the range mapped, and MADV_POPULATE_WRITE changes no byte. A failure only costs speed.
        let result = unsafe {
            libc::madvise(std::ptr::without_provenance_mut(address), byte_count, libc::MADV_POPULATE_WRITE)
        };
        if result != 0 {
            warn_about_failed_advice("MADV_POPULATE_WRITE");
        }
    }
}

/// Logs the first failure of `madvise` in this process.
pub(crate) fn warn_about_failed_advice(advice: &str) {
    static WARNING: Once = Once::new();
    let error = std::io::Error::last_os_error();
    WARNING.call_once(|| {
        tracing::warn!(advice, %error, "madvise failed, so execution is slower; expected Linux 5.14 or later with transparent huge pages");
    });
}

/// The requests for one mapping. Dropping it cancels them, which must precede moving or removing the mapping.
pub(crate) struct Prefaulter {
    is_mapped: Arc<Mutex<bool>>,
}

impl Prefaulter {
    pub(crate) fn new() -> Self {
        Self { is_mapped: Arc::new(Mutex::new(true)) }
    }

    pub(crate) fn request_pages(&self, address: usize, byte_count: usize) {
        REQUESTS.try_send(Request { is_mapped: self.is_mapped.clone(), address, byte_count }).ok();
    }
}

impl Drop for Prefaulter {
    fn drop(&mut self) {
        *self.is_mapped.lock().unwrap_or_else(PoisonError::into_inner) = false;
    }
}
