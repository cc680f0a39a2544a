//! Transports on loopback sockets.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::Receiver;
use mesa_crypto::SigningKey;
use mesa_network::forwarding::PeerLocation;
use mesa_network::{
    Channel, NetworkHandle, PeerRole, RunningTransport, Transport, TransportConfig, TransportOptions,
    query_peer,
};
use mesa_types::{ChainId, ValidatorId};

/// Reached only when a test fails.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

fn wait_until(condition: impl Fn() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < TEST_TIMEOUT, "the condition did not become true");
        thread::sleep(Duration::from_millis(2));
    }
}

fn bind_listener() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").unwrap()
}

pub fn build_configs(validator_count: u8) -> Vec<(TransportConfig, TcpListener)> {
    let listeners: Vec<_> = (0..validator_count).map(|_| bind_listener()).collect();
    let addresses: Vec<_> =
        listeners.iter().map(|listener| Some(listener.local_addr().unwrap().to_string())).collect();
    let build_config = |index: u8| TransportConfig {
        chain_id: ChainId([1; 32]),
        own_id: ValidatorId(index.into()),
        key_seed: [index; 32],
        validator_keys: (0..validator_count)
            .map(|seed| SigningKey::from_seed([seed; 32]).get_public_key())
            .collect(),
        addresses: addresses.clone(),
        neighbors: None,
        options: TransportOptions {
            io_thread_count: 2,
            heartbeat_interval_ms: 50,
            idle_timeout_ms: 120_000,
            connect_timeout_ms: 120_000,
            ..TransportOptions::default()
        },
    };
    (0..validator_count).map(build_config).zip(listeners).collect()
}

struct Node {
    handle: NetworkHandle,
    frames: Receiver<(ValidatorId, Channel, Bytes)>,
    _transport: RunningTransport,
}

impl Node {
    fn start((config, listener): (TransportConfig, TcpListener)) -> Self {
        Self::from_transport(Transport::new(config, listener).unwrap())
    }

    fn from_transport(transport: Transport) -> Self {
        transport.serve_queries(|request, _| vec![0; request as usize]);
        let (handle, (sender, frames)) = (transport.get_handle(), crossbeam_channel::unbounded());
        let handler = move |peer, channel, frame| drop(sender.send((peer, channel, frame)));
        Self { handle, frames, _transport: transport.start(handler).unwrap() }
    }

    fn receive_frame(&self) -> (ValidatorId, Channel, Bytes) {
        self.frames.recv_timeout(TEST_TIMEOUT).unwrap()
    }

    fn send_text(&self, peer: u16, text: &'static str) {
        self.handle.send_frame(ValidatorId(peer), Channel::Consensus, text.into());
    }

    fn expect_text(&self, peer: u16, text: &'static str) {
        assert_eq!(self.receive_frame(), (ValidatorId(peer), Channel::Consensus, text.into()));
    }
}

#[test]
fn broadcasts_queued_before_connecting_reach_every_peer() {
    let nodes: Vec<_> = build_configs(6).into_iter().map(Node::start).collect();
    for (index, node) in nodes.iter().enumerate() {
        node.handle.broadcast_frames(vec![(Channel::Shard, vec![index as u8; 100_000].into())], Vec::new());
    }
    for (index, node) in nodes.iter().enumerate() {
        let mut actual: Vec<_> = (0..5).map(|_| node.receive_frame()).collect();
        actual.sort();
        let build_expected =
            |peer: u8| (ValidatorId(peer.into()), Channel::Shard, vec![peer; 100_000].into());
        assert_eq!(
            actual,
            (0..6).filter(|peer| *peer != index as u8).map(build_expected).collect::<Vec<_>>()
        );
        assert_eq!(node.handle.get_statistics().bytes_received[Channel::Shard as usize], 500_000);
    }
}

#[test]
fn ordered_broadcast_reaches_its_last_peers_after_a_stalled_io_thread_has_resumed() {
    let mut configs = build_configs(5);
    let (config, listener) = configs.remove(0);
    let peers: Vec<_> = configs.into_iter().map(Node::start).collect();
    let transport = Transport::new(config, listener).unwrap();
    let (handle, (stall_sender, stalls)) = (transport.get_handle(), crossbeam_channel::bounded(0));
    let _transport = transport
        .start(move |_, _, _| (0..2).for_each(|_| _ = stall_sender.send_timeout((), TEST_TIMEOUT)))
        .unwrap();
    wait_until(|| handle.get_statistics().connected_peer_count == 4);
    // One I/O thread serves validators 1 and 3, and the stalled one serves 2 and 4.
    peers[1].send_text(0, "stall");
    stalls.recv_timeout(TEST_TIMEOUT).unwrap();
    handle.broadcast_frames(vec![(Channel::Consensus, "batch".into())], vec![ValidatorId(0), ValidatorId(1)]);
    peers[2].expect_text(0, "batch");
    handle.send_frame(ValidatorId(1), Channel::Consensus, "later".into());
    peers[0].expect_text(0, "later");

    stalls.recv_timeout(TEST_TIMEOUT).unwrap();
    [0, 1, 3].into_iter().for_each(|index| peers[index].expect_text(0, "batch"));
    assert_eq!(handle.get_statistics().frames_sent[Channel::Consensus as usize], 5);
}

#[test]
fn peer_table_adds_replaces_and_retires_validators() {
    let mut configs = build_configs(4);
    let (mut successor_config, successor_listener) = (configs[2].0.clone(), bind_listener());
    successor_config.key_seed = [9; 32];
    successor_config.validator_keys[2] = SigningKey::from_seed([9; 32]).get_public_key();
    successor_config.addresses[2] = Some(successor_listener.local_addr().unwrap().to_string());
    let mut table = successor_config.build_peer_table();
    table.0[1].role = PeerRole::Retired;
    configs[0].0.validator_keys.pop();
    configs[0].0.addresses.pop();
    configs.push((successor_config, successor_listener));
    let nodes: Vec<_> = configs.into_iter().map(Node::start).collect();
    let list_links = || nodes[1..].iter().map(|node| node.handle.is_connected(ValidatorId(0)));
    wait_until(|| list_links().eq([true, true, false, false]));

    nodes[0].handle.update_peers(table);
    wait_until(|| list_links().eq([false, false, true, true]));
    nodes[0].handle.broadcast_frames(vec![(Channel::Consensus, "members".into())], Vec::new());
    nodes[3..].iter().for_each(|node| node.expect_text(0, "members"));
    assert_eq!([1, 2].map(|index| nodes[index].frames.len()), [0, 0]);
}

#[tokio::test]
async fn query_is_answered_without_a_validator_key_and_opens_no_peer_connection() {
    let (config, listener) = build_configs(1).remove(0);
    let (address, node) = (config.addresses[0].clone().unwrap(), Node::start((config, listener)));
    assert_eq!(query_peer(&address, 3, TEST_TIMEOUT).await.unwrap().1, [0; 3]);
    assert_eq!(node.handle.get_statistics().connections_established, 0);
}

#[test]
fn longest_frames_arrive_in_priority_order_and_longer_ones_are_dropped() {
    let mut configs = build_configs(2);
    configs[1].0.neighbors = Some(Vec::new());
    let (receiver_config, sender) = (configs.pop().unwrap(), Node::start(configs.pop().unwrap()));
    let build_frame =
        |channel: Channel| (0..channel.get_frame_limit()).map(|offset| (offset % 251) as u8).collect();
    sender.handle.send_frame(
        ValidatorId(1),
        Channel::Consensus,
        vec![0; Channel::Consensus.get_frame_limit() + 1].into(),
    );
    for channel in Channel::ALL.into_iter().rev() {
        sender.handle.send_frame(ValidatorId(1), channel, build_frame(channel));
    }
    wait_until(|| sender.handle.get_statistics().frames_sent == [1; Channel::COUNT]);
    let receiver = Node::start(receiver_config);
    for channel in Channel::ALL {
        assert!(receiver.receive_frame() == (ValidatorId(0), channel, build_frame(channel)), "{channel:?}");
    }
    assert_eq!(sender.handle.get_statistics().frames_dropped, 1);
}

#[test]
fn restarted_peer_reconnects() {
    let mut configs = build_configs(2);
    let (config, listener) = configs.pop().unwrap();
    let stable = Node::start(configs.pop().unwrap());
    for _ in 0..3 {
        let restarted = Node::start((config.clone(), listener.try_clone().unwrap()));
        restarted.send_text(0, "request");
        stable.expect_text(1, "request");
        stable.send_text(1, "reply");
        restarted.expect_text(0, "reply");
        drop(restarted);
        wait_until(|| !stable.handle.is_connected(ValidatorId(1)));
    }
}

#[test]
fn refusals_that_outlast_the_idle_timeout_are_reported() {
    let mut configs = build_configs(2);
    let mut second_config = configs[1].0.clone();
    second_config.options.idle_timeout_ms = 1_000;
    let (first_process, peer) = (Node::start(configs.pop().unwrap()), Node::start(configs.pop().unwrap()));
    first_process.send_text(0, "first");
    peer.expect_text(1, "first");
    let second_process = Node::start((second_config, bind_listener()));
    wait_until(|| second_process.handle.list_refusing_peers() == [ValidatorId(0)]);
    drop(first_process);
    wait_until(|| second_process.handle.list_refusing_peers().is_empty());
}

#[test]
fn a_second_process_with_one_key_is_refused_until_the_first_stops() {
    let mut configs = build_configs(2);
    let second_config = configs[1].0.clone();
    let (first_process, peer) = (Node::start(configs.pop().unwrap()), Node::start(configs.pop().unwrap()));
    first_process.send_text(0, "first");
    peer.expect_text(1, "first");
    let second_process = Node::start((second_config, bind_listener()));
    second_process.send_text(0, "refused");
    wait_until(|| second_process.handle.get_statistics().handshakes_failed >= 2);
    wait_until(|| second_process.handle.get_statistics().frames_dropped == 1);
    assert!(!second_process.handle.is_connected(ValidatorId(0)));
    // The first process may be a predecessor whose connection has yet to time out.
    assert_eq!(second_process.handle.list_refusing_peers(), []);
    peer.send_text(1, "reply");
    first_process.expect_text(0, "reply");
    drop(first_process);
    wait_until(|| second_process.handle.is_connected(ValidatorId(0)));
    assert_eq!(second_process.handle.list_refusing_peers(), []);
    second_process.send_text(0, "second");
    peer.expect_text(1, "second");
}

#[test]
fn validator_that_is_no_neighbor_is_dialed_on_demand() {
    let mut configs = build_configs(3);
    configs.iter_mut().for_each(|(config, _)| config.neighbors = Some(Vec::new()));
    let nodes: Vec<_> = configs.into_iter().map(Node::start).collect();
    nodes[0].handle.broadcast_frames(vec![(Channel::Consensus, "for neighbors".into())], Vec::new());
    nodes[0].send_text(2, "request");
    nodes[2].expect_text(0, "request");
    nodes[2].send_text(0, "reply");
    nodes[0].expect_text(2, "reply");
    let counts = nodes.iter().map(|node| node.handle.get_statistics().connections_established);
    assert_eq!(counts.collect::<Vec<_>>(), [1, 0, 1]);
}

#[test]
fn other_chain_and_unknown_key_are_refused() {
    let change_chain = |config: &mut TransportConfig| config.chain_id = ChainId([2; 32]);
    let change_key = |config: &mut TransportConfig| {
        config.key_seed = [9; 32];
        config.validator_keys[1] = SigningKey::from_seed([9; 32]).get_public_key();
    };
    for change_config in [change_chain, change_key] {
        let mut configs = build_configs(2);
        change_config(&mut configs[1].0);
        let nodes: Vec<_> = configs.into_iter().map(Node::start).collect();
        nodes[1].send_text(0, "request");
        wait_until(|| nodes[0].handle.get_statistics().handshakes_failed >= 4);
        assert_eq!(nodes[0].handle.get_statistics().connections_established, 0);
        assert!(nodes[0].frames.is_empty());
    }
}

#[test]
fn bytes_that_are_not_tls_close_the_socket() {
    let configs = build_configs(2);
    let mut socket = TcpStream::connect(configs[0].0.addresses[0].as_ref().unwrap()).unwrap();
    let nodes: Vec<_> = configs.into_iter().map(Node::start).collect();
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    // The close can surface as an end of stream or as a reset.
    drop(socket.read_to_end(&mut Vec::new()));
    wait_until(|| nodes[0].handle.get_statistics().handshakes_failed == 1);
    nodes[1].send_text(0, "request");
    nodes[0].expect_text(1, "request");
}

/// Forwards connections to `target`. Incrementing the result silences those that are open.
fn start_proxy(listener: TcpListener, target: String) -> Arc<AtomicUsize> {
    let generation = Arc::new(AtomicUsize::new(0));
    let result = generation.clone();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(&target) else { return };
            for (source, sink) in [(&client, &server), (&server, &client)] {
                let (mut source, mut sink) = (source.try_clone().unwrap(), sink.try_clone().unwrap());
                let (own_generation, generation) = (generation.load(Ordering::SeqCst), generation.clone());
                thread::spawn(move || {
                    let mut buffer = [0; 4096];
                    while let Ok(length @ 1..) = source.read(&mut buffer) {
                        if generation.load(Ordering::SeqCst) == own_generation {
                            drop(sink.write_all(&buffer[..length]));
                        }
                    }
                });
            }
        }
    });
    result
}

#[test]
fn silent_connection_is_replaced() {
    let (mut configs, proxy_listener) = (build_configs(2), bind_listener());
    let proxy_address = proxy_listener.local_addr().unwrap().to_string();
    let generation = start_proxy(proxy_listener, configs[0].0.addresses[1].replace(proxy_address).unwrap());
    configs[0].0.options.idle_timeout_ms = 1_000;
    configs[1].0.neighbors = Some(Vec::new());
    let nodes: Vec<_> = configs.into_iter().map(Node::start).collect();
    wait_until(|| nodes[0].handle.is_connected(ValidatorId(1)));
    generation.fetch_add(1, Ordering::SeqCst);
    wait_until(|| {
        nodes[0].send_text(1, "request");
        !nodes[1].frames.is_empty()
    });
    assert!(nodes[0].handle.get_statistics().connections_established >= 2);
}

#[test]
fn a_restarted_process_is_accepted_after_its_host_failed_silently() {
    let (mut configs, proxy_listener) = (build_configs(2), bind_listener());
    let (restarted_config, proxy_address) =
        (configs[1].0.clone(), proxy_listener.local_addr().unwrap().to_string());
    let generation = start_proxy(proxy_listener, configs[1].0.addresses[0].replace(proxy_address).unwrap());
    configs[0].0.options.idle_timeout_ms = 1_000;
    configs[0].0.neighbors = Some(Vec::new());
    let (failed, peer) = (Node::start(configs.pop().unwrap()), Node::start(configs.pop().unwrap()));
    wait_until(|| peer.handle.is_connected(ValidatorId(1)));
    generation.fetch_add(1, Ordering::SeqCst);
    drop(failed);
    let restarted = Node::start((restarted_config, bind_listener()));
    wait_until(|| {
        restarted.send_text(0, "restarted");
        !peer.frames.is_empty()
    });
    peer.expect_text(1, "restarted");
}

#[test]
fn invalid_configuration_names_the_values() {
    let get_error = |change_config: fn(&mut TransportConfig)| {
        let (mut config, listener) = build_configs(2).remove(0);
        change_config(&mut config);
        Transport::new(config, listener).err().unwrap().to_string()
    };
    assert_eq!(
        get_error(|config| config.addresses[1] = Some("example".into())),
        r#"address of validator 1 is "example", expected host:port"#
    );
    assert_eq!(get_error(|config| config.own_id = ValidatorId(2)), "validator id is 2, expected less than 2");
    assert!(
        get_error(|config| config.addresses.clear())
            .starts_with("0 peer addresses are configured, expected 2")
    );
    assert!(get_error(|config| config.key_seed = [9; 32]).starts_with("the private key does not match"));
}

#[test]
fn flood_of_small_frames_is_limited_and_the_connection_recovers() {
    // A refill credits the time since the previous one, which may precede the first frame.
    let start_time = Instant::now();
    let nodes: Vec<_> = build_configs(2).into_iter().map(Node::start).collect();
    nodes[0].send_text(1, "first");
    nodes[1].expect_text(0, "first");
    let get_count = |node: &Node| node.handle.get_statistics().frames_received[Channel::Shard as usize];
    while nodes[1].handle.get_statistics().frames_dropped == 0 {
        assert!(start_time.elapsed() < TEST_TIMEOUT, "the receiver dropped no frame");
        (0..1_000).for_each(|_| nodes[0].handle.send_frame(ValidatorId(1), Channel::Shard, "flood".into()));
    }
    let delivered_count = get_count(&nodes[1]);
    assert!(delivered_count as f64 <= 10_000.0 * (1.0 + start_time.elapsed().as_secs_f64()));
    wait_until(|| {
        nodes[0].send_text(1, "last");
        nodes[1].frames.try_iter().any(|(_, channel, _)| channel == Channel::Consensus)
    });
}

/// Returns the address of a proxy to `address`, which discards all bytes once `is_cut` is set.
fn start_cuttable_proxy(address: String, is_cut: Arc<AtomicBool>) -> String {
    let listener = bind_listener();
    let proxy_address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(&address) else { return };
            for (mut reader, mut writer) in
                [(client.try_clone().unwrap(), server.try_clone().unwrap()), (server, client)]
            {
                let (is_cut, mut buffer) = (is_cut.clone(), [0; 4_096]);
                thread::spawn(move || {
                    while let Ok(length @ 1..) = reader.read(&mut buffer)
                        && (is_cut.load(Ordering::Relaxed) || writer.write_all(&buffer[..length]).is_ok())
                    {
                    }
                });
            }
        }
    });
    proxy_address
}

#[test]
fn frames_take_a_detour_around_a_cut_connection() {
    let (mut configs, is_cut) = (build_configs(3), Arc::new(AtomicBool::new(false)));
    configs[0].0.addresses[1] =
        configs[0].0.addresses[1].take().map(|address| start_cuttable_proxy(address, is_cut.clone()));
    configs[1].0.addresses[0] = None;
    let start_node = |(config, listener)| {
        let transport = Transport::new(config, listener).unwrap();
        transport.enable_forwarding();
        Node::from_transport(transport)
    };
    let nodes: Vec<_> = configs.into_iter().map(start_node).collect();
    let locate = |index| PeerLocation { site: ValidatorId(index), is_available: true, is_outdated: false };
    nodes.iter().for_each(|node| node.handle.set_peer_locations((0..3).map(locate).collect()));
    // Reports leave with other frames, and validators 0 and 1 must have exchanged two of them.
    let broadcast_text = |text: &'static str| {
        nodes
            .iter()
            .for_each(|node| node.handle.broadcast_frames(vec![(Channel::Shard, text.into())], Vec::new()))
    };
    wait_until(|| {
        broadcast_text("before the cut");
        let get_report_count =
            |node: &Node| node.handle.get_statistics().frames_received[Channel::Consensus as usize];
        nodes
            .iter()
            .all(|node| node.handle.get_statistics().connected_peer_count == 2 && get_report_count(node) > 40)
    });
    is_cut.store(true, Ordering::Relaxed);
    for (sender, receiver) in [(0, 1), (1, 0)] {
        wait_until(|| {
            broadcast_text("after the cut");
            let expected = (ValidatorId(sender), Channel::Shard, "after the cut".into());
            nodes[receiver].frames.try_iter().any(|frame| frame == expected)
        });
    }
    assert!(nodes[2].handle.get_statistics().forwarding.relayed_byte_count > 0);
}
