//! Evidence that lets a client check one validator's answer against a quorum's signatures.

use mesa_types::merkle::MerklePath;
use mesa_types::{AccountId, BlockHeader, BlockResult, Confirmation};

use crate::encoding::{Base64, Canonical};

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
        /// The quorum's vote.
        #[serde(with = "Canonical")]
        pub confirmation: Confirmation,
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
    }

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
}
