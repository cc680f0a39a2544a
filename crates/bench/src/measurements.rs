//! Counts and histograms of a run, in a form that merges exactly across threads and load machines.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use mesa_types::{Slot, WalletId};
use serde::{Deserialize, Serialize};

use crate::counters::CounterIncreases;
use crate::histogram::{LatencyHistogram, SparseHistogram};
use crate::load::{GeneratorUsage, ValidatorUsage};

pub(crate) const SECOND_US: u64 = 1_000_000;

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
    /// Misses that were refused.
    refused,
    /// The other misses.
    timed_out,
    /// Confirmed although they had been refused. Without `--retry-refused`, they remain misses.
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
    /// Refused transactions that were sent again outside the schedule, because later nonces waited for them.
    gap_fills,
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

/// One second, or the sum of several. The histograms are of the transactions that were scheduled in it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Interval {
    pub payment: SparseHistogram,
    pub market: SparseHistogram,
    pub unaffected: SparseHistogram,
    pub light: SparseHistogram,
    pub finalize: SparseHistogram,
    pub refusal: SparseHistogram,
    pub scheduling_lag: SparseHistogram,
    /// The longest time without a confirmation that ended in it.
    pub longest_gap_us: u64,
    pub missed: u64,
    /// The confirmations that arrived in it, late ones included.
    pub arrived: u64,
    /// This and the following are maxima over the machines and seconds.
    pub max_memory_bytes: u64,
    pub generator_memory_bytes: u64,
    pub generator_stolen_us: u64,
}

impl Interval {
    pub fn merge_interval(&mut self, other: &Self) {
        self.payment.merge_histogram(&other.payment);
        self.market.merge_histogram(&other.market);
        self.unaffected.merge_histogram(&other.unaffected);
        self.light.merge_histogram(&other.light);
        self.finalize.merge_histogram(&other.finalize);
        self.refusal.merge_histogram(&other.refusal);
        self.scheduling_lag.merge_histogram(&other.scheduling_lag);
        self.longest_gap_us = self.longest_gap_us.max(other.longest_gap_us);
        self.missed += other.missed;
        self.arrived += other.arrived;
        self.max_memory_bytes = self.max_memory_bytes.max(other.max_memory_bytes);
        self.generator_memory_bytes = self.generator_memory_bytes.max(other.generator_memory_bytes);
        self.generator_stolen_us = self.generator_stolen_us.max(other.generator_stolen_us);
    }
}

/// The confirmation latencies of the wallet that sends the most. One sender thread has all of its transactions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct BusiestWallet {
    pub wallet: WalletId,
    pub submitted: u64,
    pub confirm: LatencyHistogram,
    /// By the second in which the transactions were scheduled.
    pub seconds: Vec<SparseHistogram>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Measurements {
    /// The length of the schedule.
    pub duration_us: u64,
    pub warmup_seconds: u64,
    /// The time of the last confirmation that met the timeout.
    pub last_confirmation_us: u64,
    pub longest_confirmation_gap_us: u64,
    /// The intervals without a confirmation that no later one of the same sender exceeds.
    #[serde(skip)]
    pub gaps_us: Vec<Range<u64>>,
    /// The time of the last scheduled transaction.
    pub last_arrival_us: u64,
    /// That of the last one that got an outcome.
    pub last_confirmed_arrival_us: Option<u64>,
    /// The transactions that got an outcome, misses included.
    pub outcome_count: u64,
    pub counts: Counts,
    /// The payments of the confirmed batches in which every payment applied.
    #[serde(default)]
    pub batch_payment_count: u64,
    pub refusals_by_reason: BTreeMap<String, u64>,
    pub payment: Latencies,
    pub market: Latencies,
    pub unaffected: Latencies,
    pub light: Latencies,
    /// By the address of the validator that first reported the outcome, or else by that of the sender's home.
    pub confirm_by_validator: BTreeMap<String, LatencyHistogram>,
    #[serde(default)]
    pub confirm_by_site: BTreeMap<String, LatencyHistogram>,
    /// The errors of the emulated delays.
    #[serde(default)]
    pub emulation_lag: LatencyHistogram,
    /// With emulated sites, the bytes between them after the warm-up.
    pub inter_site_bytes: Option<u64>,
    /// By a local validator's RPC address, or a remote one's monitoring address.
    #[serde(default)]
    pub counters: BTreeMap<String, CounterIncreases>,
    pub busiest_wallet: Option<BusiestWallet>,
    pub refusal_latency: LatencyHistogram,
    pub scheduling_lag: LatencyHistogram,
    pub reads: LatencyHistogram,
    pub read_scheduling_lag: LatencyHistogram,
    pub missed_read_count: u64,
    pub seconds: Vec<Interval>,
    pub generators: Vec<GeneratorUsage>,
    pub vetoed_slots: BTreeSet<Slot>,
    pub validators: Vec<ValidatorUsage>,
}

impl Measurements {
    /// Records an interval between two consecutive confirmations.
    pub fn record_gap(&mut self, gap_us: Range<u64>) {
        let length_us = gap_us.end - gap_us.start;
        let second = self.get_second(gap_us.end);
        second.longest_gap_us = second.longest_gap_us.max(length_us);
        self.longest_confirmation_gap_us = self.longest_confirmation_gap_us.max(length_us);
        while self.gaps_us.pop_if(|earlier| earlier.end - earlier.start <= length_us).is_some() {}
        self.gaps_us.push(gap_us);
    }

    /// Returns the second that contains `time_us`.
    pub fn get_second(&mut self, time_us: u64) -> &mut Interval {
        let index = (time_us / SECOND_US) as usize;
        self.seconds.resize_with(self.seconds.len().max(index + 1), Interval::default);
        &mut self.seconds[index]
    }

    pub fn merge_measurements(&mut self, other: &Self) {
        self.duration_us = self.duration_us.max(other.duration_us);
        self.warmup_seconds = self.warmup_seconds.max(other.warmup_seconds);
        self.last_confirmation_us = self.last_confirmation_us.max(other.last_confirmation_us);
        self.longest_confirmation_gap_us =
            self.longest_confirmation_gap_us.max(other.longest_confirmation_gap_us);
        self.gaps_us.extend_from_slice(&other.gaps_us);
        self.last_arrival_us = self.last_arrival_us.max(other.last_arrival_us);
        self.last_confirmed_arrival_us = self.last_confirmed_arrival_us.max(other.last_confirmed_arrival_us);
        self.outcome_count += other.outcome_count;
        self.counts.merge_counts(&other.counts);
        self.batch_payment_count += other.batch_payment_count;
        for (reason, count) in &other.refusals_by_reason {
            *self.refusals_by_reason.entry(reason.clone()).or_default() += count;
        }
        self.payment.merge_latencies(&other.payment);
        self.market.merge_latencies(&other.market);
        self.unaffected.merge_latencies(&other.unaffected);
        self.light.merge_latencies(&other.light);
        for (address, histogram) in &other.confirm_by_validator {
            self.confirm_by_validator.entry(address.clone()).or_default().merge_histogram(histogram);
        }
        for (name, histogram) in &other.confirm_by_site {
            self.confirm_by_site.entry(name.clone()).or_default().merge_histogram(histogram);
        }
        self.emulation_lag.merge_histogram(&other.emulation_lag);
        self.inter_site_bytes = self.inter_site_bytes.or(other.inter_site_bytes);
        self.counters.extend(other.counters.clone());
        let candidates = [&self.busiest_wallet, &other.busiest_wallet].into_iter().flatten();
        self.busiest_wallet = candidates.max_by_key(|busiest| busiest.submitted).cloned();
        self.refusal_latency.merge_histogram(&other.refusal_latency);
        self.scheduling_lag.merge_histogram(&other.scheduling_lag);
        self.reads.merge_histogram(&other.reads);
        self.read_scheduling_lag.merge_histogram(&other.read_scheduling_lag);
        self.missed_read_count += other.missed_read_count;
        for (index, second) in (0..).zip(&other.seconds) {
            self.get_second(index * SECOND_US).merge_interval(second);
        }
        self.generators.extend(&other.generators);
        self.vetoed_slots.extend(&other.vetoed_slots);
        for usage in &other.validators {
            if self.validators.iter().all(|known| known.address != usage.address) {
                self.validators.push(usage.clone());
            }
        }
    }
}
