//! `mesa balances`: exports the balances of many wallets at one finalized height.

use std::collections::{BTreeMap, HashSet};
use std::io::Write;
use std::path::PathBuf;

use anyhow::Context as _;
use mesa_api::methods::{FindHeight, GetSlot};
use mesa_api::{ReadOptions, WalletAddress};
use mesa_client::Client;
use mesa_types::{AccountId, AssetId, WalletId};
use serde_json::json;

use crate::output::OutputFormat;
use crate::payout::wallet_list::parse_wallet_list;
use crate::wallet::account_history::parse_time;
use crate::wallet::amount::format_amount;
use crate::wallet::catalog::Catalog;
use crate::wallet::format::{format_table, format_time};
use crate::wallet::network::{NetworkArguments, parse_predecessor};
use crate::wallet::text_file::EncodingArguments;
use crate::wallet::{PendingFile, run_future};

/// Bounds the memory of an export.
const WALLETS_PER_BATCH: u32 = 12_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// A CSV file with a wallet column, or with one address or id per line. The default is every wallet.
    file: Option<PathBuf>,
    /// Export only this asset.
    #[arg(long)]
    asset: Option<String>,
    /// The end of this day (UTC), or an RFC 3339 time, which is excluded. The default is the latest finalized block.
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = |text: &str| parse_time(text, 1))]
    at: Option<u64>,
    /// The block after which the balances are read.
    #[arg(long, conflicts_with = "at")]
    height: Option<u64>,
    /// Write the CSV to this file, which appears only once it is complete, and print the totals.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    encoding: EncodingArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

const COLUMNS: [&str; 5] = ["wallet", "address", "account", "asset", "balance"];

#[derive(serde::Serialize)]
struct Row<'a> {
    wallet: WalletId,
    address: WalletAddress,
    account: AccountId,
    asset: &'a str,
    balance: String,
}

#[derive(serde::Serialize)]
struct Total<'a> {
    asset: &'a str,
    account_count: u64,
    balance: String,
}

struct Export {
    client: Client,
    catalog: Catalog,
    /// By asset id.
    asset_names: Vec<String>,
    /// `None` selects every wallet.
    wallets: Option<Vec<WalletId>>,
    asset: Option<AssetId>,
    height: u64,
    options: ReadOptions,
}

impl Export {
    async fn prepare(arguments: &Arguments) -> anyhow::Result<Self> {
        let client = arguments.network.connect_for_history().await?;
        let latest = client.read(&GetSlot {}, ReadOptions::FINALIZED).await?.context;
        let options = ReadOptions::FINALIZED.with_min_slot(latest.slot);
        let catalog = Catalog::read_with(&client, ReadOptions::CONFIRMED.with_min_slot(latest.slot)).await?;
        let asset = arguments.asset.as_deref().map(|name| catalog.find_asset(Some(name))).transpose()?;
        let read_wallets = |path: &PathBuf| {
            let wallets =
                arguments.encoding.read_text(path).and_then(|text| parse_wallet_list(&text, &catalog));
            let (mut wallets, mut seen) =
                (wallets.with_context(|| format!("cannot read {}", path.display()))?, HashSet::new());
            // A repeated wallet must not count twice in the totals.
            wallets.retain(|wallet| seen.insert(*wallet));
            anyhow::Ok(wallets)
        };
        let wallets = arguments.file.as_ref().map(read_wallets).transpose()?;
        let height = match arguments.at {
            Some(timestamp_ms) => {
                let end_height = client.read(&FindHeight { timestamp_ms }, options).await?.value;
                let describe_error = || {
                    format!(
                        "--at ends at {}, which no finalized block has reached",
                        format_time(timestamp_ms)
                    )
                };
                let height = end_height.with_context(describe_error)?.saturating_sub(1);
                if let Some(chain_id) =
                    parse_predecessor(&client.get_genesis().genesis).filter(|_| height == 0)
                {
                    anyhow::bail!(
                        "--at ends at {}, before the first block of this restored chain; ask an archive of chain {chain_id}, or pass --height 0 for the restored balances",
                        format_time(timestamp_ms)
                    );
                }
                height
            }
            None => arguments.height.unwrap_or(latest.height),
        };
        let asset_names = catalog.assets.iter().map(|asset| catalog.format_symbol(asset)).collect();
        Ok(Self {
            asset: asset.map(|asset| asset.id),
            client,
            catalog,
            asset_names,
            wallets,
            height,
            options,
        })
    }

    async fn visit_rows<'a>(
        &'a self,
        mut visit: impl FnMut(Row<'a>) -> anyhow::Result<()>,
    ) -> anyhow::Result<Vec<Total<'a>>> {
        let mut totals = BTreeMap::<AssetId, (u64, i128)>::new();
        for start in (0..).step_by(WALLETS_PER_BATCH as usize) {
            let indexes = start..start + WALLETS_PER_BATCH;
            let wallets: Vec<_> = match &self.wallets {
                Some(wallets) => indexes.map_while(|index| wallets.get(index as usize).copied()).collect(),
                None => indexes.map(WalletId).collect(),
            };
            let items =
                self.client.read_balances_at_height(&wallets, self.asset, self.height, self.options).await?;
            let missing_wallet = items.iter().position(Option::is_none).map(|index| wallets[index]);
            if let Some(wallet) = missing_wallet.filter(|_| self.wallets.is_some()) {
                anyhow::bail!("wallet {wallet} does not exist");
            }
            for account in items.iter().map_while(Option::as_ref).flatten() {
                // An asset that is newer than the catalog had no funds at `height`.
                let Ok(asset) = self.catalog.get_asset(account.asset) else { continue };
                let total = totals.entry(asset.id).or_default();
                *total = (total.0 + 1, total.1 + i128::from(account.balance));
                visit(Row {
                    wallet: account.wallet,
                    address: self.catalog.get_address(account.wallet),
                    account: account.id,
                    asset: &self.asset_names[asset.id.to_index()],
                    balance: format_amount(account.balance, asset.decimals),
                })?;
            }
            if missing_wallet.is_some() || wallets.is_empty() {
                break;
            }
        }
        let build_total = |(id, (account_count, balance))| {
            let asset = self.catalog.get_asset(id)?;
            Ok(Total {
                asset: &self.asset_names[asset.id.to_index()],
                account_count,
                balance: format_amount(balance, asset.decimals),
            })
        };
        totals.into_iter().map(build_total).collect()
    }

    async fn write_csv(&self, destination: impl Write) -> anyhow::Result<Vec<Total<'_>>> {
        let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(destination);
        writer.write_record(COLUMNS)?;
        let totals = self.visit_rows(|row| Ok(writer.serialize(row)?)).await?;
        writer.flush()?;
        Ok(totals)
    }

    fn format_totals(&self, totals: &[Total<'_>]) -> String {
        let rows = totals
            .iter()
            .map(|total| [total.asset.into(), total.account_count.to_string(), total.balance.clone()]);
        format!(
            "Balances at height {}\n{}",
            self.height,
            format_table(["ASSET", ">ACCOUNTS", ">TOTAL"], rows)
        )
    }
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    if let Some((file, out)) = arguments.file.as_ref().zip(arguments.out.as_ref().filter(|out| out.exists()))
    {
        let is_input = file.canonicalize().ok() == Some(out.canonicalize()?);
        anyhow::ensure!(!is_input, "--out is the wallet list {}, expected another file", file.display());
    }
    run_future(async {
        let export = Export::prepare(&arguments).await?;
        let mut result = json!({ "height": export.height });
        let totals = match (&arguments.out, output) {
            (Some(path), _) => {
                let mut file = PendingFile::create(path)?;
                let totals = export.write_csv(file.get_writer()).await?;
                file.commit_file().map(|()| totals)?
            }
            (None, OutputFormat::Json) => {
                let mut rows = Vec::new();
                let collect_row = |row| {
                    rows.push(row);
                    Ok(())
                };
                let totals = export.visit_rows(collect_row).await?;
                result["rows"] = json!(rows);
                totals
            }
            (None, OutputFormat::Text) => {
                eprintln!("{}", export.format_totals(&export.write_csv(std::io::stdout()).await?));
                return Ok(());
            }
        };
        result["totals"] = json!(totals);
        output.print_result(&result, || export.format_totals(&totals))
    })
}
