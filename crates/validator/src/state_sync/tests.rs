//! The client side of state sync against scripted peers that send wrong data or none.

mod abandoned_chains;
mod retired_keys;
mod shared_link;

use std::sync::Arc;
use std::time::Duration;

use mesa_consensus::Protocol;
use mesa_crypto::{Committee, SetHistory, SigningKey, ValidatorKeys};
use mesa_storage::{BlockSummary, DataDirectory, Snapshot, SnapshotHeader, SnapshotSidecar, StoredBlock};
use mesa_types::state::{Account, StateTables};
use mesa_types::*;
use parking_lot::Mutex;

use super::SyncHandle;
use super::backfill::verification::verify_batch;
use super::backfill::{Backfill, BackfillTarget};
use super::chain_conflict::{
    ChainConflict, LocalChain, Witnesses, check_adjacent_blocks, check_snapshot_chain,
};
use super::fetcher::Fetcher;
use super::linked_ids::LinkKind;
use super::protocol::*;
use super::snapshot_download::{SnapshotDownload, collect_offers, plan_attempts};

const HEIGHT: u64 = 3;

/// A chain of empty blocks with one validator.
struct Chain {
    genesis: Genesis,
    committee: Committee,
    keys: ValidatorKeys,
    blocks: Vec<BatchBlock>,
}

impl Chain {
    fn new() -> Self {
        Self::with_height(HEIGHT)
    }

    fn with_height(last_height: u64) -> Self {
        Self::with_fork(last_height, u64::MAX)
    }

    /// Builds a chain whose blocks from `fork_height` on differ from those of [`Chain::with_height`].
    fn with_fork(last_height: u64, fork_height: u64) -> Self {
        let keys = ValidatorKeys::new(SigningKey::from_seed([1; 32]));
        let genesis = Genesis {
            version: 1,
            rules_version: None,
            predecessor: None,
            name: "sync".into(),
            state_hash: Hash::ZERO,
            scheme: SignatureScheme::Ed25519,
            slot_duration_ms: 20,
            window_timeout_ms: 200,
            epoch_length_windows: 100,
            max_block_bytes: 1 << 20,
            validators: vec![keys.to_validator_info(1, SignatureScheme::Ed25519)],
        };
        let (chain_id, mut result) = (genesis.compute_chain_id(), genesis.compute_result());
        let build_block = |height| {
            let header = BlockHeader {
                rules_version: 1,
                slot: Slot(3 + height),
                height,
                parent_id: result.block_id,
                confirmed_id: BlockId(chain_id.0),
                timestamp_ms: u64::from(height >= fork_height),
                payload_hash: Hash::digest(&[]),
            };
            let (block_id, mut receipts) = (header.compute_id(&chain_id), ReceiptList::default());
            receipts.push(TransactionId(block_id.0), Code::Applied, 0, &[]);
            let receipts_hash = mesa_ledger::compute_receipts_hash(&receipts);
            result =
                BlockResult { parent_result_hash: result.compute_hash(), block_id, receipts_hash, ..result };
            let summary = BlockSummary { header, result };
            BatchBlock {
                summary,
                payload: Vec::new(),
                receipts: receipts.as_bytes().to_vec(),
                confirmation: None,
            }
        };
        let blocks = (1..=last_height).map(build_block).collect();
        Self { committee: Committee::new(&genesis).unwrap(), genesis, keys, blocks }
    }

    fn build_sets(&self) -> SetHistory {
        SetHistory::new(self.committee.clone().into())
    }

    /// Confirms and finalizes the last block.
    fn build_confirmation(&self) -> Confirmation {
        self.confirm_block(&self.blocks.last().unwrap().summary)
    }

    fn confirm_block(&self, BlockSummary { header, result }: &BlockSummary) -> Confirmation {
        let (block_id, result_hash) = (result.block_id, result.compute_hash());
        let vote = Vote {
            slot: header.slot,
            block_id,
            result_hash,
            root_id: block_id,
            root_result_hash: result_hash,
        };
        let digest = vote.compute_digest(&self.committee.get_chain_id());
        let share = self.keys.sign_share(SignatureScheme::Ed25519, SigningDomain::Vote, &digest);
        Confirmation { vote, signature: self.committee.aggregate_shares(&[(ValidatorId(0), share)]).unwrap() }
    }
}

impl LocalChain for Chain {
    fn get_confirmed_height(&self) -> u64 {
        self.blocks.last().map_or(0, |block| block.summary.header.height)
    }

    fn find_summary(&self, height: u64) -> Option<BlockSummary> {
        let index = self.blocks.binary_search_by_key(&height, |block| block.summary.header.height);
        Some(self.blocks[index.ok()?].summary)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behavior {
    Honest,
    /// Offers the snapshot, and then answers no request for it.
    Silent,
    ShortChunks,
    WrongTables,
    /// Serves the state of another block, which the auditor accepts.
    WrongHeader,
    ForgedFinality,
    MissingAncestors,
    HugeOffer,
}

/// Runs a download from peers with `behaviors`. Returns whether it published the right file, and the peers that
/// were asked for the file's chunks.
fn download_from(behaviors: &[Behavior]) -> (bool, Vec<Behavior>) {
    let (result, sources) = download_onto_chain(&Chain::with_height(0), behaviors);
    (result.unwrap(), sources)
}

fn download_onto_chain(local_chain: &Chain, behaviors: &[Behavior]) -> (anyhow::Result<bool>, Vec<Behavior>) {
    download_with_preparation(local_chain, behaviors, &|| Ok(()))
}

fn download_with_preparation(
    local_chain: &Chain,
    behaviors: &[Behavior],
    prepare_publication: &dyn Fn() -> anyhow::Result<()>,
) -> (anyhow::Result<bool>, Vec<Behavior>) {
    let (chain, temporary) = (Chain::new(), tempfile::tempdir().unwrap());
    let directory = DataDirectory::open(temporary.path(), chain.committee.get_chain_id()).unwrap();
    let last = chain.blocks.last().unwrap().summary;
    let header = SnapshotHeader::new(chain.committee.get_chain_id(), last.header.slot, HEIGHT, &last.result);
    let accounts = (0..300_000).map(|balance| Account { balance, ..Account::default() }).collect();
    let source_path = temporary.path().join("source");
    Snapshot { header, tables: StateTables { accounts, ..StateTables::default() } }
        .write(&source_path)
        .unwrap();
    let file = Arc::new(std::fs::read(source_path).unwrap());
    let ancestors = chain.blocks.iter().map(|block| block.summary).collect();
    let sidecar = SnapshotSidecar { finality: chain.build_confirmation(), ancestors };

    let (handle, queues) = SyncHandle::new();
    let sources = Arc::new(Mutex::new(Vec::new()));
    let (peer_behaviors, peer_file, peer_sources) = (behaviors.to_vec(), file.clone(), sources.clone());
    let answer_request = move |peer: ValidatorId, frame: bytes::Bytes| {
        let SyncMessage::Request(request) = SyncMessage::decode(&frame).unwrap() else {
            panic!("expected a request")
        };
        let (behavior, mut sidecar) = (peer_behaviors[peer.to_index()], sidecar.clone());
        let object = match request.object {
            Object::Offers if behavior == Behavior::HugeOffer => {
                encode(&vec![SnapshotOffer { height: 9, length: 1 << 40 }])
            }
            Object::Offers => encode(&vec![SnapshotOffer { height: HEIGHT, length: peer_file.len() as u64 }]),
            Object::Sidecar { .. } => {
                match behavior {
                    Behavior::ForgedFinality => sidecar.finality.vote.slot.0 += 1,
                    Behavior::MissingAncestors => drop(sidecar.ancestors.remove(0)),
                    _ => {}
                }
                encode(&sidecar)
            }
            _ => {
                peer_sources.lock().push(behavior);
                let mut file = peer_file.to_vec();
                match behavior {
                    Behavior::Silent => return,
                    Behavior::WrongTables => {
                        file.iter_mut().skip(1000).step_by(1000).for_each(|byte| *byte ^= 1)
                    }
                    Behavior::WrongHeader => file[130] ^= 1,
                    _ => {}
                }
                file
            }
        };
        let is_short = behavior == Behavior::ShortChunks && matches!(request.object, Object::Snapshot { .. });
        let bytes = object[request.offset as usize..].iter().copied().take(if is_short {
            10
        } else {
            CHUNK_BYTES as usize
        });
        let chunk = Some(Chunk { object_length: object.len() as u64, bytes: bytes.collect() });
        handle.handle_frame(peer, &SyncMessage::Reply(Reply { id: request.id, chunk }).encode());
    };
    // Replies are queued before the fetcher waits, so only a silent peer reaches the timeout.
    let timeout = Duration::from_secs(if behaviors.contains(&Behavior::Silent) { 5 } else { 60 });
    let mut fetcher = Fetcher::new(Arc::new(answer_request), queues.replies, timeout);
    let peers: Vec<_> = (0..behaviors.len() as u16).map(ValidatorId).collect();
    let offers = collect_offers(&mut fetcher, &peers);
    let verify_file = |path: &std::path::Path| match std::fs::read(path).unwrap()[200..] == file[200..] {
        true => Ok(()),
        false => Err("the tables differ".to_owned()),
    };
    let (sets, protocol) = (&chain.build_sets(), &Protocol::new(&chain.genesis));
    let mut download = SnapshotDownload {
        fetcher: &mut fetcher,
        directory: &directory,
        chain: local_chain,
        witnesses: build_witnesses(&[], Slot(0)),
        sets,
        protocol,
        verify_file: &verify_file,
        prepare_publication: &|_| {
            assert_eq!(
                directory.list_snapshots().unwrap(),
                [],
                "the snapshot is published before its preparation"
            );
            prepare_publication()
        },
    };
    let result = download.install_snapshot(offers).map(|height| height == Some(HEIGHT));
    let is_published = matches!(result, Ok(true));
    let published: Vec<_> = directory
        .list_snapshots()
        .unwrap()
        .iter()
        .map(|stored| std::fs::read(&stored.path).unwrap())
        .collect();
    assert!(published == if is_published { vec![file.to_vec()] } else { vec![] });
    assert!(!directory.get_download_path().exists());
    (result, sources.lock().clone())
}

#[test]
fn a_snapshot_is_not_published_if_its_preparation_fails() {
    let refuse_snapshot = || Err(super::ReplayContinues.into());
    let (result, _) =
        download_with_preparation(&Chain::with_height(1), &[Behavior::Honest; 2], &refuse_snapshot);
    assert!(result.unwrap_err().downcast::<super::ReplayContinues>().is_ok());
}

#[test]
fn a_snapshot_of_another_chain_is_not_published() {
    for local_height in 1..=HEIGHT + 1 {
        assert!(download_onto_chain(&Chain::with_height(local_height), &[Behavior::Honest]).0.unwrap());
        let (result, _) = download_onto_chain(&Chain::with_fork(local_height, 1), &[Behavior::Honest]);
        assert!(result.unwrap_err().is::<ChainConflict>(), "local_height {local_height}");
    }
}

#[test]
fn a_distant_snapshot_is_refused_if_its_source_proves_another_block() {
    let check_snapshot = |fork_height, build_batch: fn(&Chain) -> Option<BlockBatch>| {
        let (source, (handle, queues)) = (Chain::with_fork(10, fork_height), SyncHandle::new());
        let object = build_batch(&source).map(|batch| encode(&batch));
        let answer_request = move |peer, frame: bytes::Bytes| {
            let Ok(SyncMessage::Request(request)) = SyncMessage::decode(&frame) else {
                panic!("expected a request")
            };
            assert_eq!(request.object, Object::Blocks { heights: 4..5 });
            let chunk = object.clone().map(|bytes| Chunk { object_length: bytes.len() as u64, bytes });
            handle.handle_frame(peer, &SyncMessage::Reply(Reply { id: request.id, chunk }).encode());
        };
        let mut fetcher = Fetcher::new(Arc::new(answer_request), queues.replies, Duration::from_secs(60));
        let ancestors = source.blocks[8..].iter().map(|block| block.summary).collect();
        let sidecar = SnapshotSidecar { finality: source.build_confirmation(), ancestors };
        let (local_chain, sets) = (Chain::with_height(4), source.build_sets());
        check_snapshot_chain(
            &local_chain,
            &mut fetcher,
            &sets,
            &[ValidatorId(0)],
            &build_witnesses(&[], Slot(0)),
            &sidecar,
        )
        .map_err(|error| error.is::<ChainConflict>())
    };
    fn build_blocks(chain: &Chain, confirmation: Confirmation) -> Option<BlockBatch> {
        let results = chain.blocks[3..].iter().map(|block| block.summary.result).collect();
        Some(BlockBatch::Blocks { blocks: chain.blocks[3..4].to_vec(), results, confirmation })
    }
    for (fork_height, expected) in [(5, Ok(())), (4, Err(true)), (1, Err(true))] {
        assert_eq!(
            check_snapshot(fork_height, |chain| build_blocks(chain, chain.build_confirmation())),
            expected
        );
    }
    let build_unconfirmed = |chain: &Chain| build_blocks(chain, Chain::new().build_confirmation());
    assert_eq!(check_snapshot(1, build_unconfirmed), Ok(()), "an unproven block halts nothing");
    assert_eq!(check_snapshot(5, |_| None), Ok(()), "damaged history prevents no state sync");
    assert_eq!(check_snapshot(5, |_| Some(BlockBatch::Gap { next_height: 9 })), Ok(()));
}

/// The local validator has no stake, and validator 0 has all of it.
fn build_witnesses(peers: &[u16], last_acked_slot: Slot) -> Witnesses {
    Witnesses {
        own_id: ValidatorId(9),
        peers: peers.iter().copied().map(ValidatorId).collect(),
        last_acked_slot,
        restart_slot: None,
        certified_slot: last_acked_slot,
    }
}

#[test]
fn a_pruned_source_cannot_replace_the_chain_with_a_block_that_a_quorum_lacks() {
    let is_accepted = |quorum_chain: Chain, last_acked_slot| {
        let (source, (handle, queues)) = (Chain::with_height(10), SyncHandle::new());
        let answer_request = move |peer, frame: bytes::Bytes| {
            let Ok(SyncMessage::Request(request)) = SyncMessage::decode(&frame) else {
                panic!("expected a request")
            };
            let batch = match (peer, quorum_chain.blocks.get(9)) {
                (ValidatorId(1), _) => Some(BlockBatch::Gap { next_height: 9 }),
                (_, block) => block.map(|block| BlockBatch::Blocks {
                    blocks: vec![block.clone()],
                    results: Vec::new(),
                    confirmation: quorum_chain.build_confirmation(),
                }),
            };
            let chunk = batch
                .map(|batch| encode(&batch))
                .map(|bytes| Chunk { object_length: bytes.len() as u64, bytes });
            handle.handle_frame(peer, &SyncMessage::Reply(Reply { id: request.id, chunk }).encode());
        };
        let mut fetcher = Fetcher::new(Arc::new(answer_request), queues.replies, Duration::from_secs(60));
        let sidecar = SnapshotSidecar {
            finality: source.build_confirmation(),
            ancestors: vec![source.blocks[9].summary],
        };
        let (sets, witnesses) = (source.build_sets(), build_witnesses(&[0, 1], last_acked_slot));
        check_snapshot_chain(
            &Chain::with_fork(4, 3),
            &mut fetcher,
            &sets,
            &[ValidatorId(1)],
            &witnesses,
            &sidecar,
        )
        .is_ok()
    };
    assert!(is_accepted(Chain::with_height(10), Slot(7)));
    assert!(!is_accepted(Chain::with_fork(4, 3), Slot(7)));
    assert!(!is_accepted(Chain::with_fork(10, 3), Slot(7)));
    assert!(
        is_accepted(Chain::with_height(4), Slot(15)),
        "a restart resumes from blocks that one survivor holds"
    );
}

#[test]
fn fetched_blocks_must_link_to_the_stored_ones_at_both_ends() {
    let has_link = |fork_height, stored_heights: &[u64]| {
        let (source, mut local_chain) = (Chain::with_fork(6, fork_height), Chain::with_height(9));
        local_chain.blocks.retain(|block| stored_heights.contains(&block.summary.header.height));
        let (blocks, confirmation) = (source.blocks[3..].to_vec(), source.build_confirmation());
        let blocks = verify_batch(&source.build_sets(), &(4..7), blocks, &[], &confirmation).unwrap();
        check_adjacent_blocks(&local_chain, &blocks).is_ok()
    };
    assert!(has_link(7, &[3, 6, 7]));
    assert!(!has_link(3, &[3]));
    assert!(!has_link(5, &[3, 6]));
    assert!(!has_link(5, &[3, 7]));
}

#[test]
fn a_download_fails_over_to_an_honest_peer() {
    use Behavior::*;
    for behavior in
        [Silent, ShortChunks, WrongTables, WrongHeader, ForgedFinality, MissingAncestors, HugeOffer]
    {
        assert!(download_from(&[behavior, Honest]).0, "{behavior:?}");
    }
    let (_, sources) = download_from(&[ShortChunks, Honest]);
    assert_eq!(
        sources.iter().filter(|source| **source == Honest).count(),
        10,
        "no chunk is downloaded twice"
    );
    assert!(!download_from(&[HugeOffer, Honest]).1.contains(&HugeOffer));
}

#[test]
fn nothing_from_a_faulty_peer_is_published() {
    use Behavior::*;
    for behavior in [ShortChunks, WrongTables, WrongHeader] {
        assert!(!download_from(&[behavior]).0, "{behavior:?}");
    }
    for behavior in [ForgedFinality, MissingAncestors] {
        assert_eq!(
            download_from(&[behavior]),
            (false, vec![]),
            "the sidecar is checked before the file is fetched"
        );
    }
}

#[test]
fn offers_of_the_most_peers_come_first_and_alternate_with_single_peers() {
    let build_offer = |height, length, peers: std::ops::Range<u16>| {
        (SnapshotOffer { height, length }, peers.map(ValidatorId).collect())
    };
    // Each of 13 faulty peers claims its own, longer file.
    let faulty_offers = (27..40).map(|peer| build_offer(9, 1000 + u64::from(peer), peer..peer + 1));
    let offers = faulty_offers.chain([
        build_offer(9, 1000, 0..3),
        build_offer(8, 1000, 3..7),
        build_offer(7, 1000, 0..3),
    ]);
    let attempts = plan_attempts(&offers.collect());
    let summaries: Vec<_> = attempts.iter().map(|(offer, peers)| (offer.height, peers.len())).collect();
    assert_eq!([summaries[0], summaries[2], summaries[4]], [(8, 4), (9, 3), (7, 3)]);
    assert_eq!(summaries.iter().filter(|summary| summary.1 == 1).count(), 20);
    assert!(!summaries.contains(&(7, 1)), "a single peer is asked for its newest snapshot");
}

#[test]
fn a_transfer_below_the_minimum_rate_ends_early() {
    let (handle, queues) = SyncHandle::new();
    let length = 10_000 * CHUNK_BYTES;
    // The peer never times out, but sends at most 21 MB/s.
    let answer_request = move |peer, frame: bytes::Bytes| {
        let Ok(SyncMessage::Request(request)) = SyncMessage::decode(&frame) else {
            panic!("expected a request")
        };
        std::thread::sleep(Duration::from_millis(50));
        let chunk = Some(Chunk { object_length: length, bytes: vec![0; CHUNK_BYTES as usize] });
        handle.handle_frame(peer, &SyncMessage::Reply(Reply { id: request.id, chunk }).encode());
    };
    let mut fetcher = Fetcher::new(Arc::new(answer_request), queues.replies, Duration::from_millis(400));
    let mut chunk_count = 0;
    let result =
        fetcher.fetch_chunks(&[ValidatorId(0)], &Object::Snapshot { height: 1 }, length, 32e6, |_, _| {
            chunk_count += 1;
            Ok(())
        });
    assert!(result.unwrap_err().is::<super::fetcher::SlowTransfer>());
    assert!(chunk_count <= 24, "{chunk_count} chunks");
}

/// Answers `frame` from `chain` if it is a request for headers, and returns whether it is.
fn answer_header_request(chain: &Chain, handle: &SyncHandle, peer: ValidatorId, frame: &[u8]) -> bool {
    let Ok(SyncMessage::Request(Request { id, object: Object::Headers { heights }, .. })) =
        SyncMessage::decode(frame)
    else {
        return false;
    };
    let headers = heights.rev().map_while(|height| Some(chain.find_summary(height)?.header));
    send_object(handle, peer, id, encode(&Vec::from_iter(headers)));
    true
}

fn decode_request(frame: &[u8]) -> Request {
    let Ok(SyncMessage::Request(request)) = SyncMessage::decode(frame) else { panic!("expected a request") };
    request
}

fn send_object(handle: &SyncHandle, peer: ValidatorId, id: u64, bytes: Vec<u8>) {
    let chunk = Some(Chunk { object_length: bytes.len() as u64, bytes });
    handle.handle_frame(peer, &SyncMessage::Reply(Reply { id, chunk }).encode());
}

/// The heights of a chain that a backfill has yet to store.
struct MissingHeights(Mutex<Vec<std::ops::Range<u64>>>, Arc<Chain>);

impl BackfillTarget for MissingHeights {
    fn list_heights(&self) -> Vec<std::ops::Range<u64>> {
        self.0.lock().clone()
    }

    fn find_block_id(&self, kind: LinkKind, height: u64) -> Option<BlockId> {
        let is_child_missing = self.0.lock().iter().any(|range| range.contains(&(height + 1)));
        kind.derive_id(&*self.1, height).filter(|_| !is_child_missing)
    }

    fn store_blocks(&self, blocks: &[StoredBlock]) -> anyhow::Result<()> {
        for StoredBlock { block, result, .. } in blocks {
            let expected = self.1.find_block_id(block.get_header().height);
            assert_eq!(Some(block.get_id()), expected, "abandoned blocks were accepted");
            let expected = self.1.find_summary(block.get_header().height).map(|summary| summary.result);
            assert_eq!(Some(*result), expected, "forged results were accepted");
        }
        let mut ranges = self.0.lock();
        for height in blocks.iter().map(|stored| stored.block.get_header().height) {
            let range =
                ranges.iter_mut().find(|range| range.start == height).expect("a range is stored in order");
            range.start += 1;
            ranges.retain(|range| !range.is_empty());
        }
        Ok(())
    }

    fn record_unavailable_heights(&self, _: std::ops::Range<u64>) -> bool {
        false
    }
}

#[test]
fn a_backfill_uses_several_peers_and_completes_despite_13_faulty_ones_of_40() {
    const LAST_HEIGHT: u64 = 6000;
    const UNAVAILABLE_HEIGHTS: std::ops::Range<u64> = 10..20;
    let chain = Arc::new(Chain::with_height(LAST_HEIGHT));
    let (handle, queues) = SyncHandle::new();
    let asked_peers = Arc::new(Mutex::new(Vec::new()));
    let (peer_chain, peer_log, confirmation) =
        (chain.clone(), asked_peers.clone(), chain.build_confirmation());
    let answer_request = move |peer: ValidatorId, frame: bytes::Bytes| {
        let is_silent = peer.0 < 5 && matches!(decode_request(&frame).object, Object::Headers { .. });
        if is_silent || answer_header_request(&peer_chain, &handle, peer, &frame) {
            return;
        }
        let Ok(SyncMessage::Request(Request { id, object: Object::Blocks { heights }, offset })) =
            SyncMessage::decode(&frame)
        else {
            panic!("expected a request for blocks")
        };
        peer_log.lock().push(peer.0);
        let mut blocks = peer_chain.blocks[heights.start as usize - 1..heights.end as usize - 1].to_vec();
        match peer.0 {
            0..5 => return,
            5..9 => blocks[0].receipts[0] ^= 1,
            9..13 => blocks.truncate(1),
            _ => {}
        }
        let descendants = &peer_chain.blocks[heights.start as usize + blocks.len() - 2..];
        let results = descendants.iter().map(|block| block.summary.result).collect();
        let object = encode(&match UNAVAILABLE_HEIGHTS.contains(&heights.start) {
            true => BlockBatch::Gap { next_height: UNAVAILABLE_HEIGHTS.end },
            false => BlockBatch::Blocks { blocks, results, confirmation: confirmation.clone() },
        });
        let bytes = object[offset as usize..].iter().copied().take(CHUNK_BYTES as usize).collect();
        let chunk = Some(Chunk { object_length: object.len() as u64, bytes });
        handle.handle_frame(peer, &SyncMessage::Reply(Reply { id, chunk }).encode());
    };
    let mut fetcher = Fetcher::new(Arc::new(answer_request), queues.replies, Duration::from_secs(2));
    let target = MissingHeights(
        Mutex::new(vec![1..3, UNAVAILABLE_HEIGHTS, 30..31, 100..LAST_HEIGHT + 1]),
        chain.clone(),
    );
    let (mut backfill, peers): (_, Vec<_>) =
        (Backfill::new(ValidatorId(40), None), (0..40).map(ValidatorId).collect());
    for step_count in 0.. {
        if target.list_heights() == [UNAVAILABLE_HEIGHTS] {
            break;
        }
        assert!(step_count < 20, "{:?} remain", target.list_heights());
        backfill.run_step(&target, &mut fetcher, &chain.build_sets(), &peers).unwrap();
    }
    let asked_peers = asked_peers.lock();
    assert!(asked_peers.iter().collect::<std::collections::BTreeSet<_>>().len() == 40);
    assert!(
        asked_peers.len() < 400,
        "{} requests; peers that send single blocks are avoided",
        asked_peers.len()
    );
}

/// Lacks block 1 until it is stored or given up.
#[derive(Default)]
struct MissingBlock(Mutex<Option<BackfillResult>>);

#[derive(Clone, Copy, Debug, PartialEq)]
enum BackfillResult {
    Stored,
    Pruned,
}

impl BackfillTarget for MissingBlock {
    fn list_heights(&self) -> Vec<std::ops::Range<u64>> {
        self.0.lock().is_none().then_some(1..2).into_iter().collect()
    }

    fn find_block_id(&self, kind: LinkKind, height: u64) -> Option<BlockId> {
        kind.derive_id(&Chain::with_height(1), height)
    }

    fn store_blocks(&self, _: &[StoredBlock]) -> anyhow::Result<()> {
        *self.0.lock() = Some(BackfillResult::Stored);
        Ok(())
    }

    fn record_unavailable_heights(&self, _: std::ops::Range<u64>) -> bool {
        *self.0.lock() = Some(BackfillResult::Pruned);
        true
    }
}

#[derive(Clone, Copy, PartialEq)]
enum PeerHistory {
    Unreachable,
    Pruned,
    Repairing,
    HasBlock,
}

/// Backfills block 1 on validator 0, which has `own_stake`. `peers` has the stakes and histories of the ids from 1 on, and
/// the first `connected_count` of them are connected. A request connects any other that is reachable.
fn backfill_first_block(
    own_stake: u64,
    peers: &[(u64, PeerHistory)],
    connected_count: u16,
) -> Option<BackfillResult> {
    let chain = Chain::with_height(1);
    let mut set = chain.committee.get_set().clone();
    set.members[0].info.stake = own_stake;
    for (seed, (stake, _)) in (2..).zip(peers) {
        let keys = ValidatorKeys::new(SigningKey::from_seed([seed; 32]));
        let info = keys.to_validator_info(*stake, SignatureScheme::Ed25519);
        set.members.push(validator_set::Member { info, address: Default::default() });
    }
    let chain = Chain { committee: chain.committee.with_proven_set(set).unwrap(), ..chain };
    let (sets, (handle, queues)) = (chain.build_sets(), SyncHandle::new());
    let connected_peers: std::collections::BTreeSet<_> = (1..=connected_count).map(ValidatorId).collect();
    let connected_peers = Arc::new(Mutex::new(connected_peers));
    let (peers, dialed_peers) = (peers.to_vec(), connected_peers.clone());
    let answer_request = move |peer: ValidatorId, frame: bytes::Bytes| {
        let Ok(SyncMessage::Request(request)) = SyncMessage::decode(&frame) else {
            panic!("expected a request")
        };
        let bytes = encode(&match peers[peer.to_index() - 1].1 {
            PeerHistory::Unreachable => return,
            PeerHistory::Pruned => BlockBatch::Gap { next_height: 2 },
            PeerHistory::Repairing => BlockBatch::GapWhileRepairing { next_height: 2 },
            PeerHistory::HasBlock => BlockBatch::Blocks {
                blocks: chain.blocks.clone(),
                results: vec![chain.blocks[0].summary.result],
                confirmation: chain.build_confirmation(),
            },
        });
        dialed_peers.lock().insert(peer);
        let chunk = Some(Chunk { object_length: bytes.len() as u64, bytes });
        handle.handle_frame(peer, &SyncMessage::Reply(Reply { id: request.id, chunk }).encode());
    };
    // Replies are queued before the fetcher waits, so only an unreachable peer reaches the timeout.
    let mut fetcher = Fetcher::new(Arc::new(answer_request), queues.replies, Duration::from_secs(2));
    let (mut backfill, target) = (Backfill::new(ValidatorId(0), None), MissingBlock::default());
    for _ in 0..3 {
        let peers: Vec<_> = connected_peers.lock().iter().copied().collect();
        backfill.run_step(&target, &mut fetcher, &sets, &peers).unwrap();
    }
    target.0.into_inner()
}

#[test]
fn a_block_is_not_given_up_while_a_possible_holder_is_unreachable() {
    use PeerHistory::*;
    assert_eq!(backfill_first_block(1, &[(0, Unreachable)], 0), None);
    assert_eq!(backfill_first_block(1, &[(0, Repairing), (0, Unreachable)], 1), None);
    assert_eq!(backfill_first_block(1, &[(1, Repairing), (1, Repairing), (1, Unreachable)], 2), None);
}

#[test]
fn a_block_is_given_up_if_every_id_or_a_quorum_with_complete_history_denies_it() {
    use PeerHistory::*;
    let expected = Some(BackfillResult::Pruned);
    assert_eq!(backfill_first_block(1, &[], 0), expected);
    assert_eq!(backfill_first_block(1, &[(1, Repairing), (0, Repairing)], 2), expected);
    assert_eq!(backfill_first_block(1, &[(1, Pruned), (1, Pruned), (1, Unreachable)], 2), expected);
}

#[test]
fn a_backfill_dials_the_validators_that_are_not_its_neighbors() {
    use PeerHistory::*;
    assert_eq!(backfill_first_block(1, &[(1, Pruned); 120], 16), Some(BackfillResult::Pruned));
    assert_eq!(backfill_first_block(1, &[(0, Repairing), (0, HasBlock)], 1), Some(BackfillResult::Stored));
}

#[test]
fn a_backfill_on_a_saturated_link_requests_few_batches_twice() {
    const BATCH_COUNT: u64 = 24;
    const REPLY_DURATION: Duration = Duration::from_millis(300);
    let chain = Arc::new(Chain::with_height(256 * BATCH_COUNT));
    let ((handle, queues), (link, requests)) = (SyncHandle::new(), crossbeam_channel::bounded(1_000));
    let (peer_chain, header_chain, header_handle) = (chain.clone(), chain.clone(), handle.clone());
    // All peers share one link, which carries one reply at a time.
    let link_thread = std::thread::spawn(move || {
        let confirmation = peer_chain.build_confirmation();
        let answer_request = |(peer, frame): (ValidatorId, bytes::Bytes)| {
            let Ok(SyncMessage::Request(Request { id, object: Object::Blocks { heights }, .. })) =
                SyncMessage::decode(&frame)
            else {
                panic!("expected a request for blocks")
            };
            let blocks = peer_chain.blocks[heights.start as usize - 1..heights.end as usize - 1].to_vec();
            let results = peer_chain.blocks[heights.end as usize - 2..]
                .iter()
                .map(|block| block.summary.result)
                .collect();
            let bytes = encode(&BlockBatch::Blocks { blocks, results, confirmation: confirmation.clone() });
            let chunk = Some(Chunk { object_length: bytes.len() as u64, bytes });
            std::thread::sleep(REPLY_DURATION);
            handle.handle_frame(peer, &SyncMessage::Reply(Reply { id, chunk }).encode());
        };
        requests.into_iter().map(answer_request).count() as u64
    });
    let send_frame = Arc::new(move |peer, frame: bytes::Bytes| {
        if !answer_header_request(&header_chain, &header_handle, peer, &frame) {
            link.send((peer, frame)).unwrap();
        }
    });
    let mut fetcher = Fetcher::new(send_frame, queues.replies, 16 * REPLY_DURATION);
    let target = MissingHeights(Mutex::new(vec![1..2, 2..256 * BATCH_COUNT + 1]), chain.clone());
    let (mut backfill, peers) = (Backfill::new(ValidatorId(40), None), [0, 1, 2, 3].map(ValidatorId));
    while !target.list_heights().is_empty() {
        backfill.run_step(&target, &mut fetcher, &chain.build_sets(), &peers).unwrap();
    }
    drop(fetcher);
    let request_count = link_thread.join().unwrap();
    assert!(request_count < BATCH_COUNT * 3 / 2, "{request_count} requests for {BATCH_COUNT} batches");
}

#[test]
fn a_batch_is_accepted_only_if_every_part_is_confirmed() {
    let chain = Chain::new();
    let verify = |tamper: fn(&mut Vec<BatchBlock>, &mut Vec<BlockResult>, &mut Confirmation)| {
        let (mut blocks, mut confirmation) = (chain.blocks[..2].to_vec(), chain.build_confirmation());
        let mut results = chain.blocks[1..].iter().map(|block| block.summary.result).collect();
        tamper(&mut blocks, &mut results, &mut confirmation);
        verify_batch(&chain.build_sets(), &(1..3), blocks, &results, &confirmation).map(|blocks| blocks.len())
    };
    assert_eq!(verify(|_, _, _| {}).unwrap(), 2);
    assert!(verify(|blocks, _, _| blocks.clear()).is_err());
    assert!(verify(|blocks, _, _| drop(blocks.remove(0))).is_err());
    assert!(verify(|blocks, _, _| blocks[0].payload = vec![0, 0]).is_err());
    assert!(verify(|blocks, _, _| blocks[0].receipts[0] ^= 1).is_err());
    assert!(verify(|blocks, _, _| blocks[0].summary.header.timestamp_ms = 1).is_err());
    assert!(verify(|blocks, _, _| blocks[0].summary.result.state_hash.0[0] = 1).is_err());
    assert!(verify(|blocks, _, confirmation| blocks[0].confirmation = Some(confirmation.clone())).is_err());
    assert!(verify(|_, results, _| results.truncate(1)).is_err());
    assert!(verify(|_, _, confirmation| confirmation.vote.slot.0 += 1).is_err());
}

#[test]
fn a_flooding_peer_does_not_crowd_out_another() {
    let (handle, queues) = SyncHandle::new();
    let frame = SyncMessage::Request(Request { id: 1, object: Object::Offers, offset: 0 }).encode();
    (0..100).for_each(|_| handle.handle_frame(ValidatorId(0), &frame));
    handle.handle_frame(ValidatorId(1), &frame);
    let peers: Vec<_> =
        std::iter::from_fn(|| queues.requests.receive_message(std::time::Instant::now()).ok())
            .map(|(peer, _)| peer.0)
            .collect();
    assert_eq!(peers, [[0; 16].as_slice(), &[1]].concat());
}

#[test]
fn encodings_match_fixtures() {
    let request =
        SyncMessage::Request(Request { id: 2, object: Object::Blocks { heights: 3..4 }, offset: 5 });
    let reply = SyncMessage::Reply(Reply { id: 2, chunk: Some(Chunk { object_length: 3, bytes: vec![4] }) });
    let fixtures = [
        (request, "0100020000000000000003030000000000000004000000000000000500000000000000"),
        (reply, "010102000000000000000103000000000000000100000004"),
    ];
    for (message, expected) in fixtures {
        assert_eq!(hex::encode(message.encode()), expected);
        assert_eq!(SyncMessage::decode(&message.encode()).unwrap(), message);
    }
    assert_eq!(
        SyncMessage::decode(&[2]).unwrap_err().to_string(),
        "sync message version is Some(2), expected 1"
    );
    let chain = Chain::new();
    let batch = BlockBatch::Blocks {
        confirmation: chain.build_confirmation(),
        blocks: chain.blocks,
        results: vec![],
    };
    let objects =
        encode(&(batch, BlockBatch::Gap { next_height: 1 }, SnapshotOffer { height: 2, length: 3 }));
    assert_eq!(
        Hash::digest(&[&objects]).to_string(),
        "ef62afa919afbc6110eb8b6ef637046071d78858d3bdd7b9f4948b7ce085c878"
    );
}
