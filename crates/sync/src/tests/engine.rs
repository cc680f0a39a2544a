//! The whole engine, through its public interface.

use mesa_consensus::Protocol;
use mesa_storage::StorageError;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

/// No peer of these tests offers a snapshot.
impl SnapshotTarget for PartialHistory {
    fn write_chunk(&self, _: u64, _: &[u8]) -> anyhow::Result<()> {
        unreachable!()
    }

    fn verify_download(&self) -> Result<(), String> {
        unreachable!()
    }

    fn prepare_publication(&self, _: u64) -> anyhow::Result<()> {
        unreachable!()
    }

    fn publish_download(&self, _: SnapshotSidecar) -> Result<(), StorageError> {
        unreachable!()
    }

    fn discard_download(&self) {
        unreachable!()
    }
}

impl SyncHost for PartialHistory {
    fn get_status(&self) -> HostStatus {
        HostStatus { is_halted: false, certified_slot: Slot(u64::MAX), is_log_replayed: true }
    }

    fn list_peers(&self) -> Vec<ValidatorId> {
        list_ids(4)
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
