//! Spaces the connection attempts to one node, which all calls and subscriptions of a client share.

use std::time::{Duration, SystemTime};

use mesa_api::{ErrorCode, RpcError};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_tungstenite::tungstenite::Error;
use tokio_tungstenite::tungstenite::http::StatusCode;
use tokio_tungstenite::tungstenite::http::header::RETRY_AFTER;

use crate::ClientError;

const MIN_DELAY: Duration = Duration::from_millis(50);
const MAX_DELAY: Duration = Duration::from_secs(1);
/// The delay is at most the duration of the outage so far divided by this.
const OUTAGE_DIVISOR: u32 = 4;
const MAX_RETRY_AFTER: Duration = Duration::from_secs(60);

/// Returns `overloaded` if a busy server has refused the handshake with `error`, and otherwise `failure`.
pub(crate) fn classify_handshake_error(error: &Error, failure: ClientError) -> ClientError {
    let Error::Http(response) = error else { return failure };
    let retry_after = response.headers().get(RETRY_AFTER).and_then(|value| {
        let text = value.to_str().ok()?;
        let parse_date = || {
            Some(httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).unwrap_or_default())
        };
        text.parse().ok().map(Duration::from_secs).or_else(parse_date)
    });
    if retry_after.is_none() && response.status() != StatusCode::TOO_MANY_REQUESTS {
        return failure;
    }
    let mut error = RpcError::new(ErrorCode::Overloaded, failure.to_string());
    error.data.retry_after_ms = retry_after.map(|delay| delay.min(MAX_RETRY_AFTER).as_millis() as u64);
    error.into()
}

struct Outage {
    start_time: Instant,
    next_attempt_time: Instant,
    /// Of the latest attempt.
    error: ClientError,
}

#[derive(Default)]
pub(crate) struct ConnectBackoff(Mutex<Option<Outage>>);

impl ConnectBackoff {
    /// Returns the time until the next attempt.
    pub(crate) fn get_delay(&self) -> Duration {
        self.0.lock().as_ref().map_or(Duration::ZERO, |outage| outage.next_attempt_time - Instant::now())
    }

    /// Whether the latest attempt was refused because the node is busy.
    pub(crate) fn is_busy(&self) -> bool {
        self.0.lock().as_ref().is_some_and(|outage| outage.error.get_code() == Some(ErrorCode::Overloaded))
    }

    /// Runs `connect` if the next attempt is due, and otherwise returns the latest one's error.
    pub(crate) async fn run_attempt<T>(
        &self,
        connect: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        if let Some(outage) =
            self.0.lock().as_ref().filter(|outage| Instant::now() < outage.next_attempt_time)
        {
            return Err(outage.error.clone());
        }
        let result = connect.await;
        let (mut outage, now) = (self.0.lock(), Instant::now());
        let start_time = outage.take().map_or(now, |outage| outage.start_time);
        let (error, retry_after_ms) = match &result {
            Err(error @ ClientError::Transport { .. }) => (error, None),
            Err(error @ ClientError::Rpc(refusal)) if refusal.get_name() == ErrorCode::Overloaded => {
                (error, refusal.data.retry_after_ms)
            }
            _ => return result,
        };
        let delay = ((now - start_time) / OUTAGE_DIVISOR)
            .clamp(MIN_DELAY, MAX_DELAY)
            .mul_f64(rand::random_range(0.5..1.0));
        let retry_after = Duration::from_millis(retry_after_ms.unwrap_or(0)).min(MAX_RETRY_AFTER);
        *outage =
            Some(Outage { start_time, next_attempt_time: now + delay + retry_after, error: error.clone() });
        result
    }
}
