//! Decides which chain a client uses, and whether a node serves it (`journal/successor-clients.md`).
//!
//! Without a chain id, that is the chain of over half of the listed nodes, which no order of their answers can change.
//! If there is none, every node that answers must serve one chain. Neither the archive of an ended chain nor a node
//! without the trusted set has a vote.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use mesa_api::GenesisInfo;
use mesa_types::ChainId;
use mesa_types::predecessor::PredecessorTip;
use tokio::time::timeout_at;

use crate::failover::{Endpoints, compute_deadline, select_error};
use crate::socket::CONNECT_TIMEOUT;
use crate::validator_sets::KnownSets;
use crate::{ClientError, ClientOptions, Connection};

/// The nodes that have answered, by index.
pub(crate) type Answers = BTreeMap<usize, (Connection, GenesisInfo)>;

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
            (address.to_owned(), self.chain_id, info.genesis.compute_chain_id());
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

/// Returns the chain of over half of the `node_count` listed nodes that are not archives of an ended chain.
fn find_majority(chains: &[SelectedChain], node_count: usize) -> Option<SelectedChain> {
    let voter_count = node_count - chains.iter().filter(|chain| chain.tip.is_some()).count();
    let count_votes = |chain: &SelectedChain| chains.iter().filter(|other| *other == chain).count();
    chains.iter().copied().find(|chain| chain.tip.is_none() && 2 * count_votes(chain) > voter_count)
}

impl Endpoints {
    /// Asks every node for its chain. After the first answer, the others have [`CONNECT_TIMEOUT`].
    pub(crate) async fn select_chain(
        &self,
        options: &ClientOptions,
    ) -> Result<(SelectedChain, Answers), ClientError> {
        let ask_node = |index| async move {
            let (connection, info) = self.fetch_genesis(index).await?;
            SelectedChain::from_info(&info).check_node(self.get_address(index), &info)?;
            if options.trusted_set.is_some() {
                KnownSets::start(&info, &connection, options.trusted_set, None).await?;
            }
            Ok((index, (connection, info)))
        };
        let mut requests = FuturesUnordered::from_iter((0..self.get_count()).map(ask_node));
        let (mut answers, mut chains, mut errors) = (Answers::new(), Vec::new(), Vec::new());
        let mut deadline = compute_deadline(Duration::MAX);
        while let Ok(Some(result)) = timeout_at(deadline, requests.next()).await {
            match result {
                Ok((index, answer)) => {
                    deadline = deadline.min(compute_deadline(CONNECT_TIMEOUT));
                    chains.push(SelectedChain::from_info(&answer.1));
                    answers.insert(index, answer);
                }
                Err(error) => errors.push(error),
            }
            if let Some(chain) = find_majority(&chains, self.get_count()) {
                return Ok((chain, answers));
            }
        }
        if chains.iter().any(|chain| chain.tip.is_none()) {
            chains.retain(|chain| chain.tip.is_none());
        }
        let Some(&chain) = chains.first() else { return Err(select_error(errors)) };
        if chains.iter().any(|other| *other != chain) {
            let descriptions = answers
                .iter()
                .map(|(index, (_, info))| format!("{} serves {}", self.get_address(*index), info.chain_id));
            return Err(ClientError::AmbiguousChain(Vec::from_iter(descriptions).join(", ")));
        }
        Ok((SelectedChain { tip: chain.tip.filter(|_| options.allows_ended_chain), ..chain }, answers))
    }
}
