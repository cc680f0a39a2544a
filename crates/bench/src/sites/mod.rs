//! Emulates the network between sites on the loopback interface.
//!
//! Each site reaches each target through a port of its own, behind which a relay thread delays the bytes. Validators and
//! clients only get other addresses, so any build of the validator runs unchanged.

mod link;
mod relay;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::Context;
use mesa_emulation::SiteMap;
use mesa_testnet::LocalCluster;
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use self::link::Link;
use self::relay::{Relay, RelayControl, Route};
use crate::histogram::LatencyHistogram;

const CORES_PER_RELAY_THREAD: usize = 4;

struct RelayThread {
    handle: JoinHandle<io::Result<()>>,
    lag: Arc<Mutex<LatencyHistogram>>,
}

/// Dropping it closes every connection.
pub(crate) struct SiteNetwork {
    pub sites: SiteMap,
    /// Per site, the address of each target. The first `client_target_count` are the RPC ports that clients use.
    addresses: Vec<Vec<String>>,
    client_target_count: usize,
    /// By the sending site and the receiving one.
    links: Vec<Vec<Arc<Link>>>,
    control: Arc<RelayControl>,
    threads: Vec<RelayThread>,
}

pub(crate) fn raise_descriptor_limit() -> io::Result<()> {
    let limit = getrlimit(Resource::Nofile);
    Ok(setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?)
}

impl SiteNetwork {
    /// Starts the relay threads, and configures the stopped nodes of `cluster` to reach each other through them.
    pub fn connect_cluster(sites: SiteMap, cluster: &mut LocalCluster) -> anyhow::Result<Self> {
        let count = cluster.get_validator_count();
        let configs = (0..count).map(|index| cluster.get_config(index));
        let gateways = cluster.get_gateways().iter();
        let gateway_count = gateways.len();
        let groups = [
            gateways.map(|gateway| gateway.get_config().rpc_listen).collect(),
            configs.clone().map(|config| config.rpc_listen).collect(),
            configs.map(|config| config.peer_listen).collect(),
        ];
        let mut network = Self::start_relays(sites, &groups).context("cannot start the emulated network")?;
        if cluster.get_config(0).tls.certificate_file.is_some() {
            let rpc_addresses =
                network.addresses.iter_mut().flat_map(|addresses| &mut addresses[..gateway_count + count]);
            rpc_addresses.for_each(|address| address.insert_str(0, "https://"));
        }
        let list_addresses = |index, group_size| {
            network.addresses[network.sites.get_site(index, group_size)][gateway_count..].split_at(count)
        };
        for index in 0..count {
            cluster.set_peer_addresses(index, list_addresses(index, count).1)?;
        }
        for (index, gateway) in cluster.get_gateways_mut().iter_mut().enumerate() {
            gateway.set_config_value("validator_addresses", list_addresses(index, gateway_count).0)?;
        }
        Ok(network)
    }

    /// Each of `groups` is divided among the sites. Clients use the first nonempty one.
    fn start_relays(sites: SiteMap, groups: &[Vec<SocketAddr>]) -> io::Result<Self> {
        let client_target_count = groups.iter().map(Vec::len).find(|count| *count > 0).unwrap_or(0);
        let mut targets = Vec::new();
        for group in groups {
            targets.extend(
                (0..).zip(group).map(|(index, target)| (*target, sites.get_site(index, group.len()))),
            );
        }
        // A pair of validators takes up to four descriptors, so 40 exceed the usual soft limit of 1,024.
        raise_descriptor_limit()?;
        let thread_count = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_RELAY_THREAD);
        let mut routes = Vec::from_iter((0..thread_count.min(targets.len())).map(|_| Vec::new()));
        let mut addresses = vec![Vec::new(); sites.list_names().len()];
        let build_links = |_| Vec::from_iter(sites.list_names().iter().map(|_| Arc::<Link>::default()));
        let links = Vec::from_iter(sites.list_names().iter().map(build_links));
        for (site, addresses) in addresses.iter_mut().enumerate() {
            for (index, (target, target_site)) in targets.iter().enumerate() {
                let listener = mio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0).into())?;
                addresses.push(listener.local_addr()?.to_string());
                let (thread_index, round_trip) =
                    ((site + index) % routes.len(), sites.get_round_trip(site, *target_site));
                let links = [links[site][*target_site].clone(), links[*target_site][site].clone()];
                routes[thread_index].push(Route { listener, target: *target, round_trip, links });
            }
        }
        let mut network = Self {
            sites,
            addresses,
            client_target_count,
            links,
            control: Arc::default(),
            threads: Vec::new(),
        };
        let clock = Instant::now();
        for (index, routes) in routes.into_iter().enumerate() {
            let (relay, control, lag) = (
                Relay::new(routes, network.sites.build_packet_loss(0.0))?,
                network.control.clone(),
                Arc::default(),
            );
            let thread_lag = Arc::clone(&lag);
            let handle = std::thread::Builder::new().name(format!("relay-{index}")).spawn(move || {
                relay.run_event_loop(control, thread_lag, clock).inspect_err(|error| {
                    eprintln!("the run will fail, because the emulated network has failed: {error}")
                })
            })?;
            network.threads.push(RelayThread { handle, lag });
        }
        Ok(network)
    }

    /// Lists the addresses at which the clients of `site` reach each gateway or, without gateways, each validator.
    pub fn list_rpc_addresses(&self, site: usize) -> &[String] {
        &self.addresses[site][..self.client_target_count]
    }

    /// Makes every connection lose each packet with `probability`.
    #[cfg(any(test, feature = "fault-injection"))]
    pub fn set_packet_loss(&self, probability: f64) {
        self.control.loss_probability.store(probability.to_bits(), Ordering::Relaxed);
    }

    /// Limits each direction between two sites. 0 cuts the link, and `None` removes the limit.
    #[cfg(any(test, feature = "fault-injection"))]
    pub fn set_link_rate(&self, [first, second]: [usize; 2], bits_per_second: Option<u64>) {
        self.links[first][second].set_rate(bits_per_second);
        self.links[second][first].set_rate(bits_per_second);
    }

    /// Returns the bytes that have crossed between sites since the previous call.
    pub fn take_inter_site_bytes(&self) -> u64 {
        let links = self.links.iter().enumerate().flat_map(|(source, links)| {
            links.iter().enumerate().filter(move |(target, _)| *target != source)
        });
        links.map(|(_, link)| link.take_byte_count()).sum()
    }

    /// Returns the largest possible error of each delay since the previous call.
    pub fn take_lag(&self) -> LatencyHistogram {
        let mut total = LatencyHistogram::default();
        for thread in &self.threads {
            let lag = std::mem::take(&mut *thread.lag.lock());
            total.merge_histogram(&lag);
        }
        total
    }

    /// Closes every connection, and returns the first error of a relay thread.
    pub fn stop_relays(&mut self) -> anyhow::Result<()> {
        self.control.is_stopped.store(true, Ordering::Relaxed);
        let join_thread = |thread: RelayThread| thread.handle.join().expect("a relay thread does not panic");
        self.threads.drain(..).try_for_each(join_thread).context("the emulated network failed")
    }
}

impl Drop for SiteNetwork {
    fn drop(&mut self) {
        self.control.is_stopped.store(true, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{Shutdown, TcpListener, TcpStream};
    use std::time::{Duration, Instant};

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(10);

    /// Returns the two ends of a connection from the first of two sites to the second.
    fn open_connection() -> (SiteNetwork, TcpStream, TcpStream) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let sites = SiteMap::new_uniform(2, Duration::ZERO, ROUND_TRIP);
        let network = SiteNetwork::start_relays(sites, &[vec![listener.local_addr().unwrap(); 2]]).unwrap();
        let client = TcpStream::connect(&network.list_rpc_addresses(0)[1]).unwrap();
        (network, client, listener.accept().unwrap().0)
    }

    #[test]
    fn a_reply_takes_the_round_trip_less_the_reported_lag() {
        let (network, mut client, mut server) = open_connection();
        let start_time = Instant::now();
        for _ in 0..10 {
            client.write_all(&[1]).and_then(|()| server.read_exact(&mut [0])).unwrap();
            server.write_all(&[2]).and_then(|()| client.read_exact(&mut [0])).unwrap();
        }
        let (elapsed, lags) = (start_time.elapsed(), Vec::<(u64, u64)>::from(network.take_lag()));
        assert_eq!(lags.iter().map(|(_, count)| count).sum::<u64>(), 20);
        let total_lag = Duration::from_micros(lags.iter().map(|(lag_us, count)| lag_us * count).sum());
        assert!(elapsed + total_lag >= 10 * ROUND_TRIP, "{elapsed:?} with a lag of {total_lag:?}");
    }

    #[test]
    fn a_cut_link_holds_its_bytes_and_a_slow_one_delays_them() {
        let (network, mut client, mut server) = open_connection();
        network.set_link_rate([1, 0], Some(0));
        client.write_all(&[7; 20_000]).unwrap();
        server.set_read_timeout(Some(10 * ROUND_TRIP)).unwrap();
        assert_eq!(server.read(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);
        let (start_time, mut bytes) = (Instant::now(), [0; 20_000]);
        network.set_link_rate([0, 1], Some(800_000));
        server.set_read_timeout(None).and_then(|()| server.read_exact(&mut bytes)).unwrap();
        let min_time = Duration::from_millis(200)
            .saturating_sub(Duration::from_secs_f64(network.take_lag().compute_percentiles().max / 1e3));
        assert!(bytes == [7; 20_000] && start_time.elapsed() >= min_time);
        assert_eq!([network.take_inter_site_bytes(), network.take_inter_site_bytes()], [20_000, 0]);
    }

    #[test]
    fn a_stream_beyond_the_queue_limit_arrives_whole_under_loss_and_then_ends() {
        let (mut network, mut client, mut server) = open_connection();
        network.set_packet_loss(0.000_5);
        let expected = Vec::from_iter((0..3_000_000_u32).flat_map(u32::to_le_bytes));
        let mut actual = Vec::new();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                client.write_all(&expected).and_then(|()| client.shutdown(Shutdown::Write)).unwrap()
            });
            server.read_to_end(&mut actual).unwrap();
        });
        assert!(actual == expected);
        drop(server);
        assert_eq!(client.read(&mut [0]).unwrap(), 0);
        network.stop_relays().unwrap();
    }
}
