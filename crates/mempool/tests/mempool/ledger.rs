//! Builds transactions, and executes only their signatures, keys, nonces and fees.

use std::collections::BTreeMap;
use std::sync::Arc;

use mesa_mempool::PendingTransaction;
use mesa_types::block::LATEST_RULES_VERSION;
use mesa_types::state::{TableDelta, TradeSequence, Wallet};
use mesa_types::temporary_sequence::TemporarySequence;
use mesa_types::transaction::Authorization;
use mesa_types::*;

pub const WALLET_COUNT: usize = 1_000;
pub const MIN_FEE: u64 = 1;

/// Builds a `noop` with the minimum fee.
pub fn build_body(wallet: u32, nonce: u64) -> TransactionBody {
    let (expiry_slot, fee_account) = (Slot(u64::MAX), AccountId(wallet));
    let envelope =
        Envelope { wallet: WalletId(wallet), nonce, expiry: expiry_slot.into(), fee: MIN_FEE, fee_account };
    TransactionBody::new(envelope, ShortList::default(), Instruction::Noop)
}

/// Every wallet starts with the zero key, and only the zero signature is valid.
pub fn sign_body(body: &TransactionBody, signature: Signature) -> PendingTransaction {
    let (id, bytes) =
        body.encode_signed(&ChainId::ZERO, |_, _| Authorization { public_key: PublicKey::ZERO, signature });
    PendingTransaction { id, summary: TransactionSummary::peek(&bytes).unwrap(), bytes: bytes.into() }
}

pub fn build_edited(
    wallet: u32,
    nonce: u64,
    edit_body: impl FnOnce(&mut TransactionBody),
) -> PendingTransaction {
    let mut body = build_body(wallet, nonce);
    edit_body(&mut body);
    sign_body(&body, Signature::ZERO)
}

pub fn build_transaction(wallet: u32, nonce: u64) -> PendingTransaction {
    build_edited(wallet, nonce, |_| {})
}

pub fn has_valid_signatures(entry: &[u8]) -> bool {
    Transaction::decode(entry)
        .unwrap()
        .authorizations
        .iter()
        .all(|signer| signer.signature == Signature::ZERO)
}

pub struct Ledger {
    pub wallets: Vec<Wallet>,
    /// By wallet.
    pub trade_sequences: Vec<TradeSequence>,
    /// Each with its table index. None is ever removed.
    temporary_sequences: BTreeMap<SequenceId, (u32, TemporarySequence)>,
    pub fee_funds: Vec<u64>,
    /// The code of every entry so far.
    pub codes: Vec<Code>,
}

impl Ledger {
    pub fn new() -> Self {
        Self {
            wallets: vec![Wallet::default(); WALLET_COUNT],
            trade_sequences: (0..WALLET_COUNT as u32).map(WalletId).map(TradeSequence::new).collect(),
            temporary_sequences: BTreeMap::new(),
            fee_funds: vec![u64::MAX; WALLET_COUNT],
            codes: Vec::new(),
        }
    }

    pub fn get_nonce(&self, sequence @ SequenceId { wallet, .. }: SequenceId) -> u64 {
        match sequence.kind {
            SequenceKind::Wallet => self.wallets[wallet.to_index()].nonce,
            SequenceKind::Trade => self.trade_sequences[wallet.to_index()].nonce,
            SequenceKind::Temporary(_) => {
                self.temporary_sequences.get(&sequence).map_or(0, |(_, record)| record.get_nonce())
            }
        }
    }

    pub fn count_entries(&self, code: Code) -> usize {
        self.codes.iter().filter(|other| **other == code).count()
    }

    fn execute_entry(&mut self, entry: &[u8], clock: BlockClock) -> Code {
        let transaction = Transaction::decode(entry).unwrap();
        let TransactionSummary { sequence, nonce, expiry, fee, .. } = transaction.get_summary();
        let (Transaction { body, authorizations, .. }, index) = (transaction, sequence.wallet.to_index());
        let is_granted = || self.trade_sequences[index].is_granted();
        let sender_key = &authorizations[0].public_key;
        let is_authorized = body.accepts_sender_key(
            sender_key,
            &self.wallets[index],
            LATEST_RULES_VERSION,
            MIN_FEE,
            is_granted,
        ) && body
            .cosigners
            .iter()
            .zip(&authorizations[1..])
            .all(|(wallet, signer)| self.wallets[wallet.to_index()].key == signer.public_key);
        let rejections = [
            (!has_valid_signatures(entry), Code::InvalidSignature),
            (expiry.has_passed(clock), Code::Expired),
            (fee < MIN_FEE, Code::FeeTooLow),
            (!is_authorized, Code::UnauthorizedKey),
            (nonce != self.get_nonce(sequence), Code::WrongNonce),
            (
                body.get_temporary_sequence().is_some_and(|id| id.is_too_long(clock.time_ms)),
                Code::SequenceTooLong,
            ),
        ];
        if let Some((_, code)) = rejections.into_iter().find(|(is_rejected, _)| *is_rejected) {
            return code;
        }
        match sequence.kind {
            SequenceKind::Wallet => self.wallets[index].nonce += 1,
            SequenceKind::Trade => self.trade_sequences[index].nonce += 1,
            SequenceKind::Temporary(name) => {
                let record = TemporarySequence::new(sequence.wallet, name, 0, nonce + 1);
                let next_index = self.temporary_sequences.len() as u32;
                self.temporary_sequences.entry(sequence).or_insert((next_index, record)).1 = record;
            }
        }
        let payer_index = body.get_fee_payer().to_index();
        let Some(remainder) =
            self.fee_funds[payer_index].checked_sub(fee).or(body.instruction.is_exit().then_some(0))
        else {
            return Code::InsufficientFeeFunds;
        };
        self.fee_funds[payer_index] = remainder;
        match body.instruction {
            Instruction::RotateKey { key } => self.wallets[index].key = key,
            Instruction::SetTradeKey { key } => self.wallets[index].trade_key = key,
            Instruction::GrantTradeKey { key } => {
                self.wallets[index].trade_key = key;
                self.trade_sequences[index].set_granted(true);
            }
            Instruction::RevokeTradeKey { .. } => {
                self.wallets[index].trade_key = PublicKey::ZERO;
                self.trade_sequences[index].set_granted(false);
            }
            Instruction::RecoverWallet { wallet, key } => self.wallets[wallet.to_index()].key = key,
            _ => {}
        }
        Code::Applied
    }

    pub fn execute_block(&mut self, block: Block) -> ExecutedBlock {
        let (previous_wallets, mut receipts, mut has_ended) =
            (self.wallets.clone(), ReceiptList::default(), false);
        let previous_sequences = self.trade_sequences.clone();
        let previous_temporary = self.temporary_sequences.clone();
        for entry in block.iter_entries() {
            let code = if has_ended {
                Code::BlockCostExceeded
            } else {
                self.execute_entry(entry, block.get_header().get_clock())
            };
            has_ended |= code == Code::InvalidSignature;
            let fee_event =
                (code == Code::Applied).then_some(Event::Fee(mesa_types::receipt::BalanceChange {
                    account: AccountId(0),
                    amount: MIN_FEE,
                    balance: 0,
                }));
            let mut events = Vec::from_iter(fee_event);
            if let Instruction::RecoverWallet { wallet, .. } =
                Transaction::decode(entry).unwrap().body.instruction
            {
                events.push(Event::WalletRecovered { wallet });
            }
            receipts.push(TransactionId::ZERO, code, 0, &events);
            self.codes.push(code);
        }
        receipts.push(TransactionId(block.get_id().0), Code::Applied, 0, &[]);
        let records = (0..).zip(self.wallets.iter().copied());
        let wallets = TableDelta(
            records.filter(|(index, record)| *record != previous_wallets[*index as usize]).collect(),
        );
        let records = (0..).zip(self.trade_sequences.iter().copied());
        let trade_sequences = TableDelta(
            records.filter(|(index, record)| *record != previous_sequences[*index as usize]).collect(),
        );
        let changed =
            self.temporary_sequences.iter().filter(|(id, row)| previous_temporary.get(id) != Some(row));
        let temporary_sequences = TableDelta(changed.map(|(_, row)| *row).collect());
        let (block_id, hash) = (block.get_id(), Hash::ZERO);
        let result =
            BlockResult { parent_result_hash: hash, block_id, state_hash: hash, receipts_hash: hash };
        ExecutedBlock {
            block,
            result,
            receipts,
            delta: Arc::new(StateDelta {
                wallets,
                trade_sequences,
                temporary_sequences,
                ..StateDelta::default()
            }),
        }
    }
}
