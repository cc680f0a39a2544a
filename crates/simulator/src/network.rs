//! The links that delay, duplicate and lose frames, and which connections are open.

use std::sync::Arc;
use std::time::Duration;

use mesa_emulation::SiteMap;
use mesa_replica::Topology;
use mesa_types::ValidatorId;
use parking_lot::RwLock;
use rand::Rng;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Random;
use crate::scenario::LinkQuality;

/// How a partition treats the processes that are cut off.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PartitionKind {
    /// Frames are lost in both directions, and connections stay open.
    TwoWay,
    /// They still receive.
    OneWay,
    /// Their connections to the others are closed.
    Disconnected,
}

/// What the transport of each process knows. Overlays hold a clone.
#[derive(Default)]
pub(crate) struct Connections {
    /// Whether the first process of each validator is running.
    pub is_running: Vec<bool>,
    /// The processes whose connections to the others are closed.
    pub disconnected_group: FxHashSet<usize>,
    /// The pairs of processes whose connection is closed, in both directions.
    pub disconnected_pairs: FxHashSet<(usize, usize)>,
    /// The connections outside the grid, which a frame opens, in both directions.
    pub dialed_pairs: FxHashSet<(ValidatorId, ValidatorId)>,
}

/// A frame that would wait longer for a limited link is lost, as when the transport closes a silent connection.
const MAX_QUEUE_DURATION: Duration = Duration::from_secs(2);

/// One direction of the link between two sites. It has one queue for all connections.
struct LimitedLink {
    bits_per_second: u64,
    busy_until: Duration,
}

pub(crate) struct Network {
    pub topology: Topology,
    pub quality: LinkQuality,
    sites: SiteMap,
    /// What each process adds to the delay of its frames.
    pub send_delays: Vec<Duration>,
    pub connections: Arc<RwLock<Connections>>,
    /// Whether each process is cut off.
    partition: Option<(Vec<bool>, PartitionKind)>,
    /// By the sender's and the receiver's site.
    limited_links: FxHashMap<[usize; 2], LimitedLink>,
}

fn are_neighbors(topology: Topology, left: ValidatorId, right: ValidatorId) -> bool {
    match topology {
        Topology::Mesh => true,
        Topology::Overlay(grid) => grid.are_neighbors(left, right),
    }
}

impl Network {
    pub fn new(
        topology: Topology,
        quality: LinkQuality,
        sites: SiteMap,
        validator_count: usize,
        process_count: usize,
    ) -> Self {
        let connections = Connections { is_running: vec![true; validator_count], ..Connections::default() };
        Self {
            topology,
            quality,
            sites,
            send_delays: vec![Duration::ZERO; process_count],
            connections: Arc::new(connections.into()),
            partition: None,
            limited_links: FxHashMap::default(),
        }
    }

    pub fn set_partition(&mut self, group: &[usize], kind: PartitionKind) {
        let is_cut_off = (0..self.send_delays.len()).map(|process| group.contains(&process)).collect();
        self.partition = Some((is_cut_off, kind));
        self.connections.write().disconnected_group =
            group.iter().copied().filter(|_| kind == PartitionKind::Disconnected).collect();
    }

    pub fn disconnect_pairs(&mut self, process: usize, peers: &[usize]) {
        let pairs = peers.iter().flat_map(|peer| [(process, *peer), (*peer, process)]);
        self.connections.write().disconnected_pairs.extend(pairs);
    }

    pub fn limit_link(&mut self, sites: [usize; 2], bits_per_second: u64) {
        self.limited_links.insert(sites, LimitedLink { bits_per_second, busy_until: Duration::ZERO });
    }

    /// Returns when `byte_count` bytes that reach the link between `sites` at `time` have passed it, unless they are lost.
    pub fn pass_link(&mut self, sites: [usize; 2], time: Duration, byte_count: usize) -> Option<Duration> {
        let Some(link) = self.limited_links.get_mut(&sites) else { return Some(time) };
        let duration_ns = (byte_count as u64 * 8_000_000_000).checked_div(link.bits_per_second)?;
        (link.busy_until <= time + MAX_QUEUE_DURATION).then_some(())?;
        link.busy_until = link.busy_until.max(time) + Duration::from_nanos(duration_ns);
        Some(link.busy_until)
    }

    pub fn heal_network(&mut self, quality: LinkQuality) {
        self.limited_links.clear();
        self.connections.write().disconnected_pairs.clear();
        self.set_partition(&[], PartitionKind::TwoWay);
        self.send_delays.fill(Duration::ZERO);
        self.quality = quality;
    }

    pub fn is_cut(&self, from: usize, to: usize) -> bool {
        self.connections.read().disconnected_pairs.contains(&(from, to))
            || self.partition.as_ref().is_some_and(|(is_cut_off, kind)| {
                is_cut_off[from] != is_cut_off[to] && (is_cut_off[from] || *kind != PartitionKind::OneWay)
            })
    }

    /// Opens the connection for a frame to a validator that is not a neighbor.
    pub fn dial_peer(&self, from: ValidatorId, to: ValidatorId) {
        if !are_neighbors(self.topology, from, to) {
            self.connections.write().dialed_pairs.extend([(from, to), (to, from)]);
        }
    }

    /// Returns the counterpart of `NetworkHandle::is_connected` for `process`, which runs `validator`.
    pub fn build_connection_test(
        &self,
        process: usize,
        validator: ValidatorId,
    ) -> impl Fn(ValidatorId) -> bool + Send + use<> {
        let (connections, topology) = (self.connections.clone(), self.topology);
        move |peer| {
            let Connections { is_running, disconnected_group, disconnected_pairs, dialed_pairs } =
                &*connections.read();
            peer != validator
                && !disconnected_pairs.contains(&(process, peer.to_index()))
                && is_running.get(peer.to_index()) == Some(&true)
                && disconnected_group.contains(&process) == disconnected_group.contains(&peer.to_index())
                && (are_neighbors(topology, validator, peer) || dialed_pairs.contains(&(validator, peer)))
        }
    }

    pub fn get_site(&self, process: usize) -> usize {
        self.sites.get_site(process, self.send_delays.len())
    }

    /// Returns the round trip between the sites of two processes.
    pub fn get_round_trip(&self, from: usize, to: usize) -> Duration {
        self.sites.get_round_trip(self.get_site(from), self.get_site(to))
    }

    /// Returns the delay of each copy of a frame that arrives.
    pub fn draw_delays(&self, random: &mut Random, from: usize, to: usize) -> [Option<Duration>; 2] {
        let LinkQuality { delay, jitter, loss, duplication } = self.quality;
        if self.is_cut(from, to) || (loss > 0.0 && random.random_bool(loss)) {
            return [None; 2];
        }
        let delay = delay + self.get_round_trip(from, to) / 2;
        let is_duplicated = duplication > 0.0 && random.random_bool(duplication);
        [true, is_duplicated]
            .map(|arrives| arrives.then(|| self.send_delays[from] + delay + draw_duration(random, jitter)))
    }
}

/// Returns a uniformly distributed duration up to `maximum`.
pub(crate) fn draw_duration(random: &mut Random, maximum: Duration) -> Duration {
    Duration::from_nanos(random.random_range(0..=maximum.as_nanos() as u64))
}
