//! Required fees, and exits that run without paying theirs.

use mesa_api::{BalanceEvent, EventInfo};
use mesa_types::{Code, Instruction, TransactionBody};

use super::{State, require_condition};

/// The length of one signer's public key and signature.
const AUTHORIZATION_BYTES: usize = 96;

/// Returns the multiple of `min_fee` that rules version 2 requires of `body`.
pub fn count_fee_units(body: &TransactionBody) -> u64 {
    let cosigner_count = body.cosigners.len();
    let length = body.encode().len() + AUTHORIZATION_BYTES * (1 + cosigner_count);
    let surcharge = match body.instruction {
        Instruction::FreezeWallet { .. } => 50,
        Instruction::ReservePaymentLog { max_step, .. } => usize::from(max_step / 4),
        _ => 0,
    };
    (1 + length / 1_024 + cosigner_count / 4 + surcharge) as u64
}

impl State {
    pub(super) fn charge_fee(&mut self, body: &TransactionBody) -> Result<(), Code> {
        let account = self.get_account(body.envelope.fee_account).map_err(|_| Code::InvalidFeeAccount)?;
        let amount = body.envelope.fee.min(account.balance - account.held);
        account.balance -= amount;
        let event = BalanceEvent { account: account.id, amount, balance: account.balance, is_hidden: false };
        self.events.extend((amount > 0).then_some(EventInfo::Fee(event)));
        require_condition(amount == body.envelope.fee || self.is_exit(body), Code::InsufficientFeeFunds)
    }

    fn is_exit(&self, body: &TransactionBody) -> bool {
        let is_exit_instruction = match &body.instruction {
            Instruction::Withdraw { .. }
            | Instruction::CancelOrder { .. }
            | Instruction::RevokeTradeKey { .. } => true,
            Instruction::ReplaceQuotes { quotes, .. } => quotes.is_empty(),
            _ => false,
        };
        let unit_count = if self.rules_version >= 4 { count_fee_units(body) } else { 1 };
        self.rules_version >= 2
            && body.envelope.fee == self.min_fee.saturating_mul(unit_count)
            && is_exit_instruction
    }
}
