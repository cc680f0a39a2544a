//! The state of a validator and the parameters of its chain.

use mesa_types::{AccountId, ChainId, Genesis, Slot, ValidatorId, WalletId};

use crate::encoding::Decimal;

define_objects! {
    /// What the validator process reports about itself.
    #[derive(Default)]
    pub struct NodeStatus {
        /// The validator's index in the genesis.
        pub validator: ValidatorId,
        /// Whether this node is an archive. The fields about consensus and peers are then zero or empty.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub is_archive: bool,
        /// The software version.
        pub version: String,
        /// Whether the validator accepts transactions, or why not.
        pub readiness: Readiness,
        /// Why the validator stopped voting, if it has.
        pub halt_reason: Option<String>,
        /// The slot that consensus is working on.
        pub current_slot: Slot,
        /// The leader of `currentSlot`.
        pub leader: ValidatorId,
        /// The slot of the last block that both executors processed.
        pub executed_slot: Slot,
        /// The validator's votes that are not yet rooted, oldest first.
        pub tower: Vec<Lockout>,
        /// The result of comparing the two executors.
        pub auditor: AuditorState,
        /// The vetoes that the validator has issued or received.
        pub vetoes: Vec<VetoInfo>,
        /// The transactions in the mempool.
        pub pending_transaction_count: u64,
        /// The block entries executed since the process started.
        pub executed_transaction_count: u64,
        /// The user and system CPU time of the process.
        pub cpu_time_us: u64,
        /// The resident memory of the process.
        pub resident_memory_bytes: u64,
        /// The traffic with other validators since the process started.
        pub network: NetworkCounters,
    }

    /// Whether a validator accepts transactions.
    #[derive(Copy, Default)]
    pub enum Readiness {
        /// It follows the network and accepts transactions.
        Ready,
        /// It is behind the network.
        #[default]
        #[serde(rename = "catching_up")]
        CatchingUp,
        /// It stopped voting; `haltReason` gives the cause.
        Halted,
    }

    /// The result of comparing the primary executor with the auditor.
    #[derive(Copy, Default)]
    pub enum AuditorState {
        /// Every result has been equal.
        #[default]
        Agreeing,
        /// A serial re-run settled a mismatch, and the primary executor now runs on one thread.
        Serial,
        /// A mismatch is unsettled.
        Mismatch,
    }

    /// One vote in the lockout tower.
    #[derive(Copy)]
    pub struct Lockout {
        /// The slot voted for.
        pub slot: Slot,
        /// The vote locks the validator for 2 to the power of this many slots.
        pub confirmation_count: u32,
    }

    /// A validator's signed objection to a block's result.
    #[derive(Copy)]
    pub struct VetoInfo {
        /// The validator that objected.
        pub validator: ValidatorId,
        /// The slot of the block.
        pub slot: Slot,
    }

    /// Traffic between validators.
    #[derive(Copy, Default)]
    #[allow(missing_docs, reason = "each field names its counter")]
    pub struct NetworkCounters {
        pub connected_peer_count: u64,
        pub sent_messages: u64,
        pub sent_bytes: u64,
        pub received_messages: u64,
        pub received_bytes: u64,
    }

    /// The output of `getStatus`.
    #[allow(missing_docs, reason = "each field names its value")]
    pub struct Status {
        pub chain_id: ChainId,
        pub confirmed_slot: Slot,
        pub confirmed_height: u64,
        pub finalized_slot: Slot,
        pub finalized_height: u64,
        /// The rules version of the latest confirmed block.
        #[serde(default = "get_first_rules_version")]
        pub rules_version: u8,
        /// The highest rules version that the validator's build can run.
        #[serde(default = "get_first_rules_version")]
        pub max_rules_version: u8,
        /// Whether history that the validator should have is missing or damaged.
        #[serde(default)]
        pub is_repairing: bool,
        pub node: NodeStatus,
    }

    /// The output of `getGenesis`.
    pub struct GenesisInfo {
        /// The hash of `genesis`.
        pub chain_id: ChainId,
        /// The content of `genesis.json`.
        pub genesis: Genesis,
        /// The wallet that creates assets and markets.
        pub operator: WalletId,
        /// The account that receives fees.
        pub treasury: AccountId,
        /// The lowest fee, in minor units of asset 0.
        #[serde(with = "Decimal")]
        pub min_fee: u64,
    }
}

fn get_first_rules_version() -> u8 {
    mesa_types::block::FIRST_RULES_VERSION
}
