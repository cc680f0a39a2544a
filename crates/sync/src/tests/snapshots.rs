//! The download of a whole snapshot from peers of release 0.5.0, and the checks of any snapshot.

use mesa_consensus::Protocol;
use mesa_storage::{DataDirectory, DownloadFile, Snapshot, SnapshotHeader, StorageError};
use mesa_types::state::{Account, StateTables};

use super::*;
use crate::snapshot_download::*;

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

struct Directory<'a> {
    directory: &'a DataDirectory,
    download: RefCell<DownloadFile>,
    expected_file: &'a [u8],
    obstacle: Option<Obstacle>,
}

impl StateTarget for Directory<'_> {
    fn reserve_space(&self, _length: u64) -> Result<(), StorageError> {
        let (kind, path) = (std::io::ErrorKind::StorageFull, self.directory.get_download_path());
        match self.obstacle {
            Some(Obstacle::SmallDisk) => {
                Err(StorageError::Io { operation: "write", path, kind, message: String::new() })
            }
            _ => Ok(()),
        }
    }

    fn prepare_publication(&self, _height: u64) -> anyhow::Result<()> {
        assert_eq!(
            self.directory.list_snapshots().unwrap(),
            [],
            "the snapshot is published before its preparation"
        );
        anyhow::ensure!(self.obstacle != Some(Obstacle::FullDisk), "the disk is full");
        Ok(())
    }
}

impl SnapshotTarget for Directory<'_> {
    fn write_chunk(&self, offset: u64, bytes: &[u8]) -> anyhow::Result<()> {
        Ok(self.download.borrow_mut().write_chunk(offset, bytes)?)
    }

    fn verify_download(&self) -> Result<(), String> {
        match std::fs::read(self.directory.get_download_path()).unwrap()[200..] == self.expected_file[200..] {
            true => Ok(()),
            false => Err("the tables differ".to_owned()),
        }
    }

    fn publish_download(&self, sidecar: SnapshotSidecar) -> Result<(), StorageError> {
        self.directory.publish_snapshot(&self.directory.get_download_path(), sidecar).map(drop)
    }

    fn discard_download(&self) {
        self.download.borrow_mut().discard_file();
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Obstacle {
    FasterReplay,
    FullDisk,
    SmallDisk,
}

/// Runs a download from peers with `behaviors`. Returns whether it published the right file, and the peers that
/// were asked for the file's chunks.
fn download_from(behaviors: &[Behavior]) -> (bool, Vec<Behavior>) {
    let (result, sources) = download_onto_chain(&Chain::with_height(0), behaviors, None);
    assert!(matches!(result, Ok(HEIGHT) | Err(DownloadError::Peer(_))), "{result:?}");
    (result.is_ok(), sources)
}

fn download_onto_chain(
    local_chain: &Chain,
    behaviors: &[Behavior],
    obstacle: Option<Obstacle>,
) -> (Result<u64, DownloadError>, Vec<Behavior>) {
    let (chain, temporary) = (Chain::new(), tempfile::tempdir().unwrap());
    let directory = DataDirectory::open(temporary.path(), chain.committee.get_chain_id()).unwrap();
    let last = chain.blocks.last().unwrap().summary;
    let header = SnapshotHeader::new(chain.committee.get_chain_id(), last.header.slot, HEIGHT, &last.result);
    let accounts = (0..300_000).map(|balance| Account { balance, ..Account::default() }).collect();
    let source_path = temporary.path().join("source");
    Snapshot { header, tables: StateTables { accounts, ..StateTables::default() } }
        .write(&source_path)
        .unwrap();
    let (file, mut sources) = (std::fs::read(source_path).unwrap(), Vec::new());
    let mut peers = Peers::new(|peer, object| {
        let (behavior, mut sidecar) = (behaviors[peer.to_index()], chain.build_sidecar(HEIGHT as usize));
        Answer::Object(match object {
            Object::Offers if behavior == Behavior::HugeOffer => {
                encode(&vec![SnapshotOffer { height: 9, length: 1 << 40 }])
            }
            Object::Offers => encode(&vec![SnapshotOffer { height: HEIGHT, length: file.len() as u64 }]),
            Object::Sidecar { .. } => {
                match behavior {
                    Behavior::ForgedFinality => sidecar.finality.vote.slot.0 += 1,
                    Behavior::MissingAncestors => drop(sidecar.ancestors.remove(0)),
                    _ => {}
                }
                encode(&sidecar)
            }
            Object::Results { .. } => return Answer::Refusal,
            _ => {
                sources.push(behavior);
                let mut file = file.to_vec();
                match behavior {
                    Behavior::Silent => return Answer::Silence,
                    Behavior::ShortChunks => {
                        return Answer::Chunk(Chunk { object_length: file.len() as u64, bytes: vec![0; 10] });
                    }
                    Behavior::WrongTables => {
                        file.iter_mut().skip(1000).step_by(1000).for_each(|byte| *byte ^= 1)
                    }
                    Behavior::WrongHeader => file[130] ^= 1,
                    _ => {}
                }
                file
            }
        })
    });
    let download = DownloadFile::new(&directory).into();
    let result = peers.run_task(async |fetcher| {
        let offers = collect_offers(fetcher, &list_ids(behaviors.len())).await;
        let target = &Directory { directory: &directory, download, expected_file: &file, obstacle };
        let mut download = SnapshotDownload {
            fetcher,
            target,
            chain: local_chain,
            members: &Members::new(chain.committee.clone().into(), OWN_ID, &[]),
            sets: &chain.build_sets(),
            protocol: &Protocol::new(&chain.genesis),
            is_still_needed: &|_| obstacle != Some(Obstacle::FasterReplay),
        };
        download.install_snapshot(target, offers, MIN_BYTES_PER_SECOND[0]).await
    });
    drop(peers);
    let is_published = result.is_ok();
    let published: Vec<_> = directory
        .list_snapshots()
        .unwrap()
        .iter()
        .map(|stored| std::fs::read(&stored.path).unwrap())
        .collect();
    assert!(published == if is_published { vec![file.to_vec()] } else { vec![] });
    assert!(!directory.get_download_path().exists());
    (result, sources)
}

#[test]
fn a_snapshot_that_does_not_fit_is_not_downloaded_and_ends_no_node() {
    let (result, sources) =
        download_onto_chain(&Chain::with_height(1), &[Behavior::Honest; 2], Some(Obstacle::SmallDisk));
    assert!(matches!(result, Err(DownloadError::Peer(_))) && sources.is_empty(), "{result:?}");
}

#[test]
fn a_snapshot_is_not_published_if_its_preparation_fails() {
    let download =
        |obstacle| download_onto_chain(&Chain::with_height(1), &[Behavior::Honest; 2], Some(obstacle)).0;
    assert!(matches!(download(Obstacle::FasterReplay), Err(DownloadError::ReplayContinues)));
    assert!(matches!(download(Obstacle::FullDisk), Err(DownloadError::Storage(_))));
}

#[test]
fn a_snapshot_of_another_chain_is_not_published() {
    for local_height in 1..=HEIGHT + 1 {
        download_onto_chain(&Chain::with_height(local_height), &[Behavior::Honest], None).0.unwrap();
        let (result, _) = download_onto_chain(&Chain::with_fork(local_height, 1), &[Behavior::Honest], None);
        assert!(matches!(result, Err(DownloadError::Conflict(_))), "local_height {local_height}");
    }
}

/// Checks a snapshot at height 10 of the chain that forks at `fork_height`, for a node at height 4. The current set has
/// four equal members, which have `histories`, and starts at `start_slot`.
fn check_snapshot(fork_height: u64, histories: &[Chain], start_slot: Slot) -> Result<(), DownloadError> {
    let (source, local_chain) = (Chain::with_fork(10, fork_height), Chain::with_height(4));
    let members = Members::new(source.build_committee(&[1; 4], start_slot), OWN_ID, &[]);
    Peers::with_histories(histories).run_task(async |fetcher| {
        check_snapshot_chain(&local_chain, fetcher, &members, &source.build_sidecar(2)).await
    })
}

#[test]
fn one_pruned_source_suffices_for_a_snapshot_of_the_current_set() {
    check_snapshot(u64::MAX, &[Chain::with_height(0), Chain::with_gap(10, u64::MAX, 0..9)], Slot(0)).unwrap();
}

#[test]
fn a_snapshot_is_refused_if_over_a_third_of_the_stake_has_another_result() {
    let histories = [Chain::with_fork(10, 6), Chain::with_height(12), Chain::with_height(10)];
    assert!(matches!(check_snapshot(6, &histories, Slot(0)), Err(DownloadError::Peer(_))));
    check_snapshot(u64::MAX, &histories[..2], Slot(0)).expect("one faulty peer prevents no state sync");
}

#[test]
fn a_snapshot_of_a_retired_set_needs_over_a_third_of_the_current_stake() {
    let histories = [Chain::with_fork(10, 6), Chain::with_fork(10, 6)];
    assert!(matches!(check_snapshot(6, &histories[..1], Slot(100)), Err(DownloadError::Peer(_))));
    check_snapshot(6, &histories, Slot(100)).unwrap();
}

#[test]
fn a_distant_snapshot_halts_a_node_whose_tip_over_a_third_of_the_stake_contradicts() {
    for (fork_height, has_conflict) in [(5, false), (4, true), (1, true)] {
        let result =
            check_snapshot(fork_height, &[(); 2].map(|()| Chain::with_fork(10, fork_height)), Slot(0));
        assert!(
            matches!((has_conflict, &result), (false, Ok(())) | (true, Err(DownloadError::Conflict(_)))),
            "{result:?}"
        );
    }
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
    let attempts = plan_attempts(&offers.collect(), &mut *Port::new(1).get_random());
    let summaries: Vec<_> = attempts.iter().map(|(offer, peers)| (offer.height, peers.len())).collect();
    assert_eq!([summaries[0], summaries[2], summaries[4]], [(8, 4), (9, 3), (7, 3)]);
    assert_eq!(summaries.iter().filter(|summary| summary.1 == 1).count(), 20);
    assert!(!summaries.contains(&(7, 1)), "a single peer is asked for its newest snapshot");
}
