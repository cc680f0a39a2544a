//! Evidence that lets a client check one validator's answer against a quorum's signatures.

use mesa_types::catalog::CatalogOpening;
use mesa_types::genesis::BlsIdentity;
use mesa_types::merkle::MerklePath;
use mesa_types::state::AccountListProof;
use mesa_types::{AccountId, BlockHeader, BlockResult, Hash, PublicKey, Slot, ValidatorId, ValidatorSet};

use crate::encoding::{Base64, Canonical, Decimal};

define_objects! {
    /// Links one block's result to a confirmation.
    pub struct ResultProof {
        /// The proven block's header.
        #[serde(with = "Canonical")]
        pub header: BlockHeader,
        /// The results of the proven block and its descendants, up to the block or the root that
        /// `confirmation` names: a `u32` count, then 128 bytes each.
        #[serde(with = "Canonical")]
        pub results: Vec<BlockResult>,
        /// The quorum's vote. It is null if `results` ends with the last block of an ended chain, whose result hash
        /// is in the successor's genesis.
        pub confirmation: Option<crate::EncodedConfirmation>,
    }

    /// An account record with its inclusion proof.
    pub struct AccountProofInfo {
        /// The leaf index.
        pub account: AccountId,
        /// The 32-byte account record, which is the leaf.
        pub record: Base64,
        /// The 48 sibling hashes.
        #[serde(with = "Canonical")]
        pub path: MerklePath,
        /// The 204 bytes that follow `"mesa-state"` in the preimage of `state_hash`.
        pub state: Base64,
        /// The block whose state holds the record.
        pub block: ResultProof,
        /// The account's wallet.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub owner: Option<OwnerProofInfo>,
        /// The policy of that wallet, if it ever had guardians. A node of the previous release omits it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub policy: Option<PolicyProofInfo>,
        /// Only for account 0.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub catalog: Option<EncodedCatalog>,
        /// Present if the account's wallet has a trade sequence.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub trade_sequence: Option<EncodedTradeSequence>,
    }

    /// Several account records with one inclusion proof.
    pub struct AccountListProofInfo {
        /// A `u32` count and each account's `u32` id and record, by ascending id. Then a `u32` count and the siblings that
        /// those do not determine, level by level from the leaves, by ascending index.
        #[serde(with = "Canonical")]
        pub list: AccountListProof,
        /// As in an account proof.
        pub state: Base64,
        /// The block whose state holds the records.
        pub block: ResultProof,
    }

    /// The fields of an account proof that link the global record, a wallet and the catalog to `state_hash`.
    #[allow(missing_docs, reason = "`AccountProofInfo` describes each field")]
    pub struct StateProofInfo {
        pub state: Base64,
        pub owner: Option<OwnerProofInfo>,
        pub policy: Option<PolicyProofInfo>,
        pub catalog: Option<EncodedCatalog>,
        pub trade_sequence: Option<EncodedTradeSequence>,
    }

    /// A wallet record with its path in the wallet table.
    pub struct OwnerProofInfo {
        /// The 80-byte wallet record.
        pub record: Base64,
        /// The 48 sibling hashes.
        #[serde(with = "Canonical")]
        pub path: MerklePath,
    }

    /// A policy record with its path to the fifth commitment of a proof's `state`.
    pub struct PolicyProofInfo {
        /// The 32-byte policy record, which is the leaf.
        pub record: Base64,
        /// The 48 sibling hashes.
        #[serde(with = "Canonical")]
        pub path: MerklePath,
        /// The length of the policy table.
        pub policy_count: u32,
        /// The root of the markets' leaves.
        pub markets_root: Hash,
    }

    /// Every asset and market, as the preimage of their roots in a proof's `state`.
    pub struct EncodedCatalog(#[serde(with = "Canonical")] pub CatalogOpening);

    /// A trade sequence, its `u32` index, its path, its table's `u32` length, and the root of the holds' leaves.
    pub struct EncodedTradeSequence(#[serde(with = "Canonical")] pub mesa_types::sequence::TradeSequenceProof);

    /// A receipt with its inclusion proof.
    pub struct ReceiptProofInfo {
        /// The leaf index.
        pub entry_index: u32,
        /// The encoded receipt, whose hash is the leaf.
        pub receipt: Base64,
        /// The 48 sibling hashes.
        #[serde(with = "Canonical")]
        pub path: MerklePath,
        /// The block that produced the receipt.
        pub block: ResultProof,
    }

    /// A validator with stake.
    pub struct MemberInfo {
        /// Its index in the set. That of a removed validator may be given to a later one.
        pub id: ValidatorId,
        /// Its voting weight.
        #[serde(with = "Decimal")]
        pub stake: u64,
        /// Its Ed25519 key.
        pub key: PublicKey,
        /// Its BLS key, if it has one.
        pub bls: Option<BlsIdentity>,
        /// Its peer address. It is empty until a change sets it.
        pub address: String,
        /// The digest of the change that it last approved, or null.
        pub approval: Option<Hash>,
    }

    /// A validator set.
    pub struct SetInfo {
        /// The number of changes since the genesis.
        pub number: u32,
        /// Its `set_hash`.
        pub hash: Hash,
        /// Its first slot.
        pub start_slot: Slot,
        /// The minimum fee while it is current.
        #[serde(with = "Decimal")]
        pub min_fee: u64,
        /// By ascending id.
        pub members: Vec<MemberInfo>,
    }

    /// The validators at one block.
    pub struct Validators {
        /// The set of the block's slot.
        pub current: SetInfo,
        /// The set that is scheduled to follow it, or null.
        pub next: Option<SetInfo>,
    }
}

impl From<AccountProofInfo> for StateProofInfo {
    fn from(
        AccountProofInfo { state, owner, policy, catalog, trade_sequence, .. }: AccountProofInfo,
    ) -> Self {
        Self { state, owner, policy, catalog, trade_sequence }
    }
}

impl SetInfo {
    /// Describes `set`. `approvals` is indexed by validator id, and may be empty.
    pub fn new(set: &ValidatorSet, approvals: &[Hash]) -> Self {
        let members = (0..).map(ValidatorId).zip(&set.members).map(|(id, member)| MemberInfo {
            id,
            stake: member.info.stake,
            key: member.info.key,
            bls: member.info.bls,
            address: String::from_utf8_lossy(&member.address).into_owned(),
            approval: approvals.get(id.to_index()).copied().filter(|digest| *digest != Hash::ZERO),
        });
        let members = members.filter(|member| member.stake > 0).collect();
        let ValidatorSet { number, start_slot, min_fee, .. } = *set;
        Self { number, hash: set.compute_hash(), start_slot, min_fee, members }
    }
}
