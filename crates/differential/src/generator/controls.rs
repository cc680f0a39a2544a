//! Random instructions of issuers, guardians and validators.

use mesa_types::genesis::BlsIdentity;
use mesa_types::signing::{BlsProofOfPossession, BlsPublicKey};
use mesa_types::state::Policy;
use mesa_types::validator_set::MIN_DELAY_WINDOWS;
use mesa_types::{
    Instruction, PublicKey, ShortList, Slot, ValidatorChange, ValidatorId, ValidatorSet, WalletId,
};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

use super::Generator;
use crate::chain::{KEY_COUNT, build_approval, build_member};

/// Builds a change of `set` that depends only on `seed`, so that validators can approve the same one. Many are invalid.
fn build_change(set: &ValidatorSet, seed: u64) -> ValidatorChange {
    let mut random = StdRng::seed_from_u64(seed);
    let mut draw_below = |bound: usize| random.next_u32() as usize % bound;
    let removed = (0..draw_below(3)).map(|_| ValidatorId(draw_below(set.members.len() + 1) as u16));
    let removed = ShortList::try_from_iter(removed).expect("at most 2 ids");
    let members = (0..draw_below(4)).map(|_| {
        let mut member = build_member(draw_below(KEY_COUNT), [0, 1, 1, 2, 2, 3, 3, 1 << 61][draw_below(8)]);
        member.address = ShortList::try_from_iter(0..draw_below(3) as u8).expect("at most 2 bytes");
        member.info.bls = (draw_below(4) == 0).then(|| BlsIdentity {
            key: BlsPublicKey([draw_below(3) as u8; 96]),
            proof_of_possession: BlsProofOfPossession([draw_below(2) as u8; 48]),
        });
        if draw_below(12) == 0 {
            member.info.key = PublicKey::ZERO;
        }
        member
    });
    let members = ShortList::try_from_iter(members).expect("at most 3 members");
    let (delay_windows, min_fee) = (MIN_DELAY_WINDOWS - 1 + draw_below(12) as u32, draw_below(5) as u64);
    let proposal_slot = Slot([0, 1, 2, 2, 2, u64::MAX][draw_below(6)]);
    ValidatorChange { number: set.number + 1, proposal_slot, delay_windows, min_fee, removed, members }
}

impl<R: RngCore> Generator<'_, R> {
    /// Returns the policy of `wallet` before the block, or one without guardians.
    pub(super) fn get_policy(&self, wallet: WalletId) -> Policy {
        let index = self.get_wallet(wallet).get_policy_index();
        index.map_or(Policy::default(), |index| self.tables.policies[index as usize])
    }

    pub(super) fn add_guardians(&mut self, policy: Policy) {
        let guardians = policy.get_guardians();
        let first_index = self.draw_below(guardians.len());
        for guardian in guardians.iter().cycle().skip(first_index).take(policy.threshold.into()) {
            if !self.cosigners.contains(guardian) {
                self.add_signer(*guardian);
            }
        }
    }

    pub(super) fn draw_wallet_id(&mut self) -> WalletId {
        let wallet = self.draw_wallet();
        WalletId(self.perturb_id(wallet.0, self.tables.wallets.len()))
    }

    pub(super) fn draw_freeze(&mut self, is_whole_wallet: bool) -> Instruction {
        let (asset, wallet, is_frozen) = (self.draw_asset(), self.draw_wallet_id(), self.draw_below(8) == 0);
        self.add_signer(self.tables.assets.get(asset.to_index()).map_or(self.sender, |asset| asset.issuer));
        match self.draw_below(2) {
            _ if is_whole_wallet => {
                Instruction::FreezeWallet { asset, account: self.find_account(wallet, asset), is_frozen }
            }
            0 => Instruction::FreezeAccount { asset, account: self.find_account(wallet, asset), is_frozen },
            _ => Instruction::FreezeSeat { asset, market: self.draw_market().0, wallet, is_frozen },
        }
    }

    fn draw_guardians(&mut self) -> Instruction {
        let mut guardians = Vec::new();
        for _ in 0..self.draw_item([0, 1, 2, 3, 7]) {
            let wallet = self.draw_wallet_id();
            if wallet != self.sender && !guardians.contains(&wallet) || self.draw_error() {
                guardians.push(wallet);
            }
        }
        let threshold = guardians.len() - self.draw_below(guardians.len());
        let (threshold, requires_approval) =
            (self.perturb_value(threshold as u64) as u8, self.draw_below(4) == 0);
        if requires_approval {
            self.add_guardians(Policy::new(&guardians, threshold.min(7), true));
        }
        let guardians = ShortList::try_from_iter(guardians).expect("at most 7 guardians");
        Instruction::SetGuardians { guardians, threshold, requires_approval }
    }

    fn draw_approval(&mut self) -> Instruction {
        let genesis = self.genesis;
        let set = self.tables.governance.as_ref().map_or(&genesis.set, |governance| &governance.set);
        let is_valid = |change: &ValidatorChange| {
            genesis.apply_change(set, change, change.proposal_slot).is_ok()
                && change.members.iter().all(|member| member.info.key != PublicKey::ZERO)
        };
        let mut change = match self.draw_below(3) {
            0 => build_change(set, self.random.next_u64()),
            _ => (set.start_slot.0..)
                .map(|seed| ValidatorChange {
                    proposal_slot: self.get_change_proposal_slot(),
                    ..build_change(set, seed)
                })
                .find(is_valid)
                .expect("an empty change is valid"),
        };
        change.number = self.perturb_value(change.number.into()) as u32;
        let validator = self.draw_below(set.members.len());
        let key = if self.draw_error() { self.draw_key() } else { set.members[validator].info.key };
        build_approval(change, self.perturb_id(validator as u32, set.members.len()) as u16, key)
    }

    pub(super) fn draw_control_instruction(&mut self) -> Instruction {
        match self.draw_below(8) {
            0..4 => self.draw_freeze(false),
            4..6 => self.draw_guardians(),
            6 => {
                let wallet = self.draw_wallet_id();
                self.add_guardians(self.get_policy(wallet));
                Instruction::RecoverWallet { wallet, key: self.draw_key() }
            }
            _ => self.draw_approval(),
        }
    }
}
