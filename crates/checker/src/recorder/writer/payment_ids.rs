//! Sends few payment ids many times: again, with other terms, from a wrong position, and in cancellations.

use mesa_api::Commitment;
use mesa_types::{Identity, Instruction, LogPosition, PaymentId, TransactionBody};
use rand::Rng;

use super::Writer;
use crate::model::count_fee_units;

const PAGE_COUNT: u8 = 32;
const TRANSACTIONS_PER_ROUND: usize = 5;
/// A round has two ids, with at most a failure and a cancellation each. So no log evicts a record.
pub const MAX_ROUND_COUNT: u8 = PAGE_COUNT * 4;

impl Writer<'_> {
    pub(super) async fn run_payment_id_round(&mut self) {
        let account = self.session.setup.wallets[self.wallet_index].accounts[0].id;
        let (envelope, mut bodies) = (self.build_envelope(0, u64::MAX), Vec::new());
        // Some first rounds have no log.
        if self.payment_round_count > 0 || self.rng.random_ratio(4, 5) {
            let (page_count, max_step) = (PAGE_COUNT.into(), PAGE_COUNT);
            let reservation =
                Instruction::ReservePaymentLog { account, page_count, max_step, max_deposit: u64::MAX };
            bodies.push(TransactionBody::new(envelope, Default::default(), reservation));
        }
        self.payment_round_count += 1;
        let ids = [0, 1]
            .map(|index| PaymentId(std::array::from_fn(|byte| [self.payment_round_count, index][byte % 2])));
        let transfers = ids.map(|_| self.generator.draw_unique_transfer(envelope));
        for _ in 0..TRANSACTIONS_PER_ROUND {
            let index = self.rng.random_range(0..ids.len());
            let (mut body, payment_ids) = match self.rng.random_range(0..8) {
                0 => (
                    TransactionBody::new(envelope, Default::default(), Instruction::CancelPayments),
                    &ids[index..],
                ),
                1 => (transfers[1 - index].clone(), &ids[index..=index]),
                _ => (transfers[index].clone(), &ids[index..=index]),
            };
            let position =
                LogPosition { index: u64::from(self.rng.random_ratio(1, 8)), ..LogPosition::default() };
            body.set_deadline(u64::MAX).identity =
                Identity::new(position, payment_ids.iter().copied()).expect("two ids are within the limit");
            bodies.push(body);
        }
        let mut transactions = Vec::new();
        for mut body in bodies {
            body.envelope.nonce = self.take_envelope(0).nonce;
            body.envelope.fee *= count_fee_units(&body);
            transactions.push(self.session.sign_transaction(&body, None).await);
        }
        self.submit_concurrently(&transactions).await;
        self.resolve_transactions(transactions, Commitment::Confirmed).await;
    }
}
