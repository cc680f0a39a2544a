//! Proofs that a validator signed conflicting statements.
//!
//! The [`collector`] compares unverified signatures on the consensus thread. Another thread verifies each conflict that
//! it finds with [`Evidence::verify`], the same function with which a third party checks the stored proof.

mod collector;
mod proof;
#[cfg(test)]
mod tests;

pub(crate) use collector::EvidenceCollector;
pub use proof::{Accusation, Claim, ClaimVerifier, Evidence, EvidenceError, Offense};
