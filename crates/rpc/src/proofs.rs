//! The methods that return proofs and validator sets.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use mesa_api::encoding::Base64;
use mesa_api::limits::MAX_PAGE_ITEMS;
use mesa_api::methods::{GetAccountListProof, GetReceiptProof, GetSetProofs, GetValidators};
use mesa_api::{
    AccountListProofInfo, AccountProofInfo, Commitment, Context, EncodedCatalog, ErrorCode, OwnerProofInfo,
    PolicyProofInfo, ReceiptProofInfo, Response, ResultProof, RpcError, SetInfo, Validators,
};
use mesa_storage::{ReadLevel, StateView};
use mesa_types::merkle::MerklePath;
use mesa_types::state::{AccountProof, ProofQuery, StateCommitment};
use mesa_types::{AccountId, BlockResult, Hash, ValidatorSet};

use crate::backend::{Backend, RpcResult, build_not_found_error, check_limit};
use crate::client::{ClientConnection, Resource};
use crate::ended_chain::prove_result;
use crate::history::{HistoryRead, find_transaction};
use crate::state::StateRead;

/// A list of set proofs ends with the one that exceeds this size.
const MAX_SET_PROOF_BYTES: usize = 256 << 10;
/// A proven block that is not among this many newly confirmed blocks counts as abandoned.
const ABANDONMENT_BLOCK_COUNT: u64 = 16;
/// About the most that one account adds to the proof of a full list.
const LISTED_ACCOUNT_BYTES: usize = 1024;
/// A list is proven again if one of its wallets has opened an account meanwhile.
const MAX_LIST_PROOF_ATTEMPTS: usize = 8;

/// Links the block at `height`, which has reached `commitment`, to a confirmation that shows this.
pub(crate) fn prove_by_confirmation(
    backend: &Backend,
    height: u64,
    commitment: Commitment,
) -> RpcResult<ResultProof> {
    let build_error = || {
        RpcError::new(ErrorCode::HistoryUnavailable, format!("no stored confirmation covers height {height}"))
    };
    let header = backend
        .store
        .read_summary(height)
        .map_err(|error| backend.convert_storage_error(error))?
        .ok_or_else(build_error)?
        .header;
    let mut results: Vec<BlockResult> = Vec::new();
    loop {
        let next_height = height + results.len() as u64;
        let proof = backend
            .store
            .read_confirmation_proof(next_height)
            .map_err(|error| backend.convert_storage_error(error))?;
        // A confirmation can finalize its root before the block that it names is in the store.
        let is_last_attempt = proof.is_none();
        let (descendants, confirmation) = match proof {
            Some(proof) => (proof.results, proof.confirmation),
            None if commitment == Commitment::Finalized => {
                (Vec::new(), backend.store.find_finality(height).ok_or_else(build_error)?)
            }
            None => return Err(build_error()),
        };
        results.extend(descendants);
        if commitment == Commitment::Finalized {
            let Some(root_index) =
                results.iter().position(|result| result.block_id == confirmation.vote.root_id)
            else {
                if is_last_attempt {
                    return Err(build_error());
                }
                continue;
            };
            results.truncate(root_index + 1);
        }
        return Ok(ResultProof {
            header,
            results,
            confirmation: Some(mesa_api::EncodedConfirmation(confirmation)),
        });
    }
}

impl HistoryRead for GetReceiptProof {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<ReceiptProofInfo> {
        let build_error =
            || build_not_found_error(&format!("a {} receipt of transaction", context.commitment), self.id);
        let record = find_transaction(backend, context, self.id)?.ok_or_else(build_error)?;
        let block = backend
            .store
            .read_block(record.block.height)
            .map_err(|error| backend.convert_storage_error(error))?
            .ok_or_else(build_error)?;
        let leaves = block.receipts.iter().map(|receipt| Hash::digest(&[receipt.as_bytes()])).collect();
        Ok(ReceiptProofInfo {
            entry_index: record.index,
            receipt: Base64(Bytes::copy_from_slice(record.get_receipt().as_bytes())),
            path: MerklePath::from_leaves(leaves, record.index),
            block: prove_result(backend, record.block.height, context.commitment)?,
        })
    }
}

/// Proves the account at the executed tip, and repeats until that block is confirmed. Returns the block's height.
async fn wait_for_confirmed_proof(
    backend: &Backend,
    client: &ClientConnection,
    query: &ProofQuery,
) -> RpcResult<(u64, AccountProof)> {
    loop {
        let permits = (
            client.proof_permits.acquire_many(query.count_permits()).await,
            client.get_source().proof_permits.acquire_many(query.count_permits()).await,
        );
        let first_height = backend.get_context(Commitment::Confirmed).height;
        let proof = backend.node.prove_account(query.clone()).await?;
        drop(permits);
        let proof = proof.ok_or_else(|| build_not_found_error("account", query.account_id))?;
        if backend.node.get_chain_end().is_some() {
            return Ok((first_height, proof));
        }
        for height in
            first_height..=backend.get_context(Commitment::Confirmed).height + ABANDONMENT_BLOCK_COUNT
        {
            backend.wait_for_tip(Commitment::Confirmed, |tip| tip.height >= height).await;
            if backend.store.get_recent_block(height).is_some_and(|block| block.result == proof.result) {
                return Ok((height, proof));
            }
        }
    }
}

/// Proves `query` in a block that has reached `commitment`.
async fn prove_query(
    backend: &Arc<Backend>,
    client: &Arc<ClientConnection>,
    query: ProofQuery,
    commitment: Commitment,
) -> RpcResult<(Context, AccountProof, ResultProof)> {
    let wait = async {
        let (height, proof) = wait_for_confirmed_proof(backend, client, &query).await?;
        backend.wait_for_tip(commitment, |tip| tip.height >= height).await;
        RpcResult::Ok((height, proof))
    };
    let timeout = backend.config.read_timeout;
    let (height, proof) = tokio::time::timeout(timeout, wait).await.map_err(|_| {
        RpcError::new(ErrorCode::Timeout, format!("the proven block was not {commitment} within {timeout:?}"))
    })??;
    let block = backend.run_read(client, move |backend| prove_result(backend, height, commitment)).await?;
    Ok((Context { slot: block.header.slot, height, commitment }, proof, block))
}

pub(crate) fn encode_state(state: &StateCommitment) -> Base64 {
    let tables = [state.wallets, state.accounts, state.assets, state.holds, state.markets];
    Base64([bytemuck::bytes_of(&state.global), bytemuck::cast_slice(&tables)].concat().into())
}

pub(crate) async fn prove_account_list(
    backend: &Arc<Backend>,
    client: &Arc<ClientConnection>,
    GetAccountListProof { wallets, asset }: GetAccountListProof,
    commitment: Commitment,
) -> RpcResult<Response<AccountListProofInfo>> {
    check_limit("the wallet count", wallets.len(), MAX_PAGE_ITEMS)?;
    let _charge = client.try_charge(Resource::RequestBytes, wallets.len() * LISTED_ACCOUNT_BYTES)?;
    let (wallets, staleness) = (Arc::new(BTreeSet::from_iter(wallets)), backend.get_staleness());
    let find_accounts = || {
        let wallets = wallets.clone();
        backend.run_read(client, move |backend| {
            let view = backend.store.read_state(ReadLevel::Confirmed);
            let accounts = wallets.iter().flat_map(|wallet| view.list_accounts(*wallet));
            Ok(BTreeSet::from_iter(accounts.filter(|(_, account)| account.asset == asset).map(|(id, _)| id)))
        })
    };
    let mut account_ids = find_accounts().await?;
    if account_ids.len() < wallets.len() && staleness.is_some() {
        let error = RpcError::new(ErrorCode::NotFound, format!("a wallet has no account of asset {asset}"));
        return backend.check_absence::<GetAccountListProof>(Err(error), staleness, None);
    }
    for _ in 0..MAX_LIST_PROOF_ATTEMPTS {
        let listed_ids: Arc<[AccountId]> = account_ids.into_iter().collect();
        // Every chain has account 0.
        let account_id = listed_ids.last().copied().unwrap_or(AccountId(0));
        let query = ProofQuery { account_id, listed_ids: listed_ids.clone() };
        let (context, proof, block) = prove_query(backend, client, query, commitment).await?;
        // The proven block is above the state of the first lookup, so it may have opened further accounts.
        account_ids = find_accounts().await?;
        if account_ids.range(..AccountId(proof.commitment.accounts.length)).eq(listed_ids.iter()) {
            let state = encode_state(&proof.commitment);
            return Ok(Response { context, value: AccountListProofInfo { list: proof.list, state, block } });
        }
    }
    let message =
        format!("the wallets opened accounts during each of {MAX_LIST_PROOF_ATTEMPTS} proofs; retry");
    Err(RpcError::new(ErrorCode::Timeout, message))
}

pub(crate) async fn prove_account(
    backend: &Arc<Backend>,
    client: &Arc<ClientConnection>,
    account: AccountId,
    commitment: Commitment,
) -> RpcResult<Response<AccountProofInfo>> {
    let (context, proof, block) = prove_query(backend, client, account.into(), commitment).await?;
    let value = AccountProofInfo {
        account: proof.account_id,
        record: Base64(Bytes::copy_from_slice(bytemuck::bytes_of(&proof.account))),
        state: encode_state(&proof.commitment),
        path: proof.path,
        block,
        owner: proof.owner.map(|owner| OwnerProofInfo {
            record: Base64(Bytes::copy_from_slice(bytemuck::bytes_of(&owner.0))),
            path: owner.1,
        }),
        policy: proof.policy.map(|proof| PolicyProofInfo {
            record: Base64(Bytes::copy_from_slice(bytemuck::bytes_of(&proof.policy))),
            path: proof.path,
            policy_count: proof.policy_count,
            markets_root: proof.markets_root,
        }),
        catalog: proof.catalog.map(|catalog| EncodedCatalog(*catalog)),
        trade_sequence: proof.trade_sequence.map(|proof| mesa_api::EncodedTradeSequence(*proof)),
    };
    Ok(Response { context, value })
}

/// A halted or stale node answers too, because each proof is verifiable.
pub(crate) fn list_set_proofs(backend: &Backend, method: GetSetProofs) -> RpcResult<Response<Vec<Base64>>> {
    let (mut value, mut byte_count) = (Vec::new(), 0);
    for proof in backend.node.list_set_proofs(method.first_number) {
        let bytes = proof.encode();
        byte_count += bytes.len();
        value.push(Base64(bytes.into()));
        if byte_count > MAX_SET_PROOF_BYTES {
            break;
        }
    }
    // On an ended chain, an empty list would say for good that no later set has started.
    let number = method.first_number.max(1);
    if value.is_empty()
        && backend.node.get_chain_end().is_some()
        && number <= backend.store.read_state(ReadLevel::Confirmed).get_current_set_number()
    {
        return Err(build_missing_set_error(number));
    }
    Ok(Response { context: backend.get_context(Commitment::Finalized), value })
}

fn build_missing_set_error(number: u32) -> RpcError {
    RpcError::new(
        ErrorCode::HistoryUnavailable,
        format!("this node lacks the proof of validator set {number}"),
    )
}

impl StateRead for GetValidators {
    fn read_view(&self, backend: &Backend, view: &StateView<'_>) -> RpcResult<Validators> {
        let min_fee = view.get_global().min_fee;
        let describe_current =
            |set: &ValidatorSet, approvals: &[Hash]| SetInfo { min_fee, ..SetInfo::new(set, approvals) };
        let describe_genesis = || describe_current(&ValidatorSet::from_genesis(&backend.genesis), &[]);
        let Some(governance) = view.get_governance() else {
            return Ok(Validators { current: describe_genesis(), next: None });
        };
        let latest = &governance.set;
        if latest.start_slot <= view.get_position().slot {
            let digests = Vec::from_iter(governance.approvals.iter().map(|approval| approval.digest));
            return Ok(Validators { current: describe_current(latest, &digests), next: None });
        }
        let current = match latest.number - 1 {
            0 => describe_genesis(),
            number => {
                let proof = backend
                    .node
                    .list_set_proofs(number)
                    .into_iter()
                    .next()
                    .ok_or_else(|| build_missing_set_error(number))?;
                describe_current(&proof.set, &[])
            }
        };
        Ok(Validators { current, next: Some(SetInfo::new(latest, &[])) })
    }
}
