//! Signing, signature verification and key files.
//!
//! Nothing here starts a thread: callers spread batches over their own threads. The auditor verifies signatures
//! with code that shares no curve arithmetic with this crate.

mod assignment;
mod bls;
mod committee;
#[cfg(target_arch = "x86_64")]
mod cpu;
mod ed25519;
mod hashing;
mod key_file;
mod keys;
mod set_history;

pub use assignment::SignatureAssignment;
pub use committee::{Committee, CommitteeError, QuorumError, SetProofError};
pub use ed25519::{
    Backend, SignatureCheck, VerdictScope, get_backend_name, get_false_batch_failure_count, is_weak_key,
    prefault_key_cache, verify_signature, verify_signatures, verify_signatures_in_scope,
};
pub use hashing::{has_avx512_hashing, hash_inputs, hash_keyed_inputs};
pub use key_file::{KeyFile, KeyFileError};
pub use keys::{SignatureShare, SigningKey, ValidatorKeys};
pub use set_history::SetHistory;
