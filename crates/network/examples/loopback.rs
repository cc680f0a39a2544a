//! Measures dissemination and reconnection between transports in one process:
//! `cargo run --release -p mesa-network --example loopback -- --proposal-bytes 150000`.

use std::net::TcpListener;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use crossbeam_channel::Sender;
use mesa_crypto::{Committee, SigningKey, ValidatorKeys};
use mesa_network::dissemination::{DisseminationConfig, OutgoingProposal};
use mesa_network::{
    DisseminationOptions, Disseminator, NetworkHandle, RunningTransport, Transport, TransportConfig,
};
use mesa_types::{Genesis, Hash, SignatureScheme, Slot, ValidatorId};
use rustix::time::{ClockId, clock_gettime};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 40)]
    validators: u8,
    #[arg(long, default_value_t = 150_000)]
    proposal_bytes: usize,
    #[arg(long, default_value_t = 200)]
    proposals: u64,
    #[arg(long, default_value_t = 200)]
    expansion_percent: usize,
    #[arg(long, default_value_t = 0)]
    relay_count: usize,
    /// Sends every proposal whole to every peer.
    #[arg(long)]
    direct: bool,
}

struct Node {
    network: NetworkHandle,
    disseminator: Disseminator,
    _transport: RunningTransport,
}

fn start_node(
    arguments: &Arguments,
    genesis: &Genesis,
    listeners: &[TcpListener],
    index: u8,
    arrivals: Sender<(Instant, Bytes)>,
) -> Node {
    let (committee, own_id) = (Arc::new(Committee::new(genesis).unwrap()), ValidatorId(index.into()));
    let config = TransportConfig {
        chain_id: committee.get_chain_id(),
        own_id,
        key_seed: [index; 32],
        validator_keys: genesis.validators.iter().map(|validator| validator.key).collect(),
        addresses: listeners
            .iter()
            .map(|listener| Some(listener.local_addr().unwrap().to_string()))
            .collect(),
        neighbors: None,
        options: Default::default(),
    };
    let transport = Transport::new(config, listeners[own_id.to_index()].try_clone().unwrap()).unwrap();
    let network = transport.get_handle();
    let options = DisseminationOptions {
        expansion_percent: arguments.expansion_percent,
        relay_count: arguments.relay_count,
        direct_max_bytes: if arguments.direct { usize::MAX } else { 0 },
        ..Default::default()
    };
    let config = DisseminationConfig {
        grid: None,
        committee,
        own_id,
        key: SigningKey::from_seed([index; 32]),
        max_block_bytes: mesa_types::block::MAX_BLOCK_BYTES,
        options,
    };
    let disseminator = Disseminator::start(
        config,
        network.clone(),
        |_, _| true,
        move |proposal| arrivals.send((Instant::now(), proposal.bytes)).unwrap(),
    )
    .unwrap();
    let receiver = disseminator.clone();
    let transport = transport.start(move |peer, _, frame| receiver.handle_frame(peer, frame)).unwrap();
    Node { network, disseminator, _transport: transport }
}

fn wait_for_connections(nodes: &[Node]) {
    while nodes.iter().any(|node| node.network.get_statistics().connected_peer_count < nodes.len() - 1) {
        sleep(Duration::from_micros(200));
    }
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn main() {
    let arguments = Arguments::parse();
    let scheme = SignatureScheme::Ed25519;
    let genesis = Genesis {
        version: 1,
        rules_version: None,
        predecessor: None,
        name: "loopback".into(),
        state_hash: Hash::ZERO,
        scheme,
        slot_duration_ms: 20,
        window_timeout_ms: 200,
        epoch_length_windows: 100,
        max_block_bytes: 4 << 20,
        validators: (0..arguments.validators)
            .map(|seed| ValidatorKeys::from_seed([seed; 32]).to_validator_info(1, scheme))
            .collect(),
    };
    let listeners: Vec<_> =
        (0..arguments.validators).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
    let (arrival_sender, arrivals) = crossbeam_channel::unbounded();
    let start = |index| start_node(&arguments, &genesis, &listeners, index, arrival_sender.clone());
    let mut nodes: Vec<_> = (0..arguments.validators).map(start).collect();
    wait_for_connections(&nodes);

    let proposal: Bytes = (0..arguments.proposal_bytes).map(|_| rand::random::<u8>()).collect();
    let (mut quorum_delays, mut cpu_time) = (Vec::new(), Duration::ZERO);
    for slot in 0..arguments.proposals {
        let (start_time, start_cpu_time) = (Instant::now(), get_cpu_time());
        nodes[slot as usize / 4 % nodes.len()].disseminator.disseminate_proposal(OutgoingProposal {
            slot: Slot(slot),
            bytes: proposal.clone(),
            next_leader: None,
        });
        sleep(Duration::from_millis(20));
        let received: Vec<_> = arrivals.iter().take(nodes.len() - 1).collect();
        cpu_time += get_cpu_time() - start_cpu_time;
        assert!(received.iter().all(|(_, bytes)| *bytes == proposal));
        quorum_delays.push(received[nodes.len() * 2 / 3 - 1].0 - start_time);
    }
    quorum_delays.sort_unstable();
    let divisor = arguments.proposals * nodes.len() as u64;
    let sum_counter =
        |get_counter: fn(&Node) -> u64| nodes.iter().map(get_counter).sum::<u64>() as f64 / divisor as f64;
    println!(
        "quorum has the proposal after {:.1?} (p50), {:.1?} (p99); per validator and proposal: {:.2?} of CPU, \
         {:.1} writes, {:.1} reads, {:.2} recoveries",
        quorum_delays[quorum_delays.len() / 2],
        quorum_delays[quorum_delays.len() * 99 / 100],
        cpu_time / divisor as u32,
        sum_counter(|node| node.network.get_statistics().socket_writes),
        sum_counter(|node| node.network.get_statistics().socket_reads),
        sum_counter(|node| node.disseminator.get_statistics().recovered_proposals),
    );

    nodes.pop();
    let start_time = Instant::now();
    nodes.push(start(arguments.validators - 1));
    wait_for_connections(&nodes);
    println!("a restarted validator is connected to every peer after {:.1?}", start_time.elapsed());
}
