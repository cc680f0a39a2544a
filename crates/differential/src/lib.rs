//! Compares the primary executor with the auditor. Tests, the soak and the fuzz targets share this crate;
//! no validator links it.
//!
//! [`Chain`] builds a genesis and signs blocks, [`Generator`] fills them with random transactions, and
//! [`ExecutorPair`] runs them on both executors and panics on any difference.

mod chain;
mod coverage;
mod generator;
mod pair;
mod properties;
mod scenario;

pub use chain::{
    CHAIN_ID, Chain, INITIAL_BALANCE, START_TIME_MS, Signing, VECTOR_WALLET_COUNT, build_approval,
    build_capacity_approval, build_member, build_payment_id, build_vector_genesis, find_position,
    get_account, get_key, make_assets_freezable, maximize_balances,
};
pub use coverage::Coverage;
pub use generator::{Generator, Profile};
pub use pair::ExecutorPair;
pub use scenario::{CodeCounts, Scenario};
