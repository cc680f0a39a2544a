//! Checks balances and receipts against a quorum's signatures, so that one validator cannot forge them.

use std::collections::HashSet;

use futures_util::{StreamExt, TryStreamExt};
use mesa_api::limits::MAX_PAGE_ITEMS;
use mesa_api::methods::{
    GetAccountListProof, GetAccountProof, GetRawBlocks, GetReceiptProof, GetTransactionByNonce, GetWallet,
};
use mesa_api::{
    AccountInfo, AccountProofInfo, Commitment, Context, ReadOptions, Receipt, ReceiptProofInfo, Response,
    StateProofInfo, TransactionRecord, WalletInfo,
};
use mesa_types::merkle::compute_root;
use mesa_types::sequence::FIRST_TRADE_NONCE;
use mesa_types::state::{AccountProof, Global, StateCommitment, TableCommitment};
use mesa_types::{
    AccountId, AssetId, BlockResult, Hash, ReceiptList, SequenceId, Slot, TransactionId, WalletId,
};

use crate::checks::{peek_transaction, require};
use crate::result_proof::verify_result;
use crate::wallet_keys::ProvenWallet;
use crate::{Client, ClientError, Connection, ProofRoot, SignedTransaction};

const CONCURRENT_PROOFS: usize = 256;
const CONCURRENT_LIST_PROOFS: usize = 8;

pub(crate) fn require_condition(condition: bool, failure: &str) -> Result<(), ClientError> {
    condition.then_some(()).ok_or_else(|| ClientError::InvalidProof(failure.to_owned()))
}

pub(crate) fn build_missing_sequence_error() -> ClientError {
    ClientError::InvalidProof(
        "the node shows no trade sequence, and no proof shows that one is absent".into(),
    )
}

pub(crate) fn find_account(wallet: &WalletInfo, asset: AssetId) -> Result<AccountInfo, ClientError> {
    let build_error =
        || ClientError::InvalidInput(format!("wallet {} has no account in asset {asset}", wallet.id));
    wallet.find_account(asset).copied().ok_or_else(build_error)
}

fn check_owner(proven: &AccountInfo, wallet: WalletId, asset: AssetId) -> Result<(), ClientError> {
    require!(
        (proven.wallet, proven.asset) == (wallet, asset),
        "account {} belongs to wallet {} in asset {}, but a validator reports wallet {wallet} in asset {asset}",
        proven.id,
        proven.wallet,
        proven.asset
    );
    Ok(())
}

pub(crate) fn decode_state_commitment(bytes: &[u8]) -> Option<StateCommitment> {
    let (global, tables) = bytes.split_at_checked(size_of::<Global>())?;
    let [wallets, accounts, assets, holds, markets] =
        bytemuck::try_pod_read_unaligned::<[TableCommitment; 5]>(tables).ok()?;
    Some(StateCommitment {
        global: bytemuck::pod_read_unaligned(global),
        wallets,
        accounts,
        assets,
        holds,
        markets,
    })
}

/// Checks that `proof` shows `account_id` in a block that satisfies `options`. A proof shows that the balance was
/// correct at the returned slot; only `options.min_context_slot` bounds how old that slot is.
pub fn verify_account_proof<'a>(
    root: impl Into<ProofRoot<'a>>,
    account_id: AccountId,
    proof: &AccountProofInfo,
    options: ReadOptions,
) -> Result<Response<AccountInfo>, ClientError> {
    let (result, context) = verify_result(root.into(), &proof.block, options)?;
    Ok(Response { context, value: verify_account_inclusion(result, account_id, proof)? })
}

/// Checks that `proof` shows `account_id` in the state of the proven `result`.
fn verify_account_inclusion(
    result: BlockResult,
    account_id: AccountId,
    proof: &AccountProofInfo,
) -> Result<AccountInfo, ClientError> {
    let (Ok(account), Some(commitment)) =
        (bytemuck::try_pod_read_unaligned(&proof.record.0), decode_state_commitment(&proof.state.0))
    else {
        return Err(ClientError::InvalidProof(format!(
            "record has {} bytes and state has {}, expected an account and a state commitment",
            proof.record.0.len(),
            proof.state.0.len()
        )));
    };
    let inclusion = AccountProof {
        account_id,
        account,
        path: proof.path.clone(),
        commitment,
        result,
        owner: None,
        policy: None,
        catalog: None,
        trade_sequence: None,
        list: Default::default(),
    };
    require_condition(inclusion.verify(), "the account is not part of the block's state")?;
    let value = AccountInfo::new(account_id, &account);
    let AccountInfo { wallet, asset, balance, held, .. } = value;
    let fields =
        [&wallet.0.to_le_bytes()[..], &asset.0.to_le_bytes(), &balance.to_le_bytes(), &held.to_le_bytes()];
    require_condition(
        proof.record.0.starts_with(&fields.concat()),
        "the decoded account differs from record",
    )?;
    Ok(value)
}

/// Checks that `proof` shows the receipt with which transaction `id` consumed its nonce.
/// [`Receipt::decode_proven`] describes the result for a later rules version.
pub fn verify_receipt_proof<'a>(
    root: impl Into<ProofRoot<'a>>,
    id: TransactionId,
    proof: &ReceiptProofInfo,
    commitment: Commitment,
) -> Result<Response<Receipt>, ClientError> {
    let (result, context) = verify_result(root.into(), &proof.block, commitment.into())?;
    let root = proof.path.compute_root(proof.entry_index, Hash::digest(&[&proof.receipt.0]));
    require_condition(root == result.receipts_hash, "the receipt is not part of the block")?;
    let receipt = Receipt::decode_proven(&proof.receipt.0)
        .ok_or_else(|| ClientError::InvalidProof("the receipt is malformed or a rejection".into()))?;
    require_condition(receipt.id == id, "the receipt is another transaction's")?;
    require_condition(!receipt.code.is_rejection(), "the receipt is a rejection, which is not final")?;
    Ok(Response { context, value: receipt })
}

/// Returns the receipts in `bytes` if this release can decode them and their Merkle root is `receipts_hash`.
fn decode_proven_receipts(bytes: &[u8], receipts_hash: Hash) -> Option<ReceiptList> {
    let receipts = ReceiptList::decode(bytes.to_vec()).ok()?;
    let leaves: Vec<_> = receipts.iter().map(|receipt| Hash::digest(&[receipt.as_bytes()])).collect();
    (compute_root(leaves) == receipts_hash).then_some(receipts)
}

impl Client {
    /// Reads and verifies the proof of `account`. The caller verifies its other parts against the returned commitment.
    pub(crate) async fn read_account_proof(
        &self,
        connection: &Connection,
        account: AccountId,
        options: ReadOptions,
    ) -> Result<(Context, StateProofInfo, StateCommitment), ClientError> {
        let proof = match connection.read(&GetAccountProof { account }, options).await {
            Err(error) if self.is_withheld(&error) => {
                return Box::pin(self.read_confirmed_state(connection, account, options)).await;
            }
            response => response?.value,
        };
        let verify = |root: ProofRoot<'_>| verify_account_proof(root, account, &proof, options);
        let context = self.get_known_sets().verify_proof(connection, &proof.block, verify).await?.context;
        let commitment = decode_state_commitment(&proof.state.0).expect("verify_account_proof decoded it");
        Ok((context, proof.into(), commitment))
    }

    /// Reads an account and checks its proof. A validator that sends an invalid proof is skipped.
    pub async fn get_verified_balance(
        &self,
        account: AccountId,
        options: ReadOptions,
    ) -> Result<Response<AccountInfo>, ClientError> {
        self.retry_verified_call(|connection| async move {
            let proof = match connection.read(&GetAccountProof { account }, options).await {
                Err(error) if self.is_withheld(&error) => {
                    return Box::pin(self.read_confirmed_balance(&connection, account, options)).await;
                }
                response => response?.value,
            };
            let verify = |root: ProofRoot<'_>| verify_account_proof(root, account, &proof, options);
            let proven = self.get_known_sets().verify_proof(&connection, &proof.block, verify).await?;
            self.check_final_state(proven.context).map(|()| proven)
        })
        .await
    }

    /// Returns the account of `wallet` in `asset`, with a proof that it is theirs. An account id from `getWallet` is
    /// unverified, so take a payee's from here.
    pub async fn get_verified_account(
        &self,
        wallet: WalletId,
        asset: AssetId,
    ) -> Result<AccountInfo, ClientError> {
        self.retry_verified_call(|connection| async move {
            let state =
                self.read_checked(connection.clone(), &GetWallet { wallet }, ReadOptions::FINALIZED).await?;
            let account = self.prove_wallet_account(&connection, &state, asset).await?;
            let reported = find_account(&state.value, asset)?;
            if !account.is_hidden || reported.is_hidden {
                return Ok(account);
            }
            let options = ReadOptions::CONFIRMED.with_min_slot(state.context.slot);
            let confirmed =
                Box::pin(self.read_confirmed_balance(&connection, account.id, options)).await?.value;
            check_owner(&confirmed, wallet, asset).map(|()| confirmed)
        })
        .await
    }

    /// Like [`Self::prove_wallet_account`] for an account that exists in a state that satisfies `options`.
    pub(crate) async fn read_verified_account(
        &self,
        wallet: WalletId,
        asset: AssetId,
        options: ReadOptions,
    ) -> Result<AccountInfo, ClientError> {
        self.retry_verified_call(|connection| async move {
            let state = self.read_checked(connection.clone(), &GetWallet { wallet }, options).await?;
            self.prove_wallet_account(&connection, &state, asset).await
        })
        .await
    }

    /// Returns the account in `asset` of the reported `state`, after proving its wallet and its asset. Without a proof,
    /// its amounts are hidden.
    pub(crate) async fn prove_wallet_account(
        &self,
        connection: &Connection,
        state: &Response<WalletInfo>,
        asset: AssetId,
    ) -> Result<AccountInfo, ClientError> {
        let info @ AccountInfo { id: account, wallet, .. } = find_account(&state.value, asset)?;
        let options = ReadOptions::CONFIRMED.with_min_slot(state.context.slot);
        let proof = match connection.read(&GetAccountProof { account }, options).await {
            Err(error) if self.is_withheld(&error) => {
                Box::pin(self.confirm_owners(&[(account, wallet, asset)])).await?;
                return Ok(AccountInfo { balance: 0, held: 0, is_frozen: false, is_hidden: true, ..info });
            }
            response => response?.value,
        };
        let verify = |root: ProofRoot<'_>| verify_account_proof(root, account, &proof, options);
        let proven = self.get_known_sets().verify_proof(connection, &proof.block, verify).await?.value;
        check_owner(&proven, wallet, asset).map(|()| proven)
    }

    /// Returns proven accounts of `wallets` in `asset`, with one request per 1,000 wallets. No absence is proven, and a
    /// private node or an earlier release returns none, so pass the omitted wallets to [`Self::get_verified_account`].
    pub async fn list_verified_accounts(
        &self,
        wallets: &[WalletId],
        asset: AssetId,
    ) -> Result<Vec<AccountInfo>, ClientError> {
        let prove_accounts = |wallets: &[WalletId]| {
            let method = GetAccountListProof { wallets: wallets.to_vec(), asset };
            async move { self.retry_call(|connection| self.read_account_list(connection, &method)).await }
        };
        let lists = futures_util::stream::iter(wallets.chunks(MAX_PAGE_ITEMS)).map(prove_accounts);
        match lists.buffer_unordered(CONCURRENT_LIST_PROOFS).try_concat().await {
            Err(error) if self.is_withheld(&error) || error.is_unsupported() => Ok(Vec::new()),
            accounts => accounts,
        }
    }

    async fn read_account_list(
        &self,
        connection: Connection,
        method: &GetAccountListProof,
    ) -> Result<Vec<AccountInfo>, ClientError> {
        let proof = connection.read(method, ReadOptions::CONFIRMED).await?.value;
        if proof.list.leaves.is_empty() {
            return Ok(Vec::new());
        }
        let verify = |root: ProofRoot<'_>| verify_result(root, &proof.block, ReadOptions::CONFIRMED);
        let (result, _) = self.get_known_sets().verify_proof(&connection, &proof.block, verify).await?;
        let accounts = decode_state_commitment(&proof.state.0)
            .filter(|state| state.compute_hash() == result.state_hash)
            .and_then(|state| proof.list.verify_accounts(state.accounts))
            .ok_or_else(|| {
                ClientError::InvalidProof("the accounts are not part of the block's state".into())
            })?;
        let wallets = HashSet::<_>::from_iter(&method.wallets);
        require_condition(
            accounts
                .iter()
                .all(|(_, account)| account.asset == method.asset && wallets.contains(&account.wallet)),
            "an account has another wallet or asset",
        )?;
        Ok(accounts.iter().map(|(id, account)| AccountInfo::new(*id, account)).collect())
    }

    /// Proves that each of `accounts` has the wallet and the asset that are given with it, which never change.
    pub async fn verify_owners(
        &self,
        accounts: &[(AccountId, WalletId, AssetId)],
    ) -> Result<(), ClientError> {
        // Consecutive proofs mostly have one block, whose signatures take a third of a proof's time.
        let proven_result = &parking_lot::Mutex::new(None::<BlockResult>);
        let verify_owner = |index: usize| async move {
            // An owner never changes, so a stale node may prove it.
            let ((account, wallet, asset), options) =
                (accounts[index], ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS));
            let prove_account = |connection: Connection| async move {
                let proof = connection.read(&GetAccountProof { account }, options).await?.value;
                let known_result =
                    proven_result.lock().filter(|result| proof.block.results.first() == Some(result));
                let verify = |root: ProofRoot<'_>| verify_result(root, &proof.block, options);
                let result = match known_result {
                    Some(result) => result,
                    None => self.get_known_sets().verify_proof(&connection, &proof.block, verify).await?.0,
                };
                *proven_result.lock() = Some(result);
                verify_account_inclusion(result, account, &proof)
            };
            let proven = match self.retry_call(prove_account).await {
                // Every private node withholds each of these proofs.
                Err(error) if error.is_denial() && !self.is_withheld(&error) => {
                    Box::pin(self.retry_verified_call(prove_account)).await?
                }
                proven => proven?,
            };
            check_owner(&proven, wallet, asset)
        };
        let proofs = futures_util::stream::iter(0..accounts.len()).map(verify_owner);
        match proofs.buffer_unordered(CONCURRENT_PROOFS).try_collect().await {
            Err(error) if self.is_withheld(&error) => self.confirm_owners(accounts).await,
            result => result,
        }
    }

    /// Returns the next nonce of `sequence`, whose wallet owns `account`, and checks its proof.
    /// It is `None` if the node shows no such trade sequence, which has no proof.
    pub(crate) async fn read_proven_nonce(
        &self,
        connection: Connection,
        sequence: SequenceId,
        account: AccountId,
        options: ReadOptions,
    ) -> Result<Response<Option<u64>>, ClientError> {
        let Response { context, value: ProvenWallet { record, trade_sequence, .. } } =
            self.read_proven_wallet(&connection, sequence.wallet, account, options).await?;
        let value =
            if sequence.is_trade() { trade_sequence.map(|proven| proven.nonce) } else { Some(record.nonce) };
        Ok(Response { context, value })
    }

    /// Returns the next nonce of `sequence`, whose wallet owns `account`, in a proven state that satisfies `options`.
    /// A trade sequence that no node shows has its first nonce, so no node can overstate the result.
    pub async fn get_verified_nonce(
        &self,
        sequence: SequenceId,
        account: AccountId,
        options: ReadOptions,
    ) -> Result<Response<u64>, ClientError> {
        let read_nonce = |connection| self.read_proven_nonce(connection, sequence, account, options);
        let Response { context, value } =
            self.retry_until_complete(read_nonce, |state| state.value.is_some()).await?;
        Ok(Response { context, value: value.unwrap_or(FIRST_TRADE_NONCE) })
    }

    /// Reads a transaction's receipt and checks its proof. A validator that sends an invalid proof is skipped.
    pub async fn get_verified_receipt(
        &self,
        id: TransactionId,
        options: ReadOptions,
    ) -> Result<Response<Receipt>, ClientError> {
        self.retry_verified_call(|connection| async move {
            self.read_proven_receipt(&connection, id, options).await
        })
        .await
    }

    /// Proves the receipts, slots and heights of `records`. Consecutive records of one block share one proof and one download
    /// of the block.
    pub async fn verify_records(&self, records: &[&TransactionRecord]) -> Result<(), ClientError> {
        for records in records.chunk_by(|first, second| first.slot == second.slot) {
            self.retry_verified_call(|connection| async move {
                self.verify_block_records(&connection, records).await
            })
            .await?;
        }
        Ok(())
    }

    async fn verify_block_records(
        &self,
        connection: &Connection,
        records: &[&TransactionRecord],
    ) -> Result<(), ClientError> {
        let options = ReadOptions::CONFIRMED.with_min_slot(records[0].slot);
        let proof = match connection.read(&GetReceiptProof { id: records[0].receipt.id }, options).await {
            Err(error) if self.is_withheld(&error) => {
                return Box::pin(self.confirm_records(records, options)).await;
            }
            response => response?.value.block,
        };
        let verify = |root: ProofRoot<'_>| verify_result(root, &proof, options);
        let (result, context) = self.get_known_sets().verify_proof(connection, &proof, verify).await?;
        let method = GetRawBlocks { first_height: context.height, limit: Some(1), omit_receipts: false };
        let block_connection = match self.get_item_limit().find_block_timeout() {
            Some(timeout) => connection.clone().with_timeout(timeout),
            None => connection.clone(),
        };
        let blocks = block_connection.read(&method, options).await?.value;
        let receipts =
            blocks.first().and_then(|block| decode_proven_receipts(&block.receipts.0, result.receipts_hash));
        for record in records {
            let id = record.receipt.id;
            // Only the bytes link the sender, the nonce and the references to the proven id.
            require!(
                !record.transaction.0.is_empty() || (id.0, record.wallet) == (result.block_id.0, None),
                "the record of transaction {id} omits its bytes"
            );
            let proven =
                match receipts.as_ref().and_then(|receipts| receipts.get(record.entry_index as usize)) {
                    Some(receipt) if !receipt.get_code().is_rejection() => {
                        Response { context, value: receipt.into() }
                    }
                    // Another wallet's receipt may have an event of a later rules version.
                    _ => self.read_proven_receipt(connection, id, options).await?,
                };
            if !record.receipt.matches_proven(&proven.value)
                || (record.slot, record.height) != (proven.context.slot, proven.context.height)
            {
                let message = format!("the record of transaction {id} differs from the proven one");
                return Err(ClientError::InvalidProof(message));
            }
        }
        Ok(())
    }

    /// Returns the global record of a proven state that satisfies `options`.
    pub(crate) async fn read_proven_global(
        &self,
        connection: &Connection,
        options: ReadOptions,
    ) -> Result<Response<Global>, ClientError> {
        let Response { context, value } = self.read_proven_commitment(connection, options).await?;
        Ok(Response { context, value: value.global })
    }

    /// Returns the global record and the table commitments of a proven state that satisfies `options`.
    pub(crate) async fn read_proven_commitment(
        &self,
        connection: &Connection,
        options: ReadOptions,
    ) -> Result<Response<StateCommitment>, ClientError> {
        // Every chain has an account, and each account proof holds the global record.
        let (context, _, commitment) = self.read_account_proof(connection, AccountId(0), options).await?;
        Ok(Response { context, value: commitment })
    }

    pub(crate) async fn read_proven_receipt(
        &self,
        connection: &Connection,
        id: TransactionId,
        options: ReadOptions,
    ) -> Result<Response<Receipt>, ClientError> {
        let proof = match connection.read(&GetReceiptProof { id }, options).await {
            Err(error) if self.is_withheld(&error) => {
                return Box::pin(self.read_confirmed_receipt(connection, id, options)).await;
            }
            response => response?.value,
        };
        let verify = |root: ProofRoot<'_>| verify_receipt_proof(root, id, &proof, options.commitment);
        self.get_known_sets().verify_proof(connection, &proof.block, verify).await
    }

    /// Returns the proven receipt of the transaction that consumed `nonce` of `wallet`. If its id is another
    /// transaction's, yours has not applied and never will. A validator that cannot prove one is skipped.
    pub async fn get_verified_nonce_receipt(
        &self,
        wallet: WalletId,
        nonce: u64,
        options: ReadOptions,
    ) -> Result<Response<Receipt>, ClientError> {
        self.retry_verified_call(|connection| async move {
            let record = connection.read(&GetTransactionByNonce { wallet, nonce }, options).await?.value;
            self.prove_nonce_record(&connection, wallet, nonce, record, options).await
        })
        .await
    }

    /// Returns the transaction that is proven to have consumed `nonce` of `wallet`, on this chain or an earlier one, or
    /// `None` if a node lacks that history, and no node that answers supplies it within `retry_timeout`.
    pub async fn get_verified_nonce_transaction(
        &self,
        wallet: WalletId,
        nonce: u64,
    ) -> Result<Option<SignedTransaction>, ClientError> {
        let (client, options) = &self.find_nonce_chain(wallet, nonce, ReadOptions::CONFIRMED).await?;
        let attempt = |connection: Connection| async move {
            let record = connection.read(&GetTransactionByNonce { wallet, nonce }, *options).await?.value;
            let transaction = client.decode_nonce_record(wallet, nonce, record)?;
            client.read_proven_receipt(&connection, transaction.id, *options).await.map(|_| transaction)
        };
        client.retry_history_call(attempt).await
    }

    /// Returns the proven receipt of the transaction in `record`, which must have `nonce` of `wallet`.
    pub(crate) async fn prove_nonce_record(
        &self,
        connection: &Connection,
        wallet: WalletId,
        nonce: u64,
        record: Option<TransactionRecord>,
        options: ReadOptions,
    ) -> Result<Response<Receipt>, ClientError> {
        self.read_proven_receipt(connection, self.decode_nonce_record(wallet, nonce, record)?.id, options)
            .await
    }

    fn decode_nonce_record(
        &self,
        wallet: WalletId,
        nonce: u64,
        record: Option<TransactionRecord>,
    ) -> Result<SignedTransaction, ClientError> {
        let transaction = record.and_then(|record| {
            let (id, envelope) = peek_transaction(&self.get_genesis().chain_id, &record.transaction.0)?;
            let is_expected = (envelope.wallet, envelope.nonce) == (wallet, nonce);
            is_expected.then_some(SignedTransaction { id, envelope, bytes: record.transaction.0 })
        });
        transaction.ok_or_else(|| {
            ClientError::InvalidProof(format!(
                "no transaction with nonce {nonce} of wallet {wallet} was shown"
            ))
        })
    }
}
