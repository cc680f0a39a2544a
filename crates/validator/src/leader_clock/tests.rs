//! Seeded chains whose leaders have random stakes, clocks, demotions and outages. A block needs the ACKs of a quorum.

use mesa_types::block::LATEST_RULES_VERSION;
use mesa_types::{BlockId, Hash};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

const START_MS: u64 = 1_800_000_000_000;
const SLOT_DURATION_MS: u64 = 10;
const TIMEOUT_MS: u64 = 50;
const HOUR_MS: i64 = 3_600_000;
const SEED_COUNT: u64 = 200;
/// The error that uncorrected clocks and raised timestamps allow.
const MAX_ERROR_MS: u64 = MAX_RAISE_MS + CLOCK_TOLERANCE_MS;

struct TestValidator {
    clock: LeaderClock,
    offset_ms: i64,
    /// What it adds to each planned timestamp. A forger acks every block.
    forged_offset_ms: i64,
    is_paused: bool,
    /// The number of blocks that it has received.
    received_count: usize,
}

struct TestBlock {
    leader: ValidatorId,
    header: BlockHeader,
    build_time_ms: u64,
    time_ms: u64,
    is_suspended: bool,
}

struct TestChain {
    seed: u64,
    random: StdRng,
    rule: BlockTimeRule,
    rules_version: u8,
    is_overlay: bool,
    stakes: Vec<u64>,
    validators: Vec<TestValidator>,
    blocks: Vec<TestBlock>,
    /// The argument and the result of the rule for the last block, which every validator would otherwise compute again.
    cached_time: (Vec<u64>, u64),
    now_ms: u64,
    /// The shortest time between two blocks.
    block_interval_ms: u64,
    window_count: u64,
    /// The leaders of the windows that ended with a block without a quorum.
    refused_leaders: Vec<usize>,
    /// Their number since the last block, and its maximum.
    timeout_count: u64,
    max_timeout_count: u64,
}

impl TestChain {
    /// The median's window is unrelated to the stakes, as after a change of the validator set.
    fn new(seed: u64, windows: &[u64]) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let window = *windows.choose(&mut random).unwrap();
        let rule = BlockTimeRule { window, slot_duration_ms: SLOT_DURATION_MS };
        let max_stake = *[1, 3, 20].choose(&mut random).unwrap();
        let count = random.random_range(4..=10);
        let stakes = Vec::from_iter((0..count).map(|_| random.random_range(1..=max_stake)));
        let validators = Vec::from_iter((0..count).map(|index| TestValidator {
            clock: LeaderClock::new(rule, false, ValidatorId(index), START_MS),
            offset_ms: random.random_range(-200..=200),
            forged_offset_ms: 0,
            is_paused: false,
            received_count: 0,
        }));
        Self {
            seed,
            random,
            rule,
            rules_version: LATEST_RULES_VERSION,
            is_overlay: false,
            stakes,
            validators,
            blocks: Vec::new(),
            cached_time: Default::default(),
            now_ms: START_MS,
            block_interval_ms: SLOT_DURATION_MS,
            window_count: 0,
            refused_leaders: Vec::new(),
            timeout_count: 0,
            max_timeout_count: 0,
        }
    }

    /// Chooses validators with under 1/3 of the stake.
    fn choose_minority(&mut self) -> Vec<usize> {
        let (first_index, mut free_stake) =
            (self.random.random_range(0..self.stakes.len()), (self.stakes.iter().sum::<u64>() - 1) / 3);
        let indexes = (first_index..self.stakes.len()).chain(0..first_index);
        Vec::from_iter(indexes.filter(|index| {
            free_stake.checked_sub(self.stakes[*index]).map(|stake| free_stake = stake).is_some()
        }))
    }

    /// Call before the first block.
    fn set_wrong_clocks(&mut self) {
        let offsets = [HOUR_MS, -HOUR_MS, 20_000, -20_000, 2_000, -2_000, 900, -900];
        let (common_offset_ms, is_common) =
            (*offsets.choose(&mut self.random).unwrap(), self.random.random());
        for index in self.choose_minority() {
            self.validators[index].offset_ms =
                if is_common { common_offset_ms } else { *offsets.choose(&mut self.random).unwrap() };
            self.restart_validator(index);
        }
    }

    /// Call before the first block.
    fn set_slot_duration(&mut self, duration_ms: u64) {
        (self.rule.slot_duration_ms, self.block_interval_ms) = (duration_ms, duration_ms);
        (0..self.stakes.len()).for_each(|index| self.restart_validator(index));
    }

    fn restart_validator(&mut self, index: usize) {
        let validator = &mut self.validators[index];
        let now_ms = self.now_ms.saturating_add_signed(validator.offset_ms);
        validator.clock = LeaderClock::new(self.rule, self.is_overlay, ValidatorId(index as u16), now_ms);
        for TestBlock { header, .. } in &self.blocks[..validator.received_count] {
            validator.clock.record_confirmed(header.height, header.timestamp_ms);
        }
    }

    fn deliver_blocks(&mut self) {
        for validator in self.validators.iter_mut().filter(|validator| !validator.is_paused) {
            let now_ms = self.now_ms.saturating_add_signed(validator.offset_ms);
            for block in &self.blocks[validator.received_count..] {
                validator.clock.record_proposal(now_ms, &self.stakes, block.leader, &block.header);
                validator.clock.record_confirmed(block.header.height, block.header.timestamp_ms);
            }
            validator.received_count = self.blocks.len();
            validator.clock.cached_time.get_mut().clone_from(&self.cached_time);
        }
    }

    /// Unlike the core, it refuses blocks after any number of timeouts.
    fn has_quorum(&self, header: &BlockHeader) -> bool {
        let ackers = self.validators.iter().zip(&self.stakes).filter(|(validator, _)| {
            let now_ms = self.now_ms.saturating_add_signed(validator.offset_ms);
            !validator.is_paused
                && (validator.forged_offset_ms != 0
                    || validator.clock.permits_block(now_ms, &self.stakes, header, &[]))
        });
        3 * ackers.map(|(_, stake)| stake).sum::<u64>() > 2 * self.stakes.iter().sum::<u64>()
    }

    fn abandon_window(&mut self, index: usize, header: &BlockHeader) {
        for validator in self.validators.iter_mut().filter(|validator| !validator.is_paused) {
            let now_ms = self.now_ms.saturating_add_signed(validator.offset_ms);
            validator.clock.record_proposal(now_ms, &self.stakes, ValidatorId(index as u16), header);
        }
        self.refused_leaders.push(index);
        self.timeout_count += 1;
        self.max_timeout_count = self.max_timeout_count.max(self.timeout_count);
        self.now_ms += TIMEOUT_MS;
    }

    fn run_window(&mut self, index: usize) {
        self.window_count += 1;
        for slot in (self.window_count * Slot::PER_WINDOW..).take(Slot::PER_WINDOW as usize).map(Slot) {
            self.deliver_blocks();
            let (validator, height) = (&mut self.validators[index], self.blocks.len() as u64 + 1);
            let now_ms = self.now_ms.saturating_add_signed(validator.offset_ms);
            let BlockTiming { timestamp_ms, is_suspended } =
                validator.clock.plan_block(now_ms, &self.stakes, slot, height);
            let timestamp_ms = timestamp_ms.saturating_add_signed(validator.forged_offset_ms);
            let header = BlockHeader {
                rules_version: self.rules_version,
                slot,
                height,
                parent_id: BlockId::default(),
                confirmed_id: BlockId::default(),
                timestamp_ms,
                payload_hash: Hash::ZERO,
            };
            if !self.has_quorum(&header) {
                return self.abandon_window(index, &header);
            }
            self.timeout_count = 0;
            let ancestors = &self.blocks[self.rule.list_input_heights(height).start as usize - 1..];
            let timestamps = ancestors.iter().map(|block| block.header.timestamp_ms).chain([timestamp_ms]);
            let timestamps = Vec::from_iter(timestamps);
            let time_ms = self.rule.compute_time(&timestamps);
            self.cached_time = (timestamps, time_ms);
            let leader = ValidatorId(index as u16);
            self.blocks.push(TestBlock { leader, header, build_time_ms: self.now_ms, time_ms, is_suspended });
            self.now_ms += self.block_interval_ms + self.random.random_range(0..3);
        }
        self.deliver_blocks();
    }

    fn run_rotations(&mut self, rotation_count: usize) {
        for _ in 0..rotation_count {
            (0..self.stakes.len()).for_each(|index| self.run_window(index));
        }
    }

    /// Draws the leaders by stake from the validators that are neither paused nor `demoted`.
    fn run_blocks(&mut self, block_count: u64, demoted: &[usize]) {
        let mut indexes = Vec::from_iter(0..self.stakes.len());
        indexes.retain(|index| !demoted.contains(index) && !self.validators[*index].is_paused);
        for _ in 0..block_count.div_ceil(Slot::PER_WINDOW) {
            let index = *indexes.choose_weighted(&mut self.random, |index| self.stakes[*index]).unwrap();
            self.run_window(index);
        }
    }

    /// Runs until the first windows of the median have passed, and returns the number of blocks.
    fn run_start(&mut self) -> usize {
        self.run_rotations(3);
        self.run_blocks(2 * self.rule.window, &[]);
        self.blocks.len()
    }

    fn assert_times_ascend(&self, first_index: usize) {
        for pair in self.blocks[first_index..].windows(2) {
            let (seed, height) = (self.seed, pair[1].header.height);
            assert!(pair[0].time_ms <= pair[1].time_ms, "seed {seed}: the time falls at height {height}");
        }
    }

    /// Returns the largest error in the time of a block that may have transactions.
    fn compute_payment_error(&self, first_index: usize) -> u64 {
        let blocks = self.blocks[first_index..].iter().filter(|block| !block.is_suspended);
        blocks.map(|block| block.time_ms.abs_diff(block.build_time_ms)).max().unwrap()
    }

    /// Also requires that most of the last blocks may have transactions.
    fn assert_payments_are_dated(&self, first_index: usize) {
        for block in self.blocks[first_index..].iter().filter(|block| !block.is_suspended) {
            let (seed, height) = (self.seed, block.header.height);
            let error_ms = block.time_ms.abs_diff(block.build_time_ms);
            assert!(error_ms <= MAX_ERROR_MS, "seed {seed}: height {height} is misdated by {error_ms} ms");
        }
        let suspended_count = self.blocks.iter().rev().take(100).filter(|block| block.is_suspended).count();
        assert!(
            suspended_count < 50,
            "seed {}: {suspended_count} of the last 100 blocks are suspended",
            self.seed
        );
    }
}

#[test]
fn wrong_clocks_of_a_minority_neither_misdate_blocks_nor_reverse_their_times() {
    for seed in 0..SEED_COUNT {
        let mut chain = TestChain::new(seed, &[1, 33, 41, 129]);
        chain.set_wrong_clocks();
        let first_index = chain.run_start();
        for _ in 0..4 {
            let demoted = chain.choose_minority();
            chain.run_blocks(200, &demoted);
        }
        chain.assert_times_ascend(first_index);
        chain.assert_payments_are_dated(first_index);
    }
}

#[test]
fn an_outage_misdates_no_payment() {
    for seed in 0..SEED_COUNT {
        let mut chain = TestChain::new(seed, &[1, 33, 41, 129]);
        chain.set_wrong_clocks();
        let first_index = chain.run_start();
        for _ in 0..3 {
            // These validators receive the last blocks before the outage only after it.
            for index in chain.choose_minority() {
                chain.validators[index].is_paused = true;
            }
            let block_count = chain.random.random_range(0..200);
            chain.run_blocks(block_count, &[]);
            chain.now_ms += chain.random.random_range(5_000..100_000);
            let restart_probability = *[0.0, 0.5, 1.0].choose(&mut chain.random).unwrap();
            for index in 0..chain.stakes.len() {
                chain.validators[index].is_paused = false;
                if chain.random.random_bool(restart_probability) {
                    chain.restart_validator(index);
                }
            }
            chain.run_blocks(2 * chain.rule.window + 400, &[]);
        }
        chain.assert_payments_are_dated(first_index);
        chain.assert_times_ascend(first_index);
    }
}

#[test]
fn an_outage_suspends_packing_for_half_a_window() {
    for seed in 0..20 {
        let mut chain = TestChain::new(seed, &[1, 33, 129, 257]);
        let first_index = chain.run_start();
        chain.now_ms += 60_000;
        chain.run_blocks(2 * chain.rule.window, &[]);
        let suspended_count = chain.blocks[first_index..].iter().filter(|block| block.is_suspended).count();
        assert_eq!(suspended_count as u64, chain.rule.window / 2, "seed {seed}");
    }
}

#[test]
fn the_timeouts_of_dead_leaders_in_an_overlay_suspend_no_packing() {
    for seed in 0..20 {
        let mut chain = TestChain::new(seed, &[257]);
        (chain.rule.slot_duration_ms, chain.block_interval_ms) = (136, 136);
        chain.is_overlay = true;
        (0..chain.stakes.len()).for_each(|index| chain.restart_validator(index));
        let first_index = chain.run_start();
        for _ in 0..10 {
            // Three consecutive window timeouts.
            chain.now_ms += 1_360 + 1_700 + 2_125;
            chain.run_blocks(40, &[]);
        }
        assert!(chain.blocks[first_index..].iter().all(|block| !block.is_suspended), "seed {seed}");
    }
}

#[test]
fn an_outage_shorter_than_half_a_window_misdates_no_payment_in_a_mesh() {
    for seed in 0..5 {
        let mut chain = TestChain::new(seed, &[129]);
        (chain.rule.slot_duration_ms, chain.block_interval_ms) = (100, 100);
        (0..chain.stakes.len()).for_each(|index| chain.restart_validator(index));
        let first_index = chain.run_start();
        chain.now_ms += 6_000;
        chain.run_blocks(200, &[]);
        chain.assert_payments_are_dated(first_index);
    }
}

#[test]
fn a_window_of_1_tolerates_the_skew_of_unraised_timestamps_only_before_rules_version_4() {
    let mut chain = TestChain::new(0, &[1]);
    chain.rules_version = 3;
    chain.run_start();
    let (tip, validator) = (chain.blocks.last().unwrap().header, &chain.validators[0]);
    let now_ms = chain.now_ms.saturating_add_signed(validator.offset_ms);
    for (rules_version, parent_lag_ms, fall_ms, expected) in [
        (3, 0, 30, true),
        (3, 0, 999, true),
        (3, 0, 1_000, false),
        // Repeated falls must not add up.
        (3, 1_990, 30, false),
        (4, 0, 1, false),
    ] {
        let parent_time_ms = now_ms - parent_lag_ms;
        let timestamp_ms = parent_time_ms - fall_ms;
        let header = BlockHeader { rules_version, height: tip.height + 2, timestamp_ms, ..tip };
        let is_permitted = validator.clock.permits_block(now_ms, &chain.stakes, &header, &[parent_time_ms]);
        assert_eq!(is_permitted, expected, "version {rules_version}, fall of {fall_ms} ms");
    }
}

/// Unequal link delays make blocks follow each other faster than slots.
#[test]
fn fast_blocks_do_not_move_block_times_ahead_without_bound() {
    for seed in 0..20 {
        let mut chain = TestChain::new(seed, &[1, 33, 129]);
        (chain.rule.slot_duration_ms, chain.block_interval_ms) = (50, 44);
        for index in 0..chain.stakes.len() {
            chain.validators[index].offset_ms /= 20;
            chain.restart_validator(index);
        }
        let first_index = chain.run_start();
        chain.run_blocks(2_000, &[]);
        let lead_ms =
            chain.blocks.iter().map(|block| block.time_ms.saturating_sub(block.build_time_ms)).max();
        // The oldest header of a median overestimates a block's time by at most this much.
        let max_lead_ms = chain.rule.window * (50 - 44) + 10;
        assert!(lead_ms <= Some(max_lead_ms), "seed {seed}: block times lead by {lead_ms:?} ms");
        chain.assert_times_ascend(first_index);
        assert_eq!(chain.refused_leaders, [0; 0], "seed {seed}");
    }
}

#[test]
fn omissions_are_excused_only_around_a_suspension() {
    let mut chain = TestChain::new(0, &[33]);
    chain.run_start();
    chain.now_ms += 60_000;
    for (block_count, expected) in [(4, true), (16, true), (8, false)] {
        chain.run_blocks(block_count, &[]);
        assert!(chain.validators.iter().all(|validator| validator.clock.excuses_omissions() == expected));
    }
}

#[test]
fn block_times_follow_clocks_that_are_set_right_one_at_a_time() {
    for seed in 0..SEED_COUNT / 4 {
        let mut chain = TestChain::new(seed, &[1, 33, 129]);
        for index in 0..chain.stakes.len() {
            chain.validators[index].offset_ms = if seed % 2 == 0 { HOUR_MS } else { -HOUR_MS };
            chain.restart_validator(index);
        }
        for index in 0..chain.stakes.len() {
            chain.run_rotations(5);
            chain.validators[index].offset_ms = 0;
        }
        let first_index = chain.run_start();
        chain.run_rotations(5);
        chain.assert_payments_are_dated(first_index);
    }
}

#[test]
fn clocks_that_all_disagree_and_repeated_outages_do_not_stop_payments() {
    for seed in 0..SEED_COUNT / 4 {
        let mut chain = TestChain::new(seed, &[1, 33]);
        for index in 0..chain.stakes.len() {
            chain.validators[index].offset_ms = HOUR_MS * index as i64;
        }
        for _ in 0..400 {
            chain.now_ms += seed % 2 * 5_000;
            chain.run_blocks(4, &[]);
        }
        let packed_count = chain.blocks.iter().filter(|block| !block.is_suspended).count();
        assert!(packed_count >= 200, "seed {seed}: {packed_count} of 1600 blocks may have transactions");
    }
}

#[test]
fn a_restarted_wrong_clock_dates_no_block_if_the_window_is_1() {
    for seed in 0..SEED_COUNT {
        let mut chain = TestChain::new(seed, &[1]);
        let Some(&index) = chain.choose_minority().first() else { continue };
        let first_index = chain.run_start();
        chain.validators[index].offset_ms = if seed % 2 == 0 { HOUR_MS } else { -HOUR_MS };
        chain.restart_validator(index);
        chain.run_window(index);
        chain.run_blocks(400, &[]);
        chain.assert_payments_are_dated(first_index);
        chain.assert_times_ascend(first_index);
    }
}

/// On a chain that began with one validator, a header's timestamp is its block's time. After a restart of all
/// validators, the first leader must show its clock before any has been verified.
#[test]
fn a_wrong_clock_dates_no_block_after_a_restart_of_all_if_the_window_is_1() {
    for seed in 0..SEED_COUNT {
        let mut chain = TestChain::new(seed, &[1]);
        let Some(&index) = chain.choose_minority().first() else { continue };
        let first_index = chain.run_start();
        chain.validators[index].offset_ms = if seed % 2 == 0 { HOUR_MS } else { -HOUR_MS };
        chain.now_ms += seed % 3 * 10_000;
        (0..chain.stakes.len()).for_each(|index| chain.restart_validator(index));
        chain.run_window(index);
        chain.run_blocks(400, &[]);
        chain.assert_payments_are_dated(first_index);
        chain.assert_times_ascend(first_index);
    }
}

#[test]
fn forgers_that_lead_first_after_a_restart_of_all_neither_move_nor_reverse_block_times() {
    for seed in 0..SEED_COUNT / 2 {
        let mut chain = TestChain::new(seed, &[1, 33]);
        let (first_index, forgers) = (chain.run_start(), chain.choose_minority());
        chain.now_ms += seed % 3 * 10_000;
        (0..chain.stakes.len()).for_each(|index| chain.restart_validator(index));
        for index in forgers.iter().cycle().take(20) {
            chain.validators[*index].forged_offset_ms = if seed % 2 == 0 { HOUR_MS } else { -HOUR_MS };
            chain.run_window(*index);
        }
        chain.run_blocks(400, &[]);
        chain.assert_times_ascend(first_index);
        assert!(
            chain.blocks.iter().all(|block| block.time_ms <= block.build_time_ms + MAX_ERROR_MS),
            "seed {seed}"
        );
    }
}

/// No clock is verified then, and the quorum needs every running validator.
#[test]
fn arbitrary_clocks_after_a_restart_beside_stopped_validators_cost_less_than_two_rotations() {
    let offsets = [HOUR_MS, -HOUR_MS, 5_000, -5_000, 2_500, -2_500, 0];
    for seed in 0..SEED_COUNT {
        let mut chain = TestChain::new(seed, &[1, 33]);
        chain.run_start();
        let stopped = chain.choose_minority();
        stopped.iter().for_each(|index| chain.validators[*index].is_paused = true);
        let indexes = Vec::from_iter((0..chain.stakes.len()).filter(|index| !stopped.contains(index)));
        chain.now_ms += seed % 2 * 2 * HOUR_MS as u64;
        for index in &indexes {
            chain.validators[*index].offset_ms = *offsets.choose(&mut chain.random).unwrap();
            chain.restart_validator(*index);
        }
        indexes.iter().cycle().take(100).for_each(|index| chain.run_window(*index));
        let count = chain.max_timeout_count;
        assert!(count < 2 * indexes.len() as u64, "seed {seed}: {count} consecutive windows have no block");
    }
}

/// The median counts blocks, and a minority of the stake can lead most of a window's blocks.
#[test]
fn forged_timestamps_of_a_minority_neither_move_nor_reverse_block_times() {
    for seed in 0..SEED_COUNT {
        let mut chain = TestChain::new(seed, &[33]);
        let first_index = chain.run_start();
        for index in chain.choose_minority() {
            chain.validators[index].forged_offset_ms = HOUR_MS;
        }
        let demoted = chain.choose_minority();
        chain.run_blocks(800, &demoted);
        chain.assert_times_ascend(first_index);
        chain.assert_payments_are_dated(first_index);
    }
}

#[test]
fn forgers_that_change_their_offsets_reverse_no_time_and_cost_no_correct_leader_its_window() {
    let offsets = [HOUR_MS, -HOUR_MS, i64::MAX, i64::MIN, 3_500, 2_500, 1_900, 500, 1, -1, -30, -500, -2_500];
    for seed in 0..SEED_COUNT {
        let mut chain = TestChain::new(seed, &[1, 33, 41, 129]);
        let (first_index, forgers) = (chain.run_start(), chain.choose_minority());
        chain.refused_leaders.clear();
        for _ in 0..12 {
            let offset_ms = *offsets.choose(&mut chain.random).unwrap();
            forgers.iter().for_each(|index| chain.validators[*index].forged_offset_ms = offset_ms);
            let (demoted, block_count) = (chain.choose_minority(), chain.random.random_range(4..300));
            chain.run_blocks(block_count, &demoted);
        }
        chain.assert_times_ascend(first_index);
        chain.assert_payments_are_dated(first_index);
        assert!(chain.refused_leaders.iter().all(|index| forgers.contains(index)), "seed {seed}");
    }
}

#[test]
fn clocks_that_step_beside_stopped_validators_cost_less_than_two_rotations() {
    for seed in 0..SEED_COUNT / 4 {
        let mut chain = TestChain::new(seed, &[1, 33, 129]);
        chain.run_start();
        for index in chain.choose_minority() {
            chain.validators[index].is_paused = true;
        }
        let mut indexes = Vec::from_iter(0..chain.stakes.len());
        indexes.retain(|index| !chain.validators[*index].is_paused);
        for _ in 0..8 {
            let offset_ms =
                *[HOUR_MS, -HOUR_MS, 5_000, -5_000, 2_000, -2_000, 0].choose(&mut chain.random).unwrap();
            for index in &indexes {
                if chain.random.random() {
                    chain.validators[*index].offset_ms = offset_ms;
                }
            }
            indexes.iter().cycle().take(60).for_each(|index| chain.run_window(*index));
        }
        let count = chain.max_timeout_count;
        assert!(count < 2 * indexes.len() as u64, "seed {seed}: {count} consecutive windows have no block");
    }
}

#[test]
fn a_block_is_judged_by_its_own_ancestors() {
    let mut chain = TestChain::new(0, &[1]);
    chain.run_start();
    let (tip, now_ms) = (chain.blocks.last().unwrap().header, chain.now_ms);
    let clock = &mut chain.validators[0].clock;
    // Blocks of other forks arrive last.
    (0..2).for_each(|distance| clock.record_timestamp(tip.height + distance, 0));
    let permits_block = |timestamp_ms, ancestor_timestamps: &[u64]| {
        let height = tip.height + 1 + ancestor_timestamps.len() as u64;
        clock.permits_block(
            now_ms,
            &chain.stakes,
            &BlockHeader { height, timestamp_ms, ..tip },
            ancestor_timestamps,
        )
    };
    assert!(permits_block(tip.timestamp_ms, &[]) && !permits_block(tip.timestamp_ms - 1, &[]));
    assert!(permits_block(now_ms + 900, &[now_ms + 900, 0]) && !permits_block(now_ms + 899, &[now_ms + 900]));
}

#[test]
fn recurring_outages_prolong_a_suspension_by_a_bounded_number_of_blocks() {
    let cases = [
        (129, 10, 52),
        (129, 100, 52),
        (129, 100, 24),
        (129, 100, 68),
        (33, 10, 8),
        (33, 100, 20),
        (257, 10, 100),
    ];
    for (seed, (window, slot_duration_ms, interval_blocks)) in (0..).zip(cases) {
        let mut chain = TestChain::new(seed, &[window]);
        chain.set_slot_duration(slot_duration_ms);
        let first_index = chain.run_start();
        for _ in 0..12 {
            chain.now_ms += 2_600;
            chain.run_blocks(interval_blocks, &[]);
        }
        let runs = chain.blocks[first_index..].split(|block| !block.is_suspended);
        let block_count = runs.map(<[_]>::len).max().unwrap() as u64;
        assert!(
            block_count <= window / 2 + SUSPENSION_MARGIN_BLOCKS,
            "seed {seed}: packing is suspended for {block_count} blocks"
        );
        let suspended_count =
            chain.blocks[first_index..].iter().filter(|block| block.is_suspended).count() as u64;
        assert!(suspended_count <= window, "seed {seed}: {suspended_count} blocks are suspended");
        let error_ms = chain.compute_payment_error(first_index);
        assert!(
            error_ms <= RECURRING_OUTAGE_TOLERANCE_MS,
            "seed {seed}: a payment is misdated by {error_ms} ms"
        );
    }
}

#[test]
fn a_long_outage_among_recurring_ones_misdates_no_payment_by_its_length() {
    for seed in 0..40 {
        let mut chain = TestChain::new(seed, &[33, 129]);
        let (first_index, window) = (chain.run_start(), chain.rule.window);
        for _ in 0..seed {
            chain.now_ms += 2_600;
            chain.run_blocks(window / 3, &[]);
        }
        chain.now_ms += HOUR_MS as u64;
        chain.run_blocks(2 * window, &[]);
        let error_ms = chain.compute_payment_error(first_index);
        assert!(
            error_ms <= RECURRING_OUTAGE_TOLERANCE_MS,
            "seed {seed}: a payment is misdated by {error_ms} ms"
        );
    }
}

#[test]
fn a_short_gap_misdates_no_payment_by_more_than_clocks_may_differ() {
    for (seed, gap_ms) in (0..20).zip([1_900, 1_300, 1_500].into_iter().cycle()) {
        let mut chain = TestChain::new(seed, &[33, 129]);
        let first_index = chain.run_start();
        chain.now_ms += gap_ms;
        chain.run_blocks(chain.rule.window, &[]);
        let error_ms = chain.compute_payment_error(first_index);
        assert!(
            error_ms <= CLOCK_TOLERANCE_MS,
            "seed {seed}: a gap of {gap_ms} ms misdates a payment by {error_ms} ms"
        );
    }
}

/// With slots of 400 ms, a leader's crash takes over 2 s, and half a window of empty blocks takes 26 s.
#[test]
fn a_pause_of_under_two_seconds_starts_no_long_suspension() {
    for (slot_duration_ms, pause_ms, expected) in [(10, 1_100, true), (400, 2_700, false), (400, 2_900, true)]
    {
        let rule = BlockTimeRule { window: 129, slot_duration_ms };
        let mut clock = LeaderClock::new(rule, false, ValidatorId(0), START_MS);
        clock.suspension = None;
        clock.detect_outage(START_MS + pause_ms);
        assert_eq!(clock.suspension.is_some(), expected, "{pause_ms} ms with slots of {slot_duration_ms} ms");
    }
}

/// The ledger stops until a lagging validator has caught up, so that validator sees no pause.
#[test]
fn an_outage_that_ends_with_a_catch_up_misdates_no_payment() {
    for seed in 0..SEED_COUNT / 2 {
        let mut chain = TestChain::new(seed, &[1, 33, 129]);
        let Some(&index) = chain.choose_minority().first() else { continue };
        let first_index = chain.run_start();
        chain.validators[index].is_paused = true;
        chain.run_blocks(1_200, &[]);
        // The first half of the backlog arrives ever later, and the second at this percentage of its original intervals.
        let (percentage, validator) =
            (*[50, 100, 100, 300].choose(&mut chain.random).unwrap(), &mut chain.validators[index]);
        let mut arrival_ms = chain.blocks[first_index].build_time_ms;
        for (position, pair) in chain.blocks[first_index - 1..].windows(2).enumerate() {
            let (block, interval_ms) = (&pair[1], pair[1].build_time_ms - pair[0].build_time_ms);
            arrival_ms += interval_ms * if position < 600 { 400 } else { percentage } / 100;
            let now_ms = arrival_ms.saturating_add_signed(validator.offset_ms);
            validator.clock.record_proposal(now_ms, &chain.stakes, block.leader, &block.header);
            validator.clock.record_confirmed(block.header.height, block.header.timestamp_ms);
        }
        (validator.is_paused, validator.received_count, chain.now_ms) =
            (false, chain.blocks.len(), arrival_ms);
        for _ in 0..4 {
            chain.run_blocks(seed % 4 * Slot::PER_WINDOW, &[index]);
            chain.run_window(index);
        }
        chain.run_blocks(300, &[]);
        chain.assert_payments_are_dated(first_index);
        chain.assert_times_ascend(first_index);
    }
}

#[test]
fn a_disk_that_is_replaced_during_an_outage_misdates_no_payment() {
    for seed in 0..SEED_COUNT / 4 {
        let mut chain = TestChain::new(seed, &[33]);
        let first_index = chain.run_start();
        chain.run_rotations(seed as usize);
        chain.now_ms += 20_000;
        chain.validators[0].received_count = 0;
        chain.restart_validator(0);
        chain.deliver_blocks();
        chain.run_window(0);
        chain.run_blocks(200, &[]);
        chain.assert_payments_are_dated(first_index);
    }
}

/// A start cannot tell the empty blocks of an earlier suspension from those of an idle chain.
#[test]
#[should_panic(expected = "recurring restarts suspend packing")]
fn known_issue_recurring_restarts_of_all_validators_keep_blocks_empty() {
    let mut chain = TestChain::new(0, &[257]);
    let first_index = chain.run_start();
    for _ in 0..8 {
        chain.now_ms += 5_000;
        (0..chain.stakes.len()).for_each(|index| chain.restart_validator(index));
        chain.run_blocks(100, &[]);
    }
    let has_packed = chain.blocks[first_index..].iter().any(|block| !block.is_suspended);
    assert!(has_packed, "recurring restarts suspend packing for 800 blocks");
}

/// A validator that is catching up signs TIMEOUTs but no ACKs, so leaders keep proposing.
#[test]
fn an_outage_with_proposals_misdates_no_payment() {
    for seed in 0..SEED_COUNT / 4 {
        let mut chain = TestChain::new(seed, &[33, 129]);
        let first_index = chain.run_start();
        let header = chain.blocks.last().unwrap().header;
        for (_, index) in (0..100 + 10 * seed).zip((0..chain.stakes.len()).cycle()) {
            let (validator, height) = (&mut chain.validators[index], header.height + 1);
            let now_ms = chain.now_ms.saturating_add_signed(validator.offset_ms);
            let timestamp_ms =
                validator.clock.plan_block(now_ms, &chain.stakes, header.slot, height).timestamp_ms;
            chain.abandon_window(index, &BlockHeader { height, timestamp_ms, ..header });
            chain.now_ms += seed % 2 * 3_000;
        }
        chain.run_blocks(300, &[]);
        chain.assert_payments_are_dated(first_index);
    }
}

#[test]
fn steadily_slow_blocks_and_a_forger_suspend_no_packing() {
    for seed in 0..10 {
        let mut chain = TestChain::new(seed, &[129]);
        let first_index = chain.run_start();
        chain.block_interval_ms = 60;
        for index in chain.choose_minority() {
            chain.validators[index].forged_offset_ms = if seed % 2 == 0 { HOUR_MS } else { -HOUR_MS };
        }
        chain.run_rotations(20);
        assert!(chain.blocks[first_index..].iter().all(|block| !block.is_suspended), "seed {seed}");
    }
}

#[test]
fn a_leader_whose_clock_is_ahead_packs_after_one_window() {
    for seed in 0..20 {
        let mut chain = TestChain::new(seed, &[1, 33]);
        let Some(&index) = chain.choose_minority().first() else { continue };
        chain.validators[index].offset_ms = HOUR_MS;
        chain.restart_validator(index);
        let first_index = chain.run_start();
        chain.run_rotations(5);
        assert!(chain.blocks[first_index..].iter().all(|block| !block.is_suspended), "seed {seed}");
    }
}

/// It cannot be told from the timeouts of dead leaders, which recur for as long as those are dead.
#[test]
#[should_panic(expected = "a gap in an overlay misdates a payment")]
fn known_issue_a_short_gap_misdates_a_payment_in_an_overlay() {
    let mut chain = TestChain::new(0, &[257]);
    chain.is_overlay = true;
    chain.set_slot_duration(136);
    let first_index = chain.run_start();
    chain.now_ms += 10_000;
    chain.run_blocks(chain.rule.window, &[]);
    let error_ms = chain.compute_payment_error(first_index);
    assert!(error_ms <= CLOCK_TOLERANCE_MS, "a gap in an overlay misdates a payment by {error_ms} ms");
}

/// Returns the largest error in a payment's time, in ms, with `pause_count` pauses that are 24 blocks apart.
fn compute_error_with_pauses(pause_ms: u64, pause_count: usize) -> u64 {
    let mut chain = TestChain::new(0, &[129]);
    let first_index = chain.run_start();
    for _ in 0..pause_count {
        chain.now_ms += pause_ms;
        chain.run_blocks(24, &[]);
    }
    chain.run_blocks(2 * chain.rule.window, &[]);
    chain.compute_payment_error(first_index)
}

/// No pause starts a suspension, and the median lags by the sum of those in half a window.
#[test]
#[should_panic(expected = "pauses of 600 ms misdate a payment")]
fn known_issue_short_pauses_accumulate_in_block_times() {
    assert!(compute_error_with_pauses(600, 1) <= CLOCK_TOLERANCE_MS);
    let error_ms = compute_error_with_pauses(600, 12);
    assert!(error_ms <= CLOCK_TOLERANCE_MS, "pauses of 600 ms misdate a payment by {error_ms} ms");
}

/// The median never passes them, so the suspension ends at `RECURRING_OUTAGE_TOLERANCE_MS`.
#[test]
#[should_panic(expected = "pauses of 2,600 ms misdate a payment")]
fn known_issue_recurring_pauses_misdate_a_payment() {
    assert!(compute_error_with_pauses(2_600, 1) <= CLOCK_TOLERANCE_MS);
    let error_ms = compute_error_with_pauses(2_600, 12);
    assert!(error_ms <= CLOCK_TOLERANCE_MS, "pauses of 2,600 ms misdate a payment by {error_ms} ms");
}

/// The suspension ends after two windows, whatever the lag.
#[test]
#[should_panic(expected = "pauses of 20 s misdate a payment")]
fn known_issue_long_recurring_pauses_misdate_a_payment_by_over_10_s() {
    assert!(compute_error_with_pauses(20_000, 1) <= CLOCK_TOLERANCE_MS);
    let error_ms = compute_error_with_pauses(20_000, 24);
    assert!(error_ms <= RECURRING_OUTAGE_TOLERANCE_MS, "pauses of 20 s misdate a payment by {error_ms} ms");
}
