//! Which cases of rules versions 3 to 7 a history has reached.

use std::collections::{BTreeSet, HashSet};
use std::fmt::Debug;
use std::mem::{Discriminant, discriminant};

use mesa_types::{
    Code, Event, ExecutedBlock, Identity, Instruction, TimeInForce, Transaction, TransactionBody,
};

/// Each instruction or flag, with the codes and events that versions 3 to 5 give it.
const CASES: [(&str, &str); 37] = [
    (
        "ApproveChange",
        "Malformed Applied ChangePending InvalidParameter NotAuthorized InvalidKey SetScheduled",
    ),
    ("CaptureHoldWithReference", "Malformed UnknownHold NotAuthorized InvalidAmount Frozen HoldClosed"),
    ("CreateFreezableAsset", "NotAuthorized UnknownWallet InvalidParameter AssetCreated"),
    (
        "FreezeAccount",
        "Malformed UndeclaredResource UnknownAsset NotAuthorized UnknownAccount AssetMismatch AccountFrozen",
    ),
    (
        "FreezeSeat",
        "Malformed UnknownAsset NotAuthorized UnknownMarket AssetMismatch NoSeat SeatFrozen OrderCancelled",
    ),
    ("SetGuardians", "Malformed Applied UnknownWallet InvalidParameter NotAuthorized ApprovalRequired"),
    ("RecoverWallet", "Malformed UndeclaredResource UnknownWallet NotAuthorized InvalidKey WalletRecovered"),
    ("ReduceOrder", "Malformed UnknownMarket InvalidAmount UnknownOrder OrderReduced"),
    (
        "PlaceExpiringOrder",
        "Malformed InvalidParameter OrderExpired Frozen WouldCross Fill OrderPlaced CancelOnly",
    ),
    ("Sponsored", "Malformed Applied InvalidFeeAccount InsufficientFeeFunds NotAuthorized ApprovalRequired"),
    ("FillOrKill", "Malformed NotFilled Fill Debit OrderCancelled"),
    ("LongReference", "Malformed Applied"),
    ("Transfer", "Frozen ApprovalRequired"),
    ("Settle", "Frozen"),
    ("Mint", "Frozen ApprovalRequired"),
    ("Burn", "Frozen"),
    ("PlaceHold", "Frozen"),
    ("CaptureHold", "Frozen"),
    ("Deposit", "Frozen"),
    ("Withdraw", "Frozen"),
    ("PlaceOrder", "Frozen OrderExpired CancelOnly"),
    ("ReplaceQuotes", "Frozen OtherWalletCancelled"),
    ("ScheduleCancel", "SeatSuspended"),
    ("PostOnly", "ExpiredAndPlaced"),
    ("RotateKey", "ApprovalRequired"),
    ("GrantTradeKey", "Malformed Applied InvalidKey UndeclaredResource ApprovalRequired"),
    ("RevokeTradeKey", "Malformed Applied InvalidKey UndeclaredResource"),
    (
        "FreezeWallet",
        "Malformed UndeclaredResource UnknownAsset NotAuthorized UnknownAccount AssetMismatch AccountFrozen SeatFrozen OrderCancelled",
    ),
    (
        "TransferBatch",
        "Malformed UndeclaredResource InvalidAmount UnknownAccount NotAuthorized Frozen Credit PaymentFailed",
    ),
    (
        "AtomicBatch",
        "Malformed UndeclaredResource InvalidParameter InsufficientFunds UnknownOrder NotFilled InstructionStarted Debit Fill OrderPlaced OrderCancelled",
    ),
    (
        "ExtendHold",
        "Malformed UnknownHold NotAuthorized Frozen InsufficientFunds InvalidParameter HoldChanged",
    ),
    ("CaptureHoldPart", "Malformed UnknownHold NotAuthorized InvalidAmount Frozen HoldChanged HoldClosed"),
    ("SetMarketStatus", "Malformed UnknownMarket NotAuthorized MarketStatusSet"),
    ("ClientFields", "Malformed Applied FeeTooLow"),
    ("TradeNonce", "Applied UnauthorizedKey WrongNonce InvalidFeeAccount ApprovalRequired OrderPlaced Fill"),
    ("TradeNonceRevocation", "Applied InvalidKey UnauthorizedKey ApprovalRequired"),
    ("BlockEnd", "OrderExpired"),
];
const VERSION_7_CASES: &[(&str, &str)] = &[
    (
        "PlaceTimedHold",
        "Malformed HoldExpired InvalidParameter NotAuthorized InsufficientFunds Frozen TimedHoldPlaced PaymentRecorded",
    ),
    (
        "ExtendTimedHold",
        "Malformed UnknownHold WrongHoldKind HoldExpired InvalidParameter TimedHoldChanged HoldChanged",
    ),
    ("PlaceTimedOrder", "Malformed InvalidParameter OrderExpired Fill OrderPlaced CancelOnly"),
    ("ScheduleTimedCancel", "Malformed Applied NoSeat SeatSuspended"),
    (
        "RequestAcceptance",
        "Malformed NoPaymentLog HoldExpired InvalidParameter NotAuthorized AcceptanceRequested PaymentRepeated",
    ),
    (
        "AcceptHold",
        "Malformed UndeclaredResource UnknownHold WrongHoldKind NotAuthorized HoldExpired PaymentConflict Frozen Credit",
    ),
    (
        "RejectHold",
        "Malformed UnknownHold WrongHoldKind NotAuthorized HoldExpired PaymentConflict HoldRejected",
    ),
    ("SetAcceptance", "Malformed UndeclaredResource AcceptanceRequired CapacityExhausted AcceptanceSet"),
    (
        "ReservePaymentLog",
        "Malformed UndeclaredResource UnknownAccount NotAuthorized AssetMismatch CapacityExhausted LimitExceeded Debit PaymentLogResized",
    ),
    ("ReleasePaymentLog", "Malformed UnknownAccount NotAuthorized NoPaymentLog Credit PaymentLogResized"),
    ("CancelPayments", "Malformed NoPaymentLog PaymentRecorded PaymentFailed PaymentRepeated"),
    ("ImportPayments", "Malformed NoPaymentLog PaymentRecorded PaymentFailed PaymentRepeated"),
    ("ApproveCapacity", "Malformed Applied ChangePending InvalidParameter NotAuthorized CapacitySet"),
    (
        "SetRegistrar",
        "Malformed UndeclaredResource NotAuthorized UnknownWallet CapacityExhausted RegistrarSet",
    ),
    ("RestrictOpening", "Malformed NotAuthorized OpeningRestricted"),
    (
        "Transfer",
        "AcceptanceRequired NoPaymentLog DuplicatePayment PaymentConflict PaymentCancelled EarlierFailure PositionEvicted InvalidPosition PaymentRecorded PaymentRepeated",
    ),
    ("TransferBatch", "NoPaymentLog PaymentRecorded PaymentRepeated"),
    ("Settle", "AcceptanceRequired PaymentRecorded"),
    ("Mint", "AcceptanceRequired PaymentRecorded"),
    ("Burn", "PaymentRecorded"),
    ("Withdraw", "PaymentRecorded"),
    ("Deposit", "CapacityExhausted PaymentRecorded"),
    ("AtomicBatch", "AcceptanceRequired PaymentRecorded"),
    ("PlaceHold", "PaymentRecorded"),
    ("CaptureHold", "HoldExpired WrongHoldKind PaymentRecorded"),
    ("CaptureHoldPart", "AcceptanceRequired TimedHoldChanged"),
    ("VoidHold", "WrongHoldKind"),
    ("ExtendHold", "WrongHoldKind TimedHoldChanged"),
    ("SetGuardians", "AcceptanceRequired CapacityExhausted GuardiansChanged"),
    ("OpenWallet", "NotAuthorized CapacityExhausted"),
    ("OpenAccount", "NotAuthorized CapacityExhausted"),
    ("Deadline", "Malformed Applied Expired FeeTooLow"),
    (
        "TemporaryNonce",
        "Applied Expired WrongNonce SequenceTooLong UnauthorizedKey ApprovalRequired TimedHoldPlaced",
    ),
    ("Return", "Applied PaymentRecorded PaymentRepeated"),
    ("Attachment", "Applied UnauthorizedKey PaymentRecorded"),
];
const FLAG_NAMES: [&str; 10] = [
    "Sponsored",
    "FillOrKill",
    "LongReference",
    "ClientFields",
    "TradeNonce",
    "TradeNonceRevocation",
    "Deadline",
    "TemporaryNonce",
    "Return",
    "Attachment",
];

/// An instruction, its flags, a code and an event.
type CaseKey =
    (Option<Discriminant<Instruction>>, [bool; FLAG_NAMES.len()], Code, Option<Discriminant<Event>>);

/// The cases that some blocks have reached.
#[derive(Clone, Default)]
pub struct Coverage {
    /// Avoids formatting the names of a known case again.
    keys: HashSet<CaseKey>,
    names: BTreeSet<String>,
}

fn format_variant(value: &dyn Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

fn list_flags(body: &TransactionBody) -> [bool; FLAG_NAMES.len()] {
    let is_fill_or_kill =
        matches!(body.instruction, Instruction::PlaceOrder { time_in_force: TimeInForce::Fok, .. });
    let (is_trade, is_revocation) = (
        body.envelope.get_permanent_sequence().is_trade(),
        matches!(body.instruction, Instruction::RevokeTradeKey { .. }),
    );
    [
        body.is_sponsored,
        is_fill_or_kill,
        body.instruction.get_reference().len() > 35,
        body.client_fields.is_some(),
        is_trade && !is_revocation,
        is_trade && is_revocation,
        body.extension.is_some(),
        body.get_temporary_sequence().is_some(),
        matches!(body.get_identity(), Identity::Return { .. }),
        body.get_attachment().is_some(),
    ]
}

/// Names the removal of a stale order by a quote that cannot take, which no code or kind of event shows.
fn find_stale_removal(
    body: &TransactionBody,
    mut events: impl Iterator<Item = Event>,
) -> Option<&'static str> {
    match body.instruction {
        Instruction::ReplaceQuotes { .. } => events
            .any(
                |event| matches!(event, Event::OrderCancelled(order) if order.wallet != body.envelope.wallet),
            )
            .then_some("ReplaceQuotes OtherWalletCancelled"),
        Instruction::PlaceOrder { time_in_force: TimeInForce::PostOnly, .. } => {
            events.any(|event| matches!(event, Event::OrderExpired(_))).then_some("PostOnly ExpiredAndPlaced")
        }
        _ => None,
    }
}

impl Coverage {
    /// Adds the cases of `executed`.
    pub fn record_block(&mut self, executed: &ExecutedBlock) {
        let mut entries = executed.block.iter_entries();
        for receipt in executed.receipts.iter() {
            let Ok(transaction) = entries.next().map(Transaction::decode).transpose() else { continue };
            let (body, code) =
                (transaction.as_ref().map(|transaction| &transaction.body), receipt.get_code());
            let (instruction, flags) =
                (body.map(|body| &body.instruction), body.map_or([false; _], list_flags));
            self.names.extend(
                body.and_then(|body| find_stale_removal(body, receipt.iter_events())).map(String::from),
            );
            for event in receipt.iter_events().map(Some).chain([None]) {
                if self.keys.insert((
                    instruction.map(discriminant),
                    flags,
                    code,
                    event.as_ref().map(discriminant),
                )) {
                    let name =
                        instruction.map_or("BlockEnd".into(), |instruction| format_variant(instruction));
                    let outcome = event.map_or(format_variant(&code), |event| format_variant(&event));
                    let flag_names =
                        FLAG_NAMES.into_iter().zip(flags).filter_map(|(name, is_set)| is_set.then_some(name));
                    self.names
                        .extend(flag_names.chain([&*name]).map(|subject| format!("{subject} {outcome}")));
                }
            }
        }
    }

    /// Lists the cases up to `rules_version` that no recorded block has reached.
    pub fn list_missing_cases(&self, rules_version: u8) -> Vec<String> {
        let cases = CASES.iter().chain(if rules_version >= 7 { VERSION_7_CASES } else { &[] }).flat_map(
            |(subject, outcomes)| outcomes.split(' ').map(move |outcome| format!("{subject} {outcome}")),
        );
        cases.filter(|case| !self.names.contains(case)).collect()
    }
}
