//! The asset and market tables, as the preimage of their roots in a state commitment.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::compute_root;
use crate::state::{Asset, Market, StateCommitment, TableCommitment};
use crate::validator_set::wrap_assets_root;
use crate::{AccountId, Hash};

/// The account whose proof includes a [`CatalogOpening`]. Every chain has it.
pub const CATALOG_ACCOUNT: AccountId = AccountId(0);

/// The preimage of a market's leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MarketOpening {
    /// The market's record.
    pub market: Market,
    /// `commit(seats)`.
    pub seats: TableCommitment,
    /// `commit(orders)`.
    pub orders: TableCommitment,
}

impl MarketOpening {
    /// Computes the market's leaf.
    pub fn compute_leaf(&self) -> Hash {
        Hash::digest(&[bytemuck::bytes_of(&self.market), bytemuck::cast_slice(&[self.seats, self.orders])])
    }
}

/// Computes the `tail` of a state commitment from the root of the markets' leaves.
pub fn wrap_markets_root(markets_root: Hash, policies: TableCommitment) -> Hash {
    match policies.length {
        0 => markets_root,
        _ => Hash::digest(&[b"mesa-policies", &markets_root.0, bytemuck::bytes_of(&policies)]),
    }
}

/// Every asset and market of one state.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CatalogOpening {
    /// The asset table.
    pub assets: Vec<Asset>,
    /// The market table.
    pub markets: Vec<MarketOpening>,
    /// `commit(policies)`.
    pub policies: TableCommitment,
    /// The hash of the approvals and `set_hash`, if the state has a governance record.
    pub governance: Option<(Hash, Hash)>,
}

impl CatalogOpening {
    /// Whether `commitment` has exactly these assets.
    pub fn verify_assets(&self, commitment: &StateCommitment) -> bool {
        let root = compute_root(self.assets.iter().map(|asset| bytemuck::cast(*asset)).collect());
        let root = (self.governance)
            .map_or(root, |(approvals_hash, set_hash)| wrap_assets_root(&root, &approvals_hash, &set_hash));
        (self.assets.len(), root) == (commitment.assets.length as usize, commitment.assets.root)
    }

    /// Whether `commitment` has exactly these markets.
    pub fn verify_markets(&self, commitment: &StateCommitment) -> bool {
        let root = compute_root(self.markets.iter().map(MarketOpening::compute_leaf).collect());
        (self.markets.len(), wrap_markets_root(root, self.policies))
            == (commitment.markets.length as usize, commitment.markets.root)
    }
}
