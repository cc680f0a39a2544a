//! Real stores whose blocks below a gap may be of a chain that `mesa recover apply` of an earlier release abandoned.

use mesa_storage::{SimulatedFileSystem, Snapshot, StorageError};

use super::stores::Node;
use super::*;

const LAST_HEIGHT: u64 = 700;
const FORK_HEIGHT: u64 = 5;

/// Peers with a snapshot of the chain that forks from [`Chain::with_height`] at `FORK_HEIGHT`.
struct Network {
    chain: Chain,
    server: Node,
    _disk: SimulatedFileSystem,
}

impl Network {
    fn new() -> Self {
        let (chain, disk) = (Chain::with_fork(LAST_HEIGHT, FORK_HEIGHT), SimulatedFileSystem::new(0));
        let server = Node::start(&disk, &chain, &[]).unwrap();
        server.advance_to(&chain, LAST_HEIGHT).unwrap();
        Self { chain, server, _disk: disk }
    }

    /// Runs the engine of `node` for two minutes among peers that lack `missing_heights`.
    fn run_sync(&self, node: &Node, missing_heights: Range<u64>) {
        let history = Chain::with_gap(LAST_HEIGHT, FORK_HEIGHT, missing_heights);
        let last_time = Cell::new(Duration::ZERO);
        let mut peers = Peers::with_delays(TIMEOUT, |time, _, object| {
            last_time.set(time);
            (time + Duration::from_millis(1), history.serve_object(object))
        });
        let host = StoreHost::new(&node.stepped.store, &node.directory, node);
        let mut engine = SyncEngine::new(engine::build_config(&self.chain, 0), &host);
        let output = peers.run_engine(&mut engine, || last_time.get() > Duration::from_secs(120));
        assert!(output.is_none(), "{output:?}");
    }

    fn start_node(&self, disk: &SimulatedFileSystem, trusted_heights: &[u64]) -> Node {
        let find_result = |height: &u64| (*height, self.chain.find_result_hash(*height).unwrap());
        let results = Vec::from_iter(trusted_heights.iter().map(find_result));
        let node = Node::start(disk, &self.chain, &results).unwrap();
        node.advance_to(&self.chain, LAST_HEIGHT).unwrap();
        node
    }

    /// Returns the disk of a node that has finalized `chain`, and has then installed the peers' snapshot.
    fn join_after(&self, chain: &Chain) -> SimulatedFileSystem {
        let disk = SimulatedFileSystem::new(1);
        let node = Node::start(&disk, chain, &[]).unwrap();
        node.advance_to(chain, LAST_HEIGHT).unwrap();
        let stored = self.server.directory.list_snapshots().unwrap().remove(0);
        Snapshot::read(&stored.path).unwrap().write(&node.directory.get_download_path()).unwrap();
        let host = StoreHost::new(&node.stepped.store, &node.directory, &node);
        host.prepare_publication(stored.header.height).unwrap();
        host.publish_download(stored.sidecar).unwrap();
        disk
    }

    /// Asserts that `node` serves the peers' chain, except that `heights` are unavailable.
    fn assert_unavailable(&self, node: &Node, heights: Range<u64>) {
        let store = &node.stepped.store;
        assert_eq!(store.list_history_gaps(), std::slice::from_ref(&heights));
        let error =
            StorageError::HistoryUnavailable { first_height: heights.start, last_height: heights.end - 1 };
        for height in 1..=LAST_HEIGHT {
            let expected = if heights.contains(&height) { Err(error.clone()) } else { Ok(height) };
            assert_eq!(store.read_timestamps(height..height + 1).err(), expected.clone().err());
            assert_eq!(store.read_summary(height), expected.map(|height| self.chain.find_summary(height)));
        }
    }
}

#[test]
fn a_validator_that_missed_a_restart_serves_none_of_the_blocks_that_its_peers_have_pruned() {
    let network = Network::new();
    let disk = network.join_after(&Chain::with_height(400));
    // The result at height 400 contradicts the stored one, and that at height 3 links only a common prefix.
    for (trusted_heights, first_height) in [(&[][..], 1), (&[400], 1), (&[3, 400], 4)] {
        let node = network.start_node(&disk, trusted_heights);
        network.run_sync(&node, 0..500);
        network.assert_unavailable(&node, first_height..500);
    }
}

#[test]
fn unlinked_blocks_of_an_earlier_builds_backfill_are_not_served() {
    let (network, abandoned) = (Network::new(), Chain::with_height(400));
    let disk = network.join_after(&Chain::with_height(1));
    let result_hash = abandoned.find_result_hash(400).unwrap();
    let (sets, blocks) = (abandoned.build_sets(), abandoned.blocks);
    let blocks = verify_linked_blocks(&sets, &(1..401), blocks, result_hash, ReceiptCheck::Verify).unwrap();
    // Without maintenance, the store writes no `linked-results`, like an earlier build.
    let node = network.start_node(&disk, &[]);
    node.stepped.store.backfill_blocks(&blocks[200..]).unwrap();
    node.stepped.store.flush().unwrap();
    drop(node);

    let node = network.start_node(&disk, &[]);
    network.run_sync(&node, 0..500);
    network.assert_unavailable(&node, 1..500);
    // A peer with the abandoned chain can supply the ancestors of the unlinked blocks.
    node.stepped.store.backfill_blocks(&blocks[1..200]).unwrap();
    network.assert_unavailable(&node, 1..500);
}

#[test]
fn correct_blocks_below_a_gap_are_served_once_the_operator_or_a_backfill_links_them() {
    let network = Network::new();
    let disk = network.join_after(&Chain::with_fork(200, FORK_HEIGHT));
    let node = network.start_node(&disk, &[150]);
    network.run_sync(&node, 0..500);
    network.assert_unavailable(&node, 151..500);

    node.stepped.store.get_checkpoints().store_hashes([(256, network.chain.find_result_hash(256).unwrap())]);
    network.run_sync(&node, 300..500);
    network.assert_unavailable(&node, 257..500);
    node.stepped.store.flush().unwrap();
    node.stepped.run_maintenance().unwrap();
    drop(node);
    disk.cut_power();
    network.assert_unavailable(&network.start_node(&disk, &[]), 257..500);
}
