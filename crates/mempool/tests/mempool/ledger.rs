//! Builds transactions, and executes only their signatures, keys, nonces and fees.

use std::sync::Arc;

use mesa_mempool::PendingTransaction;
use mesa_types::state::{TableDelta, Wallet};
use mesa_types::transaction::Authorization;
use mesa_types::*;

pub const WALLET_COUNT: usize = 1_000;
pub const MIN_FEE: u64 = 1;

/// Builds a `noop` with the minimum fee.
pub fn build_body(wallet: u32, nonce: u64) -> TransactionBody {
    let (expiry_slot, fee_account) = (Slot(u64::MAX), AccountId(wallet));
    let envelope = Envelope { wallet: WalletId(wallet), nonce, expiry_slot, fee: MIN_FEE, fee_account };
    TransactionBody::new(envelope, ShortList::default(), Instruction::Noop)
}

/// Every wallet starts with the zero key, and only the zero signature is valid.
pub fn sign_body(body: &TransactionBody, signature: Signature) -> PendingTransaction {
    let (id, bytes) =
        body.encode_signed(&ChainId::ZERO, |_, _| Authorization { public_key: PublicKey::ZERO, signature });
    PendingTransaction { id, envelope: body.envelope, bytes: bytes.into() }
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
    pub fee_funds: Vec<u64>,
    /// The code of every entry so far.
    pub codes: Vec<Code>,
}

impl Ledger {
    pub fn new() -> Self {
        Self {
            wallets: vec![Wallet::default(); WALLET_COUNT],
            fee_funds: vec![u64::MAX; WALLET_COUNT],
            codes: Vec::new(),
        }
    }

    pub fn count_entries(&self, code: Code) -> usize {
        self.codes.iter().filter(|other| **other == code).count()
    }

    fn execute_entry(&mut self, entry: &[u8], slot: Slot) -> Code {
        let Transaction { body, authorizations, .. } = Transaction::decode(entry).unwrap();
        let (Envelope { nonce, expiry_slot, fee, .. }, index) =
            (body.envelope, body.envelope.wallet.to_index());
        let (trade_key, sender_key) = (self.wallets[index].trade_key, authorizations[0].public_key);
        let mut keys = Vec::from_iter(body.iter_signers().map(|wallet| self.wallets[wallet.to_index()].key));
        if trade_key != PublicKey::ZERO && sender_key == trade_key {
            keys[0] = trade_key;
        }
        let rejections = [
            (!has_valid_signatures(entry), Code::InvalidSignature),
            (expiry_slot < slot, Code::Expired),
            (fee < MIN_FEE, Code::FeeTooLow),
            (
                !keys.into_iter().eq(authorizations.iter().map(|signer| signer.public_key)),
                Code::UnauthorizedKey,
            ),
            (nonce != self.wallets[index].nonce, Code::WrongNonce),
        ];
        if let Some((_, code)) = rejections.into_iter().find(|(is_rejected, _)| *is_rejected) {
            return code;
        }
        self.wallets[index].nonce += 1;
        let payer_index = body.get_fee_payer().to_index();
        let Some(remainder) = self.fee_funds[payer_index].checked_sub(fee) else {
            return Code::InsufficientFeeFunds;
        };
        self.fee_funds[payer_index] = remainder;
        match body.instruction {
            Instruction::RotateKey { key } => self.wallets[index].key = key,
            Instruction::SetTradeKey { key } => self.wallets[index].trade_key = key,
            Instruction::RecoverWallet { wallet, key } => self.wallets[wallet.to_index()].key = key,
            _ => {}
        }
        Code::Applied
    }

    pub fn execute_block(&mut self, block: Block) -> ExecutedBlock {
        let (previous_wallets, mut receipts, mut has_ended) =
            (self.wallets.clone(), ReceiptList::default(), false);
        for entry in block.iter_entries() {
            let code = if has_ended {
                Code::BlockCostExceeded
            } else {
                self.execute_entry(entry, block.get_header().slot)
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
        let records = (0..).zip(self.wallets.iter().copied());
        let wallets = TableDelta(
            records.filter(|(index, record)| *record != previous_wallets[*index as usize]).collect(),
        );
        let (block_id, hash) = (block.get_id(), Hash::ZERO);
        let result =
            BlockResult { parent_result_hash: hash, block_id, state_hash: hash, receipts_hash: hash };
        ExecutedBlock {
            block,
            result,
            receipts,
            delta: Arc::new(StateDelta { wallets, ..StateDelta::default() }),
        }
    }
}
