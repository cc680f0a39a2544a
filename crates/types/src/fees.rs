//! The required fee, and the transactions that run without paying it (specification, "Fees").

use crate::block::LATEST_RULES_VERSION;
use crate::state::{Market, Seat};
use crate::transaction::Authorization;
use crate::{AccountId, AssetId, Instruction, MarketId, RuleSet, TransactionBody};

const BYTES_PER_FEE_UNIT: usize = 1024;
const COSIGNERS_PER_FEE_UNIT: usize = 4;
const PAYMENTS_PER_FEE_UNIT: usize = 8;
const PAGES_PER_FEE_UNIT: u8 = 4;
const ATTACHMENT_BYTES_PER_FEE_UNIT: usize = 256;

impl Instruction {
    /// What `approve_change` adds to a transaction's multiple of `min_fee`.
    pub const APPROVE_CHANGE_FEE_UNITS: u8 = 50;
    /// What `freeze_wallet` adds. Its cost bound is that of about 90 transfers.
    const FREEZE_WALLET_FEE_UNITS: u8 = 50;

    /// Whether the instruction runs even if its fee cannot be paid, provided that the fee is exact.
    pub fn is_exit(&self) -> bool {
        match self {
            Self::Withdraw { .. } | Self::CancelOrder { .. } | Self::RevokeTradeKey { .. } => true,
            Self::ReplaceQuotes { quotes, .. } => quotes.is_empty(),
            _ => false,
        }
    }
}

/// It covers seven guardians. One fee rests 32 orders, so a higher limit would multiply the work that goes unpaid.
const MAX_UNPAID_CANCEL_FEE_UNITS: u8 = 2;

impl TransactionBody {
    /// Computes the lowest fee that a block of `rules_version` accepts. It does not depend on `envelope.fee`, and
    /// the fee of the latest version is accepted by every version.
    #[inline]
    pub fn compute_required_fee(&self, rules_version: u8, min_fee: u64) -> u64 {
        min_fee.saturating_mul(self.count_fee_units(rules_version).into())
    }

    /// Returns the multiple of `min_fee` that a block of `rules_version` requires. It is below 90.
    pub fn count_fee_units(&self, rules_version: u8) -> u8 {
        if !RuleSet::from_version(rules_version).has_fee_units {
            return 1;
        }
        let body_length = 1 + borsh::object_length(self).expect("a body's length fits in usize");
        let client_length = self.get_encoded_client_fields().map_or(0, |fields| size_of_val(&fields));
        let (extension_length, extension_units) = self.extension.as_deref().map_or((0, 0), |extension| {
            let attachment_length =
                extension.attachment.as_ref().map_or(0, |attachment| attachment.get_ciphertext().len());
            let length = borsh::object_length(extension).expect("a body's length fits in usize");
            (length, usize::from(self.opens_sequence()) + attachment_length / ATTACHMENT_BYTES_PER_FEE_UNIT)
        });
        let length = body_length
            + client_length
            + extension_length
            + (1 + self.cosigners.len()) * size_of::<Authorization>();
        let surcharge = match self.instruction {
            Instruction::ApproveChange(_) | Instruction::ApproveCapacity(_) => {
                Instruction::APPROVE_CHANGE_FEE_UNITS
            }
            Instruction::CancelPayments | Instruction::ImportPayments { .. } => {
                (self.get_identity().count_ids() / PAYMENTS_PER_FEE_UNIT) as u8
            }
            Instruction::ReservePaymentLog { max_step, .. }
            | Instruction::ReleasePaymentLog { max_step, .. } => max_step / PAGES_PER_FEE_UNIT,
            Instruction::FreezeWallet { .. } => Instruction::FREEZE_WALLET_FEE_UNITS,
            Instruction::TransferBatch { ref payments, .. } => (payments.len() / PAYMENTS_PER_FEE_UNIT) as u8,
            Instruction::AtomicBatch(_) => 1,
            _ => 0,
        };
        (1 + length / BYTES_PER_FEE_UNIT + self.cosigners.len() / COSIGNERS_PER_FEE_UNIT + extension_units)
            as u8
            + surcharge
    }

    /// Whether `envelope.fee` is the one that an exit and a trade key need: `min_fee`, or from version 4 the required fee.
    #[inline]
    pub fn has_exact_fee(&self, rules_version: u8, min_fee: u64) -> bool {
        self.envelope.fee == min_fee
            || RuleSet::from_version(rules_version).required_fee_is_exact
                && self.envelope.fee == self.compute_required_fee(rules_version, min_fee)
    }

    /// Whether the transaction runs even if its fee cannot be paid.
    pub fn is_exit(&self, rules_version: u8, min_fee: u64) -> bool {
        self.instruction.is_exit()
            && RuleSet::from_version(rules_version).has_exits
            && self.has_exact_fee(rules_version, min_fee)
    }

    /// Returns the market that the transaction leaves, if it is an exit from one.
    pub fn get_exit_market(&self, rules_version: u8, min_fee: u64) -> Option<MarketId> {
        match self.instruction {
            Instruction::Withdraw { market, .. }
            | Instruction::CancelOrder { market, .. }
            | Instruction::ReplaceQuotes { market, .. } => {
                self.is_exit(rules_version, min_fee).then_some(market)
            }
            _ => None,
        }
    }

    /// Whether the transaction stores nothing but its instruction's effect. An unpaid exit must not open a sequence,
    /// record an id or carry an attachment.
    pub fn can_run_unpaid(&self) -> bool {
        self.declares_required_resources()
            && !self.opens_sequence()
            && self.get_identity().count_ids() == 0
            && self.get_attachment().is_none()
    }

    /// Whether a validator admits this exit although its fee cannot be paid. Each admitted one uses up something
    /// that an earlier fee paid for, provided that a wallet has only one pending at a time.
    ///
    /// `seat` is the sender's in `market`. `has_order` tells whether it has a resting order with a
    /// `client_order_id`, and `get_own_asset` returns the asset of an account that is the sender's and not frozen.
    pub fn is_admissible_unpaid_exit(
        &self,
        market: &Market,
        seat: &Seat,
        has_order: impl FnOnce(u64) -> bool,
        get_own_asset: impl FnOnce(AccountId) -> Option<AssetId>,
    ) -> bool {
        self.can_run_unpaid()
            && match self.instruction {
                Instruction::CancelOrder { client_order_id, .. } => {
                    self.count_fee_units(LATEST_RULES_VERSION) <= MAX_UNPAID_CANCEL_FEE_UNITS
                        && has_order(client_order_id)
                }
                Instruction::ReplaceQuotes { ref quotes, .. } => {
                    quotes.is_empty() && seat.get_order_count() > 0
                }
                Instruction::Withdraw { account, amount, .. } => {
                    let free = match get_own_asset(account) {
                        Some(asset) if seat.is_asset_frozen(market, asset) => 0,
                        Some(asset) if asset == market.base_asset => seat.base_free,
                        Some(asset) if asset == market.quote_asset => seat.quote_free,
                        _ => 0,
                    };
                    let funds_next_fee = account == self.envelope.fee_account && amount >= self.envelope.fee;
                    (1..=free).contains(&amount) && (amount == free || funds_next_fee)
                }
                _ => false,
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block::FIRST_RULES_VERSION;
    use crate::extension::{Attachment, BodyExtension};
    use crate::temporary_sequence::TemporarySequenceId;
    use crate::{
        Envelope, Hash, Identity, Leg, PaymentId, PublicKey, Quote, Reference, Resource, ShortList, Side,
        Slot, WalletId,
    };

    const FEE_ACCOUNT: AccountId = AccountId(0);
    const MARKET: MarketId = MarketId(0);

    fn build_body(cosigner_count: u32, instruction: Instruction) -> TransactionBody {
        let envelope = Envelope {
            wallet: WalletId(0),
            nonce: 0,
            expiry: Slot(0).into(),
            fee: 5,
            fee_account: FEE_ACCOUNT,
        };
        let cosigners = ShortList::try_from_iter((0..cosigner_count).map(WalletId)).unwrap();
        TransactionBody::new(envelope, cosigners, instruction)
    }

    fn build_replace(quote_count: usize) -> Instruction {
        let quote = Quote { client_order_id: 0, side: Side::Buy, price: 1, quantity: 1 };
        let quotes = ShortList::try_from_iter(vec![quote; quote_count]).unwrap();
        Instruction::ReplaceQuotes { market: MARKET, quotes }
    }

    #[test]
    fn the_required_fee_grows_with_length_and_signers() {
        let legs = (1..=64).map(|index| Leg { from: AccountId(index), to: AccountId(64 + index), amount: 1 });
        let settle = Instruction::Settle {
            legs: ShortList::try_from_iter(legs).unwrap(),
            reference: Reference::default(),
        };
        // A noop has 133 bytes, and each declared resource adds 5.
        let build_padded_noop = |resource_count| TransactionBody {
            reads: ShortList::try_from_iter(vec![Resource::HOLDS; resource_count]).unwrap(),
            ..build_body(0, Instruction::Noop)
        };
        for (body, expected_fee) in [
            (build_body(0, build_replace(32)), 7),
            (build_body(3, Instruction::Noop), 7),
            (build_body(4, Instruction::Noop), 14),
            (build_padded_noop(178), 7),
            (build_padded_noop(179), 14),
            (build_body(0, Instruction::OpenWallet { key: PublicKey::ZERO }), 7),
            (build_body(31, settle), 84),
        ] {
            assert_eq!(body.compute_required_fee(LATEST_RULES_VERSION, 7), expected_fee, "{body:?}");
            assert_eq!(body.compute_required_fee(FIRST_RULES_VERSION, 7), 7);
            assert_eq!(body.compute_required_fee(LATEST_RULES_VERSION, 0), 0);
            assert_eq!(body.compute_required_fee(LATEST_RULES_VERSION, u64::MAX), u64::MAX);
        }
    }

    #[test]
    fn an_unpaid_exit_is_admissible_only_if_it_uses_up_an_order_or_funds() {
        let market = Market { base_asset: AssetId(1), quote_asset: AssetId(0), ..Market::default() };
        let mut seat = Seat::default();
        (seat.base_free, seat.quote_free) = (100, 100);
        seat.set_order_count(1);
        let withdraw =
            |account, amount| Instruction::Withdraw { market: MARKET, account: AccountId(account), amount };
        let cancel = |client_order_id| Instruction::CancelOrder { market: MARKET, client_order_id };
        let is_admissible = |body: &TransactionBody, seat: &Seat| {
            assert_eq!(body.get_exit_market(LATEST_RULES_VERSION, 5), Some(MARKET));
            body.is_admissible_unpaid_exit(&market, seat, |id| id == 9, |account| Some(AssetId(account.0)))
        };
        for (instruction, expected) in [
            (cancel(9), true),
            (cancel(8), false),
            (build_replace(0), true),
            (withdraw(0, 5), true),
            (withdraw(0, 4), false),
            (withdraw(0, 101), false),
            (withdraw(1, 100), true),
            (withdraw(1, 99), false),
            (withdraw(2, 100), false),
        ] {
            let body = build_body(0, instruction);
            assert_eq!(is_admissible(&body, &seat), expected, "{body:?}");
            assert!(!is_admissible(&TransactionBody { writes: ShortList::default(), ..body }, &seat));
        }
        let sequence = Some(TemporarySequenceId { number: 0, deadline_ms: 1 });
        let identity = Identity::new(Default::default(), [PaymentId([1; 20])]).unwrap();
        let attachment = Attachment::new(Hash::ZERO, vec![1]).ok();
        for (nonce, extension, expected) in [
            (0, BodyExtension::default(), true),
            (1, BodyExtension { sequence, ..Default::default() }, true),
            (0, BodyExtension { sequence, ..Default::default() }, false),
            (0, BodyExtension { identity, ..Default::default() }, false),
            (0, BodyExtension { attachment, ..Default::default() }, false),
        ] {
            let mut body = build_body(0, withdraw(1, 100));
            (*body.set_deadline(1), body.envelope.nonce) = (extension, nonce);
            assert_eq!(is_admissible(&body, &seat), expected, "{body:?}");
        }
        assert!(is_admissible(&build_body(7, cancel(9)), &seat));
        assert!(!is_admissible(&build_body(8, cancel(9)), &seat));
        assert!(is_admissible(&build_body(31, build_replace(0)), &seat));
        assert!(!is_admissible(&build_body(0, build_replace(0)), &Seat::default()));
        assert!(!is_admissible(&build_body(0, withdraw(1, 0)), &Seat::default()));
        seat.is_base_frozen = 1;
        assert!(!is_admissible(&build_body(0, withdraw(1, 100)), &seat));
    }
}
