//! The whole engine, through its public interface.

use mesa_consensus::Protocol;
use mesa_storage::StorageError;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

impl StateTarget for PartialHistory {
    fn prepare_publication(&self, _: u64) -> anyhow::Result<()> {
        Ok(())
    }
}

/// It accepts any download and stores none.
impl SnapshotTarget for PartialHistory {
    fn write_chunk(&self, _: u64, _: &[u8]) -> anyhow::Result<()> {
        Ok(())
    }

    fn verify_download(&self) -> Result<(), String> {
        Ok(())
    }

    fn publish_download(&self, _: SnapshotSidecar) -> Result<(), StorageError> {
        Ok(())
    }

    fn discard_download(&self) {}
}

impl SyncHost for PartialHistory {
    fn get_status(&self) -> HostStatus {
        HostStatus { is_halted: false, certified_slot: Slot(u64::MAX), is_log_replayed: true }
    }

    fn list_peers(&self) -> Vec<ValidatorId> {
        list_ids(4)
    }

    fn get_staged_state(&self) -> Option<mesa_storage::segments::StagedState> {
        None
    }
}

/// The current set has four equal members.
pub(super) fn build_config(chain: &Chain, seed: u64) -> SyncConfig {
    SyncConfig {
        own_id: OWN_ID,
        sets: retired_keys::build_changed_sets(chain, &[1; 4]),
        protocol: Protocol::new(&chain.genesis).into(),
        trusted_set: None,
        trusted_results: Vec::new(),
        replay_filter: ReplayFilter::new(&chain.build_sets(), None).into(),
        seed,
    }
}

/// Loses a tenth of the answers, corrupts another tenth, and delays each by up to 4 s.
pub(super) fn distort_answer(time: Duration, mut answer: Answer, random: &mut StdRng) -> (Duration, Answer) {
    match (random.random_range(0..10), &mut answer) {
        (0, _) => answer = Answer::Silence,
        (1, Answer::Object(bytes)) => {
            let index = random.random_range(0..bytes.len());
            bytes[index] ^= 1;
        }
        _ => {}
    }
    (time + Duration::from_millis(1 << random.random_range(0..13)), answer)
}

/// Repairs random gaps from one peer with another chain and three with gaps of their own, over a network that loses,
/// delays and corrupts replies. Returns the hash of all requests and their times.
fn simulate_repair(seed: u64) -> Hash {
    const LAST_HEIGHT: u64 = 9_000;
    let mut random = StdRng::seed_from_u64(seed);
    // Each gap lies within its own third of the chain.
    let mut draw_gap = |third: u64| {
        let start = random.random_range(3_000 * third + 1..3_000 * (third + 1) - 1);
        start..random.random_range(start + 1..3_000 * (third + 1))
    };
    let host = PartialHistory::new(LAST_HEIGHT, [0, 1, 2].map(&mut draw_gap));
    let mut histories =
        Vec::from([0, 1, 2].map(|third| Chain::with_gap(LAST_HEIGHT, u64::MAX, draw_gap(third))));
    histories.push(Chain::with_fork(LAST_HEIGHT, random.random_range(1..LAST_HEIGHT)));
    let trace = Cell::new(Hash::ZERO);
    let mut peers = Peers::with_delays(TIMEOUT, |time, peer, object| {
        trace.set(Hash::digest(&[&encode(&(trace.get(), time.as_nanos(), peer, object))]));
        distort_answer(time, histories[peer.to_index()].serve_object(object), &mut random)
    });
    let output = peers.run_engine(&mut SyncEngine::new(build_config(&host.chain, seed), &host), || {
        host.list_heights().is_empty()
    });
    assert!(output.is_none(), "seed {seed}: {output:?}");
    trace.get()
}

#[test]
fn a_repair_ends_with_the_confirmed_chain_and_depends_only_on_its_seed() {
    let traces = Vec::from_iter((0..24).map(simulate_repair));
    assert_eq!(simulate_repair(0), traces[0]);
    assert_ne!(traces[0], traces[1]);
}

#[test]
fn a_stalled_node_halts_only_if_over_a_third_of_the_stake_has_another_block() {
    for (forked_count, expected) in [(1, false), (2, true)] {
        let (host, request_count) = (PartialHistory::new(10, None), Cell::new(0));
        host.is_catching_up.set(true);
        let mut peers = Peers::new(|peer, object| {
            request_count.set(request_count.get() + 1);
            Chain::with_fork(20, if peer.0 < forked_count { 5 } else { u64::MAX }).serve_object(object)
        });
        let output = peers.run_engine(&mut SyncEngine::new(build_config(&host.chain, 0), &host), || {
            request_count.get() > 12
        });
        assert_eq!(matches!(output, Some(Output::Halt(_))), expected, "{output:?}");
    }
}

#[test]
fn a_download_at_the_lower_minimum_rate_uses_new_offers() {
    const LENGTH: u64 = 200 * CHUNK_BYTES;
    let (host, mut idle_time) = (PartialHistory::new(1, None), Duration::ZERO);
    let mut peers = Peers::with_delays(TIMEOUT, |time, _, object| {
        // Each peer replaces its snapshot every 10 s, and completes a transfer that has begun. The link has 10 MB/s.
        let height = HEIGHT + time.as_secs() / 10;
        let answer = match object {
            Object::Offers => Answer::Object(encode(&vec![SnapshotOffer { height, length: LENGTH }])),
            Object::Sidecar { height: requested } if *requested == height => {
                Answer::Object(encode(&Chain::with_height(height).build_sidecar(height as usize)))
            }
            Object::Snapshot { .. } => {
                idle_time = idle_time.max(time) + Duration::from_millis(100);
                let bytes = vec![0; CHUNK_BYTES as usize];
                return (idle_time, Answer::Chunk(Chunk { object_length: LENGTH, bytes }));
            }
            _ => Answer::Refusal,
        };
        (time + Duration::from_millis(1), answer)
    });
    let config = SyncConfig { sets: host.chain.build_sets(), ..build_config(&host.chain, 0) };
    let mut engine = SyncEngine::new(config, &host);
    engine.handle_input(Duration::ZERO, Input::Tick);
    engine.handle_input(Duration::ZERO, Input::Lag);
    let output = peers.run_engine(&mut engine, || false);
    assert!(matches!(output, Some(Output::Finished(Ok(_)))), "{output:?}");
}
