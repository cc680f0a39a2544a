//! Forwarders in three sites, on virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use mesa_network::Channel;
use mesa_network::forwarding::{
    Forwarder, ForwardingFrame, ForwardingOptions, PeerFrame, PeerLocation, is_forwarding_frame,
    read_envelope_origin,
};
use mesa_types::{PublicKey, ValidatorId};

const SITE_SIZE: usize = 4;
const VALIDATOR_COUNT: usize = 3 * SITE_SIZE;
const BATCH_BYTES: usize = 4_000;
const BATCH_INTERVAL_MS: u64 = 10;

/// Replaces a frame from the first validator to the second with any number of frames, each with a further delay in ms.
type Filter = Box<dyn FnMut(u64, usize, usize, Bytes) -> Vec<(u64, Bytes)>>;

fn convert_id(index: usize) -> ValidatorId {
    ValidatorId(index as u16)
}

fn list_keys() -> Vec<Option<PublicKey>> {
    (0..VALIDATOR_COUNT).map(|index| Some(PublicKey([index as u8; 32]))).collect()
}

fn create_forwarder(index: usize, secret_byte: u8) -> Forwarder {
    let secret = blake3::hash(&[index as u8, secret_byte]).into();
    let mut forwarder = Forwarder::new(convert_id(index), secret, ForwardingOptions::default());
    forwarder.set_neighbors(list_keys());
    let locate =
        |index| PeerLocation { site: convert_id(index / SITE_SIZE), is_available: true, is_outdated: false };
    forwarder.set_locations((0..VALIDATOR_COUNT).map(locate).collect());
    forwarder
}

/// Validator 0 broadcasts numbered batches, and the others send only reports.
struct Network {
    now_ms: u64,
    /// `None` is a build without forwarding.
    forwarders: Vec<Option<Forwarder>>,
    frames: BTreeMap<u64, Vec<(usize, PeerFrame)>>,
    filter: Filter,
    leaders: Vec<ValidatorId>,
    batch_bytes: usize,
    /// The delays of the copies that were delivered, by the batch's send time and the receiver.
    delays_ms: BTreeMap<(u64, usize), Vec<u64>>,
    /// The sender and the receiver of each copy of a batch since the last measurement.
    copies: Vec<(usize, usize)>,
}

impl Network {
    fn new() -> Self {
        let mut network = Self {
            now_ms: 0,
            forwarders: (0..VALIDATOR_COUNT).map(|index| Some(create_forwarder(index, 0))).collect(),
            frames: BTreeMap::new(),
            filter: Box::new(|_, _, _, frame| vec![(0, frame)]),
            leaders: Vec::new(),
            batch_bytes: BATCH_BYTES,
            delays_ms: BTreeMap::new(),
            copies: Vec::new(),
        };
        network.run_for(1_000);
        network
    }

    fn build_batch(&self, send_time_ms: u64) -> Bytes {
        send_time_ms.to_le_bytes().repeat(self.batch_bytes / 8).into()
    }

    /// The clocks have different origins.
    fn read_clock(&self, index: usize) -> Duration {
        Duration::from_millis(self.now_ms + 1_000_000 * index as u64)
    }

    fn write_frames(&mut self, from: usize, frames: Vec<PeerFrame>) {
        for (to, channel, frame) in frames {
            self.copies.extend((frame.len() >= BATCH_BYTES).then_some((from, to.to_index())));
            let link_delay_ms = if from / SITE_SIZE == to.to_index() / SITE_SIZE { 1 } else { 8 };
            for (delay_ms, frame) in (self.filter)(self.now_ms, from, to.to_index(), frame) {
                let frames = self.frames.entry(self.now_ms + link_delay_ms + delay_ms).or_default();
                frames.push((from, (to, channel, frame)));
            }
        }
    }

    fn receive_frame(&mut self, from: usize, (to, channel, frame): PeerFrame) {
        let (index, mut output) = (to.to_index(), Vec::new());
        let now = self.read_clock(index);
        let frames = match (&mut self.forwarders[index], is_forwarding_frame(&frame)) {
            (_, false) => vec![(convert_id(from), channel, frame)],
            (None, true) => Vec::new(),
            (Some(forwarder), true) => ForwardingFrame::decode(frame)
                .map(|frame| forwarder.receive_frame(now, convert_id(from), channel, frame, &mut output))
                .unwrap_or_default(),
        };
        self.write_frames(index, output);
        for (origin, channel, batch) in frames {
            let send_time_ms = u64::from_le_bytes(*batch.first_chunk().unwrap());
            assert_eq!((origin, channel), (ValidatorId(0), Channel::Transaction));
            assert!(
                batch.chunks(8).all(|chunk| chunk == &batch[..8]),
                "validator {index} got a forged batch"
            );
            self.delays_ms.entry((send_time_ms, index)).or_default().push(self.now_ms - send_time_ms);
        }
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now_ms += 1;
            for (from, frame) in self.frames.remove(&self.now_ms).unwrap_or_default() {
                self.receive_frame(from, frame);
            }
            for index in 0..VALIDATOR_COUNT * usize::from(self.now_ms.is_multiple_of(BATCH_INTERVAL_MS)) {
                let (now, mut output) = (self.read_clock(index), Vec::new());
                let frames = (index == 0).then(|| [(Channel::Transaction, self.build_batch(self.now_ms))]);
                match (&mut self.forwarders[index], frames) {
                    (Some(forwarder), Some(frames)) => {
                        forwarder.broadcast_batch(now, &frames, &self.leaders, &mut output)
                    }
                    (Some(forwarder), None) => forwarder.broadcast_frames(now, &[], &mut output),
                    (None, _) => {}
                }
                self.write_frames(index, output);
            }
        }
    }

    /// Checks that each validator gets each batch of the next `duration_ms` once, and returns the longest delay.
    fn measure_delay_ms(&mut self, duration_ms: u64) -> u64 {
        let send_times =
            (self.now_ms + BATCH_INTERVAL_MS..=self.now_ms + duration_ms).step_by(BATCH_INTERVAL_MS as usize);
        self.run_for(duration_ms + 200);
        let deliveries = send_times.flat_map(|time| (1..VALIDATOR_COUNT).map(move |index| (time, index)));
        let get_delay = |delivery| match self.delays_ms.get(&delivery).map(Vec::as_slice) {
            Some([delay_ms]) => *delay_ms,
            actual => panic!("batch and receiver {delivery:?} have the delays {actual:?}, expected one"),
        };
        deliveries.map(get_delay).max().unwrap()
    }

    /// Lists the validators in other sites to which validator 0 sends its batches.
    fn list_remote_receivers(&mut self) -> Vec<usize> {
        self.copies.clear();
        self.run_for(4 * BATCH_INTERVAL_MS);
        let copies = self.copies.iter().filter(|(from, to)| *from == 0 && *to >= SITE_SIZE);
        Vec::from_iter(BTreeSet::from_iter(copies.map(|(_, to)| *to)))
    }

    fn count_route_changes(&self) -> u64 {
        self.forwarders[0].as_ref().unwrap().get_statistics().route_change_count
    }

    /// Applies `rewrite` to the envelopes that `relay` passes on.
    fn corrupt_relay(&mut self, relay: usize, rewrite: fn(Bytes) -> Vec<(u64, Bytes)>) {
        let mut previous = std::mem::replace(&mut self.filter, Box::new(|_, _, _, _| Vec::new()));
        self.filter = Box::new(move |now_ms, from, to, frame| {
            let is_relayed = read_envelope_origin(&frame).is_some_and(|origin| origin != convert_id(from));
            if from == relay && is_relayed { rewrite(frame) } else { previous(now_ms, from, to, frame) }
        });
    }

    fn cut_links(&mut self, links: &'static [[usize; 2]]) {
        self.filter = Box::new(move |_, from, to, frame| {
            Vec::from_iter((!links.contains(&[from / SITE_SIZE, to / SITE_SIZE])).then_some((0, frame)))
        });
    }
}

#[test]
fn batch_crosses_each_link_once_apart_from_the_copies_of_the_leaders() {
    let mut network = Network::new();
    assert_eq!((network.measure_delay_ms(500), network.list_remote_receivers()), (9, vec![4, 8]));
    network.leaders = vec![ValidatorId(4), ValidatorId(10)];
    assert_eq!((network.measure_delay_ms(500), network.list_remote_receivers()), (9, vec![4, 8, 10]));
}

#[test]
fn long_lane_alternates_between_all_relays() {
    let mut network = Network { batch_bytes: 100_000, ..Network::new() };
    network.run_for(500);
    assert_eq!(network.measure_delay_ms(100), 9);
    assert_eq!(network.list_remote_receivers(), Vec::from_iter(SITE_SIZE..VALIDATOR_COUNT));
    assert_eq!(network.copies.iter().filter(|(from, _)| *from == 0).count(), 4 * 3);
}

#[test]
fn faulty_relay_is_replaced_and_its_targets_get_each_batch_once() {
    let replace_last_byte = |frame: Bytes| vec![(0, [&frame[..frame.len() - 1], &[0xAA]].concat().into())];
    let rewrites: [fn(Bytes) -> _; 3] = [|_| Vec::new(), |frame| vec![(50, frame)], replace_last_byte];
    for rewrite in rewrites {
        let mut network = Network::new();
        network.corrupt_relay(4, rewrite);
        assert!((50..150).contains(&network.measure_delay_ms(200)));
        assert_eq!(network.measure_delay_ms(5_000), 9);
        assert!(matches!(network.list_remote_receivers()[..], [5..8, 8]));
    }
}

#[test]
fn site_whose_relays_keep_failing_gets_direct_copies_for_a_while() {
    let mut network = Network::new();
    (4..8).for_each(|relay| network.corrupt_relay(relay, |_| Vec::new()));
    assert!(network.measure_delay_ms(700) < 150);
    network.cut_links(&[]);
    network.run_for(10_000);
    assert_eq!(network.list_remote_receivers(), [4, 5, 6, 7, 8]);
    network.run_for(13_000);
    assert!(matches!(network.list_remote_receivers()[..], [4..8, 8]));
}

#[test]
fn replayed_envelopes_are_not_delivered_even_after_a_restart() {
    let mut network = Network::new();
    network.corrupt_relay(4, |frame| [0, 1, 500, 3_000].map(|delay_ms| (delay_ms, frame.clone())).into());
    network.run_for(2_000);
    network.forwarders[5] = Some(create_forwarder(5, 1));
    network.run_for(1_000);
    assert_eq!(network.measure_delay_ms(2_000), 9);
    assert!(network.delays_ms.values().all(|delays_ms| delays_ms.len() == 1));
}

#[test]
fn target_that_acknowledges_nothing_changes_only_its_own_route() {
    let mut network = Network::new();
    network.filter = Box::new(|_, _, to, frame| {
        Vec::from_iter((to != 5 || read_envelope_origin(&frame).is_none()).then_some((0, frame)))
    });
    network.run_for(500);
    assert_eq!(network.list_remote_receivers(), [4, 5, 8]);
}

#[test]
fn peers_without_forwarding_get_plain_frames_and_relay_nothing() {
    let mut network = Network::new();
    [4, 9, 10, 11].into_iter().for_each(|index| network.forwarders[index] = None);
    network.run_for(500);
    assert_eq!(network.measure_delay_ms(500), 9);
    assert!(matches!(network.list_remote_receivers()[..], [4, 5..8, 8, 9, 10, 11]));
}

#[test]
fn envelopes_of_a_removed_validator_are_refused() {
    let mut network = Network::new();
    let mut keys = list_keys();
    keys[0] = None;
    network.forwarders[5].as_mut().unwrap().set_neighbors(keys);
    network.run_for(100);
    assert!(
        [(1_010, 6), (1_010, 5)].map(|delivery| network.delays_ms.contains_key(&delivery)) == [true, false]
    );
}

#[test]
fn cut_and_one_way_links_get_a_detour_until_their_repair() {
    for links in [&[[0, 1], [1, 0]][..], &[[0, 1]], &[[1, 0]]] {
        let mut network = Network::new();
        network.cut_links(links);
        network.run_for(600);
        assert_eq!(network.measure_delay_ms(3_000), 16, "{links:?}");
        network.cut_links(&[]);
        assert!(network.measure_delay_ms(3_000) <= 16);
        assert_eq!(
            (network.measure_delay_ms(1_000), network.count_route_changes()),
            (9, 2 * SITE_SIZE as u64)
        );
    }
}

#[test]
fn detour_moves_to_the_only_correct_relay() {
    let mut network = Network::new();
    network.cut_links(&[[0, 1], [1, 0]]);
    (8..11).for_each(|relay| network.corrupt_relay(relay, |_| Vec::new()));
    network.run_for(1_500);
    assert_eq!(network.measure_delay_ms(10_000), 16);
    assert_eq!(network.list_remote_receivers(), [11]);
}

/// The idle link answers the reports at once, so only a trial shows that it is still too slow.
#[test]
fn link_without_the_bandwidth_is_not_used_again() {
    let (mut network, mut busy_until_us) = (Network::new(), 0);
    network.filter = Box::new(move |now_ms, from, to, frame| {
        if [from / SITE_SIZE, to / SITE_SIZE] != [0, 1] {
            return vec![(0, frame)];
        }
        busy_until_us = busy_until_us.max(1_000 * now_ms) + 4 * frame.len() as u64;
        vec![(busy_until_us / 1_000 - now_ms, frame)]
    });
    network.run_for(2_000);
    assert!(network.measure_delay_ms(20_000) <= 16);
    assert_eq!(network.count_route_changes(), SITE_SIZE as u64);
}

#[test]
fn failed_peer_causes_no_detour() {
    let mut network = Network::new();
    network.filter =
        Box::new(|_, from, to, frame| Vec::from_iter((from != 5 && to != 5).then_some((0, frame))));
    network.run_for(3_000);
    assert_eq!(network.count_route_changes(), 0);
}

#[test]
fn relay_limits_the_frames_and_the_bytes_of_one_origin() {
    for (batch_bytes, expected_counts) in [(BATCH_BYTES, 60..=120), (100_000, 20..=40)] {
        let mut network = Network { batch_bytes, ..Network::new() };
        network.filter = Box::new(|_, from, to, frame| {
            let copy_count = if (from, to) == (0, 4) && frame.len() > BATCH_BYTES { 200 } else { 1 };
            vec![(0, frame); copy_count]
        });
        network.copies.clear();
        network.run_for(100);
        let copy_count = network.copies.iter().filter(|copy| **copy == (4, 5)).count();
        assert!(
            expected_counts.contains(&copy_count),
            "the relay sent {copy_count} copies of {batch_bytes} bytes"
        );
    }
}
