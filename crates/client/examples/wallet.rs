//! Pays 12.50 USD from alice to bob on `mesa cluster`, then proves the receipt and alice's balance.
//!
//! Usage: `wallet [DATA_DIRECTORY [RPC_ADDRESS...]]`. A private node needs `MESA_TRUST_NODE=true`.

use std::path::Path;

use anyhow::Context;
use mesa_client::api::{Commitment, DEFAULT_RPC_ADDRESS, ReadOptions};
use mesa_client::{Client, ClientOptions, Wallet};
use mesa_crypto::KeyFile;
use mesa_types::{AssetId, Genesis, Instruction, Leg, Reference, WalletId};

const BOB: WalletId = WalletId(2);

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let directory = std::env::args().nth(1).unwrap_or("mesa-data".into());
    let mut addresses: Vec<_> = std::env::args().skip(2).collect();
    addresses.extend(addresses.is_empty().then(|| DEFAULT_RPC_ADDRESS.into()));
    let alice = KeyFile::read(&Path::new(&directory).join("wallets/alice.json"))?;

    // With the chain id from a trusted file, no validator can substitute its own stake table.
    let genesis: Genesis =
        serde_json::from_slice(&std::fs::read(Path::new(&directory).join("genesis.json"))?)?;
    let trusts_node = std::env::var("MESA_TRUST_NODE").is_ok_and(|value| value == "true");
    let options =
        ClientOptions { chain_id: Some(genesis.compute_chain_id()), trusts_node, ..ClientOptions::default() };
    let client = Client::connect(&addresses, options).await?;
    let wallet =
        Wallet::open(client.clone(), alice.wallet.context("the key has no wallet")?, alice.key).await?;

    let from = client.get_verified_account(wallet.get_id(), AssetId::FEE).await?.id;
    let to = client.get_verified_account(BOB, AssetId::FEE).await?.id;
    let leg = Leg { from, to, amount: 1250 };
    let reference = Reference::try_from_iter(*b"INV-1001")?;

    // This retries and fails over until the outcome is final.
    let outcome =
        wallet.execute_instruction(Instruction::Transfer { leg, reference }, Commitment::Finalized).await?;
    let record = outcome.get_applied().with_context(|| format!("the payment did not apply: {outcome}"))?;

    let options = ReadOptions::FINALIZED.with_min_slot(record.slot);
    let receipt = client.get_verified_receipt(record.receipt.id, options).await?;
    println!("Transaction {} is {:?} in slot {}", receipt.value.id, receipt.value.code, receipt.context.slot);
    let account = client.get_verified_balance(from, options).await?;
    println!("Alice has {} cents at slot {}", account.value.balance, account.context.slot);
    Ok(())
}
