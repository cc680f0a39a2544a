//! Resolves asset symbols, market names and accounts.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, bail};
use mesa_api::limits::MAX_PAGE_ITEMS;
use mesa_api::methods::{GetAssets, GetBalances, GetHolds, GetMarkets, GetWallet};
use mesa_api::{
    AccountInfo, AddressError, AssetInfo, HoldInfo, InheritedAddresses, MarketInfo, PolicyInfo, ReadOptions,
    WalletAddress, WalletName,
};
use mesa_client::Client;
use mesa_types::{AccountId, AssetId, ChainId, Slot, WalletId};

use super::amount::{format_amount, parse_amount};

/// The chain's assets and markets.
pub struct Catalog {
    pub chain_id: ChainId,
    pub inherited_addresses: InheritedAddresses,
    pub assets: Vec<AssetInfo>,
    pub markets: Vec<MarketInfo>,
}

/// Selects by name, by id, or by `id:N`. Names need not be unique and may be digits, so several matches are an error.
fn select_item<'a, T>(
    kind: &str,
    items: &'a [T],
    text: &str,
    get_name: impl Fn(&T) -> String,
) -> anyhow::Result<&'a T> {
    let id = text.strip_prefix("id:").unwrap_or(text).parse::<usize>().ok();
    let is_match = |index: &usize| id == Some(*index) || get_name(&items[*index]).eq_ignore_ascii_case(text);
    match (0..items.len()).filter(is_match).collect::<Vec<_>>()[..] {
        [index] => Ok(&items[index]),
        [] => {
            let names: Vec<_> = items.iter().take(20).map(get_name).collect();
            bail!("{kind} {text:?} does not exist, expected one of: {}", names.join(", "))
        }
        [first, second, ..] => bail!("{kind} {text:?} is ambiguous; write id:{first} or id:{second}"),
    }
}

impl Catalog {
    pub async fn read(client: &Client) -> anyhow::Result<Self> {
        Self::read_with(client, ReadOptions::CONFIRMED).await
    }

    /// Reads a catalog that is at least as recent as `options` requires.
    pub async fn read_with(client: &Client, options: ReadOptions) -> anyhow::Result<Self> {
        // Markets first, so that their assets are listed too.
        let markets = client.read(&GetMarkets {}, options).await?;
        let options = ReadOptions::CONFIRMED.with_min_slot(markets.context.slot);
        Ok(Self::new(client, client.read(&GetAssets {}, options).await?.value, markets.value))
    }

    /// Reads a catalog with a proof. Use it to sign or to verify an amount.
    pub async fn read_verified(client: &Client) -> anyhow::Result<Self> {
        Self::read_verified_with(client, ReadOptions::CONFIRMED).await
    }

    /// Like [`Self::read_verified`] for a catalog that is at least as recent as `options` requires.
    pub async fn read_verified_with(client: &Client, options: ReadOptions) -> anyhow::Result<Self> {
        let proven = client.get_verified_catalog(options).await;
        let proven = proven.context("no validator proves the assets and markets")?.value;
        Ok(Self::new(client, proven.assets, proven.markets))
    }

    fn new(client: &Client, assets: Vec<AssetInfo>, markets: Vec<MarketInfo>) -> Self {
        Self {
            chain_id: client.get_genesis().chain_id,
            inherited_addresses: InheritedAddresses::from_genesis(&client.get_genesis().genesis),
            assets,
            markets,
        }
    }

    pub fn get_asset(&self, id: AssetId) -> anyhow::Result<&AssetInfo> {
        self.assets.get(id.to_index()).with_context(|| format!("asset {id} does not exist"))
    }

    /// Finds the asset called `name`, or the fee asset if there is no name.
    pub fn find_asset(&self, name: Option<&str>) -> anyhow::Result<&AssetInfo> {
        let Some(name) = name else { return self.get_asset(AssetId::FEE) };
        select_item("asset", &self.assets, name, |asset| asset.symbol.clone())
    }

    pub fn find_market(&self, name: &str) -> anyhow::Result<&MarketInfo> {
        select_item("market", &self.markets, name, |market| self.format_market_name(market))
    }

    pub fn format_market_name(&self, market: &MarketInfo) -> String {
        let get_symbol = |id| self.get_asset(id).map_or("?", |asset| &asset.symbol);
        format!("{}/{}", get_symbol(market.base_asset), get_symbol(market.quote_asset))
    }

    /// Formats the symbol of `asset`, with its id if another asset has that symbol too.
    pub fn format_symbol(&self, asset: &AssetInfo) -> String {
        let is_shared = self.assets.iter().any(|other| other.id != asset.id && other.symbol == asset.symbol);
        if is_shared { format!("{} (id:{})", asset.symbol, asset.id) } else { asset.symbol.clone() }
    }

    pub fn resolve_wallet(&self, name: WalletName) -> Result<WalletId, AddressError> {
        self.inherited_addresses.resolve_wallet(&self.chain_id, name)
    }

    pub fn get_address(&self, wallet: WalletId) -> WalletAddress {
        WalletAddress::new(&self.chain_id, wallet)
    }

    /// Formats the id of `wallet` with its address.
    pub fn format_wallet(&self, wallet: WalletId) -> String {
        format!("{wallet} ({})", self.get_address(wallet))
    }

    pub fn format_wallets(&self, wallets: &[WalletId]) -> String {
        let names =
            Vec::from_iter(wallets.iter().map(|wallet| format!("wallet {}", self.format_wallet(*wallet))));
        if names.is_empty() { "none".to_owned() } else { names.join(", ") }
    }

    pub fn format_guardians(&self, guardians: &[WalletId], threshold: u8, requires_approval: bool) -> String {
        let (names, duty) =
            (self.format_wallets(guardians), if requires_approval { " and must cosign" } else { "" });
        if guardians.is_empty() {
            names
        } else {
            format!("{names}; any {threshold} can replace the key{duty}")
        }
    }

    pub fn format_policy(&self, policy: Option<&PolicyInfo>) -> String {
        policy.map_or("none".into(), |policy| {
            self.format_guardians(&policy.guardians, policy.threshold, policy.requires_approval)
        })
    }

    /// Formats minor units of `asset` with its symbol.
    pub fn format_funds(&self, asset: AssetId, minor_units: impl Into<i128>) -> String {
        match self.get_asset(asset) {
            Ok(asset) => {
                format!("{} {}", format_amount(minor_units, asset.decimals), self.format_symbol(asset))
            }
            Err(_) => format!("{} minor units of asset {asset}", minor_units.into()),
        }
    }
}

/// An amount with its asset.
#[derive(clap::Args)]
pub struct FundsArguments {
    /// A decimal amount, such as 12.50.
    #[arg(long, allow_negative_numbers = true)]
    amount: String,
    /// A symbol or an id. The default is the fee asset.
    #[arg(long)]
    asset: Option<String>,
}

impl FundsArguments {
    /// Returns the asset and the amount in minor units.
    pub fn resolve_funds<'a>(&self, catalog: &'a Catalog) -> anyhow::Result<(&'a AssetInfo, u64)> {
        let asset = catalog.find_asset(self.asset.as_deref())?;
        Ok((asset, parse_positive_amount(&self.amount, asset)?))
    }
}

pub fn parse_positive_amount(text: &str, asset: &AssetInfo) -> anyhow::Result<u64> {
    match parse_amount(text, asset.decimals)? {
        0 => bail!("amount is {text}, expected more than 0"),
        amount => Ok(amount),
    }
}

/// Reads the account of `wallet` in `asset`.
pub async fn find_account(
    client: &Client,
    wallet: WalletId,
    asset: &AssetInfo,
) -> anyhow::Result<AccountInfo> {
    let info = client.read(&GetWallet { wallet }, ReadOptions::CONFIRMED).await?.value;
    info.find_account(asset.id).copied().with_context(|| describe_missing_account(wallet, asset))
}

/// Like [`find_account`], with a proof that the account is theirs, so that a validator cannot redirect a payment.
pub async fn find_verified_account(
    client: &Client,
    wallet: WalletId,
    asset: &AssetInfo,
) -> anyhow::Result<AccountInfo> {
    let prove_account = async |client: &Client| {
        let account = find_account(client, wallet, asset).await?;
        verify_owners(client, [(account.id, wallet, asset.id)]).await.map(|()| account)
    };
    client.retry_on_each_node(prove_account).await
}

/// Proves that each of `accounts` has the wallet and the asset that are given with it, which never change.
pub async fn verify_owners(
    client: &Client,
    accounts: impl IntoIterator<Item = (AccountId, WalletId, AssetId)>,
) -> anyhow::Result<()> {
    let accounts = Vec::from_iter(BTreeSet::from_iter(accounts));
    client.verify_owners(&accounts).await.context("no validator proves the owner of an account")
}

/// Like [`read_accounts`], with a proof of each account's wallet and asset.
pub async fn read_verified_accounts(
    client: &Client,
    ids: impl IntoIterator<Item = AccountId>,
    min_slot: Slot,
) -> anyhow::Result<HashMap<AccountId, AccountInfo>> {
    let ids = Vec::from_iter(ids);
    let prove_accounts = async |client: &Client| {
        let accounts = read_accounts(client, ids.iter().copied(), min_slot).await?;
        verify_owners(client, accounts.iter().map(|(id, account)| (*id, account.wallet, account.asset)))
            .await?;
        Ok(accounts)
    };
    client.retry_on_each_node(prove_accounts).await
}

pub fn describe_missing_account(wallet: WalletId, asset: &AssetInfo) -> String {
    let symbol = &asset.symbol;
    format!(
        "wallet {wallet} has no {symbol} account; open it with `mesa wallet open-account {symbol} --owner {wallet}`"
    )
}

/// Returns the holds from and to `account`, the slot of each outgoing one's page by its id, and the highest slot.
pub async fn read_account_holds(
    client: &Client,
    account: AccountId,
    options: ReadOptions,
) -> anyhow::Result<(Vec<HoldInfo>, HashMap<u64, Slot>, Slot)> {
    let (mut holds, mut page_slots, mut max_slot, mut cursor) =
        (Vec::new(), HashMap::new(), Slot::GENESIS, None);
    loop {
        let response = client.read(&GetHolds { account, cursor }, options).await?;
        let outgoing_holds = response.value.items.iter().filter(|hold| hold.from == account);
        page_slots.extend(outgoing_holds.map(|hold| (hold.hold_id, response.context.slot)));
        max_slot = max_slot.max(response.context.slot);
        holds.extend(response.value.items);
        cursor = response.value.next_cursor;
        if cursor.is_none() {
            return Ok((holds, page_slots, max_slot));
        }
    }
}

/// Reads every account in `ids` for its wallet and its asset, which never change. Only if a node lacks one does this wait
/// for `min_slot`, at which they exist. So `min_slot` may be of an ended chain, whose accounts are in this one's genesis.
pub async fn read_accounts(
    client: &Client,
    ids: impl IntoIterator<Item = AccountId>,
    min_slot: Slot,
) -> anyhow::Result<HashMap<AccountId, AccountInfo>> {
    let ids = Vec::from_iter(BTreeSet::from_iter(ids));
    let mut accounts = HashMap::new();
    for chunk in ids.chunks(MAX_PAGE_ITEMS) {
        let method = GetBalances { accounts: chunk.to_vec() };
        let read_infos = |slot| client.read(&method, ReadOptions::CONFIRMED.with_min_slot(slot));
        let mut infos = read_infos(Slot::GENESIS).await?.value;
        if infos.contains(&None) {
            infos = read_infos(min_slot).await?.value;
        }
        let mut infos = infos.into_iter();
        for id in chunk {
            accounts
                .insert(*id, infos.next().flatten().with_context(|| format!("account {id} does not exist"))?);
        }
    }
    Ok(accounts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn funds_name_the_id_of_an_asset_whose_symbol_is_shared() {
        let build_asset = |(id, symbol): (u32, &str)| AssetInfo {
            id: AssetId(id),
            symbol: symbol.into(),
            decimals: 2,
            issuer: WalletId(0),
            supply: 0,
            is_freezable: false,
        };
        let assets = (0..).zip(["USD", "EUR", "EUR"]).map(build_asset).collect();
        let catalog = Catalog {
            chain_id: ChainId::ZERO,
            inherited_addresses: Default::default(),
            assets,
            markets: Vec::new(),
        };
        assert_eq!(
            [0, 1, 2].map(|id| catalog.format_funds(AssetId(id), 100)),
            ["1.00 USD", "1.00 EUR (id:1)", "1.00 EUR (id:2)"]
        );
    }
}
