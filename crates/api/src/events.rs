//! Receipts and their events as JSON. Section 5 of the specification defines the fields.
#![allow(missing_docs, reason = "the specification defines each variant and field under the same name")]

use mesa_types::batch::BatchEvent;
use mesa_types::receipt::{BalanceChange, HoldCloseReason, OrderChange};
use mesa_types::{
    AccountId, AssetId, Code, Event, MarketId, PaymentId, Reason, ReceiptView, Side, Slot, TermsHash,
    TransactionId, WalletId,
};

use crate::encoding::Decimal;

define_objects! {
    /// The result of one block entry.
    pub struct Receipt {
        /// The transaction id, or the block id for the block receipt.
        pub id: TransactionId,
        pub code: Code,
        /// The failing leg, quote or instruction. If the transaction applied, the code of its first skipped quote or failed payment.
        pub index: u16,
        pub events: Vec<EventInfo>,
    }

    /// A change of an account's balance.
    #[derive(Copy)]
    pub struct BalanceEvent {
        pub account: AccountId,
        #[serde(with = "Decimal")]
        pub amount: u64,
        /// The balance after the change.
        #[serde(with = "Decimal")]
        pub balance: u64,
        /// Whether a private node has replaced `balance` with 0.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub is_hidden: bool,
    }

    /// Lots of one resting order.
    #[derive(Copy)]
    pub struct OrderEvent {
        pub market: MarketId,
        pub wallet: WalletId,
        #[serde(with = "Decimal")]
        pub client_order_id: u64,
        pub side: Side,
        #[serde(with = "Decimal")]
        pub price: u64,
        #[serde(with = "Decimal")]
        pub quantity: u64,
    }
}

define_unions! {
    "type",
    /// One effect of a transaction.
    #[derive(Copy)]
    pub enum EventInfo {
        Fee(BalanceEvent),
        Debit(BalanceEvent),
        Credit(BalanceEvent),
        WalletOpened { wallet: WalletId },
        AccountOpened { account: AccountId, wallet: WalletId, asset: AssetId },
        AssetCreated { asset: AssetId },
        MarketCreated { market: MarketId },
        OrderPlaced(OrderEvent),
        OrderCancelled(OrderEvent),
        Fill {
            /// The resting order, with the filled quantity.
            maker: OrderEvent,
            #[serde(with = "Decimal")]
            remaining: u64,
        },
        HoldPlaced {
            from: AccountId,
            to: AccountId,
            hold_id: u64,
            #[serde(with = "Decimal")]
            amount: u64,
            expiry_slot: Slot,
        },
        HoldClosed {
            from: AccountId,
            to: AccountId,
            hold_id: u64,
            #[serde(with = "Decimal")]
            amount: u64,
            reason: HoldCloseReason,
        },
        SetScheduled { number: u32, start_slot: Slot },
        AccountFrozen { account: AccountId, is_frozen: bool },
        SeatFrozen { market: MarketId, wallet: WalletId, asset: AssetId, is_frozen: bool },
        WalletRecovered { wallet: WalletId },
        OrderReduced {
            /// The resting order, with the removed quantity.
            order: OrderEvent,
            #[serde(with = "Decimal")]
            remaining: u64,
        },
        OrderExpired(OrderEvent),
        PaymentFailed { index: u8, code: Code },
        InstructionStarted { index: u8 },
        /// A hold's values after an extension or a partial capture.
        HoldChanged {
            from: AccountId,
            to: AccountId,
            hold_id: u64,
            #[serde(with = "Decimal")]
            amount: u64,
            expiry_slot: Slot,
        },
        MarketStatusSet { market: MarketId, is_cancel_only: bool },
        TimedHoldPlaced {
            from: AccountId,
            to: AccountId,
            hold_id: u64,
            #[serde(with = "Decimal")]
            amount: u64,
            deadline_ms: u64,
        },
        /// A timed hold's values after an extension or a partial capture.
        TimedHoldChanged {
            from: AccountId,
            to: AccountId,
            hold_id: u64,
            #[serde(with = "Decimal")]
            amount: u64,
            deadline_ms: u64,
        },
        AcceptanceRequested { from: AccountId, to: AccountId, hold_id: u64, terms_hash: TermsHash },
        HoldRejected { from: AccountId, to: AccountId, hold_id: u64, reason: Reason },
        AcceptanceSet { wallet: WalletId, requires_acceptance: bool },
        GuardiansChanged { wallet: WalletId, guardian: WalletId, is_added: bool },
        PaymentRecorded { wallet: WalletId, index: u64, payment_id: PaymentId, terms_hash: TermsHash, code: Code },
        /// The earlier record of a repeated payment id.
        PaymentRepeated { wallet: WalletId, index: u64, height: u64, code: Code },
        /// A payment log's values after a reservation or a release.
        PaymentLogResized {
            wallet: WalletId,
            page_count: u32,
            first_index: u64,
            #[serde(with = "Decimal")]
            deposit: u64,
        },
        CapacitySet { number: u32 },
        RegistrarSet { wallet: WalletId, is_registrar: bool },
        OpeningRestricted { is_opening_restricted: bool },
        /// An event of a later rules version. [`crate::TransactionRecord::original`] has its name and fields.
        #[serde(other)]
        #[schemars(skip)]
        Unknown,
    }
}

impl EventInfo {
    fn has_unknown_value(&self) -> bool {
        matches!(self, Self::Unknown | Self::HoldClosed { reason: HoldCloseReason::Unknown, .. })
    }
}

impl BatchEvent for EventInfo {
    fn starts_payment(&self) -> bool {
        matches!(self, Self::Debit(_) | Self::PaymentFailed { .. })
    }

    fn starts_instruction(&self) -> bool {
        matches!(self, Self::InstructionStarted { .. })
    }
}

/// A batch has a failed payment, and a private node or an event of a later rules version hides the result of this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a private node or an unknown event hides the result of payment {payment_index} of transaction {id}; present \
     the payer's key, or upgrade the client"
)]
pub struct UnknownPaymentResult {
    /// The batch's transaction.
    pub id: TransactionId,
    /// The payment, which may have applied.
    pub payment_index: usize,
}

impl Receipt {
    /// Returns the result of the payment at `payment_index` of a `transfer_batch`. Only [`Code::Applied`] paid.
    pub fn get_payment_code(&self, payment_index: usize) -> Result<Code, UnknownPaymentResult> {
        self.find_payment_code(payment_index, false)
    }

    /// `is_complete` tells that the caller has counted an event for each payment.
    fn find_payment_code(
        &self,
        payment_index: usize,
        is_complete: bool,
    ) -> Result<Code, UnknownPaymentResult> {
        // The `index` of an applied batch is 0 unless a payment failed.
        if self.code != Code::Applied || self.index == 0 {
            return Ok(self.code);
        }
        let failure = self.events.iter().find_map(|event| match *event {
            EventInfo::PaymentFailed { index, code } if usize::from(index) == payment_index => Some(code),
            _ => None,
        });
        // The others' payments are omitted only for a reader that sees neither the fee account nor the paying account.
        let is_unrestricted = self.events.iter().any(
            |event| matches!(event, EventInfo::Fee(change) | EventInfo::Debit(change) if !change.is_hidden),
        );
        let is_shown = payment_index < self.count_known_payments() && (is_unrestricted || is_complete);
        failure
            .or(is_shown.then_some(Code::Applied))
            .ok_or(UnknownPaymentResult { id: self.id, payment_index })
    }

    /// Like [`Self::get_payment_code`] for each of the `payment_count` payments, which must be all of the batch.
    pub fn list_payment_codes(&self, payment_count: usize) -> Result<Vec<Code>, UnknownPaymentResult> {
        let payments = self.events.iter().filter(|event| event.starts_payment()).enumerate();
        // An index that differs from the failure's position shows an omitted payment, whatever `payment_count` is.
        let index_matches = Vec::from_iter(payments.filter_map(|(position, event)| match *event {
            EventInfo::PaymentFailed { index, .. } => Some(usize::from(index) == position),
            _ => None,
        }));
        let is_complete = !index_matches.is_empty()
            && !index_matches.contains(&false)
            && self.count_known_payments() == payment_count;
        (0..payment_count).map(|index| self.find_payment_code(index, is_complete)).collect()
    }

    /// Counts the payments that precede the first unknown event.
    fn count_known_payments(&self) -> usize {
        let known_events = self.events.iter().take_while(|event| **event != EventInfo::Unknown);
        known_events.filter(|event| event.starts_payment()).count()
    }

    /// Whether this is an applied `transfer_batch` with a failed payment, whose event may be hidden.
    pub fn has_failed_payment(&self) -> bool {
        (self.code == Code::Applied && self.index != 0)
            && self.events.iter().any(BatchEvent::starts_payment)
            && !self.events.iter().any(BatchEvent::starts_instruction)
    }

    /// Whether the code, an event or a reason belongs to a later rules version.
    pub fn has_unknown_value(&self) -> bool {
        self.code == Code::Unknown || self.events.iter().any(EventInfo::has_unknown_value)
    }

    /// Decodes exactly one receipt of any rules version, except one with an unknown rejection code. An event has no
    /// length prefix, so each event from the first unknown one on is [`EventInfo::Unknown`].
    pub fn decode_proven(mut bytes: &[u8]) -> Option<Self> {
        use borsh::BorshDeserialize;
        let (id, number, index, event_count) =
            <(TransactionId, u16, u16, u32)>::deserialize(&mut bytes).ok()?;
        let code = Code::from_number(number)
            .or((number >= Code::InvalidFeeAccount as u16).then_some(Code::Unknown))?;
        let event_count = Some(event_count as usize).filter(|count| *count <= bytes.len())?;
        let mut events: Vec<EventInfo> =
            (0..event_count).map_while(|_| Some(Event::deserialize(&mut bytes).ok()?.into())).collect();
        let has_trailing_bytes = events.len() == event_count && !bytes.is_empty();
        events.resize(event_count, EventInfo::Unknown);
        (!has_trailing_bytes).then_some(Self { id, code, index, events })
    }

    /// Whether the receipt equals `proven` in everything that [`Self::decode_proven`] can decode.
    pub fn matches_proven(&self, proven: &Self) -> bool {
        let known_events = self.events.iter().copied().take_while(|event| !event.has_unknown_value());
        let events = known_events.chain(std::iter::repeat(EventInfo::Unknown)).take(self.events.len());
        (self.id, self.code, self.index) == (proven.id, proven.code, proven.index)
            && events.eq(proven.events.iter().copied())
    }
}

impl From<ReceiptView<'_>> for Receipt {
    fn from(receipt: ReceiptView<'_>) -> Self {
        let events = receipt.iter_events().map(EventInfo::from).collect();
        Self { id: receipt.get_id(), code: receipt.get_code(), index: receipt.get_index(), events }
    }
}

impl From<BalanceChange> for BalanceEvent {
    fn from(BalanceChange { account, amount, balance }: BalanceChange) -> Self {
        Self { account, amount, balance, is_hidden: false }
    }
}

impl From<OrderChange> for OrderEvent {
    fn from(OrderChange { market, wallet, client_order_id, side, price, quantity }: OrderChange) -> Self {
        Self { market, wallet, client_order_id, side, price, quantity }
    }
}

impl From<Event> for EventInfo {
    fn from(event: Event) -> Self {
        match event {
            Event::Fee(change) => Self::Fee(change.into()),
            Event::Debit(change) => Self::Debit(change.into()),
            Event::Credit(change) => Self::Credit(change.into()),
            Event::WalletOpened { wallet } => Self::WalletOpened { wallet },
            Event::AccountOpened { account, wallet, asset } => Self::AccountOpened { account, wallet, asset },
            Event::AssetCreated { asset } => Self::AssetCreated { asset },
            Event::MarketCreated { market } => Self::MarketCreated { market },
            Event::OrderPlaced(change) => Self::OrderPlaced(change.into()),
            Event::OrderCancelled(change) => Self::OrderCancelled(change.into()),
            Event::Fill { maker, remaining } => Self::Fill { maker: maker.into(), remaining },
            Event::HoldPlaced { from, to, hold_id, amount, expiry_slot } => {
                Self::HoldPlaced { from, to, hold_id, amount, expiry_slot }
            }
            Event::HoldClosed { from, to, hold_id, amount, reason } => {
                Self::HoldClosed { from, to, hold_id, amount, reason }
            }
            Event::SetScheduled { number, start_slot } => Self::SetScheduled { number, start_slot },
            Event::AccountFrozen { account, is_frozen } => Self::AccountFrozen { account, is_frozen },
            Event::SeatFrozen { market, wallet, asset, is_frozen } => {
                Self::SeatFrozen { market, wallet, asset, is_frozen }
            }
            Event::WalletRecovered { wallet } => Self::WalletRecovered { wallet },
            Event::OrderReduced { order, remaining } => Self::OrderReduced { order: order.into(), remaining },
            Event::OrderExpired(change) => Self::OrderExpired(change.into()),
            Event::PaymentFailed { index, code } => Self::PaymentFailed { index, code },
            Event::InstructionStarted { index } => Self::InstructionStarted { index },
            Event::HoldChanged { from, to, hold_id, amount, expiry_slot } => {
                Self::HoldChanged { from, to, hold_id, amount, expiry_slot }
            }
            Event::TimedHoldPlaced { from, to, hold_id, amount, deadline_ms } => {
                Self::TimedHoldPlaced { from, to, hold_id, amount, deadline_ms }
            }
            Event::TimedHoldChanged { from, to, hold_id, amount, deadline_ms } => {
                Self::TimedHoldChanged { from, to, hold_id, amount, deadline_ms }
            }
            Event::AcceptanceRequested { from, to, hold_id, terms_hash } => {
                Self::AcceptanceRequested { from, to, hold_id, terms_hash }
            }
            Event::HoldRejected { from, to, hold_id, reason } => {
                Self::HoldRejected { from, to, hold_id, reason }
            }
            Event::AcceptanceSet { wallet, requires_acceptance } => {
                Self::AcceptanceSet { wallet, requires_acceptance }
            }
            Event::GuardiansChanged { wallet, guardian, is_added } => {
                Self::GuardiansChanged { wallet, guardian, is_added }
            }
            Event::PaymentRecorded { wallet, index, payment_id, terms_hash, code } => {
                Self::PaymentRecorded { wallet, index, payment_id, terms_hash, code }
            }
            Event::PaymentRepeated { wallet, index, height, code } => {
                Self::PaymentRepeated { wallet, index, height, code }
            }
            Event::PaymentLogResized { wallet, page_count, first_index, deposit } => {
                Self::PaymentLogResized { wallet, page_count, first_index, deposit }
            }
            Event::CapacitySet { number } => Self::CapacitySet { number },
            Event::RegistrarSet { wallet, is_registrar } => Self::RegistrarSet { wallet, is_registrar },
            Event::OpeningRestricted { is_opening_restricted } => {
                Self::OpeningRestricted { is_opening_restricted }
            }
            Event::MarketStatusSet { market, is_cancel_only } => {
                Self::MarketStatusSet { market, is_cancel_only }
            }
        }
    }
}

/// Returns the accounts whose balance, held amount or existence `event` changes or concerns.
pub fn list_event_accounts(event: &EventInfo) -> impl Iterator<Item = AccountId> + use<> {
    let accounts = match *event {
        EventInfo::Fee(change) | EventInfo::Debit(change) | EventInfo::Credit(change) => {
            [Some(change.account), None]
        }
        EventInfo::AccountOpened { account, .. } | EventInfo::AccountFrozen { account, .. } => {
            [Some(account), None]
        }
        EventInfo::HoldPlaced { from, to, .. }
        | EventInfo::HoldChanged { from, to, .. }
        | EventInfo::TimedHoldPlaced { from, to, .. }
        | EventInfo::TimedHoldChanged { from, to, .. }
        | EventInfo::AcceptanceRequested { from, to, .. }
        | EventInfo::HoldRejected { from, to, .. }
        | EventInfo::HoldClosed { from, to, .. } => [Some(from), Some(to)],
        _ => [None, None],
    };
    accounts.into_iter().flatten()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payment_after_an_unknown_event_has_a_result_only_if_none_failed() {
        let (id, change) =
            (TransactionId([1; 32]), BalanceChange { account: AccountId(1), amount: 2, balance: 3 });
        let failure = Event::PaymentFailed { index: 1, code: Code::Frozen };
        let decode = |index: u16, third_event: &[u8]| {
            let payment = borsh::to_vec(&(Event::Debit(change), Event::Credit(change))).unwrap();
            let header = borsh::to_vec(&(id, 0u16, index, 5u32)).unwrap();
            Receipt::decode_proven(&[&header, &payment, third_event, &payment].concat()).unwrap()
        };
        let known = decode(Code::Frozen as u16, &borsh::to_vec(&failure).unwrap());
        assert_eq!(known.list_payment_codes(3).unwrap(), [Code::Applied, Code::Frozen, Code::Applied]);
        // `payment_failed` with index 1 and code 999.
        let hidden = decode(999, &[18, 1, 0xe7, 3]);
        assert_eq!(hidden.get_payment_code(0), Ok(Code::Applied));
        assert_eq!(hidden.list_payment_codes(3), Err(UnknownPaymentResult { id, payment_index: 1 }));
        assert_eq!(decode(0, &[250]).list_payment_codes(2).unwrap(), [Code::Applied; 2]);
    }

    #[test]
    fn restricted_receipt_never_reports_a_hidden_payment_as_applied() {
        let change = BalanceEvent { account: AccountId(1), amount: 2, balance: 0, is_hidden: true };
        let codes = [Code::Frozen, Code::Applied, Code::InsufficientFunds, Code::Applied];
        for shown_mask in 0..1 << codes.len() {
            let mut events = vec![EventInfo::Fee(change)];
            for (index, code) in (0..).zip(codes).filter(|(index, _)| shown_mask >> index & 1 == 1) {
                match code {
                    Code::Applied => events.extend([EventInfo::Debit(change), EventInfo::Credit(change)]),
                    code => events.push(EventInfo::PaymentFailed { index, code }),
                }
            }
            let (id, index) = (TransactionId([1; 32]), Code::Frozen as u16);
            let receipt = Receipt { id, code: Code::Applied, index, events };
            assert_eq!(receipt.has_failed_payment(), shown_mask != 0);
            assert_eq!(receipt.list_payment_codes(4).ok(), (shown_mask == 0b1111).then(|| codes.to_vec()));
            // A payee can count only the payments that it sees.
            let shown_codes = (0..).zip(codes).filter(|(index, _)| shown_mask >> index & 1 == 1);
            let shown_codes = Vec::from_iter(shown_codes.map(|(_, code)| code));
            if let Ok(listed_codes) = receipt.list_payment_codes(shown_codes.len())
                && listed_codes.contains(&Code::Applied)
            {
                assert_eq!(listed_codes, shown_codes);
            }
            for (index, code) in codes.into_iter().enumerate() {
                let is_known = code != Code::Applied && shown_mask >> index & 1 == 1;
                assert_eq!(receipt.get_payment_code(index).ok(), is_known.then_some(code));
            }
        }
    }

    #[test]
    fn proven_receipt_is_decoded_up_to_its_first_unknown_value() {
        let fee = Event::Fee(BalanceChange { account: AccountId(1), amount: 2, balance: 3 });
        let decode = |code: u16, event_count: u32, suffix: &[u8]| {
            let prefix = borsh::to_vec(&(TransactionId([1; 32]), code, 0u16, event_count, fee)).unwrap();
            Receipt::decode_proven(&[&prefix, suffix].concat())
        };
        assert_eq!(
            [99, 255, 900].map(|code| Some(decode(code, 1, &[])?.code)),
            [None, Some(Code::Unknown), Some(Code::Unknown)]
        );
        assert_eq!((Code::from_number(255), borsh::from_slice::<HoldCloseReason>(&[3]).ok()), (None, None));
        assert_eq!([decode(0, 1, &[0]), decode(0, u32::MAX, &[200])], [None, None]);

        let proven = decode(0, 3, &[200, 9, 9]).unwrap();
        let (fee, unknown) = (EventInfo::from(fee), EventInfo::Unknown);
        assert_eq!(proven.events, [fee, unknown, unknown]);
        let is_match = |events: &[EventInfo]| {
            Receipt { events: events.to_vec(), ..proven.clone() }.matches_proven(&proven)
        };
        assert!(is_match(&[fee, unknown, fee]));
        assert!(!is_match(&[fee, unknown]) && !is_match(&[fee, fee, unknown]) && !is_match(&[unknown; 3]));
    }
}
