//! `mesa settle`: an atomic settlement that each paying party signs separately, through a file.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use mesa_api::ReadOptions;
use mesa_api::encoding::Base64;
use mesa_api::methods::{GetSlot, GetWallet};
use mesa_client::{Client, SignedTransaction};
use mesa_types::transaction::Authorization;
use mesa_types::{
    AssetId, ChainId, Envelope, Instruction, Leg, PublicKey, Reference, ShortList, Signature, Transaction,
    TransactionBody, TransactionId, WalletId,
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::output::OutputFormat;
use crate::user::catalog::{Catalog, find_account, parse_positive_amount, read_accounts};
use crate::user::execution::{ExecutionReport, parse_duration, parse_reference};
use crate::user::format::{escape_for_terminal, format_table};
use crate::user::keys::{WalletArgument, parse_wallet, read_wallet_key};
use crate::user::network::{CommitmentArgument, NetworkArguments};
use crate::user::{PendingFile, run_future};

const FILE_VERSION: u32 = 1;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write an unsigned settlement. It takes the sender's next nonce, so another transaction of the sender voids it.
    Create(CreateArguments),
    /// Show the terms and who has signed.
    Show {
        /// The settlement file.
        file: PathBuf,
    },
    /// Show the terms and add a signature to the file.
    Sign {
        /// The settlement file.
        file: PathBuf,
        /// The party's key file, or the name of a demo wallet.
        #[arg(long, env = "MESA_KEY", value_name = "FILE")]
        key: PathBuf,
        /// Sign without asking. It is required without a terminal.
        #[arg(long)]
        yes: bool,
    },
    /// Combine the signatures in one or more copies and submit. Repeating this is safe.
    Submit {
        /// The signed copies.
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// The commitment to wait for.
        #[arg(long, value_enum, default_value = "finalized")]
        commitment: CommitmentArgument,
    },
}

#[derive(clap::Args)]
struct CreateArguments {
    /// The file to create.
    file: PathBuf,
    /// One payment, such as alice,bob,100.00,USD. Repeat it for up to 64 legs, which run in order.
    #[arg(long, required = true, value_name = "FROM,TO,AMOUNT,ASSET")]
    leg: Vec<String>,
    /// The wallet that pays the fee. The default is the first leg's payer.
    #[arg(long, value_name = "WALLET", value_parser = parse_wallet)]
    sender: Option<WalletArgument>,
    /// Up to 35 bytes, such as a trade id. It is public.
    #[arg(long, value_parser = parse_reference, default_value = "", hide_default_value = true)]
    reference: Reference,
    /// The approximate time for which the signatures are valid.
    #[arg(long, value_parser = parse_duration, default_value = "1h")]
    expires_in: Duration,
}

/// The file holds no description of the terms, so what a party sees is decoded from what it signs.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SettlementFile {
    version: u32,
    chain_id: ChainId,
    body: Base64,
    signatures: BTreeMap<WalletId, (PublicKey, Signature)>,
}

struct Settlement {
    file: SettlementFile,
    body: TransactionBody,
    id: TransactionId,
}

impl Settlement {
    fn read(path: &Path, client: &Client) -> anyhow::Result<Self> {
        let read = || {
            let file: SettlementFile = serde_json::from_slice(&std::fs::read(path)?)?;
            let chain_id = client.get_genesis().chain_id;
            ensure!(file.version == FILE_VERSION, "version is {}, expected {FILE_VERSION}", file.version);
            ensure!(file.chain_id == chain_id, "chain_id is {}, expected {chain_id}", file.chain_id);
            let body = TransactionBody::decode_prefix(&mut &file.body.0[..])?;
            ensure!(body.encode() == file.body.0, "body has trailing bytes");
            let id = TransactionId(chain_id.hash_keyed(&file.body.0));
            Ok(Self { file, body, id })
        };
        read().with_context(|| format!("cannot read settlement {}", path.display()))
    }

    fn list_missing_signers(&self) -> Vec<WalletId> {
        self.body.iter_signers().filter(|signer| !self.file.signatures.contains_key(signer)).collect()
    }

    /// Returns the terms as JSON and as text. Fails if the body is another instruction.
    async fn describe_terms(&self, client: &Client) -> anyhow::Result<(serde_json::Value, String)> {
        let Instruction::Settle { legs, reference } = &self.body.instruction else {
            bail!("the file holds another instruction, expected a settlement");
        };
        let (catalog, slot) =
            (Catalog::read(client).await?, client.read(&GetSlot {}, ReadOptions::CONFIRMED).await?.value);
        let accounts = read_accounts(client, legs.iter().flat_map(|leg| [leg.from, leg.to]), slot).await?;
        let legs: Vec<_> = (legs.iter())
            .map(|leg| {
                (
                    accounts[&leg.from].wallet,
                    accounts[&leg.to].wallet,
                    catalog.format_funds(accounts[&leg.from].asset, leg.amount),
                )
            })
            .collect();
        let Envelope { wallet, nonce, expiry_slot, fee, .. } = self.body.envelope;
        let (reference, fee, missing) = (
            String::from_utf8_lossy(reference),
            catalog.format_funds(AssetId::FEE, fee),
            self.list_missing_signers(),
        );
        let remaining_seconds = expiry_slot
            .0
            .saturating_sub(slot.0)
            .saturating_mul(client.get_genesis().genesis.slot_duration_ms)
            / 1000;
        let text = format!(
            "Settlement {}\n{}\nReference: {}\nWallet {} pays the fee of {fee} with nonce {nonce}\n\
             Expires at slot {expiry_slot}, in about {remaining_seconds} s\nMissing signatures: {}",
            self.id,
            format_table(
                [">FROM", ">TO", ">AMOUNT"],
                legs.iter().map(|(from, to, funds)| [
                    catalog.format_wallet(*from),
                    catalog.format_wallet(*to),
                    funds.clone()
                ])
            ),
            escape_for_terminal(&reference),
            catalog.format_wallet(wallet),
            format_wallets(&missing)
        );
        let legs: Vec<_> =
            legs.iter().map(|(from, to, funds)| {
 let [from_address, to_address] = [*from, *to].map(|wallet| catalog.get_address(wallet));
 json!({ "from": from, "to": to, "from_address": from_address, "to_address": to_address, "amount": funds }) }).collect();
        let object = json!({
            "id": self.id, "legs": legs, "reference": reference, "sender": wallet, "nonce": nonce, "fee": fee,
            "expiry_slot": expiry_slot, "missing_signers": missing, "sender_address": catalog.get_address(wallet),
        });
        Ok((object, text))
    }
}

fn format_wallets(wallets: &[WalletId]) -> String {
    let names: Vec<_> = wallets.iter().map(|wallet| format!("wallet {wallet}")).collect();
    if names.is_empty() { "none".to_owned() } else { names.join(", ") }
}

pub fn run(Arguments { command, network }: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        let client = network.connect_client().await?;
        let path = match command {
            Command::Create(arguments) => {
                create_settlement(&client, &arguments).await.map(|()| arguments.file)?
            }
            Command::Show { file } => file,
            Command::Sign { file, key, yes } => {
                sign_settlement(&client, &file, &key, yes).await.map(|()| file)?
            }
            Command::Submit { files, commitment } => {
                let transaction = combine_signatures(&client, &files)?;
                let catalog = Catalog::read(&client).await?;
                let state = network.open_state_directory(&client)?;
                let instruction = Transaction::decode(&transaction.bytes)?.body.instruction;
                state.check_repetition(transaction.envelope.wallet, &instruction, Some(transaction.id))?;
                let report =
                    ExecutionReport::submit_transaction(&client, &state, transaction, commitment.into())
                        .await?;
                return report.print_outcome(&client, &catalog, &state, output).await;
            }
        };
        let (object, text) = Settlement::read(&path, &client)?.describe_terms(&client).await?;
        output.print_result(&object, || text)
    })
}

async fn create_settlement(client: &Client, arguments: &CreateArguments) -> anyhow::Result<()> {
    let catalog = Catalog::read(client).await?;
    let (mut legs, mut payers) = (Vec::new(), Vec::new());
    for text in &arguments.leg {
        let resolve_leg = async {
            let [from, to, amount, asset] = text.split(',').map(str::trim).collect::<Vec<_>>()[..] else {
                bail!("expected FROM,TO,AMOUNT,ASSET");
            };
            let asset = catalog.find_asset(Some(asset))?;
            let find = async |name| {
                let wallet = parse_wallet(name).map_err(anyhow::Error::msg)?.resolve_wallet(client).await?;
                find_account(client, wallet, asset).await
            };
            let (from, to) = (find(from).await?, find(to).await?);
            Ok((from.wallet, Leg { from: from.id, to: to.id, amount: parse_positive_amount(amount, asset)? }))
        };
        let (payer, leg) = resolve_leg.await.with_context(|| format!("--leg {text} is invalid"))?;
        payers.push(payer);
        legs.push(leg);
    }
    let wallet = match arguments.sender {
        Some(sender) => sender.resolve_wallet(client).await?,
        None => payers[0],
    };
    let envelope = Envelope {
        wallet,
        nonce: client.read(&GetWallet { wallet }, ReadOptions::CONFIRMED).await?.value.nonce,
        expiry_slot: client.estimate_slot_after(arguments.expires_in).await?,
        fee: client.get_genesis().min_fee,
        fee_account: find_account(client, wallet, catalog.get_asset(AssetId::FEE)?).await?.id,
    };
    let cosigners: BTreeSet<_> = payers.into_iter().filter(|payer| *payer != wallet).collect();
    let cosigners = ShortList::try_from_iter(cosigners).context("too many payers besides the sender")?;
    let legs = ShortList::try_from_iter(legs).context("too many legs")?;
    let mut body = TransactionBody::new(
        envelope,
        cosigners,
        Instruction::Settle { legs, reference: arguments.reference.clone() },
    );
    mesa_client::add_salt(&mut body);
    body.envelope.fee = body.compute_required_fee(mesa_types::block::LATEST_RULES_VERSION, envelope.fee);
    let file = SettlementFile {
        version: FILE_VERSION,
        chain_id: client.get_genesis().chain_id,
        body: Base64(body.encode().into()),
        signatures: BTreeMap::new(),
    };
    let write = || std::fs::File::create_new(&arguments.file)?.write_all(&serde_json::to_vec_pretty(&file)?);
    write().with_context(|| format!("cannot create {}", arguments.file.display()))
}

async fn sign_settlement(
    client: &Client,
    path: &Path,
    key_path: &Path,
    is_approved: bool,
) -> anyhow::Result<()> {
    let (wallet, key) = read_wallet_key(key_path)?;
    let mut settlement = Settlement::read(path, client)?;
    let (_, terms) = settlement.describe_terms(client).await?;
    let signers: Vec<_> = settlement.body.iter_signers().collect();
    ensure!(
        signers.contains(&wallet),
        "the key belongs to wallet {wallet}, expected {}",
        format_wallets(&signers)
    );
    let expected = client.read(&GetWallet { wallet }, ReadOptions::CONFIRMED).await?.value.key;
    ensure!(
        key.get_public_key() == expected,
        "the key for wallet {wallet} is {}, expected {expected}",
        key.get_public_key()
    );
    if !is_approved {
        ensure!(std::io::stdin().is_terminal(), "check the terms with `mesa settle show`, then pass --yes");
        eprint!("{terms}\nSign as wallet {wallet}? [y/N] ");
        let answer = std::io::stdin().lines().next().transpose()?.unwrap_or_default();
        ensure!(
            ["y", "yes"].contains(&answer.trim().to_lowercase().as_str()),
            "the settlement was not signed"
        );
    }
    let Authorization { public_key, signature } = key.authorize_transaction(&settlement.id);
    settlement.file.signatures.insert(wallet, (public_key, signature));
    let mut file = PendingFile::create(path)?;
    serde_json::to_writer_pretty(file.get_writer(), &settlement.file)?;
    file.commit_file()
}

fn combine_signatures(client: &Client, paths: &[PathBuf]) -> anyhow::Result<SignedTransaction> {
    let mut settlement = Settlement::read(&paths[0], client)?;
    for path in &paths[1..] {
        let copy = Settlement::read(path, client)?;
        ensure!(
            copy.id == settlement.id,
            "{} holds settlement {}, expected {}",
            path.display(),
            copy.id,
            settlement.id
        );
        settlement.file.signatures.extend(copy.file.signatures);
    }
    let missing = settlement.list_missing_signers();
    ensure!(
        missing.is_empty(),
        "missing signatures: {}; add them with `mesa settle sign`",
        format_wallets(&missing)
    );
    let (id, bytes) = settlement.body.encode_signed(&settlement.file.chain_id, |signer, _| {
        let (public_key, signature) = settlement.file.signatures[&signer];
        Authorization { public_key, signature }
    });
    Ok(SignedTransaction { id, envelope: settlement.body.envelope, bytes: bytes.into() })
}
