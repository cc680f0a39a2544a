//! Mesa's consensus protocol as a deterministic state machine. `docs/consensus.md` states the rules that the
//! comments cite (B1, A3, ...).
//!
//! [`Core`] takes an [`Input`] and the current time, and queues [`Output`]s. Threads, clocks, disks, sockets and
//! entropy belong to the caller, so the validator and the simulator run the same code. The core holds every
//! signed message until the state that it depends on is durable, and every buffer in it is bounded.
//!
//! Safety rests on `rules.rs` and `lockout.rs`, which are pure. `state_machine` gathers their facts and acts on their
//! answers. `pacing.rs`, `schedule` and `budget.rs` affect only latency and cost.

mod activation;
mod aggregator;
mod authenticator;
mod budget;
mod clock;
mod config;
#[cfg(feature = "fault-injection")]
mod derivation;
mod faults;
mod interface;
mod lockout;
mod message;
mod pacing;
mod peer_status;
mod protocol;
mod quorum_delay;
mod rules;
mod safety_state;
mod schedule;
mod stake;
mod state_machine;
mod statement;
mod stored_evidence;
mod sum_verifier;
mod suspicion;
mod timeout_rule;
mod timers;
mod tree;
mod verification;
pub mod window;

pub use activation::Announcement;
pub use authenticator::{Authenticator, CommitteeAuthenticator, SetAuthenticators};
pub use clock::{ClockFault, ClockReading, ClockSource};
pub use config::{Config, MAX_FULL_MESH_VALIDATORS, Restore, RestoreError, compute_broadcast_interval};
#[cfg(feature = "fault-injection")]
pub use derivation::Derivation;
#[cfg(feature = "fault-injection")]
pub use faults::{Faults, UnknownFault};
pub use interface::{
    BlockTemplate, Counters, DecidedBlock, Input, LeaderView, MemoryUsage, Output, ReadTiming, RecoveryPhase,
    RulesStatus, Status,
};
pub use mesa_crypto::SignatureShare;
pub use message::{
    DecodeError, FORMAT_VERSION, Message, Proofs, Proposal, RangeReply, RangeRequest, SignedHistory,
    StartupReply,
};
pub use peer_status::{Delays, Heartbeat, PeerStatus};
pub use protocol::{Protocol, TOWER_DEPTH};
#[cfg(feature = "fault-injection")]
pub use rules::SafetyRule;
pub use safety_state::{HaltReason, SafetyState};
pub use stake::StakeTable;
pub use state_machine::Core;
pub use statement::{
    Ack, BlockCertificate, PartialSignature, Signed, Statement, Timeout, TimeoutCertificate, Veto,
};
pub use stored_evidence::EvidenceVerifier;
pub use sum_verifier::SumVerifier;
pub use suspicion::{Suspicion, ValidatorMask};
pub use timeout_rule::TimeoutRule;
pub use timers::Timer;
pub use verification::select_timeout_groups;
pub use window::Window;
