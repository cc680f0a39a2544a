//! Adds one sender thread's submissions to its [`Measurements`].

use std::ops::Range;

use mesa_client::api::ErrorCode;
use mesa_client::routing::compute_home_index;
use mesa_types::WalletId;
use rustc_hash::FxHashMap;

use super::record::Submission;
use crate::histogram::LatencyHistogram;
use crate::measurements::{BusiestWallet, Measurements, SECOND_US};
use crate::operation::Class;

/// The busiest wallet is that of the first arrivals: at most this many, and none after the first measured submission.
const MAX_SAMPLED_ARRIVALS: usize = 100_000;

#[derive(Clone, Debug)]
pub(crate) struct MeterSettings {
    /// A transaction that is not confirmed this long after its scheduled time is a miss.
    pub timeout_us: u64,
    pub warmup_seconds: u64,
    /// Whether a refused transaction is sent again, and is a miss only after the timeout.
    pub retries_refusals: bool,
    pub light_wallets: Range<u32>,
}

pub(super) struct Meter {
    pub settings: MeterSettings,
    pub measurements: Measurements,
    endpoint_histograms: Vec<LatencyHistogram>,
    /// By the error, which is `None` for a superseded transaction.
    refusal_counts: Vec<(Option<ErrorCode>, u64)>,
    sampled_wallets: Vec<WalletId>,
}

impl Meter {
    pub fn new(settings: MeterSettings, endpoint_count: usize) -> Self {
        Self {
            measurements: Measurements { warmup_seconds: settings.warmup_seconds, ..Measurements::default() },
            settings,
            endpoint_histograms: vec![LatencyHistogram::default(); endpoint_count],
            refusal_counts: Vec::new(),
            sampled_wallets: Vec::new(),
        }
    }

    pub fn record_arrival(&mut self, wallet: WalletId, scheduled_us: u64, now_us: u64) {
        if self.measurements.busiest_wallet.is_none() && self.sampled_wallets.len() < MAX_SAMPLED_ARRIVALS {
            self.sampled_wallets.push(wallet);
        }
        self.measurements.last_arrival_us = scheduled_us;
        self.measurements.scheduling_lag.record_duration(now_us - scheduled_us);
        self.measurements.get_second(scheduled_us).scheduling_lag.record_duration(now_us - scheduled_us);
    }

    pub fn count_refusal(&mut self, code: Option<ErrorCode>) {
        match self.refusal_counts.iter_mut().find(|(other, _)| *other == code) {
            Some((_, count)) => *count += 1,
            None => self.refusal_counts.push((code, 1)),
        }
    }

    /// Records the first refusal of an arrival.
    pub fn record_refusal(&mut self, scheduled_us: u64, now_us: u64) {
        self.measurements.refusal_latency.record_duration(now_us - scheduled_us);
        self.measurements.get_second(scheduled_us).refusal.record_duration(now_us - scheduled_us);
    }

    /// Records the first outcome of `submission`, whether or not it is a miss.
    pub fn record_confirmation(&mut self, submission: &Submission, now_us: u64) {
        self.measurements.get_second(now_us).arrived += 1;
        let is_late = now_us - submission.scheduled_us > self.settings.timeout_us;
        let counts = &mut self.measurements.counts;
        counts.confirmed_after_timeout += u64::from(is_late && !submission.is_gap_fill);
        counts.confirmed_after_refusal +=
            u64::from(submission.is_gap_fill || submission.was_refused && !is_late);
        self.measurements.outcome_count += 1;
        let arrival_us = (!submission.is_gap_fill).then_some(submission.scheduled_us);
        self.measurements.last_confirmed_arrival_us =
            self.measurements.last_confirmed_arrival_us.max(arrival_us);
    }

    fn select_busiest_wallet(&mut self) -> BusiestWallet {
        let mut counts = FxHashMap::<WalletId, u64>::default();
        std::mem::take(&mut self.sampled_wallets)
            .into_iter()
            .for_each(|id| *counts.entry(id).or_default() += 1);
        let (wallet, _) =
            counts.into_iter().max_by_key(|(id, count)| (*count, *id)).expect("there was an arrival");
        BusiestWallet { wallet, submitted: 0, confirm: LatencyHistogram::default(), seconds: Vec::new() }
    }

    /// Records an arrival whose result is known, or has timed out.
    pub fn record_submission(&mut self, submission: &Submission, finalized_us: Option<u64>) {
        if self.measurements.busiest_wallet.is_none() {
            self.measurements.busiest_wallet = Some(self.select_busiest_wallet());
        }
        let Submission { transaction, scheduled_us, was_refused, .. } = submission;
        let MeterSettings { timeout_us, warmup_seconds, retries_refusals, ref light_wallets } = self.settings;
        let is_in_time =
            |time_us: u64| time_us - scheduled_us <= timeout_us && (retries_refusals || !was_refused);
        let confirmation = submission.confirmation.filter(|confirmation| is_in_time(confirmation.time_us));
        let finalized_us = finalized_us.filter(|time_us| is_in_time(*time_us));
        let confirm_us = confirmation.map_or(timeout_us, |confirmation| confirmation.time_us - scheduled_us);
        let finalize_us = finalized_us.map_or(timeout_us, |time_us| time_us - scheduled_us);
        let (total, is_light) = (&mut self.measurements, light_wallets.contains(&transaction.wallet.0));
        total.counts.submitted += 1;
        total.counts.finalized += u64::from(finalized_us.is_some());
        match confirmation {
            Some(confirmation) => {
                let has_failed = confirmation.outcome.code != 0;
                total.counts.confirmed += 1;
                total.counts.failed += u64::from(has_failed);
                if !has_failed && !confirmation.is_partial {
                    total.batch_payment_count += u64::from(transaction.batch_payment_count);
                }
                total.last_confirmation_us = total.last_confirmation_us.max(confirmation.time_us);
            }
            None if *was_refused => total.counts.refused += 1,
            None => total.counts.timed_out += 1,
        }
        let second_index = scheduled_us / SECOND_US;
        if second_index >= warmup_seconds {
            let class =
                if transaction.class == Class::Payment { &mut total.payment } else { &mut total.market };
            let groups = [
                Some(class),
                transaction.unaffected.then_some(&mut total.unaffected),
                is_light.then_some(&mut total.light),
            ];
            for latencies in groups.into_iter().flatten() {
                latencies.confirm.record_duration(confirm_us);
                latencies.finalize.record_duration(finalize_us);
            }
            let endpoint = submission.confirmation.map_or_else(
                || compute_home_index(transaction.wallet, self.endpoint_histograms.len()),
                |confirmation| confirmation.endpoint as usize,
            );
            self.endpoint_histograms[endpoint].record_duration(confirm_us);
        }
        if let Some(busiest) =
            total.busiest_wallet.as_mut().filter(|busiest| busiest.wallet == transaction.wallet)
        {
            busiest.submitted += 1;
            busiest
                .seconds
                .resize_with(busiest.seconds.len().max(second_index as usize + 1), Default::default);
            busiest.seconds[second_index as usize].record_duration(confirm_us);
            if second_index >= warmup_seconds {
                busiest.confirm.record_duration(confirm_us);
            }
        }
        let second = total.get_second(*scheduled_us);
        let class =
            if transaction.class == Class::Payment { &mut second.payment } else { &mut second.market };
        let groups = [
            Some(class),
            transaction.unaffected.then_some(&mut second.unaffected),
            is_light.then_some(&mut second.light),
        ];
        groups.into_iter().flatten().for_each(|histogram| histogram.record_duration(confirm_us));
        second.finalize.record_duration(finalize_us);
        second.missed += u64::from(confirmation.is_none());
    }

    /// `addresses` name the endpoints, and `site_name` the site of this sender's clients.
    pub fn into_measurements(mut self, addresses: &[String], site_name: Option<&String>) -> Measurements {
        if let Some(name) = site_name {
            let site = self.measurements.confirm_by_site.entry(name.clone()).or_default();
            self.endpoint_histograms.iter().for_each(|histogram| site.merge_histogram(histogram));
        }
        for (address, histogram) in addresses.iter().zip(&self.endpoint_histograms) {
            self.measurements
                .confirm_by_validator
                .entry(address.clone())
                .or_default()
                .merge_histogram(histogram);
        }
        self.measurements.refusals_by_reason = (self.refusal_counts.iter())
            .map(|(code, count)| (code.map_or("superseded".into(), |code| code.to_string()), *count))
            .collect();
        self.measurements
    }
}
