//! Repeats a search on the listed nodes separately. No proof shows that a history lists every payment that another
//! wallet sent from the payer's account, but one honest node does.

use std::collections::HashSet;
use std::future::ready;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use futures_util::StreamExt;
use mesa_api::methods::{FindHeight, GetSlot};
use mesa_api::{ErrorCode, ReadOptions};
use mesa_client::{Client, ClientError};
use mesa_types::{Slot, TransactionId, ValidatorId};

use super::earlier_payments::{EarlierPayment, Search, is_pruned};
use super::own_transactions::RunningPayout;
use super::sheet::Payment;
use crate::wallet::account_history::MAX_LAG_BLOCKS;

/// How long a call to one node is retried. The payer's nonce may be consumed meanwhile, which restarts the search.
const NODE_RETRY_TIMEOUT: Duration = Duration::from_secs(3);

/// What identifies a payment on every node. One transaction can make several, from several accounts.
#[derive(PartialEq, Eq, Hash)]
enum PaymentKey {
    Transaction { id: TransactionId, payment: Payment, is_capture_total: bool, has_other_terms: bool },
    LiveHold(Option<u64>, Payment),
}

fn build_key(earlier: &EarlierPayment) -> PaymentKey {
    // A node may have pruned the reference of a hold. Every other reference is proven with its transaction.
    let payment = Payment { reference: String::new(), ..earlier.payment };
    let EarlierPayment { is_capture_total, has_other_terms, .. } = *earlier;
    match earlier.record.as_ref().filter(|_| !earlier.is_live_hold) {
        Some(record) => PaymentKey::Transaction { id: record.id, payment, is_capture_total, has_other_terms },
        None => PaymentKey::LiveHold(earlier.nonce, payment),
    }
}

/// What the separate searches add to the first one.
#[derive(Default)]
pub struct NodeSearches {
    /// The proven payments of each node that lists one which the first search lacks.
    payment_lists: Vec<Vec<EarlierPayment>>,
}

/// Too few nodes have served a search.
#[derive(Debug, thiserror::Error)]
#[error("cannot rule out that a row is paid: {0}. Validators that have pruned their history need --since")]
pub struct UnconfirmedSearch(ClientError);

impl UnconfirmedSearch {
    fn new(validator_count: usize, required_count: usize) -> Self {
        let subject = "that the history lists every hold, and every payment that another wallet sent";
        Self(ClientError::from_insufficient_stake(subject, validator_count, required_count))
    }
}

/// Runs `search`, which must have no effect. After an error that the active node alone can cause, it runs again with each
/// other node as the active one.
pub async fn retry_search<T>(
    client: &Client,
    search: impl AsyncFn() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let is_node_fault = |error: &anyhow::Error| match error.downcast_ref() {
        // No node reaches an overstated slot.
        Some(ClientError::Rpc(error)) => !error.is_retryable() || error.data.name == ErrorCode::Timeout,
        Some(error) => error.is_contradiction(),
        None => error.is::<RunningPayout>(),
    };
    client.retry_from_next_node(search, is_node_fault).await
}

/// Returns the highest slot that one of several listed nodes proves to be finalized. One node can prove an old one.
pub async fn find_latest_slot(search: &Search<'_>) -> anyhow::Result<Slot> {
    let addresses = list_distinct_addresses(search.client);
    if addresses.len() == 1 {
        return Ok(Slot::GENESIS);
    }
    let prove_slot = async |address| {
        let (client, _) = connect_node(search, address).await?;
        Some(client.get_verified_catalog(ReadOptions::FINALIZED).await.ok()?.context.slot)
    };
    let count = search.client.count_required_validators().await?.max(2);
    let slots = futures_util::stream::iter(addresses).map(prove_slot).buffer_unordered(count);
    Ok(slots.filter_map(ready).take(count).fold(Slot::GENESIS, |latest, slot| ready(latest.max(slot))).await)
}

/// A node that is listed twice could report two ids.
fn list_distinct_addresses(client: &Client) -> Vec<&str> {
    let (mut addresses, mut listed_addresses) = (client.list_addresses(), HashSet::new());
    addresses.retain(|address| listed_addresses.insert(*address));
    addresses
}

/// Fails if `client` lists too few nodes for any search, which saves the time of its proofs.
pub async fn check_node_count(client: &Client) -> anyhow::Result<()> {
    if !client.get_options().trusts_node {
        let (node_count, required_count) =
            (client.list_addresses().len(), client.count_required_validators().await?);
        ensure!(node_count >= required_count, UnconfirmedSearch::new(node_count, required_count));
    }
    Ok(())
}

impl NodeSearches {
    /// Asks the listed nodes until validators with over 1/3 of the stake, and at least two, have answered. Fails with
    /// less stake, unless the user trusts the node that served `search`, whose result is `payments`.
    pub async fn run_searches(search: &Search<'_>, payments: &[EarlierPayment]) -> anyhow::Result<Self> {
        let (addresses, mut searches) = (search.client.list_addresses(), Self::default());
        let trusts_node = search.client.get_options().trusts_node;
        if addresses.len() == 1 && trusts_node {
            return Ok(searches);
        }
        let required_count = search.client.count_required_validators().await?;
        let known_keys = HashSet::from_iter(payments.iter().map(build_key));
        let mut answers = futures_util::stream::iter(list_distinct_addresses(search.client))
            .map(|address| search_node(search, address, &known_keys))
            .buffer_unordered(required_count.max(2));
        let (mut validators, mut proof_error) = (HashSet::<ValidatorId>::new(), None);
        while validators.len() < required_count.max(2)
            && let Some(answer) = answers.next().await
        {
            match answer {
                Ok(Some((validator, payments))) => {
                    searches.payment_lists.push(payments);
                    validators.extend(validator);
                }
                Ok(None) => {}
                Err(error) => proof_error = Some(error),
            }
        }
        // Otherwise a correct validator has answered, and has listed that payment if it exists.
        if let Some(error) = proof_error.filter(|_| validators.len() < required_count.max(2)) {
            return Err(error);
        }
        ensure!(
            trusts_node || validators.len() >= required_count,
            UnconfirmedSearch::new(validators.len(), required_count)
        );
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

/// Returns the id of the node at `address`, if a validator with stake has signed its responses, and its proven payments, which are empty
/// if `known_keys` has them all. Returns `None` if the node cannot serve `search`.
async fn search_node(
    search: &Search<'_>,
    address: &str,
    known_keys: &HashSet<PaymentKey>,
) -> anyhow::Result<Option<(Option<ValidatorId>, Vec<EarlierPayment>)>> {
    let Some((client, options)) = connect_node(search, address).await else { return Ok(None) };
    let mut first_height = search.first_height;
    // With a false and low height for `--since`, one validator would exclude the nodes that have pruned it.
    if let Some(timestamp_ms) = search.since_ms
        && let Ok(response) = client.read_once(&FindHeight { timestamp_ms }, options).await
    {
        first_height = first_height.max(response.value.unwrap_or(0).saturating_sub(MAX_LAG_BLOCKS));
    }
    if is_pruned(&client, first_height, options).await {
        return Ok(None);
    }
    let node_search = Search { client: &client, first_height, options, ..*search };
    let Ok(payments) = node_search.search_history(false, |_| Ok(())).await else { return Ok(None) };
    let payments = match payments.iter().all(|earlier| known_keys.contains(&build_key(earlier))) {
        true => Vec::new(),
        false => node_search.search_history(true, |_| Ok(())).await.map_err(|error| {
            anyhow!(
                "{} lists another payment, but does not prove it; if that repeats, remove it from --rpc: {error:#}",
                mesa_client::redact_address(address)
            )
        })?,
    };
    // A node that is not identified can still reveal a payment.
    let validator = search.client.identify_node(&client).await.unwrap_or(None);
    Ok(Some((validator, payments)))
}

/// Returns a client of the node at `address` alone, and the options for a current state, unless that node is unavailable.
async fn connect_node(search: &Search<'_>, address: &str) -> Option<(Client, ReadOptions)> {
    let unavailable_addresses = &search.node_cache.unavailable_addresses;
    if unavailable_addresses.borrow().contains(address) {
        return None;
    }
    let connect = async {
        let client = search.client.connect_node(address, NODE_RETRY_TIMEOUT).await?;
        // The quorum round excludes the state of a halted or lagging node.
        let slot = client.read(&GetSlot {}, ReadOptions::FINALIZED).await?.value;
        let min_slot = search.options.min_context_slot.unwrap_or_default().max(slot);
        anyhow::Ok((client, search.options.with_min_slot(min_slot)))
    };
    connect.await.inspect_err(|_| _ = unavailable_addresses.borrow_mut().insert(address.to_owned())).ok()
}
