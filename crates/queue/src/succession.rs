//! Moves a store from a chain that a disaster recovery has ended.
//!
//! Up to the last confirmed block, that chain is the one that the workers saw. The blocks above it can conflict with
//! finalized ones, so they can lack a recorded execution, and can execute a transaction that was excluded.

use mesa_client::api::methods::{GetBlock, GetTransaction};
use mesa_client::api::{ErrorCode, EventInfo, ReadOptions};
use mesa_client::{Client, ClientError, Resolution, Wallet};
use mesa_types::{ChainId, TransactionId, WalletId};

use crate::QueueError;
use crate::round::{pair_resolutions, resolve_bindings};
use crate::store::Store;

async fn connect_ancestor(client: &Client, stored: ChainId) -> Result<Client, QueueError> {
    let (expected, mut client) = (client.get_genesis().chain_id, client.clone());
    while client.get_genesis().chain_id != stored {
        client = client.connect_predecessor().await?.ok_or(QueueError::WrongChain { stored, expected })?;
    }
    Ok(client)
}

/// Fails unless `error` means that the archive lacks old blocks, and it has the unconfirmed ones.
async fn check_pruning(
    archive: &Client,
    error: ClientError,
    confirmed_height: u64,
) -> Result<(), ClientError> {
    let is_permanent = matches!(&error, ClientError::Rpc(error) if error.data.is_permanent == Some(true));
    if error.get_code() != Some(ErrorCode::HistoryUnavailable) || !is_permanent {
        return Err(error);
    }
    archive.read(&GetBlock { height: Some(confirmed_height + 1) }, ReadOptions::FINALIZED).await.map(drop)
}

/// Looks up a transaction whose encoding is not stored. Without its nonce, an absence has no proof.
async fn is_executed(
    archive: &Client,
    id: TransactionId,
    confirmed_height: u64,
) -> Result<bool, ClientError> {
    match archive.read(&GetTransaction { id }, ReadOptions::FINALIZED).await {
        Err(error) => check_pruning(archive, error, confirmed_height).await.map(|()| false),
        Ok(response) => Ok(response.value.is_some()),
    }
}

/// Returns the transactions of `wallet` above `confirmed_height` that had any effect besides their fee.
async fn list_unconfirmed_ids(
    archive: &Client,
    wallet: WalletId,
    final_nonce: u64,
    confirmed_height: u64,
) -> Result<Vec<TransactionId>, ClientError> {
    let mut ids = Vec::new();
    for nonce in (0..final_nonce).rev() {
        let receipt = match archive.get_verified_nonce_receipt(wallet, nonce, ReadOptions::FINALIZED).await {
            Ok(proven) if proven.context.height > confirmed_height => proven.value,
            Ok(_) => break,
            Err(error) => return check_pruning(archive, error, confirmed_height).await.map(|()| ids),
        };
        let has_effect = receipt.events.iter().any(|event| !matches!(event, EventInfo::Fee(_)));
        ids.extend(has_effect.then_some(receipt.id));
    }
    Ok(ids)
}

/// Moves `store` from the chain `stored` to that of `wallet`, which must continue it.
pub(crate) async fn move_store(wallet: &Wallet, store: &Store, stored: ChainId) -> Result<(), QueueError> {
    let archive = connect_ancestor(wallet.get_client(), stored).await?;
    let confirmed_height = archive.prove_last_confirmed_height().await?;
    let has_unconfirmed_block = archive.get_chain_tip().is_some_and(|tip| confirmed_height < tip.height);
    let bindings = store.read_unsettled_bindings(stored, confirmed_height).await?;
    let (cleared, encoded): (Vec<_>, _) =
        bindings.into_iter().partition(|binding| binding.encoding.is_empty());
    let mut resolutions = resolve_bindings(wallet, encoded).await?;
    for binding in cleared {
        if has_unconfirmed_block && is_executed(&archive, binding.transaction_id, confirmed_height).await? {
            let proven = archive.get_verified_receipt(binding.transaction_id, ReadOptions::FINALIZED).await?;
            resolutions.extend(pair_resolutions(vec![binding], vec![Resolution::Executed(proven)])?);
        }
    }
    // The successor assigns the nonces of the lost blocks again.
    let final_nonce =
        archive.get_verified_final_wallet(wallet.get_id()).await?.value.map_or(0, |record| record.nonce);
    if has_unconfirmed_block && store.is_from_release_0_4_0().await? {
        // That release deleted a superseded transaction, so an unknown one may have made any payment.
        let executed_ids =
            list_unconfirmed_ids(&archive, wallet.get_id(), final_nonce, confirmed_height).await?;
        if let Some(missing_id) = store.find_missing_id(&executed_ids).await? {
            store.open_checkpoint(final_nonce).await?;
            store.stop_queue(missing_id).await?;
        }
    }
    store
        .change_chain(
            stored,
            wallet.get_client().get_genesis().chain_id,
            confirmed_height,
            final_nonce,
            &resolutions,
        )
        .await
}
