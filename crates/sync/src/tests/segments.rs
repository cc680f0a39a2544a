//! The download of segments from real stores on simulated disks: lying and rotating sources, crashes and full disks.

use std::sync::LazyLock;

use mesa_storage::segments::{Manifest, ModelStates, StagedState};
use mesa_storage::*;
use mesa_types::state::{Account, Asset, Hold, MarketTables, Seat, StateTables, TradeSequence, Wallet};

use super::stores::Node;
use super::*;
use crate::segment_download::select_height;

const LAST_HEIGHT: u64 = 200;
const SEGMENT_COUNT: usize = 6;

fn draw_value(seed: u64, index: u64) -> u64 {
    u64::from_le_bytes(*Hash::digest(&[&seed.to_le_bytes(), &index.to_le_bytes()]).0.first_chunk().unwrap())
}

/// Each block changes five tables of similar size, and the sixth starts at height 25.
fn build_states(seed: u64) -> Vec<StateTables> {
    let list_values = |count: u64| (0..count).map(move |index| draw_value(seed, index));
    let build_wallet =
        |value: u64| Wallet { key: PublicKey(Hash::digest(&[&value.to_le_bytes()]).0), ..Wallet::default() };
    let seats = list_values(1_000).map(|base_free| Seat { base_free, ..Seat::default() }).collect();
    let mut state = StateTables {
        wallets: list_values(1_000).map(build_wallet).collect(),
        accounts: list_values(2_000)
            .map(|balance| Account { balance, held: !balance, ..Account::default() })
            .collect(),
        assets: list_values(2_000)
            .map(|supply| Asset { supply, symbol: [supply as u8; 16], ..Asset::default() })
            .collect(),
        holds: list_values(2_000)
            .map(|amount| Hold { amount, hold_id: !amount, ..Hold::default() })
            .collect(),
        markets: vec![MarketTables { seats, ..MarketTables::default() }],
        ..StateTables::default()
    };
    let mut states = vec![state.clone()];
    for height in 1..=LAST_HEIGHT {
        let (value, index) = (draw_value(seed + 1, height), height as usize * 7 % 1_000);
        (state.wallets[index].nonce, state.accounts[index].balance, state.assets[index].supply) =
            (value, value, value);
        (state.holds[index].amount, state.markets[0].seats[index].base_free) = (value, value);
        state.trade_sequences.extend((height >= 25).then(|| TradeSequence::new(WalletId(height as u32))));
        states.push(state.clone());
    }
    states
}

struct Ledger {
    states: Vec<StateTables>,
    model: Arc<ModelStates>,
    hashes: Vec<Hash>,
}

/// The confirmed states, and others that a liar serves.
static LEDGERS: LazyLock<[Ledger; 2]> = LazyLock::new(|| {
    [0, 100].map(build_states).map(|states| Ledger {
        hashes: states.iter().map(mesa_ledger::compute_state_hash).collect(),
        model: ModelStates::new(states.clone()),
        states,
    })
});

fn build_chain() -> Chain {
    Chain::with_states(LAST_HEIGHT, u64::MAX, |height| LEDGERS[0].hashes[height as usize])
}

/// A node that publishes a snapshot every 10 blocks, and rotates every `rotation_blocks`.
fn start_source(disk: &SimulatedFileSystem, chain: &Chain, ledger: &Ledger, rotation_blocks: u64) -> Node {
    let config = StoreConfig {
        snapshot_interval_blocks: 10,
        rotation_bytes_per_block: 340_000 / rotation_blocks,
        ..Node::build_config()
    };
    Node::start_with_states(disk, chain, (&ledger.states[0], &ledger.model), config).unwrap()
}

fn advance_source(node: &Node, chain: &Chain, last_height: u64) {
    let first_height = node.stepped.store.get_confirmed_height() + 1;
    (first_height..=last_height).for_each(|height| node.advance_to(chain, height).unwrap());
}

fn serve_object(node: &Node, object: &Object) -> Answer {
    let request = Request { id: 0, object: object.clone(), offset: 0 };
    let reply =
        SyncServer::new(&node.stepped.store, &node.directory).answer_request(Duration::ZERO, &request).0;
    reply.chunk.map_or(Answer::Refusal, |chunk| Answer::Object(chunk.bytes))
}

struct ScriptedNode<'a>(&'a Chain, usize);

impl EmptyNode for ScriptedNode<'_> {
    fn list_peers(&self) -> Vec<ValidatorId> {
        list_ids(self.1)
    }

    fn fetch_sets(&self) -> anyhow::Result<Option<SetHistory>> {
        Ok(Some(self.0.build_sets()))
    }
}

fn open_directory(disk: &SimulatedFileSystem, chain: &Chain) -> Result<DataDirectory> {
    DataDirectory::open(&disk.get_root().join("data"), chain.committee.get_chain_id())
}

/// Runs the engine of an empty node with `peer_count` peers. Returns `None` if it has not ended after 5,000 inputs.
fn run_download(
    disk: &SimulatedFileSystem,
    chain: &Chain,
    peer_count: usize,
    answer_request: impl FnMut(ValidatorId, &Object) -> Answer,
) -> anyhow::Result<Option<u64>> {
    let (directory, node, input_count) =
        (open_directory(disk, chain)?, ScriptedNode(chain, peer_count), Cell::new(0));
    let config = EmptyNodeConfig {
        own_id: OWN_ID,
        genesis: &chain.genesis,
        staged: StagedState::new(&directory),
        seed: 1,
    };
    let mut engine = SyncEngine::for_empty_node(config, &node);
    match Peers::new(answer_request)
        .run_engine(&mut engine, || input_count.replace(input_count.get() + 1) == 5_000)
    {
        Some(Output::Finished(result)) => result.map(Some),
        output => Ok(output.map(|output| panic!("the engine has ended with {output:?}"))),
    }
}

/// Returns the height of the state that a start loads, after comparing it with the confirmed one.
fn load_state(disk: &SimulatedFileSystem, chain: &Chain) -> Option<u64> {
    let directory = open_directory(disk, chain).unwrap();
    let staged = StagedState::new(&directory);
    let height = staged.find_own_height().unwrap().filter(|_| !staged.is_replacement_requested().unwrap())?;
    let path = directory.get_segments().get_manifest_path(height);
    directory.verify_segments(&path, Manifest::verify).unwrap();
    assert!(Snapshot::read(&path).unwrap().tables == LEDGERS[0].states[height as usize]);
    assert!(height == 0 || directory.read_stored_snapshot(height).is_ok());
    Some(height)
}

/// Returns the disk of a stopped node whose newest snapshot is at height 10.
fn build_outdated_disk(chain: &Chain, seed: u64) -> SimulatedFileSystem {
    let disk = SimulatedFileSystem::new(seed);
    advance_source(&start_source(&disk, chain, &LEDGERS[0], 1_000), chain, 15);
    StagedState::new(&open_directory(&disk, chain).unwrap()).request_replacement().unwrap();
    disk
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Lie {
    Manifest,
    /// They are well-formed and have their checksums.
    Records,
    Garbage,
    Length,
    Silence,
}

#[test]
fn a_lying_source_installs_nothing_and_is_asked_for_few_segments() {
    let (chain, disks) = (build_chain(), [0, 1].map(SimulatedFileSystem::new));
    let [honest, liar] = [0, 1].map(|index| start_source(&disks[index], &chain, &LEDGERS[index], 1_000));
    [&honest, &liar].iter().for_each(|node| advance_source(node, &chain, 45));
    for lie in [Lie::Manifest, Lie::Records, Lie::Garbage, Lie::Length, Lie::Silence] {
        for (is_empty, peer_count) in [(true, 1), (true, 2), (false, 1), (false, 2)] {
            let disk = if is_empty { SimulatedFileSystem::new(0) } else { build_outdated_disk(&chain, 0) };
            let mut request_count = 0;
            let result =
                run_download(&disk, &chain, peer_count, |peer, object| match (peer.0, object, lie) {
                    (0, Object::Manifest { .. }, Lie::Manifest) => serve_object(&liar, object),
                    (0, Object::Segment { .. }, _) => {
                        request_count += 1;
                        match lie {
                            Lie::Garbage => Answer::Object([1; 9_000].into()),
                            Lie::Length => {
                                Answer::Chunk(Chunk { object_length: 8 << 20, bytes: vec![0; 1 << 20] })
                            }
                            Lie::Silence => Answer::Silence,
                            _ => serve_object(&liar, object),
                        }
                    }
                    _ => serve_object(&honest, object),
                });
            let expected = if peer_count == 2 { Some(40) } else { (!is_empty).then_some(10) };
            let case = format!("{lie:?}, is_empty {is_empty}, peer_count {peer_count}");
            assert_eq!((result.unwrap(), load_state(&disk, &chain)), (expected, expected), "{case}");
            // A source without a wrong byte is tried again while no other remains.
            let is_identified = peer_count == 2 || !matches!(lie, Lie::Length | Lie::Silence);
            assert!(!is_identified || request_count <= 2, "{case}: {request_count} requests");
        }
    }
}

#[test]
fn the_only_source_is_asked_again_after_it_has_repaired_a_segment() {
    let (chain, disks) = (build_chain(), [0, 1].map(SimulatedFileSystem::new));
    let source = start_source(&disks[0], &chain, &LEDGERS[0], 1_000);
    advance_source(&source, &chain, 45);
    let mut is_damaged = true;
    let result = run_download(&disks[1], &chain, 1, |_, object| match object {
        Object::Segment { .. } if std::mem::take(&mut is_damaged) => Answer::Object([1; 9_000].into()),
        _ => serve_object(&source, object),
    });
    assert_eq!((result.unwrap(), load_state(&disks[1], &chain)), (Some(40), Some(40)));
}

#[test]
fn a_returning_node_downloads_only_changes_from_all_sources_and_a_damaged_segment_whole() {
    let (chain, source_disk) = (build_chain(), SimulatedFileSystem::new(0));
    let (source, disk) =
        (start_source(&source_disk, &chain, &LEDGERS[0], 1_000), build_outdated_disk(&chain, 0));
    advance_source(&source, &chain, 45);
    let damaged_path =
        disk.list_files().into_iter().find(|path| path.ends_with("0000000000000000-1-0.records"));
    disk.flip_bits(&damaged_path.unwrap(), 100, 1);
    let mut lengths = BTreeMap::<ValidatorId, Vec<usize>>::new();
    let result = run_download(&disk, &chain, 3, |peer, object| {
        let answer = serve_object(&source, object);
        if let (Object::Segment { .. }, Answer::Object(bytes)) = (object, &answer) {
            lengths.entry(peer).or_default().push(bytes.len());
        }
        answer
    });
    assert_eq!((result.unwrap(), load_state(&disk, &chain)), (Some(40), Some(40)));
    let whole_count = lengths.values().flatten().filter(|length| **length > 2_000).count();
    assert_eq!((lengths.len(), whole_count), (3, 1), "{lengths:?}");
}

#[test]
fn a_download_that_outlasts_each_offer_keeps_its_segments() {
    let (chain, source_disk, disk) =
        (build_chain(), SimulatedFileSystem::new(0), SimulatedFileSystem::new(0));
    let source = start_source(&source_disk, &chain, &LEDGERS[0], 20);
    advance_source(&source, &chain, 45);
    let (mut whole_segments, mut heights) = (Vec::new(), Vec::new());
    let result = run_download(&disk, &chain, 1, |_, object| {
        let &Object::Segment { height, segment, .. } = object else { return serve_object(&source, object) };
        // The source has rotated past the height, as a large state does before it removes the batches.
        if height + 20 <= source.stepped.store.get_confirmed_height() {
            return Answer::Refusal;
        }
        heights.push(height);
        let answer = serve_object(&source, object);
        if matches!(&answer, Answer::Object(bytes) if bytes[0] == 1) {
            whole_segments.push(segment);
            advance_source(&source, &chain, source.stepped.store.get_confirmed_height() + 10);
        }
        answer
    });
    heights.dedup();
    assert_eq!(
        (result.unwrap(), whole_segments.len()),
        (heights.last().copied(), SEGMENT_COUNT),
        "{whole_segments:?}"
    );
    assert!(heights.len() >= 3 && load_state(&disk, &chain) == heights.last().copied(), "{heights:?}");
}

#[test]
fn a_node_joins_a_chain_that_has_only_its_genesis() {
    let (chain, source_disk, disk) =
        (build_chain(), SimulatedFileSystem::new(0), SimulatedFileSystem::new(0));
    let source = start_source(&source_disk, &chain, &LEDGERS[0], 1_000);
    let result = run_download(&disk, &chain, 1, |_, object| serve_object(&source, object));
    assert_eq!((result.unwrap(), load_state(&disk, &chain)), (Some(0), Some(0)));
}

fn sum_segment_bytes(disk: &SimulatedFileSystem) -> u64 {
    let paths =
        disk.list_files().into_iter().filter(|path| path.extension().is_some_and(|name| name == "records"));
    paths.map(|path| disk.count_allocated_bytes(&path)).sum()
}

#[test]
fn a_replacement_in_place_resumes_after_a_fault_at_any_operation() {
    let (chain, source_disk) = (build_chain(), SimulatedFileSystem::new(0));
    let source = start_source(&source_disk, &chain, &LEDGERS[0], 1_000);
    advance_source(&source, &chain, 45);
    let faults = [DiskFault::Crash, DiskFault::NoSpace, DiskFault::FailedWrite, DiskFault::FailedSync];
    let mut stateless_count = 0;
    for operation_count in 0.. {
        let disk = build_outdated_disk(&chain, operation_count);
        disk.set_capacity(Some(disk.count_used_bytes() + sum_segment_bytes(&disk) * 7 / 8));
        let run_process = || run_download(&disk, &chain, 2, |_, object| serve_object(&source, object));
        let fault =
            faults[if operation_count % 2 == 0 { 0 } else { operation_count as usize / 2 % faults.len() }];
        disk.schedule_fault(fault, operation_count);
        let has_failed = run_process().is_err() || open_directory(&disk, &chain).is_err();
        disk.clear_fault();
        disk.cut_power();
        // The node never takes a partial replacement for a state, nor for an empty directory that needs the genesis.
        if load_state(&disk, &chain) != Some(40) {
            let staged = StagedState::new(&open_directory(&disk, &chain).unwrap());
            stateless_count += usize::from(staged.find_own_height().unwrap().is_none());
            assert!(staged.is_replacement_requested().unwrap() || load_state(&disk, &chain) == Some(10));
            assert_eq!(run_process().unwrap(), Some(40), "operation {operation_count}");
        }
        assert_eq!(load_state(&disk, &chain), Some(40), "operation {operation_count}");
        let is_stale = |path: &&std::path::PathBuf| {
            path.iter().any(|name| name == "snapshots")
                && !path.to_string_lossy().contains("0000000000000040")
        };
        assert_eq!(disk.list_files().iter().find(is_stale), None, "operation {operation_count}");
        if !has_failed && fault == DiskFault::Crash {
            break;
        }
    }
    assert!(stateless_count > 20, "only {stateless_count} faults were in the replacement");
}

#[test]
fn a_state_that_fits_nowhere_leaves_the_own_one_intact() {
    let (chain, source_disk) = (build_chain(), SimulatedFileSystem::new(0));
    let (source, disk) =
        (start_source(&source_disk, &chain, &LEDGERS[0], 1_000), build_outdated_disk(&chain, 0));
    advance_source(&source, &chain, 45);
    disk.set_capacity(Some(disk.count_used_bytes() + sum_segment_bytes(&disk) / 10));
    let result = run_download(&disk, &chain, 2, |_, object| serve_object(&source, object));
    assert_eq!((result.unwrap(), load_state(&disk, &chain)), (Some(10), Some(10)));
}

#[test]
fn faulty_peers_neither_keep_their_turn_nor_attract_a_node_to_an_old_state() {
    let build_offers = |height, peers: Range<u16>| {
        peers.map(move |peer| (ValidatorId(peer), vec![SnapshotOffer { height, length: 1 }]))
    };
    let honest_offers =
        || (0..7).flat_map(|group| build_offers(100 + u64::from(group), 4 * group..4 * group + 4));
    let select_with = |faulty_height, failure_count| {
        let failure_counts = (28..40).map(|peer| (ValidatorId(peer), failure_count)).collect();
        select_height(
            &honest_offers().chain(build_offers(faulty_height, 28..40)).collect(),
            &failure_counts,
            None,
        )
        .unwrap()
        .0
    };
    assert_eq!([select_with(5, 0), select_with(200, 0), select_with(200, 1)], [106, 200, 106]);
}

#[test]
fn a_running_node_downloads_beside_its_state_or_leaves_the_replacement_to_its_next_start() {
    let (chain, source_disk) = (build_chain(), SimulatedFileSystem::new(0));
    let source = start_source(&source_disk, &chain, &LEDGERS[0], 1_000);
    advance_source(&source, &chain, 45);
    for has_space in [true, false] {
        let disk = SimulatedFileSystem::new(0);
        let node = start_source(&disk, &chain, &LEDGERS[0], 1_000);
        advance_source(&node, &chain, 15);
        disk.set_capacity((!has_space).then(|| disk.count_used_bytes() + sum_segment_bytes(&disk)));
        let (host, mut segment_count) = (StoreHost::new(&node.stepped.store, &node.directory, &node), 0);
        let mut engine = SyncEngine::new(engine::build_config(&chain, 0), &host);
        engine.handle_input(Duration::ZERO, Input::Tick);
        engine.handle_input(Duration::ZERO, Input::Lag);
        let answer_request = |_, object: &Object| {
            segment_count += usize::from(matches!(object, Object::Segment { .. }));
            serve_object(&source, object)
        };
        let output = Peers::new(answer_request).run_engine(&mut engine, || false);
        assert!(matches!(output, Some(Output::Finished(Ok(40)))), "{output:?}");
        assert_eq!(segment_count, if has_space { SEGMENT_COUNT } else { 0 });
        assert_eq!(StagedState::new(&node.directory).find_own_height(), Ok(Some(10)));
        drop(engine);
        drop(node);
        disk.cut_power();
        assert_eq!(load_state(&disk, &chain), has_space.then_some(40));
        if !has_space {
            let result = run_download(&disk, &chain, 2, |_, object| serve_object(&source, object));
            assert_eq!((result.unwrap(), load_state(&disk, &chain)), (Some(40), Some(40)));
        }
    }
}
