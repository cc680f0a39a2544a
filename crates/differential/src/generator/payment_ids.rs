//! Random payment ids, positions, temporary sequences and attachments.

use mesa_types::batch::Payment;
use mesa_types::extension::{Attachment, MAX_ATTACHMENT_BYTES};
use mesa_types::payment_id::MAX_PAYMENT_IDS;
use mesa_types::temporary_sequence::{MAX_SEQUENCE_LIFETIME_MS, TemporarySequenceId};
use mesa_types::{
    AssetId, Hash, Identity, Instruction, LogPosition, PaymentId, Reason, ShortList, TermsHash,
    TransactionBody, WalletId,
};
use rand::RngCore;

use super::Generator;
use crate::chain::{build_payment_id, find_position, get_account};

/// Returns the payment that the id of `number` usually has, so that its retries have equal terms. One in four fails.
fn build_payment(number: u64) -> Payment {
    let amount = if number % 4 == 3 { u64::MAX } else { 1 + number % 5 };
    Payment { to: get_account(number as u32 % 3, 1), amount, reference: ShortList::default() }
}

impl<R: RngCore> Generator<'_, R> {
    /// Draws from a range that moves with the slot, so that some ids are new, some retained and some evicted.
    fn draw_id_number(&mut self) -> u64 {
        let bound = self.draw_item([8, 64, 1024, usize::MAX]);
        (4 * self.slot).saturating_sub(self.draw_below(bound) as u64)
    }

    pub(super) fn draw_reason(&mut self) -> Reason {
        Reason::from_bytes(self.draw_item([b"AC01", b"Z09A"])).expect("the characters are valid")
    }

    pub(super) fn draw_log_instruction(&mut self) -> Instruction {
        let asset = AssetId(self.draw_error().into());
        let (account, from) =
            (self.find_account(self.sender, asset), self.find_account(self.sender, AssetId(1)));
        let (page_count, max_step) =
            (self.draw_item([0, 1, 1, 2, 3, 6, 40]), self.draw_item([0, 1, 2, 2, 5, 5, 255]));
        let count = if self.draw_below(40) == 0 { 120 } else { 1 + self.draw_below(6) };
        match self.draw_below(16) {
            0..2 => Instruction::ReservePaymentLog {
                account,
                page_count,
                max_step,
                max_deposit: self.perturb_value(u64::MAX),
            },
            2 => Instruction::ReleasePaymentLog { account, page_count, max_step },
            3 => Instruction::CancelPayments,
            4 => {
                self.id_numbers = (0..count).map(|_| self.draw_id_number()).collect();
                let hashes = self.id_numbers.iter().map(|number| match number % 3 {
                    0 => TermsHash::ZERO,
                    _ => build_payment(*number).to_transfer(from).compute_terms_hash(None),
                });
                Instruction::ImportPayments {
                    terms_hashes: ShortList::try_from_iter(hashes).expect("at most 120 hashes"),
                }
            }
            5..9 => {
                self.id_numbers = (0..count).map(|_| self.draw_id_number()).collect();
                let payments = ShortList::try_from_iter(self.id_numbers.iter().copied().map(build_payment));
                Instruction::TransferBatch { from, payments: payments.expect("at most 120 payments") }
            }
            _ => {
                self.id_numbers = vec![self.draw_id_number()];
                build_payment(self.id_numbers[0]).to_transfer(from)
            }
        }
    }

    /// Draws a position of the sender's log before the block. Most are retained.
    fn draw_position(&mut self) -> LogPosition {
        let log = self
            .tables
            .payment_logs
            .iter()
            .find(|log| log.wallet == self.sender)
            .copied()
            .unwrap_or_default();
        let retained_index =
            log.first_index + self.draw_below((log.length - log.first_index) as usize + 1) as u64;
        let index = self.draw_item([
            0,
            log.first_index,
            retained_index,
            retained_index,
            log.length,
            log.length,
            log.length,
        ]);
        let mut position = find_position(self.tables, self.sender, index).unwrap_or_default();
        position.index = self.perturb_value(position.index);
        position.chain_value.0[19] ^= u8::from(self.draw_error());
        position
    }

    fn draw_identity(&mut self, id_count: usize) -> Identity {
        let (position, mut numbers) = (self.draw_position(), std::mem::take(&mut self.id_numbers));
        numbers.resize_with(id_count, || self.draw_id_number());
        if id_count == 1 && self.draw_below(10) == 0 {
            let (original_wallet, original_id) =
                (WalletId(self.draw_below(2) as u32), build_payment_id(numbers[0]));
            return Identity::Return { position, original_wallet, original_id, reason: self.draw_reason() };
        }
        let ids: Vec<PaymentId> = numbers.into_iter().map(build_payment_id).collect();
        Identity::new(position, ids).expect("at most 255 ids")
    }

    /// The deadlines are multiples of 100 ms, so that later blocks continue a sequence.
    fn draw_sequence(&mut self) -> TemporarySequenceId {
        let next_deadline_ms = (self.time_ms / 100 + 1 + self.draw_below(2) as u64) * 100;
        let latest_deadline_ms = self.time_ms + MAX_SEQUENCE_LIFETIME_MS;
        let deadline_ms = match self.draw_error() {
            true => self.draw_item([self.time_ms, latest_deadline_ms, latest_deadline_ms + 1, u64::MAX]),
            false => next_deadline_ms,
        };
        TemporarySequenceId { number: self.draw_below(2) as u64, deadline_ms }
    }

    /// Gives `body` an extension if it needs one, and otherwise sometimes.
    pub(super) fn draw_extension(&mut self, body: &mut TransactionBody) {
        let needs_ids = !self.id_numbers.is_empty() || body.check_id_count().is_err();
        if !needs_ids && !self.draw_version_7(3) {
            return;
        }
        let deadline_ms = self.time_ms + self.draw_item([1, 1_000]);
        let sequence = (self.draw_below(3) == 0).then(|| self.draw_sequence());
        body.set_deadline(deadline_ms).sequence = sequence;
        if needs_ids || body.check_id_count().is_err() || self.draw_below(2) == 0 {
            let id_count = match &body.instruction {
                _ if self.draw_error() && self.draw_below(4) == 0 => self.draw_below(3),
                Instruction::TransferBatch { payments, .. } => payments.len(),
                Instruction::ImportPayments { terms_hashes } => terms_hashes.len(),
                Instruction::CancelPayments => self.draw_item([1, 1, 1, 2, 2, 3, 9, MAX_PAYMENT_IDS / 8]),
                _ => 1,
            };
            body.set_deadline(deadline_ms).identity = self.draw_identity(id_count);
            if body.check_id_count().is_err() && !self.draw_error() {
                body.set_deadline(deadline_ms).identity = Identity::None;
            }
        }
        if self.draw_below(12) == 0 {
            let ciphertext =
                vec![self.draw_below(256) as u8; self.draw_item([1, 255, 256, MAX_ATTACHMENT_BYTES])];
            let attachment = Attachment::new(Hash([self.draw_below(2) as u8; 32]), ciphertext);
            body.set_deadline(deadline_ms).attachment = Some(attachment.expect("the length is in range"));
        }
    }
}
