//! Derives a random scenario from a seed.

use std::collections::BTreeSet;
use std::time::Duration;

use mesa_mempool::LaneFault;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::byzantine::{BehaviorKind, RelayFault};
use crate::scenario::{Fault, LinkQuality, Scenario, StallScope};
use crate::{ForwardingOptions, Random, SiteMap, from_millis};

/// The number of validators in generated scenarios.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Size {
    /// 1 to 10.
    Small,
    /// Exactly this many.
    Exactly(usize),
    /// Exactly this many, connected by the overlay.
    Overlay(usize),
    /// Exactly this many, in three sites whose links and relays also fail.
    Sites(usize),
}

/// Builds the scenario of `seed`. Byzantine stake stays under 1/3, and every fault ends, so all checkers must pass.
pub fn generate_scenario(seed: u64, size: Size) -> Scenario {
    let random = &mut Random::seed_from_u64(!seed);
    let validator_count = match size {
        Size::Small => choose_item(random, &[1, 2, 3, 4, 4, 4, 4, 4, 4, 5, 6, 7, 7, 7, 10]),
        Size::Exactly(count) | Size::Overlay(count) | Size::Sites(count) => count,
    };
    let mut scenario = Scenario::new(seed, validator_count);
    scenario.uses_overlay = matches!(size, Size::Overlay(_));
    let max_stake = choose_item(random, &[1, 1, 3, 1_000]);
    scenario.stakes.fill_with(|| random.random_range(1..=max_stake));
    scenario.epoch_length_windows = choose_item(random, &[12, 16, 24, 1_000]);
    scenario.links.delay = Duration::from_micros(choose_item(random, &[100, 1_500, 1_500, 10_000, 30_000]));
    scenario.links.jitter = scenario.links.delay;
    scenario.clock_skew_percent = choose_item(random, &[0, 1, 20]);
    scenario.transaction_interval = from_millis(choose_item(random, &[10, 40]));
    scenario.read_interval = from_millis(choose_item(random, &[50, 50, 50, 1]));
    scenario.prunes_history = random.random_bool(0.3);
    scenario.uses_early_timeouts = random.random_bool(0.8);
    scenario.uses_collectors = Some(seed % 2 == 1);
    if seed % 4 >= 2 {
        scenario.dissemination.direct_max_validators = 0;
    }
    if random.random_bool(0.7) {
        add_byzantine_validators(&mut scenario, random);
    }
    let twin_count = scenario.byzantine.iter().filter(|(_, kind)| *kind == BehaviorKind::Twin).count();
    let process_count = validator_count + twin_count;
    let period_ms =
        if random.random_bool(0.03) { 20_000 } else { choose_item(random, &[600, 2_000, 2_000, 5_000]) };
    for _ in 0..random.random_range(1..=12) {
        let start = Duration::from_micros(random.random_range(0..period_ms * 1_000));
        let max_length_ms = choose_item(random, &[30, 300, period_ms]);
        let length = from_millis(random.random_range(1..=max_length_ms));
        let (fault, repair) = generate_fault(random, process_count, length);
        scenario.faults.push((start, fault));
        scenario.faults.extend(repair.map(|repair| (start + length, repair)));
    }
    scenario.faults.sort_by_key(|(time, _)| *time);
    // Once the Byzantine validators stop permanently, every quorum needs nearly all honest validators.
    if random.random_bool(0.4) {
        let byzantine_indexes =
            scenario.byzantine.iter().map(|(validator, _)| *validator).chain(validator_count..process_count);
        let end = scenario.faults.last().map_or(Duration::ZERO, |(time, _)| *time);
        scenario.faults.push((end, Fault::Kill(byzantine_indexes.collect())));
    }
    // A transaction has about 135 bytes, so with 150 a lane switches between both modes.
    scenario.min_broadcast_bytes = choose_item(random, &[0, 0, 150, usize::MAX]);
    add_lane_faults(&mut scenario, random);
    if matches!(size, Size::Sites(_)) {
        add_route_faults(&mut scenario, random, period_ms);
    }
    scenario
}

/// Builds the scenario of `seed` with two changes of the validator set. Its faults are left for
/// [`Simulation::run_across_changes`](crate::Simulation::run_across_changes), and Byzantine stake stays under 1/3 of every set.
pub fn generate_changing_scenario(seed: u64, size: Size) -> (Scenario, Vec<(Duration, Fault)>) {
    let (mut scenario, random) = (generate_scenario(seed, size), &mut Random::seed_from_u64(seed));
    scenario.epoch_length_windows = scenario.epoch_length_windows.min(32);
    let is_byzantine = |index: &usize| scenario.byzantine.iter().any(|(validator, _)| validator == index);
    let row_count = scenario.stakes.len();
    // A vacant cell of the overlay's grid relays nothing, like a crashed validator.
    let (member_probability, min_row_count) =
        if scenario.uses_overlay { (0.9, row_count * 3 / 4) } else { (choose_item(random, &[0.5, 0.9]), 1) };
    let genesis_row_count = random.random_range(min_row_count..=row_count);
    let mut draw_stakes = |mut count: usize, probability: f64| loop {
        let stakes: Vec<u64> = scenario.stakes[..count]
            .iter()
            .map(|stake| stake * random.random_range(1..=2) * u64::from(random.random_bool(probability)))
            .collect();
        if (0..count).filter(is_byzantine).map(|index| stakes[index]).sum::<u64>() * 3 < stakes.iter().sum() {
            break stakes;
        }
        count = row_count.min(count + 1);
    };
    let genesis_stakes = draw_stakes(genesis_row_count, 1.0);
    scenario.later_stakes = (0..2).map(|_| draw_stakes(row_count, member_probability)).collect();
    scenario.stakes = genesis_stakes;
    let faults = std::mem::take(&mut scenario.faults);
    (scenario, faults)
}

fn add_lane_faults(scenario: &mut Scenario, random: &mut Random) {
    use LaneFault::*;
    const FAULTS: [LaneFault; 7] =
        [Withhold, Equivocate, Flood(1 << 10), Forge, ForgeForwarded, Duplicate, Crash];
    for validator in BTreeSet::from_iter(scenario.byzantine.iter().map(|(validator, _)| *validator)) {
        let fault_count = choose_item(random, &[0, 0, 1, 2]);
        let faults = FAULTS.choose_multiple(random, fault_count);
        scenario.byzantine.extend(faults.map(|fault| (validator, BehaviorKind::Lane(*fault))));
    }
}

fn add_route_faults(scenario: &mut Scenario, random: &mut Random, period_ms: u64) {
    scenario.sites = SiteMap::new_uniform(3, Duration::ZERO, from_millis(choose_item(random, &[12, 40])));
    // A longer delay within a site would leave each validator alone in its own.
    scenario.links.delay = scenario.links.delay.min(Duration::from_micros(1_500));
    scenario.links.jitter = scenario.links.delay;
    let min_spread_rate = choose_item(random, &[0, usize::MAX]);
    scenario.forwarding =
        Some(ForwardingOptions { uses_detours: true, min_relayed_rate: 0, min_spread_rate });
    for validator in BTreeSet::from_iter(scenario.byzantine.iter().map(|(validator, _)| *validator)) {
        scenario
            .byzantine
            .push((validator, BehaviorKind::FaultyRelay(choose_item(random, &RelayFault::ALL))));
    }
    for _ in 0..random.random_range(1..=3) {
        let (start, site) =
            (from_millis(random.random_range(0..period_ms + 1_000)), random.random_range(0..3));
        let (other_site, bits_per_second) =
            ((site + 1) % 3, choose_item(random, &[0, 0, 500_000, 5_000_000]));
        let links = [[site, other_site], [other_site, site]].into_iter().take(random.random_range(1..=2));
        scenario.faults.extend(links.map(|sites| (start, Fault::LimitLink(sites, bits_per_second))));
        scenario.faults.push((start + from_millis(random.random_range(100..3_000)), Fault::HealNetwork));
    }
    scenario.faults.sort_by_key(|(time, _)| *time);
}

fn choose_item<T: Copy>(random: &mut Random, options: &[T]) -> T {
    *options.choose(random).expect("options is not empty")
}

fn add_byzantine_validators(scenario: &mut Scenario, random: &mut Random) {
    let (mut validators, mut byzantine_stake) = (scenario.list_validators(), 0);
    validators.shuffle(random);
    for validator in validators {
        if (byzantine_stake + scenario.stakes[validator]) * 3 < scenario.stakes.iter().sum() {
            byzantine_stake += scenario.stakes[validator];
            let behavior_count = random.random_range(1..=3);
            let (safety_kinds, latency_kinds) =
                BehaviorKind::ALL.split_at(BehaviorKind::SAFETY_BEHAVIOR_COUNT);
            let latency_kind = random.random_bool(0.3).then(|| choose_item(random, latency_kinds));
            let kinds = safety_kinds.choose_multiple(random, behavior_count).copied().chain(latency_kind);
            scenario.byzantine.extend(kinds.map(|kind| (validator, kind)));
        }
    }
}

/// Returns a fault, and the event that ends it after `length` if it does not end by itself.
fn generate_fault(random: &mut Random, process_count: usize, length: Duration) -> (Fault, Option<Fault>) {
    let process = random.random_range(0..process_count);
    let share = choose_item(random, &[0.0, 0.3, 0.5, 1.0]);
    let group: Vec<_> =
        (0..process_count).filter(|index| *index == process || random.random_bool(share)).collect();
    let start = Some(Fault::Start(group.clone()));
    match random.random_range(0..18) {
        0..=2 => (Fault::Partition(group), Some(Fault::HealNetwork)),
        3 => (Fault::OneWayPartition(group), Some(Fault::HealNetwork)),
        4..=5 => {
            let quality = LinkQuality {
                delay: from_millis(1),
                jitter: from_millis(choose_item(random, &[5, 60, 400])),
                loss: choose_item(random, &[0.0, 0.05, 0.3]),
                duplication: choose_item(random, &[0.0, 0.1]),
            };
            (Fault::DegradeLinks(quality), Some(Fault::HealNetwork))
        }
        6 => (Fault::Kill(group), start),
        7..=8 => (Fault::CutPower(group), start),
        9..=10 => (Fault::WipeWithinBound(process), Some(Fault::Start(vec![process]))),
        11..=12 => {
            let scopes = [StallScope::Executor, StallScope::Consensus, StallScope::Disk, StallScope::Process];
            (Fault::Stall(group, choose_item(random, &scopes), length), None)
        }
        13 => (Fault::JumpClock(process, length * 10), None),
        14 => (Fault::SchedulerRace(group), None),
        15 => (Fault::Stall(group, StallScope::Committer, length), None),
        16 => {
            (Fault::Delay(group, from_millis(choose_item(random, &[40, 150, 500]))), Some(Fault::HealNetwork))
        }
        _ => (Fault::ProgramBug(group.clone()), Some(Fault::FixBuild(group))),
    }
}
