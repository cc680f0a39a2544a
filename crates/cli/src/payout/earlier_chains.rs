//! Extends a payout's search for earlier payments to the chains that disaster recoveries have ended.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, ensure};
use futures_util::StreamExt;
use mesa_api::ReadOptions;
use mesa_api::methods::{FindHeight, GetTransactionByNonce};
use mesa_client::Client;
use mesa_types::{Slot, WalletId};

use super::earlier_payments::{
    CONCURRENT_PROOFS, COPY_PERIOD_MS, EarlierPayment, HoldHistory, NodeCache, Search,
    decode_captured_hold_id, find_first_height, verify_since_height,
};
use super::own_transactions::{NonceBounds, OwnTransactions};
use super::payment_ids::split_payment_id;
use crate::wallet::account_history::MAX_LAG_BLOCKS;
use crate::wallet::execution_report::check_against_proof;
use crate::wallet::journal::Cutoff;

/// What the earlier chains add to a search.
#[derive(Default)]
pub struct EarlierChains {
    /// Oldest first.
    payments: Vec<EarlierPayment>,
    /// The holds with a record that were live at the end of their chain.
    live_holds: Vec<EarlierPayment>,
    holds: HoldHistory,
    /// Whether an archive was searched. No validator confirms that it omitted nothing.
    pub has_used_archive: bool,
}

impl EarlierChains {
    /// Searches the blocks before this chain that `search` needs for rows with `cutoffs`. Nonces below `first_nonce` need no proof.
    pub async fn search_chains(
        search: &Search<'_>,
        cutoffs: &[Option<Cutoff>],
        first_nonce: u64,
    ) -> anyhow::Result<Self> {
        let (mut result, payer) = (Self::default(), search.sender.wallet.get_id());
        let now_ms = jiff::Timestamp::now().as_millisecond().unsigned_abs();
        let row_ids = collect_row_ids(search);
        for (client, first_height) in list_chains(search, cutoffs).await?.iter().rev() {
            let Some(wallet) = client.get_verified_final_wallet(payer).await?.value else { continue };
            let search = Search {
                client,
                node_cache: &NodeCache::default(),
                earlier_holds: Some(&result.holds),
                first_height: *first_height,
                options: ReadOptions::FINALIZED,
                ..*search
            };
            // The chain's end has expired every reservation.
            let bounds = NonceBounds {
                first_nonce: first_nonce.max(result.holds.next_nonce),
                end_nonce: wallet.nonce,
                slot: Slot(u64::MAX),
                is_exact: false,
            };
            let mut own_transactions = OwnTransactions::new(&search, bounds);
            let (mut payments, captured_amounts) = search
                .search_accounts(wallet.last_account, true, |record| own_transactions.insert_record(record))
                .await?;
            own_transactions.verify_nonces().await?;
            result.holds.captured_amounts = captured_amounts;
            payments.sort_by_key(|payment| payment.height);
            for mut earlier in payments {
                if let Some(record) =
                    earlier.record.as_mut().filter(|record| record.earlier_chain_id.is_none())
                {
                    earlier.is_recent = now_ms.saturating_sub(record.timestamp_ms) < COPY_PERIOD_MS;
                    record.earlier_chain_id = Some(client.get_genesis().chain_id);
                }
                earlier.earlier_position =
                    Some((get_generation(client), std::mem::take(&mut earlier.height)));
                if !earlier.is_live_hold {
                    result.payments.push(earlier);
                    continue;
                }
                if !earlier.has_unknown_reference {
                    result.live_holds.push(earlier.clone());
                }
                if earlier.has_unknown_reference && !row_ids.is_empty()
                    || split_payment_id(&earlier.payment.reference)
                        .is_some_and(|(_, id)| row_ids.contains(id))
                {
                    // The next chain has inherited it, and shows whether it is released.
                    result.holds.id_holds.extend(earlier.nonce.map(|hold_id| (hold_id, earlier)));
                }
            }
            (result.holds.next_nonce, result.has_used_archive) = (wallet.nonce, true);
        }
        Ok(result)
    }

    /// Returns the nonce below which the payer's nonces were consumed on those chains.
    pub fn get_next_nonce(&self) -> u64 {
        self.holds.next_nonce
    }

    /// Returns `search`, of the current chain, with what the earlier chains show of its holds.
    pub fn continue_search<'a>(&'a self, search: Search<'a>) -> Search<'a> {
        Search { earlier_holds: Some(&self.holds), ..search }
    }

    /// Fails if the search depends on an archive, unless that `is_trusted`.
    pub fn check_trust(&self, is_trusted: bool) -> anyhow::Result<()> {
        ensure!(
            is_trusted || !self.has_used_archive,
            "only --old-archive reports that no other payment before the recovery matches a row, and an ended chain has \
             no validator to confirm that; pass --trust-old-archive if you trust that archive"
        );
        Ok(())
    }

    /// Returns the payments of the earlier chains, and then `later_payments`.
    pub fn list_with(&self, later_payments: Vec<EarlierPayment>) -> Vec<EarlierPayment> {
        self.payments.iter().cloned().chain(later_payments).collect()
    }

    /// Returns the payments of the earlier chains, and then their holds that `later_payments` show as live.
    pub fn list_with_live_holds(&self, later_payments: &[EarlierPayment]) -> Vec<EarlierPayment> {
        let later_holds = later_payments.iter().filter(|later| later.is_live_hold);
        let hold_ids = HashSet::<_>::from_iter(later_holds.map(|hold| hold.nonce));
        self.list_with(
            self.live_holds.iter().filter(|hold| hold_ids.contains(&hold.nonce)).cloned().collect(),
        )
    }
}

/// Returns the proven reference of the hold of `payer` with `hold_id`, if the chain of `archive` or an earlier one has it.
async fn prove_hold_reference(mut archive: Client, payer: WalletId, hold_id: u64) -> Option<String> {
    let method = GetTransactionByNonce { wallet: payer, nonce: hold_id };
    loop {
        match archive.read_stored(&method, ReadOptions::FINALIZED).await {
            Ok(response) => {
                // Only the transaction's bytes prove its nonce and its reference.
                let record = response.value.filter(|record| !record.transaction.0.is_empty())?;
                return check_against_proof(&archive, &record).await.ok().map(|()| record.reference);
            }
            Err(error) if archive.is_before_genesis(&error) => {
                archive = archive.connect_predecessor().await.ok()??
            }
            Err(_) => return None,
        }
    }
}

/// Gives each capture of an inherited hold in `payments` the reference that an old archive proves. The others keep their
/// unknown reference, which matches any of the rows of `search`.
pub async fn restore_hold_references(search: &Search<'_>, payments: &mut Vec<EarlierPayment>) {
    let get_hold_id = |capture: &EarlierPayment| {
        decode_captured_hold_id(
            &capture.record.as_ref().filter(|_| capture.has_unknown_reference)?.transaction,
        )
    };
    let hold_ids = HashSet::<_>::from_iter(payments.iter().filter_map(get_hold_id));
    if hold_ids.is_empty() || search.transfers.is_empty() {
        return;
    }
    let Ok(Some(archive)) = search.client.connect_predecessor().await else { return };
    let payer = search.sender.wallet.get_id();
    let prove_reference =
        async |hold_id| (hold_id, prove_hold_reference(archive.clone(), payer, hold_id).await);
    let lookups = futures_util::stream::iter(hold_ids).map(prove_reference);
    let references: HashMap<_, _> = lookups.buffer_unordered(CONCURRENT_PROOFS).collect().await;
    let row_ids = collect_row_ids(search);
    payments.retain_mut(|earlier| {
        let Some(reference) = get_hold_id(earlier).and_then(|hold_id| references[&hold_id].as_ref()) else {
            return true;
        };
        (earlier.payment.reference, earlier.has_unknown_reference) = (reference.clone(), false);
        earlier.capture.take_if(|capture| capture.reference == *reference);
        !earlier.has_other_terms || split_payment_id(reference).is_some_and(|(_, id)| row_ids.contains(id))
    });
}

fn collect_row_ids<'a>(search: &Search<'a>) -> HashSet<&'a str> {
    search.transfers.iter().filter_map(|transfer| transfer.row.payment_id.as_deref()).collect()
}

fn get_generation(client: &Client) -> usize {
    client.get_genesis().genesis.list_inherited_wallets().len()
}

/// Lists the earlier chains with blocks that neither `--since` nor all `cutoffs` exclude, latest first. Each has the
/// first such height.
async fn list_chains(search: &Search<'_>, cutoffs: &[Option<Cutoff>]) -> anyhow::Result<Vec<(Client, u64)>> {
    let (mut client, mut chains, mut options) = (search.client.clone(), Vec::new(), search.options);
    let get_position = |cutoff: &Option<Cutoff>| match *cutoff {
        Some(Cutoff::Height(_)) => None,
        Some(Cutoff::EarlierChain { generation, height }) => Some((generation, height)),
        Some(Cutoff::Nonce(_)) | None => Some((0, 1)),
    };
    let Some((first_generation, first_height)) = cutoffs.iter().filter_map(get_position).min() else {
        return Ok(chains);
    };
    let find_since_height = async |client: &Client, options| match search.since_ms {
        Some(timestamp_ms) => anyhow::Ok(client.read(&FindHeight { timestamp_ms }, options).await?.value),
        None => Ok(Some(1)),
    };
    while get_generation(&client) > first_generation {
        let end_height = client.get_chain_tip().map(|tip| tip.height + 1);
        if let Some((since_ms, height @ 2..)) =
            search.since_ms.zip(find_since_height(&client, options).await?.or(end_height))
        {
            verify_since_height(&client, since_ms, height).await?;
            break;
        }
        (client, options) = (
            client.connect_predecessor().await?.context("the genesis names no predecessor")?,
            ReadOptions::FINALIZED,
        );
        let end_height = client.get_chain_tip().map_or(1, |tip| tip.height + 1);
        let since_height = match find_since_height(&client, options).await? {
            Some(_) => find_first_height(&client, search.since_ms, options).await?,
            None => end_height.saturating_sub(MAX_LAG_BLOCKS),
        };
        let confirmed_height = if get_generation(&client) == first_generation { first_height } else { 1 };
        chains.push((client.clone(), since_height.max(confirmed_height).min(end_height)));
    }
    Ok(chains)
}
