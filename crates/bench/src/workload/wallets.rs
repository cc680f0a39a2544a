//! Draws wallets from a mix of a uniform and a Zipf distribution.

use std::ops::Range;

use mesa_types::WalletId;
use rand::Rng;
use rand_distr::Zipf;

use super::Random;

pub(super) const ZIPF_EXPONENT: f64 = 1.0;
/// A prime above every wallet count, so multiplying by it permutes the ranks. The busy wallets are then
/// scattered over the tables instead of sharing cache lines and Merkle paths.
const RANK_MULTIPLIER: u64 = 2_654_435_761;

pub(super) struct WalletSampler {
    wallets: Range<u32>,
    uniform_share: f64,
    zipf: Zipf<f64>,
    rank_offset: u64,
}

impl WalletSampler {
    /// `uniform_share` of the draws are uniform, and the others Zipf-distributed.
    pub(super) fn new(wallets: Range<u32>, uniform_share: f64, random: &mut Random) -> Self {
        let zipf = Zipf::new(wallets.len() as f64, ZIPF_EXPONENT).expect("the wallet range is not empty");
        Self { wallets, uniform_share, zipf, rank_offset: random.random::<u32>().into() }
    }

    pub(super) fn draw_wallet(&self, random: &mut Random) -> WalletId {
        if self.uniform_share > 0.0 && random.random_bool(self.uniform_share) {
            return WalletId(random.random_range(self.wallets.clone()));
        }
        self.get_ranked_wallet(random.sample(self.zipf) as u64)
    }

    /// Lists each wallet with its share of the Zipf-distributed draws.
    pub(super) fn list_zipf_shares(&self) -> Vec<(WalletId, f64)> {
        let weights = (1..=self.wallets.len() as u64).map(|rank| (rank, (rank as f64).powf(-ZIPF_EXPONENT)));
        let total: f64 = weights.clone().map(|(_, weight)| weight).sum();
        weights.map(|(rank, weight)| (self.get_ranked_wallet(rank), weight / total)).collect()
    }

    fn get_ranked_wallet(&self, rank: u64) -> WalletId {
        let position = (rank * RANK_MULTIPLIER + self.rank_offset) % self.wallets.len() as u64;
        WalletId(self.wallets.start + position as u32)
    }
}
