//! The records of a hold and of its terms (specification, section 2).

use bytemuck::{Pod, Zeroable};

use crate::payment_id::TermsHash;
use crate::{AccountId, Expiry};

const FLAG_BIT: u32 = 1 << 31;

/// A hold that has a payment id has this `hold_id`, plus the index of that id's record.
pub const FIRST_PAYMENT_HOLD_ID: u64 = 1 << 51;

/// A hold. It is vacant if `amount` is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Hold {
    /// `from:u31 || has_terms:u1`.
    pub from_field: u32,
    /// `to:u31 || is_timed:u1`.
    pub to_field: u32,
    /// With both accounts, it names the hold.
    pub hold_id: u64,
    /// The reserved amount.
    pub amount: u64,
    /// A slot or a deadline, which [`Self::get_expiry`] tells apart.
    pub expiry_field: u64,
}

impl Hold {
    /// Builds a hold without terms. Both account ids are below 2^31.
    pub fn new(from: AccountId, to: AccountId, hold_id: u64, amount: u64, expiry: Expiry) -> Self {
        let mut hold = Self { from_field: from.0, to_field: to.0, hold_id, amount, expiry_field: 0 };
        hold.set_expiry(expiry);
        hold
    }

    /// Returns the paying account.
    #[inline]
    pub fn get_from(&self) -> AccountId {
        AccountId(self.from_field & !FLAG_BIT)
    }

    /// Returns the payee's account.
    #[inline]
    pub fn get_to(&self) -> AccountId {
        AccountId(self.to_field & !FLAG_BIT)
    }

    /// Whether the hold awaits acceptance, and so has a [`HoldTerms`] record.
    #[inline]
    pub fn has_terms(&self) -> bool {
        self.from_field & FLAG_BIT != 0
    }

    /// Sets `has_terms` to 1.
    pub fn set_has_terms(&mut self) {
        self.from_field |= FLAG_BIT;
    }

    /// Returns the `expiry_slot` or the deadline.
    #[inline]
    pub fn get_expiry(&self) -> Expiry {
        Expiry::from_field(self.expiry_field, self.to_field & FLAG_BIT != 0)
    }

    /// Stores `expiry` with its unit.
    pub fn set_expiry(&mut self, expiry: Expiry) {
        self.to_field = self.get_to().0 | if expiry.is_timed() { FLAG_BIT } else { 0 };
        self.expiry_field = expiry.get_value();
    }
}

/// The terms of a hold that awaits acceptance. It is vacant if it is all zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, align(8))]
pub struct HoldTerms {
    /// The hold's table index plus 1.
    hold: u32,
    /// The value that an acceptance or a rejection must repeat.
    pub terms_hash: TermsHash,
    padding: [u8; 8],
}

impl HoldTerms {
    /// Builds the record for the hold at `hold_index`.
    pub fn new(hold_index: u32, terms_hash: TermsHash) -> Self {
        Self { hold: hold_index + 1, terms_hash, padding: [0; 8] }
    }

    /// Returns the hold's table index, unless the record is vacant.
    pub fn get_hold_index(&self) -> Option<u32> {
        self.hold.checked_sub(1)
    }
}
