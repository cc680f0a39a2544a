//! Seeded disasters, two in a row, of which one may interrupt a validator change. `MESA_DISASTER_SEEDS=4,5` selects other seeds.

use mesa_testnet::{LocalCluster, TestNetwork};
use mesa_types::Hash;
use mesa_validator::Tuning;

use super::*;

const DISASTER_COUNT: usize = 2;
/// Two validators can lag while the others confirm payments.
const NETWORK_SIZE: usize = 7;

/// A seeded sequence of choices.
struct Random(Hash);

impl Random {
    fn choose_below(&mut self, limit: usize) -> usize {
        self.0 = Hash::digest(&[&self.0.0]);
        u32::from_le_bytes(*self.0.0.first_chunk().unwrap()) as usize % limit
    }

    fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.choose_below(items.len())]
    }
}

/// What happens to a validator's disk.
#[derive(Clone, Copy, Debug, PartialEq)]
enum DiskFault {
    Intact,
    /// Its validator stopped earlier.
    Lagging,
    /// Its validator started on an empty disk just before the disaster.
    Syncing,
    /// Like `Lagging`, but it is no source, and returns to the predecessor once the successor runs.
    Late,
    Wiped,
    /// A sector of its log is destroyed.
    Damaged,
    /// The same, and its validator has started since and has lost its signer state.
    Recovering,
}

use DiskFault::*;

fn list_indexes(faults: &[DiskFault], kinds: &[DiskFault]) -> Vec<usize> {
    (0..faults.len()).filter(|index| kinds.contains(&faults[*index])).collect()
}

/// Stops the network with `faults`. Returns the highest height that a source has confirmed. A damaged sector has only
/// blocks that the lagging validator holds too, so the sources together hold every block.
fn lose_disks(
    network: &mut PaymentCluster,
    faults: &[DiskFault],
    has_change: bool,
    random: &mut Random,
) -> u64 {
    let leading_indexes = list_indexes(faults, &[Intact, Damaged, Recovering]);
    let origin = leading_indexes[0];
    network.confirm_payments(origin);
    if has_change {
        schedule_change(
            &network.cluster,
            "change",
            &format!("--stake 0={}", 900 + random.choose_below(100)),
            &[0, 1, 2, 3, 4],
        );
    }
    let get_segment_path = |network: &PaymentCluster, index| {
        let paths = list_files(&network.get_data_path(index).join("log"), "segment");
        paths.into_iter().next_back().unwrap()
    };
    let damages = Vec::from_iter(list_indexes(faults, &[Damaged, Recovering]).into_iter().map(|index| {
        let path = get_segment_path(network, index);
        let sector_count = std::fs::read(&path).unwrap().iter().rposition(|byte| *byte != 0).unwrap() / 512;
        (path, 512 * random.choose_below(2) * random.choose_below(sector_count))
    }));
    for index in list_indexes(faults, &[Lagging, Late]) {
        let height = network.cluster.fetch_status(origin).unwrap().confirmed_height + 10;
        network.cluster.wait_until_status(index, |status| status.finalized_height >= height).unwrap();
        network.cluster.kill_validator(index).unwrap();
    }
    network.confirm_payments(origin);
    network.wait_for_blocks(origin, random.choose_below(700) as u64);
    network.confirm_payments(origin);
    // A validator can report a block before its own log has it, but not before it has acked a later one.
    let height = network.get_last_payment_height() + 2;
    network.cluster.wait_until_status(origin, |status| status.confirmed_height >= height).unwrap();
    for index in list_indexes(faults, &[Syncing]) {
        network.cluster.wipe_validator(index).unwrap();
        network.cluster.restart_validator(index).unwrap();
        network.cluster.wait_until_status(index, |status| status.confirmed_height > 0).unwrap();
    }
    network.cluster.kill_all().unwrap();
    list_indexes(faults, &[Wiped])
        .into_iter()
        .for_each(|index| network.cluster.wipe_validator(index).unwrap());
    for (path, offset) in damages {
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[offset..offset + 1024].fill(0xA5);
        std::fs::write(path, bytes).unwrap();
    }
    for index in list_indexes(faults, &[Recovering]) {
        std::fs::remove_file(network.get_data_path(index).join("log/watermark")).unwrap();
        network.cluster.restart_validator(index).unwrap();
        network.cluster.wait_until_status(index, |_| true).unwrap();
        network.cluster.kill_validator(index).unwrap();
    }
    height
}

/// Returns the `--accept-height` option that the refusal `message` names. Its only losses must be incomplete sources.
fn parse_accept_option(message: &str) -> String {
    let mut losses = message.lines().filter(|line| line.starts_with("  "));
    assert!(losses.all(|loss| loss.contains("may lack the latest blocks")), "{message}");
    let (_, height) = message.trim_end().rsplit_once("--accept-height ").expect(message);
    format!("--accept-height {height}")
}

fn run_seed(seed: u64) {
    let random = &mut Random(Hash::digest(&[&seed.to_le_bytes()]));
    let tuning = if seed.is_multiple_of(2) {
        build_tuning()
    } else {
        Tuning { core_count: Some(1), ..Tuning::default() }
    };
    let cluster =
        LocalCluster::create(PROGRAM, TestNetwork { tuning, ..TestNetwork::new_local(NETWORK_SIZE) })
            .unwrap();
    let (mut networks, mut payment_count) = (vec![PaymentCluster::resume(cluster, Vec::new())], 0);
    let change_index = random.choose_below(DISASTER_COUNT);
    for disaster_index in 0..DISASTER_COUNT {
        let network = networks.last_mut().unwrap();
        let mut faults = vec![Lagging, Late, Wiped, Wiped];
        let choices: [&[DiskFault]; 3] =
            [&[Wiped, Syncing], &[Intact, Damaged, Recovering], &[Wiped, Damaged, Recovering]];
        faults.extend(choices.map(|kinds| random.choose_item(kinds)));
        faults.sort_by_cached_key(|_| random.choose_below(1_000));
        println!("seed {seed}: {faults:?}, with a change: {}", disaster_index == change_index);
        let kept_height = lose_disks(network, &faults, disaster_index == change_index, random);
        payment_count += network.payments.len();

        let late_index = list_indexes(&faults, &[Late])[0];
        let indexes = Vec::from_iter((0..NETWORK_SIZE).filter(|index| *index != late_index));
        let (mut options, mut accept_option) = (String::new(), String::new());
        let format_arguments =
            |options: &str| format!("{options} {}", network.format_sources(indexes.clone()));
        let mut result = network.write_successor("next", &format_arguments(&options));
        if result.as_ref().is_err_and(|message| message.contains("--unconfirmed-blocks keep")) {
            options += "--unconfirmed-blocks keep ";
            result = network.write_successor("next", &format_arguments(&options));
        }
        // The lagging source cannot answer for a recovering one, which may also be ahead of an intact one.
        let is_recovering = !list_indexes(&faults, &[Syncing, Recovering]).is_empty();
        assert!(result.is_err() || !list_indexes(&faults, &[Intact, Damaged]).is_empty(), "{result:?}");
        if let Some(message) = result.as_ref().err().filter(|_| is_recovering) {
            accept_option = parse_accept_option(message);
            options += &accept_option;
            result = network.write_successor("next", &format_arguments(&options));
        }
        let report = result.unwrap();
        println!("the cancelled scheduled set is {:?}", report.cancelled_set_number);
        assert!(report.predecessor.height >= kept_height && report.missing_heights.is_empty(), "{report:?}");
        let reordered =
            format!("--skip-history {options} {}", network.format_sources(indexes.iter().rev().copied()));
        assert_eq!(network.write_successor("reordered", &reordered).unwrap().chain_id, report.chain_id);
        for index in &indexes {
            if let Err(message) = network.retire_validator(*index, "next") {
                assert!([Syncing, Recovering].contains(&faults[*index]), "{message}");
                assert_eq!(parse_accept_option(&message), accept_option);
                network.retire_validator(*index, &format!("next {accept_option}")).unwrap();
            }
        }
        assert_archive_has_payments(network, "next");
        let mut successor = PaymentCluster::resume(network.initialize_successor("next").cluster, Vec::new());
        assert_eq!(count_payments(&successor, 0), payment_count);

        network.cluster.restart_validator(late_index).unwrap();
        network.cluster.wait_until_status(late_index, |_| true).unwrap();
        successor.confirm_payments(0);
        network.cluster.kill_validator(late_index).unwrap();
        network.retire_validator(late_index, "next").unwrap();
        let (directory, payments) = (successor.cluster.get_directory().clone(), successor.payments.clone());
        drop(successor);
        network.try_initialize(&directory.get_config_path(late_index)).unwrap();
        networks.push(PaymentCluster::resume(LocalCluster::open(PROGRAM, directory).unwrap(), payments));
    }
    let network = networks.last_mut().unwrap();
    network.confirm_payments(0);
    assert_eq!(count_payments(network, 0), payment_count + network.payments.len());
    // The first network owns the directory of the others.
    networks.reverse();
}

#[test]
fn no_block_that_a_surviving_validator_holds_is_lost_in_random_disasters() {
    let seeds = std::env::var("MESA_DISASTER_SEEDS").unwrap_or("0,1".into());
    seeds.split(',').for_each(|seed| run_seed(seed.parse().unwrap()));
}
