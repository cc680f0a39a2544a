//! Excludes the download of large messages from timeouts, so that a slow link only slows a call down
//! (`journal/clients-on-real-networks.md`).

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, timeout};

use crate::socket::NodeStream;

/// A download below 16 kB/s counts towards the timeout.
const MAX_TIME_PER_BYTE: Duration = Duration::from_nanos(62_500);
/// It bounds the wait for a node that sends other messages without end.
const MAX_TIMEOUT_FACTOR: u32 = 32;

/// A pause of the caller, in which it may not even have sent its request, counts as at most a timeout divided by this.
const TIMEOUT_STEP_COUNT: u32 = 8;

struct Transfers {
    /// When bytes last arrived.
    read_time: Instant,
    /// Whether a wait has timed out since then.
    has_timed_out: bool,
    has_partial_message: bool,
    /// The total time between the first and the last bytes of messages.
    duration: Duration,
}

/// What one socket has received. Clones share it.
#[derive(Clone)]
pub(crate) struct TransferMeter(Arc<Mutex<Transfers>>);

impl TransferMeter {
    pub(crate) fn new() -> Self {
        let transfers = Transfers {
            read_time: Instant::now(),
            has_timed_out: false,
            has_partial_message: false,
            duration: Duration::ZERO,
        };
        Self(Arc::new(transfers.into()))
    }

    pub(crate) fn get_read_time(&self) -> Instant {
        self.0.lock().read_time
    }

    /// Returns when bytes last arrived, if a wait has timed out since.
    pub(crate) fn find_read_time_before_timeout(&self) -> Option<Instant> {
        let transfers = self.0.lock();
        transfers.has_timed_out.then_some(transfers.read_time)
    }

    fn record_bytes(&self, byte_count: usize) {
        let (mut transfers, now) = (self.0.lock(), Instant::now());
        transfers.has_timed_out = false;
        let interval = now - std::mem::replace(&mut transfers.read_time, now);
        if std::mem::replace(&mut transfers.has_partial_message, true) {
            transfers.duration += interval.min(MAX_TIME_PER_BYTE * byte_count as u32);
        }
    }

    pub(crate) fn record_message_end(&self) {
        self.0.lock().has_partial_message = false;
    }

    /// Returns `None` if `future` takes longer than `limit`, without the time in which a message is arriving or the
    /// caller is not polled.
    pub(crate) async fn limit_wait<F: Future>(&self, limit: Duration, future: F) -> Option<F::Output> {
        let (start_duration, max_step) =
            (self.0.lock().duration, (limit / TIMEOUT_STEP_COUNT).max(Duration::from_millis(1)));
        let (mut future, mut waited, mut remaining) = (pin!(future), Duration::ZERO, limit);
        loop {
            let step = remaining.min(max_step);
            if let Ok(output) = timeout(step, &mut future).await {
                return Some(output);
            }
            waited += step;
            let mut transfers = self.0.lock();
            let extended = limit.saturating_add(transfers.duration - start_duration);
            remaining = extended.min(limit.saturating_mul(MAX_TIMEOUT_FACTOR)).saturating_sub(waited);
            if remaining.is_zero() {
                transfers.has_timed_out = true;
                return None;
            }
        }
    }
}

/// Reports each read to its meter.
pub(crate) struct MeteredStream(pub NodeStream, pub TransferMeter);

impl AsyncRead for MeteredStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start_length = buffer.filled().len();
        let result = Pin::new(&mut self.0).poll_read(context, buffer);
        if buffer.filled().len() > start_length {
            self.1.record_bytes(buffer.filled().len() - start_length);
        }
        result
    }
}

impl AsyncWrite for MeteredStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn pause_of_the_caller_leaves_time_for_the_response() {
        let (meter, limit) = (TransferMeter::new(), Duration::from_millis(400));
        let exchange = async {
            tokio::task::yield_now().await;
            std::thread::sleep(2 * limit);
            tokio::time::sleep(limit / 8).await;
        };
        assert_eq!(meter.limit_wait(limit, exchange).await, Some(()));
        assert_eq!(meter.limit_wait(limit, std::future::pending::<()>()).await, None);
    }
}
