//! Repeats a search on the listed nodes separately. No proof shows that a history lists every payment that another
//! wallet sent from the payer's account, but one honest node does.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::Context;
use futures_util::StreamExt;
use mesa_api::methods::{FindHeight, GetRawBlocks, GetSlot, GetStatus};
use mesa_api::{ErrorCode, ReadOptions};
use mesa_client::{Client, ClientOptions};
use mesa_types::{TransactionId, ValidatorId};

use super::earlier_payments::{EarlierPayment, Search};
use super::sheet::Payment;
use crate::user::account_history::MAX_LAG_BLOCKS;

/// How long a call to one node is retried. The payer's nonce may be consumed meanwhile, which restarts the search.
const NODE_RETRY_TIMEOUT: Duration = Duration::from_secs(3);

/// What identifies a payment on every node, whether or not that has pruned the reference.
#[derive(PartialEq, Eq, Hash)]
enum PaymentKey {
    Transaction(TransactionId),
    LiveHold(Option<u64>, Payment),
}

fn build_key(earlier: &EarlierPayment) -> PaymentKey {
    match earlier.record.as_ref().filter(|_| !earlier.is_live_hold) {
        Some(record) => PaymentKey::Transaction(record.id),
        None => PaymentKey::LiveHold(earlier.nonce, Payment { reference: String::new(), ..earlier.payment }),
    }
}

/// A node by its own report, which only a lying one falsifies.
#[derive(PartialEq, Eq, Hash)]
enum Node<'a> {
    Validator(ValidatorId),
    Archive(&'a str),
}

/// What the separate searches add to the first one.
#[derive(Default)]
pub struct NodeSearches {
    /// The proven payments of each node that lists one which the first search lacks.
    payment_lists: Vec<Vec<EarlierPayment>>,
}

impl NodeSearches {
    /// Asks the listed nodes until validators with over 1/3 of the stake, and at least two, have answered. `payments`
    /// are the result of `search`.
    pub async fn run_searches(search: &Search<'_>, payments: &[EarlierPayment]) -> anyhow::Result<Self> {
        let (addresses, mut searches) = (search.client.list_addresses(), Self::default());
        if addresses.len() == 1 {
            return Ok(searches);
        }
        let required_count =
            search.client.count_required_validators().await.unwrap_or(addresses.len()).max(2);
        let known_keys = HashSet::from_iter(payments.iter().map(build_key));
        let mut answers = futures_util::stream::iter(addresses)
            .map(|address| search_node(search, address, &known_keys))
            .buffer_unordered(required_count);
        let mut nodes = HashSet::new();
        while let Some(answer) = answers.next().await {
            let Some((node, payments)) = answer? else { continue };
            searches.payment_lists.push(payments);
            nodes.insert(node);
            if nodes.iter().filter(|node| matches!(node, Node::Validator(_))).count() == required_count {
                break;
            }
        }
        if nodes.len() < 2 {
            eprintln!(
                "warning: no second node of --rpc serves the searched history, so nothing confirms that it lists \
                 every settlement and capture that another wallet sent, and every hold that precedes the search"
            );
        }
        Ok(searches)
    }

    /// Adds the payments that `payments` lacks.
    pub fn extend_payments(self, payments: &mut Vec<EarlierPayment>) {
        for list in self.payment_lists {
            let known_keys = HashSet::<_>::from_iter(payments.iter().map(build_key));
            payments.extend(list.into_iter().filter(|earlier| !known_keys.contains(&build_key(earlier))));
        }
    }
}

/// Returns the node at `address` with its proven payments, which are empty if `known_keys` has them all. Returns `None`
/// if the node cannot serve `search`.
async fn search_node<'a>(
    search: &Search<'_>,
    address: &'a str,
    known_keys: &HashSet<PaymentKey>,
) -> anyhow::Result<Option<(Node<'a>, Vec<EarlierPayment>)>> {
    let unavailable_addresses = &search.node_cache.unavailable_addresses;
    if unavailable_addresses.borrow().contains(address) {
        return Ok(None);
    }
    let Ok((client, node, options)) = connect_node(search, address).await else {
        unavailable_addresses.borrow_mut().insert(address.to_owned());
        return Ok(None);
    };
    let mut first_height = search.first_height;
    // With a false and low height for `--since`, one validator would exclude the nodes that have pruned it.
    if let Some(timestamp_ms) = search.since_ms
        && let Ok(response) = client.read_once(&FindHeight { timestamp_ms }, options).await
    {
        first_height = first_height.max(response.value.unwrap_or(0).saturating_sub(MAX_LAG_BLOCKS));
    }
    // Pruned history does not return, so a retry would only wait for its timeout.
    let probe = GetRawBlocks { first_height, limit: Some(1), omit_receipts: true };
    let error = client.read_once(&probe, options).await.err();
    if error.is_some_and(|error| error.get_code() == Some(ErrorCode::HistoryUnavailable)) {
        return Ok(None);
    }
    let search = Search { client: &client, first_height, options, ..*search };
    let Ok(payments) = search.search_history(false, |_| Ok(())).await else { return Ok(None) };
    if payments.iter().all(|earlier| known_keys.contains(&build_key(earlier))) {
        return Ok(Some((node, Vec::new())));
    }
    let payments = search.search_history(true, |_| Ok(())).await.with_context(|| {
        format!(
            "{address} lists another payment, but does not prove it; if that repeats, remove it from --rpc"
        )
    })?;
    Ok(Some((node, payments)))
}

/// Returns a client of the node at `address` alone, and the options for a current state.
async fn connect_node<'a>(
    search: &Search<'_>,
    address: &'a str,
) -> anyhow::Result<(Client, Node<'a>, ReadOptions)> {
    let chain_id = Some(search.client.get_genesis().chain_id);
    let options =
        ClientOptions { chain_id, retry_timeout: NODE_RETRY_TIMEOUT, ..*search.client.get_options() };
    let client = Client::connect(&[address], options).await?;
    let status = client.call(&GetStatus {}).await?.value.node;
    let node = if status.is_archive { Node::Archive(address) } else { Node::Validator(status.validator) };
    // The quorum round excludes the state of a halted or lagging node.
    let slot = client.read(&GetSlot {}, ReadOptions::FINALIZED).await?.value;
    let options = search.options.with_min_slot(search.options.min_context_slot.unwrap_or_default().max(slot));
    Ok((client, node, options))
}
