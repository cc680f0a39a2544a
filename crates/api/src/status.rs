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
        /// Whether this node is a gateway. The fields about consensus and peers are then zero or empty.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub is_gateway: bool,
        /// On the archive of an ended chain, the chain that continues it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub successor_chain_id: Option<ChainId>,
        /// The software version.
        pub version: String,
        /// The node's health. It is null in the answer of an earlier release.
        #[serde(default)]
        pub condition: Option<Condition>,
        /// A summary of `condition`: whether the node serves clients, or why not.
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
        /// The validators that misbehave or fail, as this validator sees them.
        #[serde(default)]
        pub findings: Vec<ValidatorFinding>,
        /// The file system of the data directory.
        #[serde(default)]
        pub disk: Option<DiskStatus>,
        /// Present while the build's highest rules version is not active.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub rules_upgrade: Option<RulesUpgrade>,
    }

    /// The progress toward the activation of `maxRulesVersion`.
    pub struct RulesUpgrade {
        /// The validators whose operators have approved it.
        pub approved_by: Vec<ValidatorId>,
        /// Their share of the stake, rounded down. The activation needs over 2/3.
        pub approved_stake_percent: u8,
        /// The direct peers that have not announced a build that supports it.
        pub outdated: Vec<ValidatorId>,
    }

    /// One condition of one validator.
    #[derive(Copy, PartialOrd, Ord)]
    pub struct ValidatorFinding {
        /// The validator's index in the genesis.
        pub validator: ValidatorId,
        /// What is wrong with it.
        pub condition: ValidatorCondition,
    }

    /// A misbehavior or a failure of a validator.
    #[derive(Copy, PartialOrd, Ord)]
    pub enum ValidatorCondition {
        /// A stored proof shows that it signed two conflicting statements.
        Equivocating,
        /// A stored proof shows that it voted or vetoed with another result than the confirmed one.
        Dissenting,
        /// It has recently sent a veto, which a validator repeats while its executors disagree.
        Vetoing,
        /// It is connected, but finishes windows so late that its own are skipped.
        Lagging,
        /// It missed its windows, and leads none for the rest of the epoch.
        Demoted,
        /// It is a direct peer without a connection.
        Down,
        /// A value of a later release. No validator sends this name.
        #[serde(other)]
        #[schemars(skip)]
        Unknown,
    }

    /// The space on a validator's disk.
    #[derive(Copy)]
    pub struct DiskStatus {
        /// The size of the file system.
        pub size_bytes: u64,
        /// Its free space.
        pub available_bytes: u64,
        /// The loss of free space over the last 6 hours. It is null for 10 minutes after a start.
        pub growth_bytes_per_second: Option<u64>,
    }

    /// A node's health, as its health checks, metrics, log and status page report it too.
    pub struct Condition {
        /// What the node can do.
        pub state: NodeState,
        /// Why, for an operator.
        pub reason: String,
    }

    /// What a node can do. Only `ready` is healthy.
    #[derive(Copy)]
    pub enum NodeState {
        /// It replays its log, or waits for a quorum to answer.
        Starting,
        /// It has lost its signer state, and waits for a quorum of the other validators.
        Recovering,
        /// It is behind the network.
        #[serde(rename = "catching_up")]
        CatchingUp,
        /// It follows the network, and serves clients.
        Ready,
        /// It confirms no blocks, or reaches no quorum.
        Stalled,
        /// It has stopped until an operator acts.
        Halted,
        /// Its mempool is full, and admits nothing.
        Overloaded,
        /// It serves clients, but history is missing or damaged.
        Repairing,
        /// It was removed from the validator set.
        Leaving,
        /// It serves clients, but an answer or stored data has differed from the auditor's since it started.
        Inconsistent,
        /// It serves clients, but its system clock has stepped, or differs from the other validators'.
        #[serde(rename = "wrong_clock")]
        WrongClock,
        /// A value of a later release. No node sends this name.
        #[serde(other)]
        #[schemars(skip)]
        Unknown,
    }

    /// Whether a node serves clients.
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
        /// It is stalled, overloaded or leaving.
        Unavailable,
        /// A value of a later release. No validator sends this name.
        #[serde(other)]
        #[schemars(skip)]
        Unknown,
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
        /// The executors agree, but an answer or stored data has differed from the auditor's since the start.
        #[serde(rename = "wrong_answer")]
        WrongAnswer,
        /// A value of a later release. No validator sends this name.
        #[serde(other)]
        #[schemars(skip)]
        Unknown,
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
        /// Present on the archive of a chain that a disaster recovery has ended.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub end: Option<Box<crate::ChainEnd>>,
    }
}

impl NodeState {
    /// Every state.
    pub const ALL: [Self; 11] = [
        Self::Starting,
        Self::Recovering,
        Self::CatchingUp,
        Self::Ready,
        Self::Stalled,
        Self::Halted,
        Self::Overloaded,
        Self::Repairing,
        Self::Leaving,
        Self::Inconsistent,
        Self::WrongClock,
    ];

    /// Returns the name in JSON, metrics and logs.
    pub fn get_name(self) -> String {
        serde_json::json!(self).as_str().expect("a unit variant is a string").into()
    }

    /// Returns the summary for clients and load balancers.
    pub fn to_readiness(self) -> Readiness {
        match self {
            // Every node may lack the same history or have the same bug, and each refuses only the affected answers.
            Self::Ready | Self::Repairing | Self::Inconsistent | Self::WrongClock => Readiness::Ready,
            Self::Starting | Self::Recovering | Self::CatchingUp => Readiness::CatchingUp,
            Self::Stalled | Self::Overloaded | Self::Leaving => Readiness::Unavailable,
            Self::Halted => Readiness::Halted,
            Self::Unknown => Readiness::Unknown,
        }
    }
}

impl ValidatorCondition {
    /// Every condition.
    pub const ALL: [Self; 6] =
        [Self::Equivocating, Self::Dissenting, Self::Vetoing, Self::Lagging, Self::Demoted, Self::Down];

    /// Returns the name in JSON, metrics and logs.
    pub fn get_name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

impl DiskStatus {
    const MIN_DAYS_UNTIL_FULL: f64 = 7.0;
    const SECONDS_PER_DAY: f64 = 86_400.0;

    /// Whether the disk is over 90% full, or will be full within 7 days.
    pub fn is_low(&self) -> bool {
        self.available_bytes < self.size_bytes / 10
            || self.compute_days_until_full().is_some_and(|days| days < Self::MIN_DAYS_UNTIL_FULL)
    }

    fn compute_daily_growth_bytes(&self) -> Option<f64> {
        self.growth_bytes_per_second.filter(|rate| *rate > 0).map(|rate| rate as f64 * Self::SECONDS_PER_DAY)
    }

    fn compute_days_until_full(&self) -> Option<f64> {
        Some(self.available_bytes as f64 / self.compute_daily_growth_bytes()?)
    }
}

impl std::fmt::Display for DiskStatus {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (available_gb, size_gb) = (self.available_bytes as f64 / 1e9, self.size_bytes as f64 / 1e9);
        write!(formatter, "{available_gb:.1} of {size_gb:.1} GB free")?;
        if let Some((bytes, days)) = self.compute_daily_growth_bytes().zip(self.compute_days_until_full()) {
            write!(formatter, ", growing by {:.1} GB a day, full in {days:.1} days", bytes / 1e9)?;
        }
        Ok(())
    }
}

fn get_first_rules_version() -> u8 {
    mesa_types::block::FIRST_RULES_VERSION
}
