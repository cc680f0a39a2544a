//! `mesa transfer`: pays another wallet.

use mesa_types::{Instruction, Leg, Reference};

use crate::output::OutputFormat;
use crate::wallet::arguments::parse_reference;
use crate::wallet::catalog::{FundsArguments, find_verified_account};
use crate::wallet::keys::{WalletArgument, parse_wallet};
use crate::wallet::network::NetworkArguments;
use crate::wallet::payment_ids::PaymentIdArguments;
use crate::wallet::run_future;
use crate::wallet::sender::{Sender, SignerArguments};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    payment: PaymentArguments,
    #[command(flatten)]
    payment_id: PaymentIdArguments,
    #[command(flatten)]
    signer: SignerArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

/// A payment from the sender.
#[derive(clap::Args)]
pub struct PaymentArguments {
    /// The recipient: an address, the name of a demo wallet, a key file, or with --allow-wallet-ids an id.
    #[arg(long, value_name = "WALLET", value_parser = parse_wallet)]
    to: WalletArgument,
    #[command(flatten)]
    funds: FundsArguments,
    /// Up to 64 bytes, such as an invoice number or a UUID. It is public.
    #[arg(long, value_parser = parse_reference, default_value = "", hide_default_value = true)]
    pub reference: Reference,
}

impl PaymentArguments {
    pub async fn resolve_leg(&self, sender: &Sender) -> anyhow::Result<Leg> {
        let (asset, amount) = self.funds.resolve_funds(&sender.catalog)?;
        let payee = self.to.resolve_wallet(sender.get_client()).await?;
        let (from, to) = (
            sender.find_own_account(asset).await?,
            find_verified_account(sender.get_client(), payee, asset).await?.id,
        );
        sender.id_policy.check_argument(self.to)?;
        Ok(Leg { from, to, amount })
    }
}

pub fn run_command(
    Arguments { payment, payment_id, signer, network }: Arguments,
    output: OutputFormat,
) -> anyhow::Result<()> {
    run_future(async {
        let sender = signer.open_sender(&network).await?;
        let leg = payment.resolve_leg(&sender).await?;
        payment_id
            .execute_payment(&sender, Instruction::Transfer { leg, reference: payment.reference }, output)
            .await
    })
}
