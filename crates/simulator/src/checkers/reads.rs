//! A read barrier never passes below a height that any honest validator finalized before the read arrived.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Violation;

struct Read {
    request: u64,
    required_height: u64,
    submitted_at: Duration,
}

#[derive(Default)]
pub(crate) struct FreshReads {
    pending: FxHashMap<usize, VecDeque<Read>>,
    request_count: u64,
    pub latencies: Vec<Duration>,
}

impl FreshReads {
    /// Returns the new request's number.
    pub fn record_request(&mut self, process: usize, required_height: u64, submitted_at: Duration) -> u64 {
        self.request_count += 1;
        self.pending.entry(process).or_default().push_back(Read {
            request: self.request_count,
            required_height,
            submitted_at,
        });
        self.request_count
    }

    pub fn check_ready(
        &mut self,
        process: usize,
        request: u64,
        height: u64,
        now: Duration,
    ) -> Result<(), Violation> {
        while let Some(read) =
            self.pending.entry(process).or_default().pop_front_if(|read| read.request <= request)
        {
            if height < read.required_height {
                return Err(Violation::StaleRead { process, expected: read.required_height, actual: height });
            }
            self.latencies.push(now - read.submitted_at);
        }
        Ok(())
    }

    pub fn record_failure(&mut self, process: usize, request: u64) {
        self.pending.entry(process).or_default().retain(|read| read.request > request);
    }

    pub fn forget_requests(&mut self, process: usize) {
        self.pending.remove(&process);
    }
}
