//! Exchanges set proofs with peers whose keys need not be known, because the proofs verify from the genesis.
//!
//! A validator asks for set proofs at a start without stake or with an empty disk, and after 5 window timeouts without
//! a confirmed block. It also asks the members that have announced their port to it, which they do every 5 s while it
//! is unconnected.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::join_all;
use mesa_crypto::{SetHistory, SetProofError};
use mesa_storage::DataDirectory;
use mesa_sync::select_trusted_sets;
use mesa_types::{Confirmation, Hash, PublicKey, SetProof, ValidatorId};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::runtime::Runtime;

/// A reply ends with the proof that takes it past this size.
const TARGET_REPLY_BYTES: usize = 256 << 10;
/// Each round asks this many of the bootstrap peers, and as many of the latest known set.
const QUERIED_PEER_COUNT: usize = 4;
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// Limits one peer's history, which retired keys can extend without end.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A waiting validator logs its reason once in this many rounds.
const LOG_INTERVAL_ROUNDS: usize = 240;
/// Marks a request that announces the sender's peer port in its low 16 bits. As a set number, it yields no proof.
const ANNOUNCEMENT_FLAG: u64 = 1 << 63;

/// The answer to a query for the proofs from a set number on. The transport's query protocol carries its version.
#[derive(BorshSerialize, BorshDeserialize)]
struct Reply {
    proofs: Vec<Arc<SetProof>>,
    /// Shows a removed validator that the set of this confirmation runs, and that the server has all of its history.
    confirmation: Option<Confirmation>,
}

type QueryResult = std::io::Result<(PublicKey, Reply)>;

/// Answers queries.
#[derive(Clone)]
pub(crate) struct SetServer {
    sets: SetHistory,
    confirmation: Arc<Mutex<Option<Confirmation>>>,
    /// The last addresses that peers have announced, newest first. Each has the IP address of its sender.
    announced_addresses: Arc<Mutex<VecDeque<SocketAddr>>>,
}

impl SetServer {
    pub fn new(sets: SetHistory) -> Self {
        Self { sets, confirmation: Arc::default(), announced_addresses: Arc::default() }
    }

    pub(super) fn set_confirmation(&self, confirmation: Option<Confirmation>) {
        *self.confirmation.lock() = confirmation;
    }

    pub(super) fn take_announced_addresses(&self) -> Vec<String> {
        self.announced_addresses.lock().drain(..).map(|address| address.to_string()).collect()
    }

    pub fn answer_query(&self, first_number: u64, sender: IpAddr) -> Vec<u8> {
        if first_number & ANNOUNCEMENT_FLAG != 0 {
            let mut addresses = self.announced_addresses.lock();
            addresses.push_front(SocketAddr::new(sender.to_canonical(), first_number as u16));
            addresses.truncate(QUERIED_PEER_COUNT);
        }
        let (mut proofs, mut byte_count) = (Vec::new(), 0);
        for proof in self.sets.list_proofs(first_number.try_into().unwrap_or(u32::MAX)) {
            byte_count += proof.encode().len();
            proofs.push(proof);
            if byte_count >= TARGET_REPLY_BYTES {
                break;
            }
        }
        let reply = Reply { proofs, confirmation: self.confirmation.lock().clone() };
        borsh::to_vec(&reply).expect("writing to a Vec cannot fail")
    }
}

/// What the peers of one round sent besides proofs.
#[derive(Default)]
pub(crate) struct Round {
    /// Unverified confirmations, each with the member of the latest set whose address sent it.
    pub confirmations: Vec<(ValidatorId, Confirmation)>,
    /// The same from every peer, each with the authenticated key of its sender.
    pub confirmations_by_key: Vec<(PublicKey, Confirmation)>,
    errors: Vec<String>,
}

/// Sends queries.
pub(crate) struct Discovery {
    runtime: Runtime,
    bootstrap_peers: Vec<String>,
    /// The addresses of `peers_file`.
    configured_addresses: Vec<String>,
    /// Further addresses to ask, from peers whose keys may be unknown.
    pub(super) announced_addresses: Vec<String>,
}

impl Discovery {
    pub fn new(bootstrap_peers: Vec<String>, configured_addresses: Vec<String>) -> std::io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(Self { runtime, bootstrap_peers, configured_addresses, announced_addresses: Vec::new() })
    }

    /// Fetches and stores set proofs at least once, and until `is_complete` returns true. `goal` describes that for the log.
    /// Returns the last round.
    pub fn wait_for_sets(
        &self,
        sets: &SetHistory,
        directory: &DataDirectory,
        goal: &str,
        is_complete: impl Fn() -> bool,
    ) -> anyhow::Result<Round> {
        let mut round_index = 0;
        loop {
            let known_number = sets.get_latest().get_set().number;
            let round = self.fetch_sets(sets, |proof| Ok(sets.append_proof(proof)?))?;
            let set_number = sets.get_latest().get_set().number;
            if set_number > known_number {
                mesa_storage::write_set_proofs(directory.get_path(), &sets.list_proofs(1))?;
            }
            if is_complete() {
                return Ok(round);
            }
            if round_index % LOG_INTERVAL_ROUNDS == 0 {
                tracing::info!(set_number, failed_queries = ?round.errors, "waiting for {goal}");
            }
            round_index += 1;
            std::thread::sleep(RETRY_INTERVAL);
        }
    }

    /// Tells some of `peers` the port of `own_id`, so that one that has missed every current member can ask it for proofs.
    pub(super) fn announce_port(&self, sets: &SetHistory, own_id: ValidatorId, peers: Vec<ValidatorId>) {
        let list_addresses = |id| super::peers::list_addresses(sets, id, &self.configured_addresses);
        let parse_port = |address: &String| address.rsplit_once(':')?.1.parse::<u16>().ok();
        let Some(port) = list_addresses(own_id).first().and_then(parse_port) else { return };
        let peers = peers.into_iter().choose_multiple(&mut rand::rng(), QUERIED_PEER_COUNT);
        self.runtime.block_on(join_all(peers.into_iter().flat_map(list_addresses).map(async |address| {
            mesa_network::query_peer(&address, ANNOUNCEMENT_FLAG | u64::from(port), QUERY_TIMEOUT).await
        })));
    }

    /// Passes peers' proofs to `adopt_set`, which appends them to `sets`, until a round brings no new one.
    pub(super) fn fetch_sets(
        &self,
        sets: &SetHistory,
        adopt_set: impl Fn(Arc<SetProof>) -> anyhow::Result<bool>,
    ) -> anyhow::Result<Round> {
        loop {
            let (mut round, mut has_new_set) = (Round::default(), false);
            for (address, member, reply) in self.query_peers(sets, sets.get_latest().get_set().number + 1) {
                let Ok((key, reply)) =
                    reply.map_err(|error| round.errors.push(format!("{address}: {error}")))
                else {
                    continue;
                };
                round.confirmations_by_key.extend(Some(key).zip(reply.confirmation.clone()));
                round.confirmations.extend(member.zip(reply.confirmation));
                let adopt_proof = |proof| adopt_set(proof).map(|is_new| has_new_set |= is_new);
                match reply.proofs.into_iter().try_for_each(adopt_proof) {
                    Err(error) if error.is::<SetProofError>() => {
                        round.errors.push(format!("{address}: {error}"))
                    }
                    result => result?,
                }
            }
            if !has_new_set {
                return Ok(round);
            }
        }
    }

    /// Returns the sets that each answering one of `addresses` proves from the genesis set of `sets`, with the key that it has.
    pub(super) fn fetch_histories(
        &self,
        sets: &SetHistory,
        addresses: &[String],
    ) -> Vec<((String, PublicKey), SetHistory)> {
        let deadline = Instant::now() + HISTORY_TIMEOUT;
        let fetch_history = async |address: &String| {
            let (history, mut first_key) = (sets.copy_prefix(0), None);
            loop {
                let first_number = history.get_latest().get_set().number + 1;
                let (key, reply) = query_proofs(address, first_number).await.ok()?;
                if *first_key.get_or_insert(key) != key {
                    return None;
                }
                for proof in reply.proofs {
                    history.append_proof(proof).ok()?;
                }
                if history.get_latest().get_set().number < first_number || Instant::now() >= deadline {
                    return Some(((address.clone(), key), history));
                }
            }
        };
        self.runtime.block_on(join_all(addresses.iter().map(fetch_history))).into_iter().flatten().collect()
    }

    /// See [`super::wait_for_trusted_set`].
    pub fn wait_for_trusted_set(
        &self,
        sets: &SetHistory,
        trusted_hash: Hash,
        directory: &DataDirectory,
    ) -> anyhow::Result<()> {
        // The answers that prove the trusted set accumulate, because a round asks only a few peers.
        let mut histories = Vec::<(PublicKey, SetHistory)>::new();
        super::wait_for_trusted_set(sets, trusted_hash, directory.get_path(), || {
            let mut targets = self.choose_targets(sets);
            if let Some((_, history)) = histories.iter().choose(&mut rand::rng()) {
                targets.extend(self.choose_targets(history));
            }
            for ((_, key), history) in self.fetch_histories(sets, &Vec::from_iter(targets.into_keys())) {
                // Of the peers without an id, one is kept for the addresses of the members.
                let is_member =
                    |key, history: &SetHistory| history.get_latest().find_validator(&key).is_some();
                if history.find_number(trusted_hash).is_some() {
                    histories.retain(|(other, history)| *other != key && is_member(*other, history));
                    histories.push((key, history));
                }
            }
            Ok(select_trusted_sets(trusted_hash, &histories, |key, committee| committee.find_validator(key)))
        })
    }

    /// Returns the addresses of one round, each with the member that has it, if any.
    fn choose_targets(&self, sets: &SetHistory) -> BTreeMap<String, Option<ValidatorId>> {
        let (latest, random) = (sets.get_latest(), &mut rand::rng());
        let bootstrap_peers =
            self.bootstrap_peers.iter().cloned().choose_multiple(random, QUERIED_PEER_COUNT);
        let mut targets: BTreeMap<_, _> = bootstrap_peers
            .into_iter()
            .chain(self.announced_addresses.clone())
            .map(|address| (address, None))
            .collect();
        let list_addresses = |id| (id, super::peers::list_addresses(sets, id, &self.configured_addresses));
        let members: Vec<_> = super::list_members(&latest).into_iter().map(list_addresses).collect();
        for (_, addresses) in members.iter().choose_multiple(random, QUERIED_PEER_COUNT) {
            targets.extend(addresses.iter().map(|address| (address.clone(), find_owner(&members, address))));
        }
        targets
    }

    /// Returns each queried address with the member that has it, if any, and its key and reply.
    fn query_peers(
        &self,
        sets: &SetHistory,
        first_number: u32,
    ) -> Vec<(String, Option<ValidatorId>, QueryResult)> {
        self.runtime.block_on(join_all(self.choose_targets(sets).into_iter().map(
            async |(address, member)| {
                let reply = query_proofs(&address, first_number).await;
                (address, member, reply)
            },
        )))
    }
}

async fn query_proofs(address: &str, first_number: u32) -> QueryResult {
    let (key, bytes) = mesa_network::query_peer(address, first_number.into(), QUERY_TIMEOUT).await?;
    Ok((key, borsh::from_slice(&bytes)?))
}

/// Returns the member that has `address`. Each lists its newest first, and that wins over another's previous one.
fn find_owner(members: &[(ValidatorId, Vec<String>)], address: &str) -> Option<ValidatorId> {
    let find_index = |addresses: &[String]| addresses.iter().position(|candidate| candidate == address);
    members.iter().filter_map(|(id, addresses)| Some((find_index(addresses)?, *id))).min().map(|(_, id)| id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reused_address_belongs_to_its_current_member() {
        let members = [(0, ["b:1", "a:1"]), (1, ["a:1", "c:1"]), (2, ["d:1", "a:1"])]
            .map(|(id, addresses)| (ValidatorId(id), addresses.map(String::from).to_vec()));
        assert_eq!(find_owner(&members, "a:1"), Some(ValidatorId(1)));
        assert_eq!(find_owner(&members, "c:1"), Some(ValidatorId(1)));
    }
}
