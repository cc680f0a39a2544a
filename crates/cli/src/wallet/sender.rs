//! Opens the wallet that a command names, and signs and submits its instructions.

use std::path::PathBuf;
use std::time::Duration;

use futures_util::future::try_join_all;
use mesa_api::methods::GetSlot;
use mesa_api::{AssetInfo, Commitment, ReadOptions};
use mesa_client::{Client, PaymentOptions, SignedTransaction, Wallet};
use mesa_types::{AccountId, Instruction, Transaction, WalletId};

use super::arguments::parse_duration;
use super::catalog::{Catalog, find_verified_account};
use super::execution_report::{ExecutionReport, is_idempotent};
use super::journal::StateDirectory;
use super::keys::{IdPolicy, WalletArgument, read_cosigner, read_wallet_key};
use super::network::{CommitmentArgument, NetworkArguments};
use super::terms::create_draft_file;
use super::wallet_key::WalletKey;
use crate::output::OutputFormat;

/// The longest wait for a lagging validator to reach the wallet's last transaction.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct SignerArguments {
    #[command(flatten)]
    keys: KeyArguments,
    /// Send nothing, and write the transaction to this file for `mesa draft sign`.
    #[arg(long, value_name = "FILE")]
    draft: Option<PathBuf>,
    /// The approximate time for which the draft's signatures are valid.
    #[arg(long, value_parser = parse_duration, default_value = "1h", value_name = "DURATION", requires = "draft")]
    draft_expires_in: Duration,
}

/// The signers of a command that cannot write a draft.
#[derive(clap::Args)]
pub struct KeyArguments {
    /// The sender's key file, or the name of a demo wallet.
    #[arg(long, env = "MESA_KEY", value_name = "FILE")]
    key: PathBuf,
    /// The wallet that pays the fee: its key file or, in a draft, its address.
    #[arg(long, value_name = "WALLET")]
    sponsor: Option<String>,
    /// A guardian that approves: its key file or, in a draft, its address. Repeat it for several.
    #[arg(long, value_name = "WALLET")]
    cosigner: Vec<String>,
    /// The commitment to wait for.
    #[arg(long, value_enum, default_value = "finalized")]
    commitment: CommitmentArgument,
}

/// A connected wallet.
pub struct Sender {
    pub wallet: Wallet,
    pub catalog: Catalog,
    pub commitment: Commitment,
    pub state: StateDirectory,
    pub id_policy: IdPolicy,
    /// The file that receives the transaction instead of a validator, and the transaction's lifetime.
    pub draft: Option<(PathBuf, Duration)>,
}

impl SignerArguments {
    pub async fn open_sender(&self, network: &NetworkArguments) -> anyhow::Result<Sender> {
        let draft = self.draft.clone().map(|path| (path, self.draft_expires_in));
        Ok(Sender { draft, ..self.keys.open_sender(network).await? })
    }
}

impl KeyArguments {
    pub async fn open_sender(&self, network: &NetworkArguments) -> anyhow::Result<Sender> {
        let open_signer = |key: WalletKey| key.into_signer(network.signer_command.as_deref());
        let (id, key) = read_wallet_key(&self.key)?;
        let key = open_signer(key)?;
        let client = network.connect_for_key(&self.key).await?;
        let state = network.open_state_directory(&client)?;
        if let Some(slot) = state.read_last_slot(id) {
            // After a timeout the nonce may be stale, and the transaction is then superseded without an effect.
            let options = ReadOptions::CONFIRMED.with_min_slot(slot);
            tokio::time::timeout(CATCH_UP_TIMEOUT, client.read(&GetSlot {}, options)).await.ok();
        }
        let catalog = Catalog::read_verified(&client).await?;
        let mut wallet = Wallet::open(client.clone(), id, key).await?;
        if let Some(text) = &self.sponsor {
            let (sponsor, key) = read_cosigner(text, &client).await?;
            wallet.set_sponsor_with_signer(sponsor, key.map(open_signer).transpose()?).await?;
        }
        for text in &self.cosigner {
            let (cosigner, key) = read_cosigner(text, &client).await?;
            wallet.add_cosigner_with_signer(cosigner, key.map(open_signer).transpose()?)?;
        }
        wallet.set_payment_options(PaymentOptions {
            record_cache: Some(state.get_record_cache_path(id)),
            trusts_id_index: network.trust_id_index,
            ..PaymentOptions::default()
        });
        let id_policy = IdPolicy::new(&client, network.allow_wallet_ids, Some(&self.key));
        Ok(Sender { state, id_policy, wallet, catalog, commitment: self.commitment.into(), draft: None })
    }
}

impl Sender {
    pub fn get_client(&self) -> &Client {
        self.wallet.get_client()
    }

    /// Whether the proven rules version has `instruction`.
    pub async fn is_supported(&self, instruction: &Instruction) -> anyhow::Result<bool> {
        let min_version = instruction.get_min_rules_version();
        Ok(self.get_client().get_verified_rules_version(min_version).await? >= min_version)
    }

    /// Returns the wallet that `name` selects, or the sender's if there is none.
    pub async fn select_wallet(&self, name: Option<WalletArgument>) -> anyhow::Result<WalletId> {
        let Some(name) = name else { return Ok(self.wallet.get_id()) };
        name.resolve_wallet(self.get_client()).await
    }

    /// Returns the sender's account in `asset`. Without the proof, it could be another asset's or a cosigner's.
    pub async fn find_own_account(&self, asset: &AssetInfo) -> anyhow::Result<AccountId> {
        Ok(find_verified_account(self.get_client(), self.wallet.get_id(), asset).await?.id)
    }

    pub async fn submit_instruction(&self, instruction: Instruction) -> anyhow::Result<ExecutionReport> {
        let is_idempotent = is_idempotent(&instruction);
        if !is_idempotent {
            self.state
                .check_repetition(self.get_client(), self.wallet.get_id(), &instruction, None, None)
                .await?;
            self.state.end_interrupted(&self.wallet).await?;
        }
        let transaction = self.wallet.sign_instructions([instruction]).await?.remove(0);
        if !is_idempotent {
            let body = Transaction::decode(&transaction.bytes)?.body;
            self.state.check_unproven(self.get_client(), &body, None).await?;
        }
        self.submit_transaction(transaction).await
    }

    async fn submit_transaction(&self, transaction: SignedTransaction) -> anyhow::Result<ExecutionReport> {
        ExecutionReport::submit_transaction(
            self.get_client(),
            &self.state,
            transaction,
            self.commitment,
            false,
        )
        .await
    }

    /// Submits `instructions` at the same time, with consecutive nonces. Repeating them must be harmless.
    pub async fn submit_together(
        &self,
        instructions: Vec<Instruction>,
    ) -> anyhow::Result<Vec<ExecutionReport>> {
        let transactions = self.wallet.sign_instructions(instructions).await?;
        try_join_all(transactions.into_iter().map(|transaction| self.submit_transaction(transaction))).await
    }

    /// Submits `instruction`, prints the report, and fails unless it applied. With a draft, it only writes that.
    pub async fn execute_instruction(
        &self,
        instruction: Instruction,
        output: OutputFormat,
    ) -> anyhow::Result<()> {
        if let Some((path, lifetime)) = &self.draft {
            let draft = self.wallet.prepare_draft(instruction, *lifetime).await?;
            self.state.check_unproven(self.get_client(), draft.get_body(), None).await?;
            return create_draft_file(self.get_client(), &self.catalog, &draft, path, output).await;
        }
        self.submit_instruction(instruction)
            .await?
            .print_outcome(self.get_client(), &self.catalog, &self.state, output)
            .await
    }
}
