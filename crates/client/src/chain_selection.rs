//! Decides which chain a client uses, and whether a node serves it (`journal/successor-clients.md`).
//!
//! Without a chain id, that is the chain of over half of the listed nodes, which no order of their answers can change.
//! If there is none, every node must answer or definitely fail, and those that answer must serve one chain. Neither the
//! archive of an ended chain nor a node without the trusted set has a vote. Stale nodes form no majority, because they
//! may be validators that a recovery has dropped, with blocks that it has lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use mesa_api::{ErrorCode, GenesisInfo};
use mesa_types::ChainId;
use mesa_types::predecessor::PredecessorTip;
use tokio::time::{Instant, timeout_at};

use crate::failover::{Endpoints, compute_deadline, select_error};
use crate::socket::CONNECT_TIMEOUT;
use crate::validator_sets::KnownSets;
use crate::{ClientError, ClientOptions, Connection};

/// A node's answer to `getGenesis`.
#[derive(Clone)]
pub(crate) struct GenesisAnswer {
    pub connection: Connection,
    pub info: GenesisInfo,
    pub is_stale: bool,
}

/// The nodes that have answered, by index.
pub(crate) type Answers = BTreeMap<usize, GenesisAnswer>;

/// The chain that every node of a client must serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SelectedChain {
    pub chain_id: ChainId,
    /// The last block, if the chain has ended.
    pub tip: Option<PredecessorTip>,
}

impl SelectedChain {
    fn from_info(info: &GenesisInfo) -> Self {
        Self {
            chain_id: info.chain_id,
            tip: info.end.as_ref().and_then(|end| end.successor.get_predecessor_tip()),
        }
    }

    /// Checks that `info`, which `address` sent, is consistent and describes this chain.
    pub(crate) fn check_node(&self, address: &str, info: &GenesisInfo) -> Result<(), ClientError> {
        let (address, chain_id, actual) =
            (crate::redact_address(address), self.chain_id, info.genesis.compute_chain_id());
        if actual != chain_id || info.chain_id != chain_id {
            let ancestors = info.genesis.list_inherited_wallets();
            return Err(match ancestors.iter().any(|ancestor| ancestor.chain_prefix == chain_id.into()) {
                true if self.tip.is_none() => {
                    ClientError::ChainEnded { address, chain_id, successor: actual }
                }
                _ => ClientError::WrongChain { address, expected: chain_id, actual },
            });
        }
        match (self.tip, &info.end) {
            (None, Some(end)) => Err(ClientError::ChainEnded {
                address,
                chain_id,
                successor: end.successor.compute_chain_id(),
            }),
            (Some(PredecessorTip { height, result_hash, .. }), _) if Self::from_info(info) != *self => {
                Err(ClientError::InvalidResponse(format!(
                    "{address} does not end at height {height} with result {result_hash}; set its \
                     successor_genesis_file to the genesis of the next chain"
                )))
            }
            _ => Ok(()),
        }
    }
}

/// Lists the chain of each node that is neither stale nor the archive of an ended chain.
fn list_current_chains(answers: &Answers) -> Vec<SelectedChain> {
    let current = answers.values().filter(|answer| !answer.is_stale && answer.info.end.is_none());
    current.map(|answer| SelectedChain::from_info(&answer.info)).collect()
}

/// Returns the chain that is current on over half of the `node_count` listed nodes that are not archives of an ended chain.
fn find_majority(answers: &Answers, node_count: usize) -> Option<SelectedChain> {
    let voter_count = node_count - answers.values().filter(|answer| answer.info.end.is_some()).count();
    let chains = list_current_chains(answers);
    let count_votes = |chain: &SelectedChain| chains.iter().filter(|other| *other == chain).count();
    chains.iter().copied().find(|chain| 2 * count_votes(chain) > voter_count)
}

/// Lists the chains that must be equal if none has a majority. The archive of an ended chain counts only if no node is
/// current, and then against stale nodes of its own chain, or if there are only such archives.
fn list_candidates(answers: &Answers) -> Vec<SelectedChain> {
    let chains = answers.values().map(|answer| SelectedChain::from_info(&answer.info));
    let (mut ended, mut candidates): (Vec<_>, Vec<_>) = chains.partition(|chain| chain.tip.is_some());
    if list_current_chains(answers).is_empty() {
        ended.retain(|chain| candidates.iter().all(|candidate| candidate.chain_id == chain.chain_id));
        candidates.extend(ended);
    }
    candidates
}

impl Endpoints {
    /// Builds the error that names the chain of each of `answers`, and the nodes at `unanswered_indexes`.
    fn build_ambiguity_error(&self, answers: &Answers, unanswered_indexes: &BTreeSet<usize>) -> ClientError {
        let answered = answers.iter().map(|(index, GenesisAnswer { info, is_stale, .. })| {
            let state = match &info.end {
                Some(end) => format!(" (ended, and continued by {})", end.successor.compute_chain_id()),
                None => if *is_stale { " (stale)" } else { "" }.to_owned(),
            };
            format!("{} serves {}{state}", crate::redact_address(self.get_address(*index)), info.chain_id)
        });
        let unanswered = unanswered_indexes.iter().map(|index| {
            format!(
                "{} has not answered and may serve another chain",
                crate::redact_address(self.get_address(*index))
            )
        });
        ClientError::AmbiguousChain(Vec::from_iter(answered.chain(unanswered)).join(", "))
    }

    /// Asks every node for its chain. After the first answer, the others have [`CONNECT_TIMEOUT`].
    pub(crate) async fn select_chain(
        &self,
        options: &ClientOptions,
    ) -> Result<(SelectedChain, Answers), ClientError> {
        let ask_node = |index| async move {
            let answer = self.fetch_genesis(index).await?;
            SelectedChain::from_info(&answer.info).check_node(self.get_address(index), &answer.info)?;
            if options.trusted_set.is_some() {
                KnownSets::start(&answer.info, &answer.connection, options.trusted_set, None).await?;
            }
            Ok::<_, ClientError>(answer)
        };
        let earliest_timeout = compute_deadline(CONNECT_TIMEOUT.min(options.request_timeout));
        let mut unanswered_indexes = BTreeSet::from_iter(0..self.get_count());
        let mut requests = FuturesUnordered::from_iter(
            (0..self.get_count()).map(|index| async move { (index, ask_node(index).await) }),
        );
        let (mut answers, mut errors) = (Answers::new(), Vec::new());
        let mut deadline = compute_deadline(Duration::MAX);
        while let Ok(Some((index, result))) = timeout_at(deadline, requests.next()).await {
            match result {
                Ok(answer) => {
                    unanswered_indexes.remove(&index);
                    deadline = deadline.min(compute_deadline(CONNECT_TIMEOUT));
                    answers.insert(index, answer);
                }
                Err(error) => {
                    // A later error may be a timeout, which does not show that the node is down.
                    if Instant::now() < earliest_timeout && error.get_code() != Some(ErrorCode::Overloaded) {
                        unanswered_indexes.remove(&index);
                    }
                    errors.push(error);
                }
            }
            if let Some(chain) = find_majority(&answers, self.get_count()) {
                return Ok((chain, answers));
            }
        }
        let chains = list_candidates(&answers);
        let Some(&chain) = chains.first() else { return Err(select_error(errors)) };
        if !unanswered_indexes.is_empty() || chains.iter().any(|other| *other != chain) {
            return Err(self.build_ambiguity_error(&answers, &unanswered_indexes));
        }
        // A node that is down may serve the successor.
        let allows_ended_chain = options.allows_ended_chain && answers.len() == self.get_count();
        Ok((SelectedChain { tip: chain.tip.filter(|_| allows_ended_chain), ..chain }, answers))
    }
}
