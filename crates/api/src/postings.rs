//! The rows of `getPostings` and of the topic `postings`.

use mesa_types::{AccountId, AssetId, TransactionId, WalletId};

use crate::encoding::Decimal;

/// How a posting changes the balance. A fee lowers it, as a debit does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, schemars::JsonSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the specification defines each event under the same name")]
pub enum PostingKind {
    Fee,
    Debit,
    Credit,
}

define_objects! {
    /// One change of one account's balance. Its height and its two indexes identify it on its chain.
    pub struct Posting {
        /// The block's height.
        pub height: u64,
        /// The receipt's index in the block.
        pub entry_index: u32,
        /// The event's index in the receipt.
        pub event_index: u32,
        /// The block's Unix time.
        pub timestamp_ms: u64,
        /// The transaction id, or the block id for the block receipt.
        pub transaction_id: TransactionId,
        /// The event's type.
        #[serde(rename = "type")]
        pub kind: PostingKind,
        /// The account's owner.
        pub wallet: WalletId,
        /// The account.
        pub account: AccountId,
        /// The account's asset.
        pub asset: AssetId,
        /// The size of the change.
        #[serde(with = "Decimal")]
        pub amount: u64,
        /// The balance after the change.
        #[serde(with = "Decimal")]
        pub balance: u64,
        /// The other wallet of a transfer, a settlement's leg or a capture, or the sender whose fee a sponsor paid.
        pub counterparty: Option<WalletId>,
        /// The payment reference. Bytes that are not UTF-8 become U+FFFD.
        pub reference: String,
        /// The payment id of a debit or a credit, which belongs to the transaction's sender.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub payment_id: Option<mesa_types::PaymentId>,
    }

    /// The accounts whose postings are selected. Without a field, it selects all.
    #[derive(Copy, Default)]
    #[serde(deny_unknown_fields)]
    pub struct PostingFilter {
        /// Selects the wallets that have this guardian, and those that had it, up to its removal.
        pub guardian: Option<WalletId>,
        /// Selects the accounts in this asset.
        pub asset: Option<AssetId>,
    }
}

impl Posting {
    /// Returns the key by which postings are ordered.
    pub fn get_position(&self) -> (u64, u32, u32) {
        (self.height, self.entry_index, self.event_index)
    }
}
