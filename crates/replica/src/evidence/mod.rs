//! Proofs that a validator signed conflicting statements.
//!
//! The [`detector`] compares unverified signatures on the consensus thread. Another thread verifies each conflict that
//! it finds with [`Evidence::verify`], the same function with which a third party checks the stored proof.

mod detector;
mod proof;
#[cfg(test)]
mod tests;

pub(crate) use detector::ConflictDetector;
pub use proof::{Accusation, Claim, ClaimVerifier, Evidence, EvidenceError, Offense};
