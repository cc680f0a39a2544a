//! Decoding of transactions, and the check of their declared resources (specification section 3).
#![allow(missing_docs, reason = "the specification describes each member")]

use crate::cursor::Cursor;
pub use crate::envelope::{Attachment, Envelope, Original, Payment, Position, Sequence};
use crate::records::{Deadline, ShortHash};
use crate::rules::Rules;
use crate::validators::{CapacityApproval, ChangeApproval, read_approval, read_capacity_approval};

/// A public key and a signature.
pub const SIGNER_BYTES: usize = 96;
const MAX_TRANSACTION_BYTES: usize = 8192;
const MAX_BATCH_INSTRUCTIONS: u8 = 32;

const WALLET: u8 = 0;
const ACCOUNT: u8 = 1;
const ASSET: u8 = 2;
const MARKET: u8 = 3;
const HOLDS: u8 = 4;
const REGISTRY: u8 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leg {
    pub from: u32,
    pub to: u32,
    pub amount: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quote {
    pub client_order_id: u64,
    pub side: u8,
    pub price: u64,
    pub quantity: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeInForce {
    GoodTillCancelled,
    ImmediateOrCancel,
    PostOnly,
    FillOrKill,
}

impl TimeInForce {
    pub fn can_rest(self) -> bool {
        matches!(self, Self::GoodTillCancelled | Self::PostOnly)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NewOrder {
    pub market: u32,
    pub quote: Quote,
    pub time_in_force: TimeInForce,
    pub cancels_taking: bool,
    /// The base and the quote account, or `None` if the order is funded from the seat.
    pub funding_accounts: Option<[u32; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HoldKey {
    pub from: u32,
    pub to: u32,
    pub hold_id: u64,
}

impl HoldKey {
    pub(crate) fn get_fields(self) -> (u32, u32, u64) {
        (self.from, self.to, self.hold_id)
    }
}

/// Tags 21 and 35 decode as `CaptureHold`, tag 22 as `CreateAsset` and tag 41 as `PlaceHold`. Tags 37 to 40 decode as
/// their counterparts, with a timed deadline.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Instruction {
    Noop,
    Transfer(Leg),
    Settle(Vec<Leg>),
    Mint { asset: u32, account: u32, amount: u64 },
    Burn { asset: u32, account: u32, amount: u64 },
    OpenWallet { key: [u8; 32] },
    OpenAccount { wallet: u32, asset: u32 },
    CreateAsset { issuer: u32, decimals: u8, symbol: [u8; 16], is_freezable: bool },
    CreateMarket { base_asset: u32, quote_asset: u32, tick_size: u64, lot_size: u64 },
    Deposit { market: u32, account: u32, amount: u64 },
    Withdraw { market: u32, account: u32, amount: u64 },
    PlaceOrder(NewOrder),
    CancelOrder { market: u32, client_order_id: u64 },
    ReplaceQuotes { market: u32, quotes: Vec<Quote> },
    ScheduleCancel { market: u32, deadline: Deadline },
    PlaceHold { leg: Leg, expiry: Deadline, has_terms: bool },
    CaptureHold { hold: HoldKey, amount: u64, keeps_remainder: bool },
    VoidHold { hold: HoldKey },
    RotateKey { key: [u8; 32] },
    SetTradeKey { key: [u8; 32] },
    ApproveChange(Box<ChangeApproval>),
    FreezeAccount { asset: u32, account: u32, is_frozen: bool },
    FreezeSeat { asset: u32, market: u32, wallet: u32, is_frozen: bool },
    SetGuardians { guardians: Vec<u32>, threshold: u8, requires_approval: bool },
    RecoverWallet { wallet: u32, key: [u8; 32] },
    ReduceOrder { market: u32, client_order_id: u64, quantity: u64 },
    // Boxed, so that it does not enlarge every transaction.
    PlaceExpiringOrder { order: Box<NewOrder>, expiry: Deadline },
    GrantTradeKey { key: [u8; 32] },
    RevokeTradeKey { key: [u8; 32] },
    FreezeWallet { asset: u32, account: u32, is_frozen: bool },
    TransferBatch { from: u32, payments: Vec<Leg> },
    AtomicBatch(Vec<Instruction>),
    ExtendHold { hold: HoldKey, added_amount: u64, expiry: Deadline },
    SetMarketStatus { market: u32, is_cancel_only: bool },
    AcceptHold { hold: HoldKey, terms_hash: ShortHash },
    RejectHold { hold: HoldKey, terms_hash: ShortHash, reason: [u8; 4] },
    SetAcceptance { requires_acceptance: bool },
    ReservePaymentLog { account: u32, page_count: u32, max_step: u8, max_deposit: u64 },
    ReleasePaymentLog { account: u32, page_count: u32, max_step: u8 },
    CancelPayments,
    ImportPayments { terms_hashes: Vec<ShortHash> },
    ApproveCapacity(Box<CapacityApproval>),
    SetRegistrar { wallet: u32, is_registrar: bool },
    RestrictOpening { is_opening_restricted: bool },
}

impl Instruction {
    /// Returns the highest tag above 36 inside an `atomic_batch`, or 0.
    #[inline]
    fn find_nested_timed_tag(&self) -> u8 {
        let Self::AtomicBatch(instructions) = self else { return 0 };
        let get_tag = |instruction: &Self| match instruction {
            Self::PlaceExpiringOrder { expiry, .. } if expiry.is_timed => 39,
            Self::ScheduleCancel { deadline, .. } if deadline.is_timed => 40,
            _ => 0,
        };
        instructions.iter().map(get_tag).max().unwrap_or(0)
    }

    /// Whether the instruction is a validator's approval, which cannot be executed without the genesis.
    pub(crate) fn is_approval(&self) -> bool {
        matches!(self, Self::ApproveChange(_) | Self::ApproveCapacity(_))
    }

    /// Returns the instruction's `market` field.
    pub fn find_market(&self) -> Option<u32> {
        use Instruction::*;
        match *self {
            Deposit { market, .. }
            | Withdraw { market, .. }
            | PlaceOrder(NewOrder { market, .. })
            | CancelOrder { market, .. }
            | ReduceOrder { market, .. }
            | FreezeSeat { market, .. }
            | ReplaceQuotes { market, .. }
            | ScheduleCancel { market, .. }
            | SetMarketStatus { market, .. } => Some(market),
            PlaceExpiringOrder { ref order, .. } => Some(order.market),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signer {
    pub wallet: u32,
    pub key: [u8; 32],
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transaction {
    pub sender: Signer,
    pub cosigners: Vec<Signer>,
    /// Whether the first cosigner pays the fee.
    pub is_sponsored: bool,
    pub nonce: u64,
    /// `expiry_slot`, or from transaction version 5 `deadline_ms`.
    pub expiry: Deadline,
    pub fee: u64,
    pub fee_account: u32,
    /// Whether everything that the instruction must declare is declared.
    pub is_declared: bool,
    pub instruction: Instruction,
    /// `None` if the transaction has no temporary sequence, payment id or attachment.
    pub envelope: Option<Box<Envelope>>,
}

/// A transaction with the fields that execution does not keep.
#[derive(Clone, Debug)]
pub struct TransactionView<'a> {
    pub transaction: Transaction,
    /// The bytes whose keyed hash is the transaction id.
    pub body: &'a [u8],
    pub writes: &'a [Resource],
    pub reads: &'a [Resource],
    pub instruction_tag: u8,
    /// Empty if the instruction has no such field.
    pub reference: &'a [u8],
    pub version: u8,
    /// 0 below transaction version 3, like `reserved_nonce_count`.
    pub salt: u32,
    pub reserved_nonce_count: u16,
    /// Empty without an attachment.
    pub ciphertext: &'a [u8],
    /// The entry's bytes after `instruction_tag`.
    instruction_fields: &'a [u8],
}

impl<'a> TransactionView<'a> {
    /// Whether the transaction is well-formed under `rules`.
    #[inline]
    pub(crate) fn is_defined_by(&self, rules: &Rules) -> bool {
        self.version <= rules.max_transaction_version
            && self.instruction_tag.max(self.transaction.instruction.find_nested_timed_tag())
                <= rules.max_instruction_tag
            && self.reference.len() <= rules.max_reference_bytes
            && (rules.has_fill_or_kill || !self.transaction.is_fill_or_kill())
    }

    /// Returns each instruction with its reference: a `Transfer` for each payment of a `transfer_batch`, the
    /// instructions of an `atomic_batch`, and otherwise the transaction's one instruction.
    pub fn list_parts(&self) -> Vec<(Instruction, &'a [u8])> {
        let cursor = &mut Cursor(self.instruction_fields);
        let parts = match &self.transaction.instruction {
            Instruction::TransferBatch { .. } => {
                read_payments(cursor, |leg, reference| (Instruction::Transfer(leg), reference))
                    .map(|(_, parts)| parts)
            }
            Instruction::AtomicBatch(_) => cursor.read_list(MAX_BATCH_INSTRUCTIONS, read_batched_instruction),
            instruction => Some(vec![(instruction.clone(), self.reference)]),
        };
        parts.expect("instruction_fields were decoded before")
    }

    /// Returns `None` if `entry` is malformed under the latest rules version.
    #[inline]
    pub fn decode(entry: &'a [u8]) -> Option<Self> {
        let cursor = &mut Cursor(entry);
        let version = cursor.read_u8().filter(|version| matches!(version, 1..=6))?;
        let is_sponsored = matches!(version, 2 | 4 | 6);
        let wallet = cursor.read_u32()?;
        let (nonce, expiry, fee) =
            (cursor.read_u64()?, read_deadline(cursor, version > 4)?, cursor.read_u64()?);
        let fee_account = cursor.read_u32()?;
        let mut cosigners =
            cursor.read_list(31, |cursor| Some(Signer { wallet: cursor.read_u32()?, key: [0; 32] }))?;
        let (writes, reads) = (read_resources(cursor)?, read_resources(cursor)?);
        let (instruction_start, (&instruction_tag, instruction_fields)) = (cursor.0, cursor.0.split_first()?);
        let instruction = read_instruction(cursor)?;
        let has_reference = matches!(instruction_tag, 1 | 2 | 15 | 21 | 35 | 37 | 41 | 42);
        let reference = if has_reference { read_reference(cursor)? } else { &[] };
        let instruction_bytes = &instruction_start[..instruction_start.len() - cursor.0.len()];
        let (salt, reserved_nonce_count) =
            if version > 2 { (cursor.read_u32()?, u16::from_le_bytes(cursor.read_array()?)) } else { (0, 0) };
        let (mut envelope, ciphertext) = match version {
            // Three zero bytes are an empty envelope.
            5.. if !cursor.0.starts_with(&[0; 3]) => read_envelope(cursor, instruction_tag, &instruction)?,
            // These instructions need a payment id.
            _ if matches!(instruction_tag, 41 | 47 | 48) => return None,
            5.. => (None, &cursor.read_bytes(3)?[..0]),
            _ => (None, &[][..]),
        };
        let body = &entry[..entry.len() - cursor.0.len()];
        let sender = Signer { wallet, key: cursor.read_array()? };
        cursor.read_bytes(64)?;
        for signer in &mut cosigners {
            signer.key = cursor.read_array()?;
            cursor.read_bytes(64)?;
        }
        if !cursor.0.is_empty()
            || entry.len() > MAX_TRANSACTION_BYTES
            || (is_sponsored && cosigners.is_empty())
        {
            return None;
        }
        if let Some(envelope) = &mut envelope {
            envelope.compute_hashes(&sender.key, &instruction, instruction_bytes);
        }
        let is_declared =
            Declarations { wallet, fee_account, writes, reads }.covers_instruction(&instruction);
        let transaction = Transaction {
            sender,
            cosigners,
            is_sponsored,
            nonce,
            expiry,
            fee,
            fee_account,
            is_declared,
            instruction,
            envelope,
        };
        Some(Self {
            transaction,
            body,
            writes,
            reads,
            instruction_tag,
            reference,
            version,
            salt,
            reserved_nonce_count,
            ciphertext,
            instruction_fields,
        })
    }
}

impl Transaction {
    /// Returns the temporary sequence.
    #[inline]
    pub fn find_sequence(&self) -> Option<&Sequence> {
        self.envelope.as_ref()?.sequence.as_ref()
    }

    /// Returns the payment ids with their terms.
    #[inline]
    pub fn get_payments(&self) -> &[Payment] {
        self.envelope.as_ref().map_or(&[], |envelope| &envelope.payments)
    }

    #[inline]
    pub(crate) fn uses_payment_log(&self) -> bool {
        !self.get_payments().is_empty()
            || matches!(
                self.instruction,
                Instruction::ReservePaymentLog { .. } | Instruction::ReleasePaymentLog { .. }
            )
    }

    /// Whether the transaction has a payment id or an attachment.
    pub(crate) fn has_payment_fields(&self) -> bool {
        self.envelope
            .as_ref()
            .is_some_and(|envelope| !envelope.payments.is_empty() || envelope.attachment.is_some())
    }

    pub fn count_signers(&self) -> usize {
        1 + self.cosigners.len()
    }

    /// Whether `wallet` authorizes the instruction. A sponsor's signature does not.
    pub fn has_signer(&self, wallet: u32) -> bool {
        self.sender.wallet == wallet || self.has_cosigner(wallet)
    }

    /// Whether `wallet` is a cosigner other than the sponsor.
    pub(crate) fn has_cosigner(&self, wallet: u32) -> bool {
        self.cosigners.iter().skip(self.is_sponsored.into()).any(|signer| signer.wallet == wallet)
    }

    /// Returns the wallet that must own `fee_account`.
    pub fn get_fee_payer(&self) -> u32 {
        if self.is_sponsored { self.cosigners[0].wallet } else { self.sender.wallet }
    }

    pub(crate) fn is_fill_or_kill(&self) -> bool {
        matches!(
            self.instruction,
            Instruction::PlaceOrder(NewOrder { time_in_force: TimeInForce::FillOrKill, .. })
        )
    }
}

/// `kind:u8 || id:u32`.
pub type Resource = [u8; 5];

fn read_resources<'a>(cursor: &mut Cursor<'a>) -> Option<&'a [Resource]> {
    let count = usize::from(cursor.read_u8()?);
    let resources = cursor.read_bytes(count * size_of::<Resource>())?.as_chunks().0;
    let is_valid =
        |resource: &Resource| matches!(resource, [WALLET..=MARKET, ..] | [HOLDS | REGISTRY, 0, 0, 0, 0]);
    resources.iter().all(is_valid).then_some(resources)
}

fn read_leg(cursor: &mut Cursor) -> Option<Leg> {
    Some(Leg { from: cursor.read_u32()?, to: cursor.read_u32()?, amount: cursor.read_u64()? })
}

#[inline(never)]
fn read_envelope<'a>(
    cursor: &mut Cursor<'a>,
    tag: u8,
    instruction: &Instruction,
) -> Option<(Option<Box<Envelope>>, &'a [u8])> {
    let (envelope, ciphertext) = Envelope::read_fields(cursor)?;
    envelope.has_valid_id_count(tag, instruction).then(|| (Some(envelope.into()), ciphertext))
}

#[inline]
fn read_deadline(cursor: &mut Cursor, is_timed: bool) -> Option<Deadline> {
    Some(Deadline { is_timed, value: cursor.read_u64()? })
}

pub(crate) fn read_reason(cursor: &mut Cursor) -> Option<[u8; 4]> {
    cursor.read_array().filter(|reason| reason.iter().all(|byte| matches!(byte, b'A'..=b'Z' | b'0'..=b'9')))
}

#[inline]
pub(crate) fn read_reference<'a>(cursor: &mut Cursor<'a>) -> Option<&'a [u8]> {
    let length = cursor.read_bounded(64)?;
    cursor.read_bytes(length.into())
}

/// Reads the fields of a `transfer_batch`. Returns `from`, and `convert_payment` of each payment and its reference.
fn read_payments<'a, T>(
    cursor: &mut Cursor<'a>,
    convert_payment: impl Fn(Leg, &'a [u8]) -> T,
) -> Option<(u32, Vec<T>)> {
    let from = cursor.read_u32()?;
    let payments = cursor.read_list(u8::MAX, |cursor| {
        let leg = Leg { from, to: cursor.read_u32()?, amount: cursor.read_u64()? };
        Some(convert_payment(leg, read_reference(cursor)?))
    })?;
    Some((from, payments))
}

/// Reads one instruction of an `atomic_batch`, and its reference.
#[inline(never)]
fn read_batched_instruction<'a>(cursor: &mut Cursor<'a>) -> Option<(Instruction, &'a [u8])> {
    match cursor.0.first()? {
        1 => Some((read_instruction(cursor)?, read_reference(cursor)?)),
        9..=14 | 27 | 28 | 39 | 40 => Some((read_instruction(cursor)?, &[])),
        _ => None,
    }
}

fn read_quote(cursor: &mut Cursor) -> Option<Quote> {
    Some(Quote {
        client_order_id: cursor.read_u64()?,
        side: cursor.read_bounded(1)?,
        price: cursor.read_u64()?,
        quantity: cursor.read_u64()?,
    })
}

fn read_hold_key(cursor: &mut Cursor) -> Option<HoldKey> {
    Some(HoldKey { from: cursor.read_u32()?, to: cursor.read_u32()?, hold_id: cursor.read_u64()? })
}

fn read_new_order(cursor: &mut Cursor, has_funding: bool) -> Option<NewOrder> {
    Some(NewOrder {
        market: cursor.read_u32()?,
        quote: read_quote(cursor)?,
        time_in_force: match cursor.read_u8()? {
            0 => TimeInForce::GoodTillCancelled,
            1 => TimeInForce::ImmediateOrCancel,
            2 => TimeInForce::PostOnly,
            3 => TimeInForce::FillOrKill,
            _ => return None,
        },
        cancels_taking: cursor.read_bool()?,
        funding_accounts: match has_funding && cursor.read_bool()? {
            false => None,
            true => Some([cursor.read_u32()?, cursor.read_u32()?]),
        },
    })
}

/// Inlined, because copying the result from the stack stalls on store forwarding.
#[inline(always)]
fn read_instruction(cursor: &mut Cursor) -> Option<Instruction> {
    use Instruction::*;
    let instruction = match cursor.read_u8()? {
        0 => Noop,
        1 => Transfer(read_leg(cursor)?),
        2 => Settle(cursor.read_list(64, read_leg)?),
        3 => Mint { asset: cursor.read_u32()?, account: cursor.read_u32()?, amount: cursor.read_u64()? },
        4 => Burn { asset: cursor.read_u32()?, account: cursor.read_u32()?, amount: cursor.read_u64()? },
        5 => OpenWallet { key: cursor.read_array()? },
        6 => OpenAccount { wallet: cursor.read_u32()?, asset: cursor.read_u32()? },
        tag @ (7 | 22) => CreateAsset {
            issuer: cursor.read_u32()?,
            decimals: cursor.read_u8()?,
            symbol: cursor.read_array()?,
            is_freezable: tag == 22,
        },
        8 => CreateMarket {
            base_asset: cursor.read_u32()?,
            quote_asset: cursor.read_u32()?,
            tick_size: cursor.read_u64()?,
            lot_size: cursor.read_u64()?,
        },
        9 => Deposit { market: cursor.read_u32()?, account: cursor.read_u32()?, amount: cursor.read_u64()? },
        10 => {
            Withdraw { market: cursor.read_u32()?, account: cursor.read_u32()?, amount: cursor.read_u64()? }
        }
        11 => PlaceOrder(read_new_order(cursor, true)?),
        12 => CancelOrder { market: cursor.read_u32()?, client_order_id: cursor.read_u64()? },
        13 => ReplaceQuotes { market: cursor.read_u32()?, quotes: cursor.read_list(32, read_quote)? },
        tag @ (14 | 40) => {
            ScheduleCancel { market: cursor.read_u32()?, deadline: read_deadline(cursor, tag == 40)? }
        }
        tag @ (15 | 37 | 41) => PlaceHold {
            leg: read_leg(cursor)?,
            expiry: read_deadline(cursor, tag != 15)?,
            has_terms: tag == 41,
        },
        tag @ (16 | 21 | 35) => CaptureHold {
            hold: read_hold_key(cursor)?,
            amount: cursor.read_u64()?,
            keeps_remainder: tag == 35,
        },
        17 => VoidHold { hold: read_hold_key(cursor)? },
        18 => RotateKey { key: cursor.read_array()? },
        19 => SetTradeKey { key: cursor.read_array()? },
        20 => ApproveChange(read_approval(cursor)?),
        23 => FreezeAccount {
            asset: cursor.read_u32()?,
            account: cursor.read_u32()?,
            is_frozen: cursor.read_bool()?,
        },
        24 => FreezeSeat {
            asset: cursor.read_u32()?,
            market: cursor.read_u32()?,
            wallet: cursor.read_u32()?,
            is_frozen: cursor.read_bool()?,
        },
        25 => SetGuardians {
            guardians: cursor.read_list(7, Cursor::read_u32)?,
            threshold: cursor.read_u8()?,
            requires_approval: cursor.read_bool()?,
        },
        26 => RecoverWallet { wallet: cursor.read_u32()?, key: cursor.read_array()? },
        27 => ReduceOrder {
            market: cursor.read_u32()?,
            client_order_id: cursor.read_u64()?,
            quantity: cursor.read_u64()?,
        },
        tag @ (28 | 39) => PlaceExpiringOrder {
            order: Box::new(read_new_order(cursor, false)?),
            expiry: read_deadline(cursor, tag == 39)?,
        },
        29 => GrantTradeKey { key: cursor.read_array()? },
        30 => RevokeTradeKey { key: cursor.read_array()? },
        31 => FreezeWallet {
            asset: cursor.read_u32()?,
            account: cursor.read_u32()?,
            is_frozen: cursor.read_bool()?,
        },
        32 => read_payments(cursor, |leg, _| leg).map(|(from, payments)| TransferBatch { from, payments })?,
        33 => AtomicBatch(
            cursor.read_list(MAX_BATCH_INSTRUCTIONS, |cursor| Some(read_batched_instruction(cursor)?.0))?,
        ),
        tag @ (34 | 38) => ExtendHold {
            hold: read_hold_key(cursor)?,
            added_amount: cursor.read_u64()?,
            expiry: read_deadline(cursor, tag == 38)?,
        },
        36 => SetMarketStatus { market: cursor.read_u32()?, is_cancel_only: cursor.read_bool()? },
        42 => AcceptHold { hold: read_hold_key(cursor)?, terms_hash: cursor.read_array()? },
        43 => RejectHold {
            hold: read_hold_key(cursor)?,
            terms_hash: cursor.read_array()?,
            reason: read_reason(cursor)?,
        },
        44 => SetAcceptance { requires_acceptance: cursor.read_bool()? },
        45 => ReservePaymentLog {
            account: cursor.read_u32()?,
            page_count: cursor.read_u32()?,
            max_step: cursor.read_u8()?,
            max_deposit: cursor.read_u64()?,
        },
        46 => ReleasePaymentLog {
            account: cursor.read_u32()?,
            page_count: cursor.read_u32()?,
            max_step: cursor.read_u8()?,
        },
        47 => CancelPayments,
        48 => ImportPayments { terms_hashes: cursor.read_list(u8::MAX, Cursor::read_array)? },
        49 => ApproveCapacity(read_capacity_approval(cursor)?),
        50 => SetRegistrar { wallet: cursor.read_u32()?, is_registrar: cursor.read_bool()? },
        51 => RestrictOpening { is_opening_restricted: cursor.read_bool()? },
        _ => return None,
    };
    Some(instruction)
}

/// No instruction must declare a read of a wallet or of the registry, so the implicit reads are omitted.
struct Declarations<'a> {
    wallet: u32,
    fee_account: u32,
    writes: &'a [Resource],
    reads: &'a [Resource],
}

fn encode_resource(kind: u8, id: u32) -> Resource {
    let id = id.to_le_bytes();
    [kind, id[0], id[1], id[2], id[3]]
}

impl Declarations<'_> {
    fn can_write(&self, kind: u8, id: u32) -> bool {
        (kind, id) == (WALLET, self.wallet)
            || (kind, id) == (ACCOUNT, self.fee_account)
            || self.writes.contains(&encode_resource(kind, id))
    }

    fn can_read(&self, kind: u8, id: u32) -> bool {
        self.can_write(kind, id) || self.reads.contains(&encode_resource(kind, id))
    }

    fn can_write_accounts(&self, accounts: [u32; 2]) -> bool {
        accounts.iter().all(|account| self.can_write(ACCOUNT, *account))
    }

    fn covers_instruction(&self, instruction: &Instruction) -> bool {
        use Instruction::*;
        match *instruction {
            Noop | RotateKey { .. } | SetTradeKey { .. } | CancelPayments | ImportPayments { .. } => true,
            ReservePaymentLog { account, .. } | ReleasePaymentLog { account, .. } => {
                self.can_write(REGISTRY, 0) && self.can_write(ACCOUNT, account)
            }
            SetRegistrar { wallet, .. } => self.can_write(REGISTRY, 0) && self.can_write(WALLET, wallet),
            Transfer(leg) => self.can_write_accounts([leg.from, leg.to]),
            TransferBatch { from, .. } => self.can_write(ACCOUNT, from),
            AtomicBatch(ref instructions) => instructions.iter().all(|part| self.covers_instruction(part)),
            Settle(ref legs) => legs.iter().all(|leg| self.can_write_accounts([leg.from, leg.to])),
            Mint { asset, account, .. } | Burn { asset, account, .. } => {
                self.can_write(ASSET, asset) && self.can_write(ACCOUNT, account)
            }
            OpenWallet { .. }
            | CreateAsset { .. }
            | CreateMarket { .. }
            | ApproveChange(_)
            | ApproveCapacity(_)
            | SetAcceptance { .. }
            | RestrictOpening { .. }
            | SetGuardians { .. }
            | GrantTradeKey { .. }
            | RevokeTradeKey { .. } => self.can_write(REGISTRY, 0),
            FreezeWallet { asset, account, .. } => {
                self.can_write(REGISTRY, 0) && self.can_write(ACCOUNT, account) && self.can_read(ASSET, asset)
            }
            FreezeAccount { asset, account, .. } => {
                self.can_write(ACCOUNT, account) && self.can_read(ASSET, asset)
            }
            FreezeSeat { asset, market, .. } => self.can_write(MARKET, market) && self.can_read(ASSET, asset),
            RecoverWallet { wallet, .. } => self.can_write(WALLET, wallet),
            PlaceExpiringOrder { ref order, .. } => self.can_write(MARKET, order.market),
            OpenAccount { wallet, asset } => {
                self.can_write(REGISTRY, 0) && self.can_write(WALLET, wallet) && self.can_read(ASSET, asset)
            }
            Deposit { market, account, .. } | Withdraw { market, account, .. } => {
                self.can_write(MARKET, market) && self.can_write(ACCOUNT, account)
            }
            PlaceOrder(NewOrder { market, funding_accounts, .. }) => {
                self.can_write(MARKET, market)
                    && funding_accounts.is_none_or(|ids| self.can_write_accounts(ids))
            }
            CancelOrder { market, .. }
            | ReduceOrder { market, .. }
            | ReplaceQuotes { market, .. }
            | SetMarketStatus { market, .. }
            | ScheduleCancel { market, .. } => self.can_write(MARKET, market),
            PlaceHold { leg: Leg { from, to, .. }, .. }
            | ExtendHold { hold: HoldKey { from, to, .. }, .. }
            | RejectHold { hold: HoldKey { from, to, .. }, .. }
            | VoidHold { hold: HoldKey { from, to, .. } } => {
                self.can_write(HOLDS, 0) && self.can_write(ACCOUNT, from) && self.can_read(ACCOUNT, to)
            }
            CaptureHold { hold, .. } | AcceptHold { hold, .. } => {
                self.can_write(HOLDS, 0) && self.can_write_accounts([hold.from, hold.to])
            }
        }
    }
}
