//! Samples one validator's status every second.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use mesa_client::api::Status;
use mesa_client::api::methods::GetStatus;
use mesa_types::Slot;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::LoadContext;
use crate::endpoints::Endpoint;

/// What one validator or gateway consumed and reported during the timed phase.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidatorUsage {
    pub address: String,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_gateway: bool,
    /// Whether one process answered every sample. Otherwise the counters are incomplete.
    pub is_complete: bool,
    pub cpu_us: u64,
    pub executed_transactions: u64,
    pub sent_messages: u64,
    pub sent_bytes: u64,
    pub peak_memory_bytes: u64,
    pub confirmed_blocks: u64,
    pub skipped_slots: u64,
    pub halt_reason: Option<String>,
}

#[derive(Default)]
pub(crate) struct ValidatorRecord {
    pub usage: ValidatorUsage,
    pub vetoed_slots: BTreeSet<Slot>,
    /// The resident memory at the start of each second, or 0 if the validator did not answer.
    pub memory_bytes: Vec<u64>,
}

impl ValidatorRecord {
    fn add_interval(&mut self, previous: &Status, current: &Status) {
        let usage = &mut self.usage;
        usage.is_gateway = current.node.is_gateway;
        usage.is_complete &= current.node.cpu_time_us >= previous.node.cpu_time_us;
        let compute_increase =
            |get_counter: fn(&Status) -> u64| get_counter(current).saturating_sub(get_counter(previous));
        usage.cpu_us += compute_increase(|status| status.node.cpu_time_us);
        usage.executed_transactions += compute_increase(|status| status.node.executed_transaction_count);
        usage.sent_messages += compute_increase(|status| status.node.network.sent_messages);
        usage.sent_bytes += compute_increase(|status| status.node.network.sent_bytes);
        usage.confirmed_blocks += compute_increase(|status| status.confirmed_height);
        usage.skipped_slots +=
            compute_increase(|status| status.confirmed_slot.0.saturating_sub(status.confirmed_height));
        usage.peak_memory_bytes = usage.peak_memory_bytes.max(current.node.resident_memory_bytes);
        usage.halt_reason.clone_from(&current.node.halt_reason);
        let new_vetoes = current.node.vetoes.iter().filter(|veto| !previous.node.vetoes.contains(veto));
        self.vetoed_slots.extend(new_vetoes.map(|veto| veto.slot));
    }
}

/// Samples from the start of the timed phase until `stop_signal` closes, and once more after that.
pub(super) async fn monitor_validator(
    context: Arc<LoadContext>,
    address: String,
    mut stop_signal: watch::Receiver<()>,
) -> ValidatorRecord {
    // A gateway that is stopped from the start answers no status.
    let is_gateway = !context.upstream_addresses.is_empty() && context.addresses.contains(&address);
    let usage = ValidatorUsage {
        address: address.clone(),
        is_gateway,
        is_complete: true,
        ..ValidatorUsage::default()
    };
    let mut record = ValidatorRecord { usage, ..ValidatorRecord::default() };
    let mut connection = Endpoint::open_connection(&address).await.ok().map(|endpoint| endpoint.connection);
    let mut previous_status: Option<Status> = None;
    let mut is_stopped = false;
    while !is_stopped {
        let sample_time = context.start_time + Duration::from_secs(record.memory_bytes.len() as u64);
        is_stopped = tokio::time::timeout_at(sample_time.into(), stop_signal.changed()).await.is_ok();
        let status = match connection.take() {
            Some(open) => {
                let open = open.with_timeout(Duration::from_secs(3));
                open.call(&GetStatus {}).await.ok().map(|response| (open, response.value))
            }
            None => Endpoint::open_connection(&address)
                .await
                .ok()
                .map(|endpoint| (endpoint.connection, endpoint.status)),
        };
        let second = (context.get_time_us() / 1_000_000) as usize;
        record.memory_bytes.resize(record.memory_bytes.len().max(second + 1), 0);
        let Some((open, status)) = status else {
            record.usage.is_complete = false;
            continue;
        };
        record.memory_bytes[second] = status.node.resident_memory_bytes;
        record.add_interval(previous_status.as_ref().unwrap_or(&status), &status);
        (connection, previous_status) = (Some(open), Some(status));
    }
    record
}
