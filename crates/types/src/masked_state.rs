//! The state commitment that a private node shows to a client that is no participant (`docs/access.md`).
//!
//! No leaf has a salt, so a reader could confirm a guess of a whole table by its root.

use crate::Hash;
use crate::catalog::MarketOpening;
use crate::state::{Market, StateCommitment, TableCommitment};

/// A state without its balances, holds, seats and orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MaskedState {
    /// The root of the accounts is zero, the hold table is empty, and each market is [`MarketOpening::to_masked`].
    pub commitment: StateCommitment,
    /// The root of the masked markets' leaves.
    pub markets_root: Hash,
}

impl MaskedState {
    /// Also removes the roots of the wallets, the policies and the trade sequences. A reader that knows one root of the
    /// wallets could otherwise find each later nonce by trial.
    pub fn remove_wallets(&self) -> StateCommitment {
        let StateCommitment { wallets, markets, .. } = self.commitment;
        StateCommitment {
            wallets: TableCommitment { root: Hash::ZERO, ..wallets },
            holds: TableCommitment::default(),
            markets: TableCommitment { root: self.markets_root, ..markets },
            ..self.commitment
        }
    }
}

impl MarketOpening {
    /// Returns the opening of the same market before its first deposit.
    pub fn to_masked(&self) -> Self {
        let market = Market { next_sequence: [0; 7], ..self.market };
        Self { market, seats: TableCommitment::default(), orders: TableCommitment::default() }
    }
}
