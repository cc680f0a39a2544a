//! Reads the accounts of a payout's payer and payees, and checks its funds.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, ensure};
use futures_util::{StreamExt, TryStreamExt};
use mesa_api::methods::GetWallet;
use mesa_api::{AccountInfo, ErrorCode, ReadOptions, WalletInfo};
use mesa_types::{AccountId, AssetId, Instruction, WalletId};

use super::earlier_payments::Transfer;
use super::results::{Totals, start_progress_bar};
use super::rounds::estimate_fees;
use crate::wallet::catalog::{describe_missing_account, find_account, verify_owners};
use crate::wallet::sender::Sender;

const CONCURRENT_LOOKUPS: usize = 256;
/// Fewer payees in one asset are read and proven singly, which every node supports.
const MIN_LIST_PAYEES: usize = 32;

/// The accounts that the rows of a payout need.
pub struct Accounts<'a> {
    sender: &'a Sender,
    /// The payees that a list proof has shown.
    proven_accounts: HashMap<(WalletId, AssetId), AccountInfo>,
    /// The payer and the other payees, without a proof. `None` means that the wallet does not exist.
    wallets: HashMap<WalletId, Option<WalletInfo>>,
}

impl<'a> Accounts<'a> {
    pub async fn read_accounts(
        sender: &'a Sender,
        payees: impl Iterator<Item = (WalletId, AssetId)>,
    ) -> anyhow::Result<Self> {
        let (client, mut proven_accounts) = (sender.get_client(), HashMap::new());
        let payees = Vec::from_iter(BTreeSet::from_iter(payees.map(|(wallet, asset)| (asset, wallet))));
        for list in
            payees.chunk_by(|first, second| first.0 == second.0).filter(|list| list.len() >= MIN_LIST_PAYEES)
        {
            let wallets = Vec::from_iter(list.iter().map(|(_, wallet)| *wallet));
            let accounts = client.list_verified_accounts(&wallets, list[0].0).await;
            let accounts = accounts.context("no validator proves the accounts of the recipients")?;
            proven_accounts
                .extend(accounts.into_iter().map(|account| ((account.wallet, account.asset), account)));
        }
        let unproven_payees =
            payees.iter().filter(|(asset, wallet)| !proven_accounts.contains_key(&(*wallet, *asset)));
        let mut ids = BTreeSet::from_iter(unproven_payees.map(|(_, wallet)| *wallet));
        ids.extend(payees.first().map(|_| sender.wallet.get_id()));
        let progress = start_progress_bar("Checking recipients", ids.len());
        let read_wallet =
            async |wallet| match client.read(&GetWallet { wallet }, ReadOptions::CONFIRMED).await {
                Err(error) if error.get_code() == Some(ErrorCode::NotFound) => Ok((wallet, None)),
                response => response.map(|response| (wallet, Some(response.value))),
            };
        let lookups = futures_util::stream::iter(ids).map(read_wallet).buffer_unordered(CONCURRENT_LOOKUPS);
        let wallets = lookups.inspect(|_| progress.inc(1)).try_collect().await?;
        Ok(Self { sender, proven_accounts, wallets })
    }

    /// `wallet` is the payer or a payee.
    pub fn find_account(&self, wallet: WalletId, asset: AssetId) -> anyhow::Result<&AccountInfo> {
        if let Some(account) = self.proven_accounts.get(&(wallet, asset)) {
            return Ok(account);
        }
        let info =
            self.wallets[&wallet].as_ref().with_context(|| format!("wallet {wallet} does not exist"))?;
        let asset = self.sender.catalog.get_asset(asset)?;
        info.find_account(asset.id).with_context(|| describe_missing_account(wallet, asset))
    }

    /// Proves the wallet and the asset of each of `accounts` that has no proof yet.
    pub async fn verify_owners(
        &self,
        accounts: impl Iterator<Item = (AccountId, WalletId, AssetId)>,
    ) -> anyhow::Result<()> {
        let is_unproven = |(id, wallet, asset): &(AccountId, _, _)| {
            self.proven_accounts.get(&(*wallet, *asset)).is_none_or(|account| account.id != *id)
        };
        verify_owners(self.sender.get_client(), accounts.filter(is_unproven)).await
    }
}

/// Checks that the payer and the sponsor can afford `transfers` and `noop_count` `noop`s, and returns their totals.
pub async fn check_funds(
    sender: &Sender,
    transfers: &[Transfer<'_>],
    uses_batches: bool,
    noop_count: usize,
) -> anyhow::Result<Totals> {
    let Sender { catalog, wallet, .. } = sender;
    let mut fees = estimate_fees(transfers, uses_batches, wallet).await?;
    let mut purpose = "the unpaid rows and fees".to_owned();
    if noop_count > 0 {
        fees += noop_count as i128 * i128::from(wallet.estimate_fee(Instruction::Noop).await?);
        purpose += &format!(", with {noop_count} noops that reserve nonces against another payer");
    }
    let mut totals = Totals { fees, ..Totals::default() };
    for transfer in transfers {
        totals.add_row(transfer.row);
    }
    let mut debits =
        BTreeMap::from_iter(totals.amounts.iter().map(|(asset, total)| ((wallet.get_id(), *asset), *total)));
    if fees > 0 {
        *debits.entry((wallet.get_fee_payer(), AssetId::FEE)).or_default() += fees;
    }
    for ((payer, asset), total) in debits {
        let account = find_account(sender.get_client(), payer, catalog.get_asset(asset)?).await?;
        let available = i128::from(account.balance.saturating_sub(account.held));
        let [actual, expected] = [available, total].map(|amount| catalog.format_funds(asset, amount));
        // A private node hides the balance of a sponsor with an external signer.
        ensure!(
            available >= total || account.is_hidden,
            "wallet {payer} has {actual} available, expected at least {expected} for {purpose}"
        );
    }
    Ok(totals)
}
