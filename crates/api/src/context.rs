//! The chain position that every response carries, and the options that select it.

use mesa_types::Slot;

define_objects! {
    /// How far a block has progressed in consensus.
    #[derive(Copy, Default, PartialOrd, Ord)]
    pub enum Commitment {
        /// More than 2/3 of the stake voted for the block and its result.
        Confirmed,
        /// The block is an ancestor of the root of a confirmed vote.
        #[default]
        Finalized,
    }

    /// The block that a response reflects.
    #[derive(Copy)]
    pub struct Context {
        /// The block's slot.
        pub slot: Slot,
        /// The block's height.
        pub height: u64,
        /// The block's commitment.
        pub commitment: Commitment,
    }

    /// The result of every method.
    pub struct Response<T> {
        /// The block that `value` reflects.
        pub context: Context,
        /// The method's output.
        pub value: T,
    }

    /// A [`Response`] as the server encodes it.
    pub struct ServedResponse<T> {
        /// The block that `value` reflects.
        pub context: Context,
        /// The method's output.
        pub value: T,
        /// Present if the network may have confirmed blocks that this validator lacks.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub stale: Option<Staleness>,
    }

    /// Why, and for how long, a validator has not followed the network.
    #[derive(Copy)]
    pub struct Staleness {
        /// The cause.
        pub cause: StaleCause,
        /// The time since the validator confirmed its latest block, on its own monotonic clock.
        pub age_ms: u64,
    }

    /// Why a validator's state may be out of date.
    #[derive(Copy)]
    pub enum StaleCause {
        /// It stopped voting.
        Halted,
        /// It knows of confirmed blocks that it has not executed.
        Behind,
        /// It confirmed no block for a while or fell behind, and no quorum has shown since that it is up to date.
        Stalled,
        /// It is the archive of a chain that a disaster recovery has ended.
        Ended,
        /// A value of a later release. No validator sends this name.
        #[serde(other)]
        #[schemars(skip)]
        Unknown,
    }

    /// The parameters that every read accepts besides its own.
    #[derive(Copy, Default)]
    pub struct ReadOptions {
        /// The commitment of the state to read.
        #[serde(default)]
        pub commitment: Commitment,
        /// Waits for this slot instead of asking a quorum for the latest finalized slot.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub min_context_slot: Option<Slot>,
    }
}

impl ReadOptions {
    /// Reads the validator's latest confirmed state.
    pub const CONFIRMED: Self = Self { commitment: Commitment::Confirmed, min_context_slot: None };
    /// Reads a state that reflects every slot finalized before the request.
    pub const FINALIZED: Self = Self { commitment: Commitment::Finalized, min_context_slot: None };

    /// Requires a state at `slot` or later. This skips the quorum round of a finalized read.
    pub const fn with_min_slot(self, slot: Slot) -> Self {
        Self { min_context_slot: Some(slot), ..self }
    }
}

impl From<Commitment> for ReadOptions {
    fn from(commitment: Commitment) -> Self {
        Self { commitment, min_context_slot: None }
    }
}

impl std::fmt::Display for Commitment {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        serde::Serialize::serialize(self, formatter)
    }
}
