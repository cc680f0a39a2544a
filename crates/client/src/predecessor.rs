//! Reaches the chains that disaster recoveries have ended, and proves how the transactions that were signed for them ended.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt};
use mesa_api::limits::MAX_BATCH_TRANSACTIONS;
use mesa_api::methods::{GetTransactionByNonce, GetWallet};
use mesa_api::{Commitment, Context, ErrorCode, ReadOptions, Receipt, Response, TransactionRecord};
use mesa_types::predecessor::PredecessorTip;
use mesa_types::sequence::FIRST_TRADE_NONCE;
use mesa_types::{AssetId, ChainId, Envelope, Instruction, SequenceId, Slot, Transaction, WalletId};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::chain_selection::SelectedChain;
use crate::proof::{build_missing_sequence_error, require_condition};
use crate::tracker::CONCURRENT_PROOFS;
use crate::{Client, ClientError, ClientOptions, Resolution, SignedTransaction};

/// The archives of the earlier chains.
#[derive(Default)]
pub(crate) struct OldArchives {
    addresses: Mutex<Vec<String>>,
    predecessor: OnceCell<Client>,
}

impl Client {
    /// Sets the addresses of the archives of the earlier chains, in any order. They are contacted only when needed.
    /// An ended chain has no validators, so their report counts for what has no proof. It replaces a withheld proof only
    /// with [`ClientOptions::trusts_node`].
    pub fn set_old_archives(&self, addresses: &[impl AsRef<str>]) {
        *self.get_old_archives().addresses.lock() =
            addresses.iter().map(|address| address.as_ref().into()).collect();
    }

    pub(crate) fn list_old_archives(&self) -> Vec<String> {
        self.get_old_archives().addresses.lock().clone()
    }

    /// Whether [`Self::set_old_archives`] has set an address.
    pub fn has_old_archives(&self) -> bool {
        !self.get_old_archives().addresses.lock().is_empty()
    }

    /// Returns the last block, if this client reads a chain that has ended.
    pub fn get_chain_tip(&self) -> Option<PredecessorTip> {
        self.get_chain().tip
    }

    /// Returns a client of the chain that this one continues, or `None` for a first chain. Its proofs lead to the result
    /// hash in this chain's genesis, and it reaches its own predecessor in the same way.
    pub async fn connect_predecessor(&self) -> Result<Option<Self>, ClientError> {
        let Some(tip) = self.get_genesis().genesis.get_predecessor_tip() else { return Ok(None) };
        let (OldArchives { addresses, predecessor }, chain_id) = (self.get_old_archives(), tip.chain_id);
        let connect_client = || async {
            let addresses = addresses.lock().clone();
            if addresses.is_empty() {
                return Err("no old archive is listed".to_owned());
            }
            let options = ClientOptions {
                chain_id: Some(chain_id),
                trusted_set: None,
                trusts_node: true,
                // An archive could otherwise withhold a proof, and deny a payment that applied.
                requires_proofs: self.get_options().requires_proofs || !self.get_options().trusts_node,
                ..*self.get_options()
            };
            let client = Self::connect_to_chain(
                &addresses,
                options,
                Some(SelectedChain { chain_id, tip: Some(tip) }),
                self.get_endpoints().keyring.clone(),
            );
            let client = client.await.map_err(|error| format!("no listed one is available ({error})"))?;
            client.set_old_archives(&addresses);
            Ok(client)
        };
        let client = predecessor.get_or_try_init(connect_client).await;
        client.cloned().map(Some).map_err(|cause| ClientError::ArchiveRequired { chain_id, cause })
    }

    /// Returns a client of the earlier chain `chain_id`. That needs an archive of each chain from there on.
    pub async fn connect_ancestor(&self, chain_id: ChainId) -> Result<Self, ClientError> {
        let mut client = self.clone();
        while let Some(predecessor) = client.connect_predecessor().await? {
            if predecessor.get_genesis().chain_id == chain_id {
                return Ok(predecessor);
            }
            client = predecessor;
        }
        let own_id = self.get_genesis().chain_id;
        Err(ClientError::InvalidInput(format!("chain {chain_id} is not an ancestor of chain {own_id}")))
    }

    /// Proves how each of `transactions` ended that was signed for an earlier chain. The others have `None`. The
    /// signatures tell the chain, so the chain id with which a transaction was decoded does not matter.
    pub async fn resolve_earlier_transactions(
        &self,
        transactions: &[SignedTransaction],
    ) -> Result<Vec<Option<Resolution>>, ClientError> {
        let (mut client, mut resolutions) = (self.clone(), vec![None; transactions.len()]);
        if self.get_genesis().genesis.get_predecessor_tip().is_none() {
            return Ok(resolutions);
        }
        let mut remaining = Vec::from_iter(0..transactions.len());
        self.take_own_transactions(transactions, &mut remaining)?;
        while !remaining.is_empty() {
            let Some(predecessor) = client.connect_predecessor().await? else { break };
            let (indexes, own) = predecessor.take_own_transactions(transactions, &mut remaining)?;
            for (index, resolution) in indexes.into_iter().zip(predecessor.resolve_at_tip(&own).await?) {
                resolutions[index] = Some(resolution);
            }
            client = predecessor;
        }
        Ok(resolutions)
    }

    /// Removes the `indexes` of the `transactions` that are signed for this chain, and returns them with this chain's ids.
    fn take_own_transactions(
        &self,
        transactions: &[SignedTransaction],
        indexes: &mut Vec<usize>,
    ) -> Result<(Vec<usize>, Vec<SignedTransaction>), ClientError> {
        let mut own = Vec::new();
        for index in std::mem::take(indexes) {
            let decoded =
                SignedTransaction::decode(&self.get_genesis().chain_id, transactions[index].bytes.clone())?;
            if decoded.has_invalid_signature() { indexes.push(index) } else { own.push((index, decoded)) }
        }
        Ok(own.into_iter().unzip())
    }

    /// Proves how `transactions` of this ended chain ended. It needs no key and sends nothing. One whose nonce the
    /// last block has not consumed is [`Resolution::Expired`].
    pub async fn resolve_at_tip(
        &self,
        transactions: &[SignedTransaction],
    ) -> Result<Vec<Resolution>, ClientError> {
        let mut next_nonces = BTreeMap::new();
        for sequence in BTreeSet::from_iter(
            transactions.iter().map(|transaction| transaction.envelope.get_permanent_sequence()),
        ) {
            next_nonces.insert(sequence, self.prove_final_nonce(sequence, transactions).await?);
        }
        let find_expiry = |transaction: &SignedTransaction| {
            let Response { context, value: next_nonce } =
                &next_nonces[&transaction.envelope.get_permanent_sequence()];
            (*next_nonce <= transaction.envelope.nonce).then_some(Resolution::Expired(*context))
        };
        let mut resolutions = Vec::with_capacity(transactions.len());
        for batch in transactions.chunks(MAX_BATCH_TRANSACTIONS) {
            let consumed = batch.iter().filter(|transaction| find_expiry(transaction).is_none());
            let envelopes = Vec::from_iter(consumed.map(|transaction| transaction.envelope));
            let mut receipts = self.prove_nonce_receipts(envelopes).await?.into_iter();
            resolutions.extend(batch.iter().filter_map(|transaction| {
                find_expiry(transaction)
                    .or_else(|| Some(Resolution::from_nonce_receipt(transaction, receipts.next()?)))
            }));
        }
        Ok(resolutions)
    }

    /// Returns the proven receipt that consumed the nonce of each of `envelopes`. Several share one proof per block.
    async fn prove_nonce_receipts(
        &self,
        envelopes: Vec<Envelope>,
    ) -> Result<Vec<Response<Receipt>>, ClientError> {
        let options = ReadOptions::FINALIZED;
        if let [Envelope { wallet, nonce, .. }] = envelopes[..] {
            return Ok(vec![self.get_verified_nonce_receipt(wallet, nonce, options).await?]);
        }
        let read_record = |Envelope { wallet, nonce, .. }| {
            self.retry_verified_call(move |connection| async move {
                let record = self
                    .read_checked(connection, &GetTransactionByNonce { wallet, nonce }, options)
                    .await?
                    .value;
                // Only the bytes link the wallet and the nonce to the proven id.
                record.filter(|record| !record.transaction.0.is_empty()).ok_or_else(|| {
                    ClientError::InvalidProof(format!(
                        "no transaction with nonce {nonce} of wallet {wallet} was shown"
                    ))
                })
            })
        };
        let records: Vec<_> = futures_util::stream::iter(envelopes)
            .map(read_record)
            .buffered(CONCURRENT_PROOFS)
            .try_collect()
            .await?;
        self.verify_records(&Vec::from_iter(&records)).await?;
        let build_response = |TransactionRecord { slot, height, receipt, .. }| Response {
            context: Context { slot, height, commitment: Commitment::Finalized },
            value: receipt,
        };
        Ok(records.into_iter().map(build_response).collect())
    }

    /// Returns a client of the chain that consumed `nonce` of `wallet`, as far as the old archives reach, and the options
    /// of a read there. Those of this chain are `options`.
    pub async fn find_nonce_chain(
        &self,
        wallet: WalletId,
        nonce: u64,
        mut options: ReadOptions,
    ) -> Result<(Self, ReadOptions), ClientError> {
        let (mut client, method) = (self.clone(), GetTransactionByNonce { wallet, nonce });
        while client.has_old_archives()
            && client.read_stored(&method, options).await.is_err_and(|error| client.is_before_genesis(&error))
            && let Some(predecessor) = client.connect_predecessor().await?
        {
            (client, options) = (predecessor, ReadOptions::FINALIZED);
        }
        Ok((client, options))
    }

    /// Whether `error` is this successor chain's answer for a transaction that only an earlier chain can have.
    pub fn is_before_genesis(&self, error: &ClientError) -> bool {
        self.get_genesis().genesis.get_predecessor_tip().is_some()
            && error.get_code() == Some(ErrorCode::HistoryUnavailable)
            && error.is_permanent()
    }

    /// Returns a nonce of `sequence` from which on this ended chain has consumed none.
    ///
    /// That a trade sequence is absent has no proof. The archive's report counts if the user trusts it, or if each of
    /// that sequence's `transactions` revokes the wallet's proven trade key, so that it is proven to have no effect.
    async fn prove_final_nonce(
        &self,
        sequence: SequenceId,
        transactions: &[SignedTransaction],
    ) -> Result<Response<u64>, ClientError> {
        let Response { context, value: wallet } = self.get_verified_final_wallet(sequence.wallet).await?;
        let Some(wallet) = wallet.filter(|_| sequence.is_trade()) else {
            return Ok(Response { context, value: wallet.map_or(0, |wallet| wallet.nonce) });
        };
        let is_pending_revocation = |transaction: &SignedTransaction| {
            Transaction::decode(&transaction.bytes).is_ok_and(|decoded| {
                decoded.body.instruction == Instruction::RevokeTradeKey { key: wallet.trade_key }
            })
        };
        let mut own_transactions =
            transactions.iter().filter(|item| item.envelope.get_permanent_sequence() == sequence);
        let accepts_absence =
            !self.get_options().requires_proofs || own_transactions.all(is_pending_revocation);
        self.retry_verified_call(|connection| async move {
            let Response { context, value } = self
                .read_proven_nonce(connection, sequence, wallet.last_account, ReadOptions::FINALIZED)
                .await?;
            self.check_final_state(context)?;
            let value = value.or(accepts_absence.then_some(FIRST_TRADE_NONCE));
            Ok(Response { context, value: value.ok_or_else(build_missing_sequence_error)? })
        })
        .await
    }

    /// Fails if the chain has ended, and the proven state at `context` is not its last.
    pub(crate) fn check_final_state(&self, context: Context) -> Result<(), ClientError> {
        let is_final = self.get_chain_tip().is_none_or(|tip| tip.height == context.height);
        require_condition(is_final, "the state precedes the chain's last block")
    }

    /// Returns the proven record of `wallet` after the last block of this ended chain, or `None` if that lacks it. A chain
    /// without blocks has no proof, and has consumed no nonce, so the result is `None` too.
    pub async fn get_verified_final_wallet(
        &self,
        wallet: WalletId,
    ) -> Result<Response<Option<mesa_types::state::Wallet>>, ClientError> {
        let chain_id = self.get_genesis().chain_id;
        let tip = self
            .get_chain_tip()
            .ok_or_else(|| ClientError::InvalidInput(format!("chain {chain_id} has not ended")))?;
        if tip.height == 0 {
            let context = Context { slot: Slot::GENESIS, height: 0, commitment: Commitment::Finalized };
            return Ok(Response { context, value: None });
        }
        self.retry_verified_call(|connection| async move {
            let options = ReadOptions::FINALIZED;
            let Response { context, value: state } =
                self.read_proven_commitment(&connection, options).await?;
            self.check_final_state(context)?;
            if wallet.0 >= state.wallets.length {
                return Ok(Response { context, value: None });
            }
            let info = connection.read(&GetWallet { wallet }, options).await?.value;
            let account = info.find_account(AssetId::FEE).ok_or_else(|| {
                ClientError::InvalidResponse(format!("wallet {wallet} has no account in the fee asset"))
            })?;
            let Response { context, value } =
                self.read_proven_wallet(&connection, wallet, account.id, options).await?;
            self.check_final_state(context).map(|()| Response { context, value: Some(value.record) })
        })
        .await
    }
}
