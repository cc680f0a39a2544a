//! Counts and histograms of a run, in a form that merges exactly across threads and load machines.

use std::collections::{BTreeMap, BTreeSet};

use mesa_client::routing::compute_home_index;
use mesa_types::{Slot, WalletId};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::counters::CounterIncreases;
use crate::histogram::LatencyHistogram;
use crate::load::{LoadRecord, SenderRecord, ValidatorUsage};
use crate::operation::Class;

const SECOND_US: u64 = 1_000_000;

macro_rules! define_counts {
    ($($(#[$attribute:meta])* $field:ident),* $(,)?) => {
        /// The counters of a report.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(default)]
        pub struct Counts {
            $($(#[$attribute])* pub $field: u64,)*
        }

        impl Counts {
            fn merge_counts(&mut self, other: &Self) {
                $(self.$field += other.$field;)*
            }
        }
    };
}

define_counts!(
    /// `confirmed + refused + timed_out`.
    submitted,
    /// Confirmed within the timeout.
    confirmed,
    /// Finalized within the timeout.
    finalized,
    /// Confirmed with a failure code.
    failed,
    /// Misses that were refused, or waited behind a refusal.
    refused,
    /// The other misses.
    timed_out,
    /// Confirmed after a retry.
    confirmed_after_refusal,
    /// Misses that were confirmed late.
    confirmed_after_timeout,
    /// Duplicate answers.
    repeated_outcomes,
    /// Copies that went to a second validator, because the first was late or no longer preferred.
    hedged,
    /// Failures of a validator in use.
    failovers,
    /// Sent again after such a failure.
    resubmitted_after_failover,
    /// Sent again after half the timeout.
    resubmitted_after_timeout,
);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Latencies {
    pub confirm: LatencyHistogram,
    pub finalize: LatencyHistogram,
}

impl Latencies {
    pub fn merge_latencies(&mut self, other: &Self) {
        self.confirm.merge_histogram(&other.confirm);
        self.finalize.merge_histogram(&other.finalize);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Second {
    /// The latencies of the transactions that were scheduled in this second.
    pub confirm: LatencyHistogram<2>,
    /// Those of `confirm` that belong to market operations.
    #[serde(default)]
    pub market_confirm: LatencyHistogram<2>,
    #[serde(default)]
    pub finalize: LatencyHistogram<2>,
    /// The longest interval without a confirmation that ended in this second.
    #[serde(default)]
    pub longest_gap_us: u64,
    pub missed: u64,
    /// The confirmations that arrived in this second, late ones included.
    pub arrived: u64,
    pub max_memory_bytes: u64,
}

/// The confirmation latencies of the wallet that sends the most. One sender thread has all of its transactions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct BusiestWallet {
    pub wallet: WalletId,
    pub submitted: u64,
    pub confirm: LatencyHistogram,
    /// By the second in which the transactions were scheduled.
    pub seconds: Vec<LatencyHistogram<2>>,
}

impl BusiestWallet {
    fn from_sender(sender: &SenderRecord) -> Option<Self> {
        let mut counts = rustc_hash::FxHashMap::<WalletId, u64>::default();
        for index in 0..sender.schedule.len() {
            *counts.entry(sender.schedule.get_entry(index).wallet).or_default() += 1;
        }
        let (wallet, submitted) = counts.into_iter().max_by_key(|(_, count)| *count)?;
        Some(Self { wallet, submitted, confirm: LatencyHistogram::default(), seconds: Vec::new() })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Measurements {
    /// The length of the schedule.
    pub duration_us: u64,
    pub warmup_seconds: u64,
    /// The time of the last confirmation that met the timeout.
    pub last_confirmation_us: u64,
    pub longest_confirmation_gap_us: u64,
    pub counts: Counts,
    /// The payments of the confirmed batches in which every payment applied.
    #[serde(default)]
    pub batch_payment_count: u64,
    pub refusals_by_reason: BTreeMap<String, u64>,
    pub payment: Latencies,
    pub market: Latencies,
    pub unaffected: Latencies,
    /// By the address of the validator that first reported the outcome, or else by that of the sender's home.
    pub confirm_by_validator: BTreeMap<String, LatencyHistogram>,
    #[serde(default)]
    pub confirm_by_site: BTreeMap<String, LatencyHistogram>,
    /// The errors of the emulated delays.
    #[serde(default)]
    pub emulation_lag: LatencyHistogram,
    /// By the validator's RPC address.
    #[serde(default)]
    pub counters: BTreeMap<String, CounterIncreases>,
    pub busiest_wallet: Option<BusiestWallet>,
    pub refusal_latency: LatencyHistogram,
    pub scheduling_lag: LatencyHistogram,
    pub reads: LatencyHistogram,
    pub read_scheduling_lag: LatencyHistogram,
    pub missed_read_count: u64,
    pub seconds: Vec<Second>,
    pub vetoed_slots: BTreeSet<Slot>,
    pub validators: Vec<ValidatorUsage>,
}

impl Measurements {
    /// With sites, each sender has the clients of one of `site_names`.
    pub fn from_record(
        record: &LoadRecord,
        duration_us: u64,
        timeout_us: u64,
        warmup_seconds: u64,
        site_names: &[String],
    ) -> Self {
        let mut total = Self { duration_us, ..Self::default() };
        let mut times_us = list_confirmation_times(record);
        total.record_gaps(&times_us);
        // Confirmations that stop before the schedule ends leave a last gap.
        times_us.push(times_us.last().map_or(0, |last_us| duration_us.max(*last_us)));
        total.longest_confirmation_gap_us = find_longest_gap(&times_us, 0);
        let endpoints = record.validators.iter().take(record.endpoint_count);
        let addresses: Vec<_> = endpoints.map(|validator| &validator.usage.address).collect();
        let measure_sender = |(index, sender): (usize, _)| {
            let (mut part, histograms) =
                Self::from_sender(sender, timeout_us, warmup_seconds, addresses.len());
            if let Some(name) = site_names.get(index) {
                let site = part.confirm_by_site.entry(name.clone()).or_default();
                histograms.iter().for_each(|histogram| site.merge_histogram(histogram));
            }
            part.confirm_by_validator =
                addresses.iter().map(|address| (*address).clone()).zip(histograms).collect();
            part
        };
        let parts: Vec<_> = record.senders.par_iter().enumerate().map(measure_sender).collect();
        parts.iter().for_each(|part| total.merge_measurements(part));
        for reads in &record.reads {
            total.reads.merge_histogram(&reads.latency);
            total.read_scheduling_lag.merge_histogram(&reads.scheduling_lag);
            total.missed_read_count += reads.missed_count;
        }
        for validator in &record.validators {
            total.validators.push(validator.usage.clone());
            total.vetoed_slots.extend(&validator.vetoed_slots);
            for (second, memory_bytes) in total.seconds.iter_mut().zip(&validator.memory_bytes) {
                second.max_memory_bytes = second.max_memory_bytes.max(*memory_bytes);
            }
        }
        total
    }

    /// Also returns the confirmation latencies by endpoint.
    pub fn from_sender(
        sender: &SenderRecord,
        timeout_us: u64,
        warmup_seconds: u64,
        endpoint_count: usize,
    ) -> (Self, Vec<LatencyHistogram>) {
        let mut total = Self {
            warmup_seconds,
            refusals_by_reason: (sender.refusal_counts.iter())
                .map(|(code, count)| (code.map_or("superseded".into(), |code| code.to_string()), *count))
                .collect(),
            busiest_wallet: BusiestWallet::from_sender(sender),
            refusal_latency: sender.refusal_latency.clone(),
            scheduling_lag: sender.scheduling_lag.clone(),
            ..Self::default()
        };
        total.counts.repeated_outcomes = sender.repeated_outcome_count;
        total.counts.failovers = sender.statistics.failover_count;
        total.counts.hedged = sender.statistics.hedged_count;
        total.counts.resubmitted_after_failover = sender.statistics.failed_over_count;
        total.counts.resubmitted_after_timeout = sender.resubmitted_after_timeout;
        let mut histograms = vec![LatencyHistogram::default(); endpoint_count];
        (0..sender.observations.len())
            .for_each(|index| total.add_transaction(sender, index, timeout_us, &mut histograms));
        (total, histograms)
    }

    fn add_transaction(
        &mut self,
        sender: &SenderRecord,
        index: usize,
        timeout_us: u64,
        endpoint_histograms: &mut [LatencyHistogram],
    ) {
        let (entry, observation) = (sender.schedule.get_entry(index), &sender.observations[index]);
        let compute_latency =
            |time_us: u64| Some(time_us - entry.time_us).filter(|latency| *latency <= timeout_us);
        let (outcome, confirmed_us) = observation.get_confirmation().unzip();
        let confirm_us = confirmed_us.and_then(compute_latency);
        let finalize_us = sender.find_finalized_time(index).and_then(compute_latency);
        let (is_confirmed, counts) = (confirm_us.is_some(), &mut self.counts);
        counts.submitted += 1;
        counts.confirmed += u64::from(is_confirmed);
        counts.finalized += u64::from(finalize_us.is_some());
        counts.failed += u64::from(is_confirmed && outcome.is_some_and(|outcome| outcome.code != 0));
        counts.refused += u64::from(!is_confirmed && observation.was_refused);
        counts.timed_out += u64::from(!is_confirmed && !observation.was_refused);
        counts.confirmed_after_refusal += u64::from(is_confirmed && observation.was_refused);
        counts.confirmed_after_timeout += u64::from(!is_confirmed && outcome.is_some());
        if is_confirmed && !observation.is_partial && outcome.is_some_and(|outcome| outcome.code == 0) {
            self.batch_payment_count += u64::from(entry.batch_payment_count);
        }
        let class = if entry.class == Class::Payment { &mut self.payment } else { &mut self.market };
        let groups = std::iter::once(class).chain(entry.unaffected.then_some(&mut self.unaffected));
        if entry.time_us / SECOND_US >= self.warmup_seconds {
            for latencies in groups {
                latencies.confirm.record_duration(confirm_us.unwrap_or(timeout_us));
                latencies.finalize.record_duration(finalize_us.unwrap_or(timeout_us));
            }
            let home = compute_home_index(entry.wallet, endpoint_histograms.len());
            let endpoint = outcome.map_or(home, |_| observation.endpoint as usize);
            endpoint_histograms[endpoint].record_duration(confirm_us.unwrap_or(timeout_us));
        }
        let second_index = (entry.time_us / SECOND_US) as usize;
        if let Some(busiest) = self.busiest_wallet.as_mut().filter(|busiest| busiest.wallet == entry.wallet) {
            busiest.seconds.resize_with(busiest.seconds.len().max(second_index + 1), Default::default);
            busiest.seconds[second_index].record_duration(confirm_us.unwrap_or(timeout_us));
            if second_index as u64 >= self.warmup_seconds {
                busiest.confirm.record_duration(confirm_us.unwrap_or(timeout_us));
            }
        }
        let second = self.get_second(second_index);
        second.confirm.record_duration(confirm_us.unwrap_or(timeout_us));
        second.finalize.record_duration(finalize_us.unwrap_or(timeout_us));
        if entry.class == Class::Market {
            second.market_confirm.record_duration(confirm_us.unwrap_or(timeout_us));
        }
        second.missed += u64::from(!is_confirmed);
        if let Some(time_us) = confirmed_us {
            self.get_second((time_us / SECOND_US) as usize).arrived += 1;
            self.last_confirmation_us = self.last_confirmation_us.max(if is_confirmed { time_us } else { 0 });
        }
    }

    /// `times_us` are the ascending times at which confirmations arrived.
    pub fn record_gaps(&mut self, times_us: &[u64]) {
        for pair in times_us.windows(2) {
            let second = self.get_second((pair[1] / SECOND_US) as usize);
            second.longest_gap_us = second.longest_gap_us.max(pair[1] - pair[0]);
        }
    }

    fn get_second(&mut self, index: usize) -> &mut Second {
        self.seconds.resize_with(self.seconds.len().max(index + 1), Second::default);
        &mut self.seconds[index]
    }

    pub fn merge_measurements(&mut self, other: &Self) {
        self.duration_us = self.duration_us.max(other.duration_us);
        self.warmup_seconds = self.warmup_seconds.max(other.warmup_seconds);
        self.last_confirmation_us = self.last_confirmation_us.max(other.last_confirmation_us);
        self.longest_confirmation_gap_us =
            self.longest_confirmation_gap_us.max(other.longest_confirmation_gap_us);
        self.counts.merge_counts(&other.counts);
        self.batch_payment_count += other.batch_payment_count;
        for (reason, count) in &other.refusals_by_reason {
            *self.refusals_by_reason.entry(reason.clone()).or_default() += count;
        }
        self.payment.merge_latencies(&other.payment);
        self.market.merge_latencies(&other.market);
        self.unaffected.merge_latencies(&other.unaffected);
        for (address, histogram) in &other.confirm_by_validator {
            self.confirm_by_validator.entry(address.clone()).or_default().merge_histogram(histogram);
        }
        for (name, histogram) in &other.confirm_by_site {
            self.confirm_by_site.entry(name.clone()).or_default().merge_histogram(histogram);
        }
        self.emulation_lag.merge_histogram(&other.emulation_lag);
        self.counters.extend(other.counters.clone());
        let candidates = [&self.busiest_wallet, &other.busiest_wallet].into_iter().flatten();
        self.busiest_wallet = candidates.max_by_key(|busiest| busiest.submitted).cloned();
        self.refusal_latency.merge_histogram(&other.refusal_latency);
        self.scheduling_lag.merge_histogram(&other.scheduling_lag);
        self.reads.merge_histogram(&other.reads);
        self.read_scheduling_lag.merge_histogram(&other.read_scheduling_lag);
        self.missed_read_count += other.missed_read_count;
        for (index, other_second) in other.seconds.iter().enumerate() {
            let second = self.get_second(index);
            second.confirm.merge_histogram(&other_second.confirm);
            second.market_confirm.merge_histogram(&other_second.market_confirm);
            second.finalize.merge_histogram(&other_second.finalize);
            second.longest_gap_us = second.longest_gap_us.max(other_second.longest_gap_us);
            second.missed += other_second.missed;
            second.arrived += other_second.arrived;
            second.max_memory_bytes = second.max_memory_bytes.max(other_second.max_memory_bytes);
        }
        self.vetoed_slots.extend(&other.vetoed_slots);
        for usage in &other.validators {
            if self.validators.iter().all(|known| known.address != usage.address) {
                self.validators.push(usage.clone());
            }
        }
    }
}

/// Lists the distinct times at which confirmations arrived, in ascending order.
pub(crate) fn list_confirmation_times(record: &LoadRecord) -> Vec<u64> {
    let collect_times = |sender: &SenderRecord| -> rustc_hash::FxHashSet<u64> {
        sender.observations.iter().filter_map(|observation| Some(observation.get_confirmation()?.1)).collect()
    };
    let mut times: Vec<u64> = record.senders.par_iter().flat_map_iter(collect_times).collect();
    times.sort_unstable();
    times
}

/// Returns the longest interval between consecutive `times_us` that ends after `after_us`.
pub(crate) fn find_longest_gap(times_us: &[u64], after_us: u64) -> u64 {
    times_us.windows(2).filter(|pair| pair[1] > after_us).map(|pair| pair[1] - pair[0]).max().unwrap_or(0)
}
