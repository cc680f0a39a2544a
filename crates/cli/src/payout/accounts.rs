//! Reads the accounts of a payout's payer and payees, and checks its funds.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt};
use indicatif::{ProgressBar, ProgressStyle};
use mesa_api::methods::GetWallet;
use mesa_api::{AccountInfo, ErrorCode, ReadOptions, WalletInfo};
use mesa_client::{Client, PaymentCosts};
use mesa_types::{AssetId, WalletId};

use super::results::Totals;
use crate::wallet::catalog::{describe_missing_account, find_account, verify_owners};
use crate::wallet::sender::Sender;

const CONCURRENT_LOOKUPS: usize = 256;
/// Fewer payees in one asset are read and proven singly, which every node supports.
const MIN_LIST_PAYEES: usize = 32;

/// The accounts that the rows of a payout need, each with a proven wallet and asset.
pub struct Accounts<'a> {
    sender: &'a Sender,
    found: FoundAccounts,
}

#[derive(Default)]
struct FoundAccounts {
    accounts: HashMap<(WalletId, AssetId), AccountInfo>,
    missing_wallets: BTreeSet<WalletId>,
}

impl FoundAccounts {
    /// Reads the account of each of `keys` with its wallet, and proves the owners.
    async fn read_accounts(client: &Client, keys: &[(WalletId, AssetId)]) -> anyhow::Result<Self> {
        let ids = BTreeSet::from_iter(keys.iter().map(|(wallet, _)| *wallet));
        let style = ProgressStyle::with_template("Checking recipients {wide_bar} {pos}/{len}, {eta} left")?;
        let progress = ProgressBar::new(ids.len() as u64).with_style(style);
        let read_wallet =
            async |wallet| match client.read(&GetWallet { wallet }, ReadOptions::CONFIRMED).await {
                Err(error) if error.get_code() == Some(ErrorCode::NotFound) => Ok((wallet, None)),
                response => response.map(|response| (wallet, Some(response.value))),
            };
        let lookups = futures_util::stream::iter(ids).map(read_wallet).buffer_unordered(CONCURRENT_LOOKUPS);
        let wallets: HashMap<_, Option<WalletInfo>> =
            lookups.inspect(|_| progress.inc(1)).try_collect().await?;
        let mut found = Self::default();
        for key @ (wallet, asset) in keys {
            match &wallets[wallet] {
                Some(info) => {
                    found.accounts.extend(info.find_account(*asset).map(|account| (*key, *account)))
                }
                None => _ = found.missing_wallets.insert(*wallet),
            }
        }
        let owners = found.accounts.iter().map(|((wallet, asset), account)| (account.id, *wallet, *asset));
        verify_owners(client, owners).await.map(|()| found)
    }

    fn is_payable(&self, key: &(WalletId, AssetId)) -> bool {
        self.accounts.get(key).is_some_and(|account| !account.is_frozen)
    }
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
        let list_keys =
            |(asset, wallet): &(AssetId, WalletId)| [(*wallet, *asset), (sender.wallet.get_id(), *asset)];
        let mut keys = Vec::from_iter(BTreeSet::from_iter(payees.iter().flat_map(list_keys)));
        keys.retain(|key| !proven_accounts.contains_key(key));
        let mut found = client
            .retry_on_each_node(async |client| FoundAccounts::read_accounts(client, &keys).await)
            .await?;
        // No proof shows that an account is missing, and none that was read shows that it is frozen.
        keys.retain(|key| !found.is_payable(key));
        let read_payable = async |client: &Client| {
            let other = FoundAccounts::read_accounts(client, &keys).await.map_err(drop)?;
            keys.iter().all(|key| other.is_payable(key)).then_some(other.accounts).ok_or(())
        };
        if !keys.is_empty() {
            found.accounts.extend(client.retry_on_each_node(read_payable).await.unwrap_or_default());
        }
        found.accounts.extend(proven_accounts);
        Ok(Self { sender, found })
    }

    /// `wallet` is the payer or a payee.
    pub fn find_account(&self, wallet: WalletId, asset: AssetId) -> anyhow::Result<&AccountInfo> {
        if let Some(account) = self.found.accounts.get(&(wallet, asset)) {
            return Ok(account);
        }
        ensure!(!self.found.missing_wallets.contains(&wallet), "wallet {wallet} does not exist");
        bail!(describe_missing_account(wallet, self.sender.catalog.get_asset(asset)?))
    }
}

/// Checks that the payer and the sponsor can afford `totals` and `costs`.
pub async fn check_funds(sender: &Sender, totals: &Totals, costs: PaymentCosts) -> anyhow::Result<()> {
    let Sender { catalog, wallet, .. } = sender;
    let mut debits =
        BTreeMap::from_iter(totals.iter().map(|(asset, total)| ((wallet.get_id(), *asset), *total)));
    *debits.entry((wallet.get_fee_payer(), AssetId::FEE)).or_default() += i128::from(costs.fees);
    *debits.entry((wallet.get_id(), AssetId::FEE)).or_default() += i128::from(costs.deposit);
    for ((payer, asset), total) in debits {
        let check_account = async |client: &Client| {
            let account = find_account(client, payer, catalog.get_asset(asset)?).await?;
            let available = i128::from(account.balance.saturating_sub(account.held));
            let [actual, expected] = [available, total].map(|amount| catalog.format_funds(asset, amount));
            // A private node hides the balance of a sponsor with an external signer.
            ensure!(
                available >= total || account.is_hidden,
                "wallet {payer} has {actual} available, expected at least {expected} for the unpaid rows, the fees \
                 and the deposit of the payment log"
            );
            Ok(())
        };
        sender.get_client().retry_on_each_node(check_account).await?;
    }
    Ok(())
}
