//! `mesa draft`: collects the signatures of a transaction from several machines, through a file.

use std::fs::File;
use std::io::{IsTerminal, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use mesa_api::ReadOptions;
use mesa_api::methods::GetWallet;
use mesa_client::{Client, ClientError, Draft, Signer};
use mesa_types::block::LATEST_RULES_VERSION;
use mesa_types::{Instruction, WalletId};

use crate::output::OutputFormat;
use crate::wallet::catalog::Catalog;
use crate::wallet::execution_report::ExecutionReport;
use crate::wallet::keys::read_wallet_key;
use crate::wallet::network::{CommitmentArgument, NetworkArguments};
use crate::wallet::terms::{describe_terms, print_terms};
use crate::wallet::{PendingFile, run_future};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the terms and who has signed.
    Show {
        /// The draft.
        file: PathBuf,
    },
    /// Show the terms and add a signature to the file.
    Sign {
        #[command(flatten)]
        signer: FileSigner,
        /// Sign without asking. It is required without a terminal.
        #[arg(long)]
        yes: bool,
    },
    /// Add the sponsor's signature, unless it would authorize more than the required fee.
    Sponsor(FileSigner),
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
pub struct FileSigner {
    /// The draft.
    file: PathBuf,
    /// The signer's key file, or the name of a demo wallet.
    #[arg(long, env = "MESA_KEY", value_name = "FILE")]
    key: PathBuf,
}

impl FileSigner {
    async fn read_current_key(
        &self,
        client: &Client,
        network: &NetworkArguments,
    ) -> anyhow::Result<(WalletId, Arc<dyn Signer>)> {
        let (wallet, key) = read_wallet_key(&self.key)?;
        let (actual, expected) =
            (key.public_key, client.read(&GetWallet { wallet }, ReadOptions::CONFIRMED).await?.value.key);
        ensure!(actual == expected, "the key for wallet {wallet} is {actual}, expected {expected}");
        Ok((wallet, key.into_signer(network.signer_command.as_deref())?))
    }

    /// Locks the file that is at the path once the lock is held, because each signer replaces it.
    fn lock_file(&self) -> std::io::Result<File> {
        loop {
            let file = File::open(&self.file)?;
            // NFS cannot lock a file that is open for reading. Signers that write at the same instant race there.
            if file.lock().is_err() || file.metadata()?.ino() == std::fs::metadata(&self.file)?.ino() {
                return Ok(file);
            }
        }
    }

    /// Adds the signatures of `signed` to the file, which another signer may have replaced since it was read.
    fn update_file(&self, client: &Client, signed: Draft) -> anyhow::Result<Draft> {
        let read_current = || {
            let lock = self.lock_file()?;
            let mut draft = Draft::decode_json(&client.get_genesis().chain_id, &std::fs::read(&self.file)?)?;
            draft.merge_signatures(signed)?;
            anyhow::Ok((lock, draft))
        };
        let (_lock, draft) =
            read_current().with_context(|| format!("{} was not signed", self.file.display()))?;
        let mut file = PendingFile::create(&self.file)?;
        file.get_writer().write_all(&draft.encode_json())?;
        file.commit_file().map(|()| draft)
    }
}

pub fn run_command(Arguments { command, network }: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(run_subcommand(command, &network, false, output))
}

/// With `requires_settlement`, a draft of any other instruction is refused.
pub async fn run_subcommand(
    command: Command,
    network: &NetworkArguments,
    requires_settlement: bool,
    output: OutputFormat,
) -> anyhow::Result<()> {
    let client = match &command {
        Command::Sponsor(signer) => network.connect_for_key(&signer.key).await?,
        _ => network.connect_client().await?,
    };
    let read_draft = |path: &Path| {
        let read = || {
            let draft = Draft::decode_json(&client.get_genesis().chain_id, &std::fs::read(path)?)?;
            ensure!(
                !requires_settlement || matches!(draft.get_body().instruction, Instruction::Settle { .. }),
                "the file holds another instruction, expected a settlement"
            );
            Ok(draft)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    };
    let draft = match command {
        Command::Show { file } => read_draft(&file)?,
        Command::Sign { signer, yes } => {
            let (mut draft, (wallet, key)) =
                (read_draft(&signer.file)?, signer.read_current_key(&client, network).await?);
            // Whoever has the file can submit it, so this may be the last step on the payer's machine.
            let state = network.open_state_directory(&client)?;
            state.check_unproven(&client, draft.get_body(), Some(draft.compute_id())).await?;
            let (_, terms) = describe_terms(&client, &draft).await?;
            // An external signer must not sign before the approval. A wrong key gets its error without a question.
            if !yes && draft.get_body().iter_signers().any(|signer| signer == wallet) {
                ask_for_approval(&terms, wallet)?;
            }
            draft.request_signature(wallet, &key).await?;
            signer.update_file(&client, draft)?
        }
        Command::Sponsor(signer) => {
            let (mut draft, (wallet, key)) =
                (read_draft(&signer.file)?, signer.read_current_key(&client, network).await?);
            let current_fee = client.read_min_fee().await?;
            let min_fee =
                current_fee.max(client.get_min_fee(draft.get_body().envelope.expiry.get_last_slot()));
            let max_fee = draft.get_body().compute_required_fee(LATEST_RULES_VERSION, min_fee);
            draft.add_sponsor_signature(&client, wallet, &key, max_fee).await?;
            let confirm_keys = async |connection| match draft
                .check_sponsor_key(connection, wallet, key.get_public_key())
                .await
            {
                Err(ClientError::InvalidInput(_)) => Ok(false),
                result => result.map(|()| true),
            };
            client.confirm_by_stake("that only the sponsor now has its key", confirm_keys).await?;
            signer.update_file(&client, draft)?
        }
        Command::Submit { files, commitment } => {
            let mut draft = read_draft(&files[0])?;
            for path in &files[1..] {
                draft
                    .merge_signatures(read_draft(path)?)
                    .with_context(|| format!("cannot use {}", path.display()))?;
            }
            let transaction = draft.build_transaction()?;
            let (catalog, state) =
                (Catalog::read_verified(&client).await?, network.open_state_directory(&client)?);
            state.check_unproven(&client, draft.get_body(), Some(transaction.id)).await?;
            let report =
                ExecutionReport::submit_transaction(&client, &state, transaction, commitment.into(), true)
                    .await?;
            return report.print_outcome(&client, &catalog, &state, output).await;
        }
    };
    print_terms(&client, &draft, output).await
}

fn ask_for_approval(terms: &str, wallet: WalletId) -> anyhow::Result<()> {
    ensure!(std::io::stdin().is_terminal(), "check the terms with `mesa draft show`, then pass --yes");
    eprint!("{terms}\nSign as wallet {wallet}? [y/N] ");
    let answer = std::io::stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(["y", "yes"].contains(&answer.trim().to_lowercase().as_str()), "the file was not signed");
    Ok(())
}
