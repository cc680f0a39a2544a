//! The limits on the growth of the state (specification, "Capacity").
#![allow(missing_docs, reason = "the specification defines each field under the same name")]

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};

use crate::{ChainId, Hash, Signature, Slot, ValidatorId};

const MAX_TABLE_RECORDS: u32 = 1 << 31;
const MAX_PAYMENT_PAGES: u32 = 1 << 27;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable, BorshSerialize, BorshDeserialize)]
#[repr(C)]
pub struct Capacity {
    pub max_wallets: u32,
    pub max_accounts: u32,
    pub max_policies: u32,
    pub max_payment_logs: u32,
    pub max_payment_pages: u32,
    pub max_seats: u32,
}

impl Capacity {
    /// The capacity of a state without a limits record.
    pub const DEFAULT: Self = Self {
        max_wallets: 220_000_000,
        max_accounts: 440_000_000,
        max_policies: 1 << 23,
        max_payment_logs: 1 << 22,
        max_payment_pages: 1 << 19,
        max_seats: 1 << 24,
    };

    /// Lists each value with the name of its table.
    pub fn list_values(&self) -> [(&'static str, u32); 6] {
        [
            ("wallets", self.max_wallets),
            ("accounts", self.max_accounts),
            ("policies", self.max_policies),
            ("payment_logs", self.max_payment_logs),
            ("payment_pages", self.max_payment_pages),
            ("seats", self.max_seats),
        ]
    }

    /// Whether `approve_capacity` accepts each value.
    pub fn is_in_range(&self) -> bool {
        self.max_payment_pages <= MAX_PAYMENT_PAGES
            && bytemuck::cast::<_, [u32; 6]>(*self).iter().all(|value| *value <= MAX_TABLE_RECORDS)
    }
}

/// The one record of the limits table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, align(8))]
pub struct Limits {
    pub number: u32,
    pub capacity: Capacity,
    pub is_opening_restricted: u8,
    pub padding: [u8; 3],
}

/// The record that the rules use while the table is empty.
impl Default for Limits {
    fn default() -> Self {
        Self { capacity: Capacity::DEFAULT, ..Self::zeroed() }
    }
}

/// The capacity that validators approve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CapacityChange {
    pub set_number: u32,
    pub number: u32,
    pub proposal_slot: Slot,
    pub capacity: Capacity,
}

impl CapacityChange {
    /// Computes the digest that validators sign in the change domain.
    pub fn compute_digest(&self, chain_id: &ChainId) -> [u8; 32] {
        let bytes = borsh::to_vec(self).expect("writing to a Vec cannot fail");
        Hash::digest(&[b"mesa-capacity", &chain_id.0, &bytes]).0
    }
}

/// The fields of `approve_capacity`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CapacityApproval {
    pub change: CapacityChange,
    pub validator: ValidatorId,
    pub signature: Signature,
}
