//! The guardians of a wallet (specification, "Guardians").

use bytemuck::{Pod, Zeroable};

use crate::catalog::wrap_markets_root;
use crate::instruction::MAX_GUARDIANS;
use crate::merkle::MerklePath;
use crate::state::{StateCommitment, TableCommitment};
use crate::{Hash, RuleSet, TransactionBody, WalletId};

/// The wallets that can replace a wallet's key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, align(8))]
pub struct Policy {
    /// The number of guardians that an approval needs, or 0 if there are none.
    pub threshold: u8,
    guardian_count: u8,
    requires_approval: u8,
    /// `requires_acceptance:u1 || is_registrar:u1`.
    flags: u8,
    guardians: [WalletId; MAX_GUARDIANS],
}

/// A policy with the evidence that it is part of a state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PolicyProof {
    /// The leaf.
    pub policy: Policy,
    /// Its path in the policy table.
    pub path: MerklePath,
    /// The length of the policy table.
    pub policy_count: u32,
    /// The root of the markets' leaves, which shares a commitment with the policies.
    pub markets_root: Hash,
}

impl PolicyProof {
    /// Whether `commitment` has the policy at `index`.
    pub fn verify_inclusion(&self, index: u32, commitment: &StateCommitment) -> bool {
        let root = self.path.compute_root(index, bytemuck::cast(self.policy));
        let policies = TableCommitment { length: self.policy_count, root };
        index < self.policy_count && wrap_markets_root(self.markets_root, policies) == commitment.markets.root
    }
}

impl Policy {
    const ACCEPTANCE_BIT: u8 = 1;
    const REGISTRAR_BIT: u8 = 2;

    /// Builds the record. Panics if there are more than [`MAX_GUARDIANS`].
    pub fn new(guardians: &[WalletId], threshold: u8, requires_approval: bool) -> Self {
        let (guardian_count, requires_approval) = (guardians.len() as u8, requires_approval.into());
        let mut policy = Self { threshold, guardian_count, requires_approval, ..Self::default() };
        policy.guardians[..guardians.len()].copy_from_slice(guardians);
        policy
    }

    /// Returns the guardians in the order in which they were set.
    pub fn get_guardians(&self) -> &[WalletId] {
        &self.guardians[..MAX_GUARDIANS.min(self.guardian_count.into())]
    }

    /// Whether the guardians must approve every transaction that the wallet signs.
    pub fn requires_approval(&self) -> bool {
        self.requires_approval != 0
    }

    /// Whether a credit from another wallet needs the wallet's acceptance.
    pub fn requires_acceptance(&self) -> bool {
        self.flags & Self::ACCEPTANCE_BIT != 0
    }

    /// Whether the wallet may open records while the operator restricts that.
    pub fn is_registrar(&self) -> bool {
        self.flags & Self::REGISTRAR_BIT != 0
    }

    /// Returns this policy with the two flags replaced.
    pub fn with_flags(self, requires_acceptance: bool, is_registrar: bool) -> Self {
        let flags = (Self::ACCEPTANCE_BIT * u8::from(requires_acceptance))
            | (Self::REGISTRAR_BIT * u8::from(is_registrar));
        Self { flags, ..self }
    }

    /// Whether `wallet`, which has this policy, accepts `body`. A wallet without a policy has the default one.
    pub fn is_accepted_in(&self, wallet: WalletId, body: &TransactionBody) -> bool {
        self.is_approved_in(body)
            || body.is_authorized_by(wallet) && !(self.requires_acceptance() && self.guardian_count > 0)
    }

    /// Whether `threshold` guardians authorize `body`.
    pub fn is_approved_in(&self, body: &TransactionBody) -> bool {
        self.has_quorum(|guardian| body.is_authorized_by(guardian))
    }

    fn has_quorum(&self, is_signer: impl Fn(WalletId) -> bool) -> bool {
        let signers = self.get_guardians().iter().filter(|guardian| is_signer(**guardian));
        (1..=signers.count()).contains(&self.threshold.into())
    }
}

impl TransactionBody {
    /// Returns the first signer for which the transaction fails with `approval_required`. `uses_trade_key` tells
    /// whether the sender signed with another key than its `key`. From rules version 4, it then approves nothing.
    pub fn find_unapproved_signer(
        &self,
        rules_version: u8,
        uses_trade_key: bool,
        get_policy: impl Fn(WalletId) -> Option<Policy>,
    ) -> Option<WalletId> {
        let is_signer =
            |guardian| match uses_trade_key && !RuleSet::from_version(rules_version).trade_key_approves {
                true => self.is_cosigned_by(guardian),
                false => self.is_authorized_by(guardian),
            };
        self.iter_signers().skip(uses_trade_key.into()).find(|wallet| {
            get_policy(*wallet)
                .is_some_and(|policy| policy.requires_approval() && !policy.has_quorum(is_signer))
        })
    }
}
