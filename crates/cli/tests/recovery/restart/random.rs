//! Seeded losses of disks. Either `apply` fails without writing and names a remedy that works, or the network resumes,
//! every log replays alone, and no block that is finalized afterwards changes.

use mesa_types::Hash;

use super::*;

const RESTARTS_PER_SEED: usize = 2;

/// A seeded sequence of choices.
struct Random(Hash);

impl Random {
    fn choose_below(&mut self, limit: usize) -> usize {
        self.0 = Hash::digest(&[&self.0.0]);
        usize::from(u16::from_le_bytes([self.0.0[0], self.0.0[1]])) % limit
    }

    fn shuffle_items<T>(&mut self, items: &mut [T]) {
        items.sort_by_cached_key(|_| self.choose_below(1_000));
    }
}

/// What happens to a validator's disk.
#[derive(Clone, Copy, Debug, PartialEq)]
enum DiskFault {
    None,
    /// It is intact, but its validator stopped earlier.
    Lagging,
    /// The same, and the validator has then learned the highest certificate without the blocks.
    CatchingUp,
    Wiped,
    Damaged,
    /// It is damaged, and its validator has started since and lost its signer state.
    Recovering,
}

/// Stops the network with `faults`. Returns the highest slot that an intact disk has finalized.
fn lose_disks(network: &mut PaymentCluster, faults: &[DiskFault], random: &mut Random) -> Slot {
    let list_indexes = |kinds: &[DiskFault]| {
        Vec::from_iter((0..faults.len()).filter(|index| kinds.contains(&faults[*index])))
    };
    let mut kept_slot = Slot(0);
    for index in list_indexes(&[DiskFault::Lagging, DiskFault::CatchingUp]) {
        kept_slot = get_status(network, index).finalized_slot;
        network.cluster.kill_validator(index).unwrap();
    }
    let source = list_indexes(&[DiskFault::Wiped, DiskFault::Damaged, DiskFault::Recovering])[0];
    network.confirm_payments(source);
    network.wait_for_blocks(source, random.choose_below(300) as u64);
    for index in list_indexes(&[DiskFault::None]) {
        kept_slot = kept_slot.max(get_status(network, index).finalized_slot);
    }
    for index in list_indexes(&[DiskFault::CatchingUp]) {
        let slot = get_status(network, source).confirmed_slot;
        network.cluster.restart_validator(index).unwrap();
        network.cluster.wait_until_status(index, |status| status.node.current_slot >= slot).unwrap();
    }
    network.cluster.kill_all().unwrap();
    for index in list_indexes(&[DiskFault::Wiped]) {
        network.cluster.wipe_validator(index).unwrap();
    }
    for index in list_indexes(&[DiskFault::Damaged, DiskFault::Recovering]) {
        damage_log(network, index, random.choose_below(90) as f64 / 100.0);
    }
    for index in list_indexes(&[DiskFault::Recovering]) {
        remove_watermark(network, index);
        network.cluster.restart_validator(index).unwrap();
        get_status(network, index);
        network.cluster.kill_validator(index).unwrap();
    }
    kept_slot
}

fn run_seed(seed: u64) {
    use DiskFault::*;
    let random = &mut Random(Hash::digest(&[&seed.to_le_bytes()]));
    let tuning = if seed.is_multiple_of(2) { build_tuning() } else { build_replay_tuning() };
    let mut network = PaymentCluster::start(tuning);
    let (mut finalized_blocks, change_index) = (Vec::new(), random.choose_below(RESTARTS_PER_SEED + 1));
    for restart_index in 0..RESTARTS_PER_SEED {
        if restart_index == change_index {
            schedule_change(&network.cluster, "change", "--min-fee 1", &[0, 1, 2]);
        }
        let survivors = [[None, Lagging, CatchingUp].as_slice(), &[None, Wiped, Damaged]];
        let kinds = survivors.into_iter().chain([[Wiped, Damaged, Recovering].as_slice(); 2]);
        let mut faults = Vec::from_iter(kinds.map(|kinds| kinds[random.choose_below(kinds.len())]));
        random.shuffle_items(&mut faults);
        println!("seed {seed}: {faults:?}");
        let kept_slot = lose_disks(&mut network, &faults, random);
        let slot = network.restart_from_exports();
        assert!(slot >= kept_slot, "the chain resumes from slot {slot}, expected at least {kept_slot}");

        let mut indexes = Vec::from_iter(0..VALIDATOR_COUNT);
        random.shuffle_items(&mut indexes);
        indexes.iter().for_each(|index| network.cluster.restart_validator(*index).unwrap());
        network.cluster.wait_until_ready().unwrap();
        let balance = read_balance(&network, indexes[0]);
        network.confirm_payments(indexes[0]);
        let height = network.get_last_payment_height();
        for index in 0..VALIDATOR_COUNT {
            // A block may be published before it is in the log, but not a whole tower of them.
            network
                .cluster
                .wait_until_status(index, |status| status.finalized_height >= height + 64)
                .unwrap();
        }
        finalized_blocks.push((height, wait_for_block_id(&mut network, indexes[0], height)));

        network.cluster.kill_all().unwrap();
        for index in 0..VALIDATOR_COUNT {
            network.cluster.restart_validator(index).unwrap();
            network.cluster.wait_until_status(index, |status| status.finalized_height >= height).unwrap();
            assert_eq!(read_balance(&network, index), balance + PAYMENTS_PER_BATCH as u64);
            network.cluster.kill_validator(index).unwrap();
        }
        network.cluster.start_stopped().unwrap();
        network.cluster.wait_until_ready().unwrap();
        for index in 0..VALIDATOR_COUNT {
            for (height, expected) in &finalized_blocks {
                assert_eq!(wait_for_block_id(&mut network, index, *height), *expected);
            }
        }
    }
}

/// Validator 1 returns with an abandoned chain, and is then a peer of a validator that fetches the new one again.
fn run_seed_with_abandoned_peer(seed: u64) {
    let random = &mut Random(Hash::digest(&[&seed.to_le_bytes()]));
    let (is_abandoned_higher, index) = (seed.is_multiple_of(2), [0, 2, 3][random.choose_below(3)]);
    let block_count = if is_abandoned_higher { 1_500 } else { 300 } + random.choose_below(100) as u64;
    let mut network = abandon_blocks(build_tuning(), block_count);
    let mut indexes = if is_abandoned_higher { vec![0, 1, 2, 3] } else { vec![0, 2, 3] };
    random.shuffle_items(&mut indexes);
    println!("seed {seed}: {block_count} abandoned blocks, start order {indexes:?}, backfill on {index}");
    indexes.iter().for_each(|index| network.cluster.restart_validator(*index).unwrap());
    [0, 2, 3].into_iter().for_each(|index| wait_for_history(&mut network, index));
    network.confirm_payments(index);
    network.wait_for_blocks(index, if is_abandoned_higher { 300 } else { block_count + 300 });
    let heights = Vec::from_iter((1..network.get_last_payment_height() + 250).step_by(50));
    let read_ids = |network: &mut PaymentCluster, index| {
        Vec::from_iter(heights.iter().map(|height| wait_for_block_id(network, index, *height)))
    };
    let expected = read_ids(&mut network, index);
    if !is_abandoned_higher {
        network.cluster.restart_validator(1).unwrap();
        get_status(&mut network, 1);
    }

    network.cluster.kill_validator(index).unwrap();
    std::fs::remove_dir_all(network.get_data_path(index).join("history")).unwrap();
    start_validators(&mut network, &[index]);
    network.confirm_payments(index);
    for index in [0, 2, 3] {
        assert_eq!(
            read_ids(&mut network, index),
            expected,
            "the finalized chain of validator {index} has changed"
        );
    }
}

fn run_seeds(run_seed: fn(u64)) {
    let seeds = match std::env::var("MESA_RESTART_SEED") {
        Ok(seed) => vec![seed.parse().unwrap()],
        Err(_) => Vec::from_iter(0..4),
    };
    std::thread::scope(|scope| seeds.into_iter().for_each(|seed| drop(scope.spawn(move || run_seed(seed)))));
}

#[test]
fn the_ledger_resumes_after_random_losses() {
    run_seeds(run_seed);
}

#[test]
fn a_peer_with_an_abandoned_chain_changes_no_finalized_block() {
    run_seeds(run_seed_with_abandoned_peer);
}
