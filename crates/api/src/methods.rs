//! One parameter type per method, with the method's name and output type.

use mesa_types::{AccountId, AssetId, MarketId, PublicKey, Slot, TransactionId, WalletId};
use schemars::JsonSchema;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::encoding::Base64;
use crate::{
    AccountBalance, AccountInfo, AccountProofInfo, Amount, AssetInfo, BlockSummary, Book, Commitment,
    GenesisInfo, HoldInfo, HoldState, MarketInfo, Page, Posting, RawBlock, ReceiptProofInfo, SeatInfo,
    Status, SubmitResult, Topic, TransactionKey, TransactionRecord, TransactionStatus, WalletInfo,
};

/// The parameters of a method.
pub trait Method: Serialize + DeserializeOwned + JsonSchema + Send + Sync + 'static {
    /// The JSON-RPC method name.
    const NAME: &str;
    /// The `value` of the response.
    type Output: Serialize + DeserializeOwned + JsonSchema + Send + 'static;
}

/// A method that also accepts the fields of [`ReadOptions`](crate::ReadOptions).
pub trait ReadMethod: Method {}

macro_rules! define_methods {
    ($describe:ident, $names:ident, $($(#[$attribute:meta])* $method:literal: $name:ident $fields:tt -> $output:ty;)*) => {
        $(
            define_objects! {
                $(#[$attribute])*
                #[serde(deny_unknown_fields)]
                pub struct $name $fields
            }

            impl Method for $name {
                const NAME: &str = $method;
                type Output = $output;
            }
        )*

        const $names: &[&str] = &[$($method),*];

        pub(crate) fn $describe(generator: &mut schemars::SchemaGenerator) -> Vec<serde_json::Value> {
            vec![$(crate::openrpc::describe_method::<$name>(generator)),*]
        }
    };
}

macro_rules! define_read_methods {
    ($($(#[$attribute:meta])* $method:literal: $name:ident $fields:tt -> $output:ty;)*) => {
        define_methods! { describe_read_methods, READ_METHOD_NAMES, $($(#[$attribute])* $method: $name $fields -> $output;)* }

        $(impl ReadMethod for $name {})*
    };
}

/// Returns the name of every method.
pub fn iter_method_names() -> impl Iterator<Item = &'static str> {
    READ_METHOD_NAMES.iter().chain(OTHER_METHOD_NAMES).copied()
}

define_methods! {
    describe_other_methods,
    OTHER_METHOD_NAMES,

    /// Returns the validator's slots, readiness and counters.
    "getStatus": GetStatus {} -> Status;

    /// Returns the chain id, the stake table and the minimum fee.
    "getGenesis": GetGenesis {} -> GenesisInfo;

    /// Returns the claims that a key signs to obtain an access token.
    "getChallenge": GetChallenge {} -> crate::Challenge;

    /// Adds access tokens to the connection, and removes its expired ones. Over HTTP, use the Authorization header.
    "authenticate": Authenticate {
        /// JSON Web Tokens.
        pub tokens: Vec<String>,
    } -> ();

    /// Returns the encoded proofs of consecutive validator sets. The list ends at the latest set or after 256 KiB.
    "getSetProofs": GetSetProofs {
        /// The number of the first set. The set after the genesis has number 1.
        pub first_number: u32,
    } -> Vec<Base64>;

    /// Returns the validator's latest block at `commitment`, signed together with `nonce`. It waits like a read without
    /// `minContextSlot`.
    "getSignedHeight": GetSignedHeight {
        /// Random bytes, which show that the answer is later than the request.
        pub nonce: mesa_types::Hash,
        /// The commitment of the block.
        #[serde(default)]
        pub commitment: Commitment,
    } -> crate::SignedHeight;

    /// Admits transactions and returns one result for each without waiting for a block.
    "submit": Submit {
        /// Signed transactions.
        #[serde(deserialize_with = "Base64::deserialize_list")]
        pub transactions: Vec<Base64>,
    } -> Vec<SubmitResult>;

    /// Admits transactions and waits until each has a final status at `commitment`, or until the timeout.
    "submitAndWait": SubmitAndWait {
        /// Signed transactions.
        #[serde(deserialize_with = "Base64::deserialize_list")]
        pub transactions: Vec<Base64>,
        /// The commitment to wait for.
        #[serde(default)]
        pub commitment: Commitment,
        /// The longest wait. The default is 30,000 and the maximum 120,000.
        pub timeout_ms: Option<u64>,
    } -> Vec<SubmitResult>;

    /// Admits transactions and reports them in `outcomes`, `refusals` and `finalized` notifications. WebSocket only.
    "streamTransactions": StreamTransactions {
        /// The number that notifications use for the first transaction. The others follow consecutively.
        pub first_sequence: u64,
        /// Signed transactions.
        #[serde(deserialize_with = "Base64::deserialize_list")]
        pub transactions: Vec<Base64>,
        /// Lets a validator that lags report these outcomes before its own state includes their block.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub early_outcomes: bool,
        /// Makes a gateway only watch these transactions, which were submitted to another node. It reports those that
        /// execute within a second, and refuses the others with `timeout`.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub is_standby: bool,
    } -> ();

    /// Starts `subscription` notifications. WebSocket only.
    "subscribe": Subscribe {
        /// A number that identifies the subscription on this connection.
        pub subscription: u64,
        /// What to report.
        pub topic: Topic,
        /// The commitment at which a block is reported.
        #[serde(default)]
        pub commitment: Commitment,
        /// Reports the blocks above this height. The default is the latest height.
        pub after_height: Option<u64>,
        /// The chain that `afterHeight` belongs to. A successor chain requires it for a height above 0.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub after_chain_id: Option<mesa_types::ChainId>,
    } -> ();

    /// Ends a subscription and returns whether it existed. WebSocket only.
    "unsubscribe": Unsubscribe {
        /// The number given to `subscribe`.
        pub subscription: u64,
    } -> bool;
}

define_read_methods! {
    /// Returns the latest slot.
    "getSlot": GetSlot {} -> Slot;

    /// Returns one account.
    "getBalance": GetBalance {
        /// The account.
        pub account: AccountId,
    } -> AccountInfo;

    /// Returns several accounts from one state, with null for each that does not exist.
    "getBalances": GetBalances {
        /// The accounts.
        pub accounts: Vec<AccountId>,
    } -> Vec<Option<AccountInfo>>;

    /// Returns each wallet's balances after a past block, or null if it does not exist. The list may end early.
    "getBalancesAtHeight": GetBalancesAtHeight {
        /// The wallets.
        pub wallets: Vec<WalletId>,
        /// The only asset to include.
        pub asset: Option<AssetId>,
        /// The block's height. 0 is the genesis.
        pub height: u64,
    } -> Vec<Option<Vec<AccountBalance>>>;

    /// Returns an account's balance in the genesis state, or null if it was opened later.
    "getGenesisBalance": GetGenesisBalance {
        /// The account.
        pub account: AccountId,
    } -> Option<Amount>;

    /// Returns a wallet's keys, nonce and accounts.
    "getWallet": GetWallet {
        /// The wallet.
        pub wallet: WalletId,
    } -> WalletInfo;

    /// Returns the next nonce of several wallets from one state, with null for each that does not exist.
    "getNonces": GetNonces {
        /// The wallets.
        pub wallets: Vec<WalletId>,
    } -> Vec<Option<u64>>;

    /// Returns every asset.
    "getAssets": GetAssets {} -> Vec<AssetInfo>;

    /// Returns every market.
    "getMarkets": GetMarkets {} -> Vec<MarketInfo>;

    /// Returns a market's best price levels.
    "getBook": GetBook {
        /// The market.
        pub market: MarketId,
        /// The number of levels per side. The default is 100 and the maximum 1,000.
        pub depth: Option<u32>,
    } -> Book;

    /// Returns a wallet's deposit and resting orders in a market, or null if it has never deposited.
    "getOrders": GetOrders {
        /// The market.
        pub market: MarketId,
        /// The wallet.
        pub wallet: WalletId,
    } -> Option<SeatInfo>;

    /// Returns the live holds from or to an account.
    "getHolds": GetHolds {
        /// The account.
        pub account: AccountId,
        /// The `nextCursor` of the previous page.
        pub cursor: Option<String>,
    } -> Page<HoldInfo>;

    /// Returns a live hold, or the receipt that closed it under rules version 3 or later.
    "getHold": GetHold {
        /// The account that placed the hold.
        pub from: AccountId,
        /// The nonce of the transaction that placed it, or 2^51 plus the log index of its payment id.
        pub hold_id: u64,
    } -> HoldState;

    /// Returns the transactions under rules version 3 or later in which a wallet traded, newest first.
    "getFills": GetFills {
        /// The maker or the taker.
        pub wallet: WalletId,
        /// The `nextCursor` of the previous page.
        pub cursor: Option<String>,
        /// The page size. The default is 100 and the maximum 1,000.
        pub limit: Option<u32>,
    } -> Page<TransactionRecord>;

    /// Returns the wallets that have a key, by ascending id. A page may be empty although another follows.
    "findWallets": FindWallets {
        /// The wallet's key, not its trade key.
        pub key: PublicKey,
        /// The `nextCursor` of the previous page.
        pub cursor: Option<String>,
    } -> Page<WalletId>;

    /// Returns the transaction with this id that consumed a nonce, or null.
    "getTransaction": GetTransaction {
        /// The transaction id.
        pub id: TransactionId,
    } -> Option<TransactionRecord>;

    /// Returns the transaction that consumed a wallet nonce or a trade nonce, or null.
    "getTransactionByNonce": GetTransactionByNonce {
        /// The sender.
        pub wallet: WalletId,
        /// The nonce.
        pub nonce: u64,
    } -> Option<TransactionRecord>;

    /// Returns the status of each transaction.
    "getTransactionStatuses": GetTransactionStatuses {
        /// The transactions.
        pub transactions: Vec<TransactionKey>,
    } -> Vec<TransactionStatus>;

    /// Returns whether a transaction is executed, superseded or expired, or else pending: it can still apply.
    "lookUpTransaction": LookUpTransaction {
        /// The transaction's fields. Pass either this or `transaction`.
        pub key: Option<TransactionKey>,
        /// The signed transaction.
        pub transaction: Option<Base64>,
    } -> SubmitResult;

    /// Returns the receipts that change an account's balance, newest first.
    "getHistory": GetHistory {
        /// The account.
        pub account: AccountId,
        /// The lowest height to include.
        pub min_height: Option<u64>,
        /// The highest height to include.
        pub max_height: Option<u64>,
        /// Returns the oldest receipt first.
        #[serde(default)]
        pub oldest_first: bool,
        /// The `nextCursor` of the previous page.
        pub cursor: Option<String>,
        /// The page size. The default is 100 and the maximum 1,000.
        pub limit: Option<u32>,
    } -> Page<TransactionRecord>;

    /// Returns the changes of balances above a height, oldest first. A page may be empty although another follows.
    "getPostings": GetPostings {
        /// The last height that the caller has read.
        pub after_height: u64,
        /// The chain that `afterHeight` belongs to. A successor chain requires it for a height above 0.
        pub after_chain_id: Option<mesa_types::ChainId>,
        /// The highest height to include.
        pub max_height: Option<u64>,
        /// Selects the wallets that have this guardian, and those that had it, up to its removal.
        pub guardian: Option<WalletId>,
        /// Selects the accounts in this asset.
        pub asset: Option<AssetId>,
        /// The `nextCursor` of the previous page.
        pub cursor: Option<String>,
        /// The page ends with the receipt that reaches this many rows. The default and the maximum are 20,000.
        pub limit: Option<u32>,
    } -> Page<Posting>;

    /// Returns the transactions that carry a payment reference, newest first.
    "findTransactions": FindTransactions {
        /// The reference, as 1 to 64 bytes of UTF-8.
        pub reference: String,
        /// The `nextCursor` of the previous page.
        pub cursor: Option<String>,
        /// The page size. The default is 100 and the maximum 1,000.
        pub limit: Option<u32>,
        /// Also returns a batch that has applied although its payments with the reference failed, from rules version 6 on.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub include_failed: bool,
    } -> Page<TransactionRecord>;

    /// Returns a block's header and result. The genesis block, at height 0, has neither.
    "getBlock": GetBlock {
        /// The block's height. The default is the latest.
        pub height: Option<u64>,
    } -> BlockSummary;

    /// Returns the height of the first block at or after a time, or null if there is none yet.
    "findHeight": FindHeight {
        /// Unix time.
        pub timestamp_ms: u64,
    } -> Option<u64>;

    /// Returns consecutive encoded blocks. The list ends at the latest block, at `limit` or after 4 MiB.
    "getRawBlocks": GetRawBlocks {
        /// The height of the first block. The first block after the genesis has height 1.
        pub first_height: u64,
        /// The maximum number of blocks. The default and the maximum are 1,000.
        pub limit: Option<u32>,
        /// Leaves `receipts` empty.
        #[serde(default)]
        pub omit_receipts: bool,
    } -> Vec<RawBlock>;

    /// Returns consecutive encoded block headers. The list ends at the latest block or at `limit`.
    "getHeaders": GetHeaders {
        /// The height of the first block, from 1.
        pub first_height: u64,
        /// The maximum number of headers. The default is 100 and the maximum 1,000.
        pub limit: Option<u32>,
    } -> Vec<crate::EncodedHeader>;

    /// Returns the parts of an account proof that hold no balance. They lead to the block's `stateHash`. A private
    /// node masks both, except for a participant.
    "getStateProof": GetStateProof {
        /// An account of the wallet to prove. The proof for account 0 has the catalog.
        pub account: AccountId,
    } -> crate::StateProofInfo;

    /// Returns an account with a proof that links it to a confirmation.
    "getAccountProof": GetAccountProof {
        /// The account.
        pub account: AccountId,
    } -> AccountProofInfo;

    /// Returns the accounts of several wallets with one proof. It omits a wallet that has no such account.
    "getAccountListProof": GetAccountListProof {
        /// Up to 1,000 wallets.
        pub wallets: Vec<WalletId>,
        /// The asset of the accounts.
        pub asset: AssetId,
    } -> crate::AccountListProofInfo;

    /// Returns a transaction's receipt with a proof that links it to a confirmation.
    "getReceiptProof": GetReceiptProof {
        /// The transaction id.
        pub id: TransactionId,
    } -> ReceiptProofInfo;

    /// Returns the current validator set with its approvals, and the scheduled one.
    "getValidators": GetValidators {} -> crate::Validators;

    /// Returns the header of a wallet's payment log, or null if the wallet has never reserved one.
    "getPaymentLog": GetPaymentLog {
        /// The paying wallet.
        pub wallet: WalletId,
    } -> Option<crate::PaymentLogInfo>;

    /// Returns consecutive records of a payment log, evicted ones included. The list may end early, but is empty only
    /// at the log's end or with a `limit` of 0.
    "getPaymentRecords": GetPaymentRecords {
        /// The paying wallet.
        pub wallet: WalletId,
        /// The index of the first record. It is at most the log's length.
        pub first_index: u64,
        /// The maximum number of records. The default and the maximum are 16,384.
        pub limit: Option<u32>,
    } -> crate::PaymentRecords;

    /// Returns the outcome of each payment id. The list may end early, but has at least one item.
    "getPayments": GetPayments {
        /// The paying wallet.
        pub wallet: WalletId,
        /// Up to 4,096 ids.
        pub payment_ids: Vec<mesa_types::PaymentId>,
    } -> Vec<crate::PaymentInfo>;

    /// Returns the next nonce of a temporary sequence, or null before its first transaction and after its removal.
    "getTemporaryNonce": GetTemporaryNonce {
        /// The sender.
        pub wallet: WalletId,
        /// The sequence's name.
        pub sequence: mesa_types::temporary_sequence::SequenceName,
    } -> Option<u64>;

    /// Returns the capacities of the state, and the price of a payment log's pages.
    "getLimits": GetLimits {} -> crate::LimitsInfo;
}
