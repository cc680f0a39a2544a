//! One wallet's client. Each round submits transactions in an unusual way, and then drives them to a final status.

pub mod guardians;
mod payment_ids;
mod trade_keys;

use std::time::Duration;

use mesa_api::encoding::Base64;
use mesa_api::methods::{GetNonces, GetOrders, StreamTransactions, Submit};
use mesa_api::{Commitment, EventInfo, ReadOptions, ServerMessage, TransactionStatus};
use mesa_types::{Code, Envelope, FIRST_TRADE_NONCE, Instruction, Leg, ShortList, Slot, TransactionBody};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::Deserialize;

use self::guardians::GUARDED_WALLET_INDEX;
use super::Session;
use super::instructions::{InstructionGenerator, MAX_DUE_SLOT_COUNT};
use super::sender::{
    RETRY_INTERVAL, SignedTransaction, list_encodings, submit_and_wait, wait_for_final_status,
};
use super::socket::SocketRead;
use crate::history::Defect;
use crate::model::count_fee_units;

const SUBMIT_TIMEOUT: Duration = Duration::from_secs(1);
const STREAM_LIFETIME: Duration = Duration::from_secs(2);
const DEFAULT_EXPIRY_SLOT_COUNT: u64 = 1_500;

pub struct Writer<'a> {
    session: &'a Session,
    wallet_index: usize,
    generator: InstructionGenerator<'a>,
    rng: StdRng,
    next_nonce: u64,
    next_trade_nonce: u64,
    payment_round_count: u8,
    /// The lowest balance in a `fee` event. Nothing credits the fee account, so it is the current one between rounds.
    fee_balance: u64,
}

impl<'a> Writer<'a> {
    pub fn new(session: &'a Session, wallet_index: usize, mut rng: StdRng) -> Self {
        let generator = InstructionGenerator::new(&session.setup, wallet_index, StdRng::from_rng(&mut rng));
        let fee_balance = session.setup.wallets[wallet_index].accounts[0].balance;
        Self {
            session,
            wallet_index,
            generator,
            rng,
            next_nonce: 0,
            next_trade_nonce: FIRST_TRADE_NONCE,
            payment_round_count: 0,
            fee_balance,
        }
    }

    /// Runs rounds until the workload ends. On return, every signed nonce is consumed in a finalized block.
    pub async fn run_rounds(&mut self) {
        let has_guardian =
            self.wallet_index == GUARDED_WALLET_INDEX && self.session.setup.freezing_issuer.is_some();
        while self.session.is_running() {
            if has_guardian && self.rng.random_ratio(1, 15) {
                self.run_guardian_round().await;
            }
            if self.session.rules_version.get_version() >= 5 && self.rng.random_ratio(1, 15) {
                self.run_trade_key_round().await;
            }
            if self.session.rules_version.get_version() >= 7
                && self.payment_round_count < payment_ids::MAX_ROUND_COUNT
                && self.rng.random_ratio(1, 8)
            {
                self.run_payment_id_round().await;
            }
            let transactions = match self.rng.random_range(0..100) {
                0..2 => self.sign_unpaid_exit().await,
                2..15 => self.sign_batch(1, DEFAULT_EXPIRY_SLOT_COUNT).await,
                15..30 => self.submit_duplicates().await,
                30..45 => self.submit_conflicts().await,
                45..55 => self.submit_in_reverse_order().await,
                55..65 => self.submit_with_short_expiry().await,
                65..80 => self.stream_batch().await,
                80..90 => self.stream_with_competitors().await,
                90..95 => self.submit_defective().await,
                _ => self.retry_old_transaction().await,
            };
            let commitment = self.draw_commitment();
            self.resolve_transactions(transactions, commitment).await;
            tokio::time::sleep(self.session.round_interval.mul_f64(self.rng.random_range(0.0..2.0))).await;
        }
        self.run_last_round().await;
    }

    /// Exercises every check of submissions, however few rounds the faults have left time for.
    async fn run_last_round(&mut self) {
        self.submit_defective().await;
        let transactions = self.submit_conflicts().await;
        self.resolve_transactions(transactions.clone(), Commitment::Confirmed).await;
        for early_outcomes in [false, true] {
            while !self.run_stream(list_encodings(&transactions), early_outcomes).await {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
        self.resolve_transactions(transactions, Commitment::Finalized).await;
    }

    /// Resubmits until every transaction is final, and fills the nonce of an expired one with a `noop`.
    /// Returns whether any of the given transactions has applied.
    async fn resolve_transactions(
        &mut self,
        mut outstanding: Vec<SignedTransaction>,
        commitment: Commitment,
    ) -> bool {
        let (fee_account, mut has_applied) =
            (self.session.setup.wallets[self.wallet_index].accounts[0].id, false);
        let given_ids = Vec::from_iter(outstanding.iter().map(|transaction| transaction.key.id));
        while !outstanding.is_empty() {
            let transport = &self.session.transport;
            let statuses = wait_for_final_status(transport, &mut self.rng, &outstanding, commitment).await;
            for (transaction, status) in std::mem::take(&mut outstanding).into_iter().zip(statuses) {
                match status {
                    None => outstanding.push(transaction),
                    Some(TransactionStatus::Expired) => {
                        let envelope = self.build_envelope(transaction.key.nonce, u64::MAX);
                        outstanding.push(self.sign_noop(envelope).await);
                    }
                    Some(TransactionStatus::Executed(record)) => {
                        has_applied |=
                            record.receipt.code == Code::Applied && given_ids.contains(&transaction.key.id);
                        if let Some(EventInfo::Fee(fee)) = record.receipt.events.first()
                            && fee.account == fee_account
                        {
                            self.fee_balance = self.fee_balance.min(fee.balance);
                        }
                    }
                    Some(_) => {}
                }
            }
            outstanding.dedup_by_key(|transaction| transaction.key.id);
        }
        has_applied
    }

    async fn submit_duplicates(&mut self) -> Vec<SignedTransaction> {
        let transactions = self.sign_batch(1, DEFAULT_EXPIRY_SLOT_COUNT).await;
        self.submit_concurrently(
            &[transactions.clone(), transactions.clone(), transactions.clone()].concat(),
        )
        .await;
        transactions
    }

    async fn submit_conflicts(&mut self) -> Vec<SignedTransaction> {
        let mut transactions = self.sign_batch(1, DEFAULT_EXPIRY_SLOT_COUNT).await;
        let envelope = self.build_envelope(transactions[0].key.nonce, DEFAULT_EXPIRY_SLOT_COUNT);
        let body = self.generator.draw_unique_transfer(envelope);
        transactions.push(self.session.sign_transaction(&body, None).await);
        self.submit_concurrently(&transactions).await;
        transactions
    }

    async fn submit_in_reverse_order(&mut self) -> Vec<SignedTransaction> {
        let transaction_count = self.rng.random_range(2..=5);
        let transactions = self.sign_batch(transaction_count, DEFAULT_EXPIRY_SLOT_COUNT).await;
        for transaction in transactions.iter().rev() {
            self.submit_without_waiting(transaction).await;
        }
        transactions
    }

    /// Submits transactions that expire at about the slot in which they can first execute.
    async fn submit_with_short_expiry(&mut self) -> Vec<SignedTransaction> {
        let expiry_slot_count = self.rng.random_range(0..8);
        let transactions = self.sign_batch(2, expiry_slot_count).await;
        self.submit_concurrently(&transactions).await;
        transactions
    }

    /// Rests an order, holds the whole fee balance, and signs an exit that can pay nothing. If the validators refuse
    /// the exit, it applies after the hold has expired.
    async fn sign_unpaid_exit(&mut self) -> Vec<SignedTransaction> {
        let (Session { setup, transport, .. }, client_order_id) = (self.session, self.next_nonce);
        let (wallet, market) = (&setup.wallets[self.wallet_index], setup.market.id);
        let transactions = self.sign_instructions(self.generator.build_resting_order(client_order_id)).await;
        self.resolve_transactions(transactions, Commitment::Confirmed).await;
        let fee_account = wallet.accounts[0].id;
        let leg = Leg {
            from: fee_account,
            to: fee_account,
            amount: self.fee_balance.saturating_sub(setup.get_fee()),
        };
        let expiry_slot = Slot(transport.get_highest_slot().0 + MAX_DUE_SLOT_COUNT - 1);
        let transactions = self
            .sign_instructions([Instruction::PlaceHold { leg, expiry_slot, reference: Default::default() }])
            .await;
        self.resolve_transactions(transactions, Commitment::Confirmed).await;
        let exit = match self.rng.random_range(0..3) {
            0 => Instruction::CancelOrder { market, client_order_id },
            1 => Instruction::ReplaceQuotes { market, quotes: ShortList::default() },
            _ => {
                let (validator, method) = (self.select_validator(), GetOrders { market, wallet: wallet.id });
                let options = ReadOptions::CONFIRMED.with_min_slot(transport.get_highest_slot());
                let seat = transport
                    .call_read(validator, &method, options)
                    .await
                    .ok()
                    .and_then(|response| response.value);
                Instruction::Withdraw {
                    market,
                    account: wallet.accounts[1].id,
                    amount: seat.map_or(1, |seat| seat.base_free),
                }
            }
        };
        self.sign_instructions([exit]).await
    }

    async fn submit_defective(&mut self) -> Vec<SignedTransaction> {
        let envelope = self.build_envelope(self.next_nonce, DEFAULT_EXPIRY_SLOT_COUNT);
        let (mut body, min_fee) =
            (self.generator.draw_unique_transfer(envelope), self.session.setup.genesis.min_fee);
        let defect = match self.rng.random_range(0..5) {
            selector @ (0 | 1) if min_fee > 0 => {
                if selector == 1 && self.session.rules_version.get_version() >= 2 {
                    self.generator.enlarge_body(&mut body);
                }
                body.envelope.fee = min_fee * count_fee_units(&body) - 1;
                Defect::FeeTooLow
            }
            2 => Defect::ForeignKey,
            3 => Defect::TradeKey,
            _ => Defect::CorruptSignature,
        };
        let transaction = self.session.sign_transaction(&body, Some(defect)).await;
        self.submit_without_waiting(&transaction).await;
        Vec::new()
    }

    async fn retry_old_transaction(&mut self) -> Vec<SignedTransaction> {
        let transactions = self.session.sample_transactions(&mut self.rng, 1);
        self.submit_concurrently(&transactions).await;
        Vec::new()
    }

    /// Streams new transactions and an old one.
    async fn stream_batch(&mut self) -> Vec<SignedTransaction> {
        let old_transactions = self.session.sample_transactions(&mut self.rng, 1);
        let expiry_slot_count = if self.rng.random_ratio(1, 5) { 3 } else { DEFAULT_EXPIRY_SLOT_COUNT };
        let transactions = self.sign_batch(3, expiry_slot_count).await;
        let early_outcomes = self.rng.random();
        self.run_stream(list_encodings(old_transactions.iter().chain(&transactions)), early_outcomes).await;
        transactions
    }

    /// Streams the first and the last of four nonces. Another validator gets a competitor for the first and, once that
    /// has ended, the two between. The stream thus reports several blocks, and transactions that are superseded.
    async fn stream_with_competitors(&mut self) -> Vec<SignedTransaction> {
        let mut transactions = self.sign_batch(4, DEFAULT_EXPIRY_SLOT_COUNT).await;
        let envelope = self.build_envelope(transactions[0].key.nonce, DEFAULT_EXPIRY_SLOT_COUNT);
        let body = self.generator.draw_unique_transfer(envelope);
        let competitor = self.session.sign_transaction(&body, None).await;
        let (transport, validator) = (&self.session.transport, self.select_validator());
        let submissions = async {
            for batch in [list_encodings([&competitor]), list_encodings(&transactions[1..3])] {
                submit_and_wait(transport, validator, batch, Commitment::Confirmed).await;
            }
        };
        let (encodings, early_outcomes) =
            (list_encodings([&transactions[0], &transactions[3]]), self.rng.random());
        tokio::join!(self.run_stream(encodings, early_outcomes), submissions);
        transactions.insert(1, competitor);
        transactions
    }

    /// Streams `transactions` once, and sometimes waits for `finalized`. After each notification, it reads the
    /// validator's own state on the same connection. Returns whether an outcome arrived.
    async fn run_stream(&mut self, transactions: Vec<Base64>, early_outcomes: bool) -> bool {
        let method = StreamTransactions {
            first_sequence: self.rng.random_range(0..1_000),
            transactions,
            early_outcomes,
            is_standby: false,
        };
        let (validator, commitment) = (self.select_validator(), self.draw_commitment());
        let (mut unreported_count, mut outcome_height, mut finalized_height) =
            (method.transactions.len(), 0, 0);
        let wallets = vec![self.session.setup.wallets[self.wallet_index].id];
        let build_read = |min_context_slot| {
            let options = ReadOptions { commitment: Commitment::Confirmed, min_context_slot };
            SocketRead::new(&GetNonces { wallets: wallets.clone() }, options)
        };
        let handle_message = |message: &serde_json::Value, reads: &mut Vec<SocketRead>| {
            let reported_count = match ServerMessage::deserialize(message) {
                Ok(ServerMessage::Outcomes(outcomes)) => {
                    outcome_height = outcome_height.max(outcomes.height);
                    reads.extend([None, Some(outcomes.slot)].map(build_read));
                    outcomes.sequences.len() + outcomes.superseded.len() + outcomes.expired.len()
                }
                Ok(ServerMessage::Refusals(refusals)) => refusals.sequences.len(),
                Ok(ServerMessage::Finalized(watermark)) => {
                    finalized_height = watermark.height;
                    reads.push(build_read(None));
                    0
                }
                _ => 0,
            };
            unreported_count = unreported_count.saturating_sub(reported_count);
            unreported_count > 0 || commitment == Commitment::Finalized && finalized_height < outcome_height
        };
        self.session.transport.run_socket(validator, &method, STREAM_LIFETIME, handle_message).await;
        outcome_height > 0
    }

    /// Sends each transaction to its own random validator, all at once.
    async fn submit_concurrently(&mut self, transactions: &[SignedTransaction]) {
        let session = self.session;
        let calls = transactions.iter().map(|transaction| {
            let (validator, encodings) = (self.select_validator(), list_encodings([transaction]));
            submit_and_wait(&session.transport, validator, encodings, Commitment::Confirmed)
        });
        futures_util::future::join_all(calls.collect::<Vec<_>>()).await;
    }

    async fn submit_without_waiting(&mut self, transaction: &SignedTransaction) {
        let (validator, method) =
            (self.select_validator(), Submit { transactions: list_encodings([transaction]) });
        let _recorded_result = self.session.transport.call_method(validator, &method, SUBMIT_TIMEOUT).await;
    }

    async fn sign_batch(
        &mut self,
        transaction_count: usize,
        expiry_slot_count: u64,
    ) -> Vec<SignedTransaction> {
        let mut transactions = Vec::new();
        for _ in 0..transaction_count {
            let envelope = self.take_envelope(expiry_slot_count);
            let body = self.generator.draw_body(
                envelope,
                self.session.transport.get_highest_slot(),
                self.session.rules_version.get_version(),
            );
            transactions.push(self.session.sign_transaction(&body, None).await);
        }
        transactions
    }

    async fn sign_instructions(
        &mut self,
        instructions: impl IntoIterator<Item = Instruction>,
    ) -> Vec<SignedTransaction> {
        let mut transactions = Vec::new();
        for instruction in instructions {
            let body = TransactionBody::new(
                self.take_envelope(DEFAULT_EXPIRY_SLOT_COUNT),
                ShortList::default(),
                instruction,
            );
            transactions.push(self.session.sign_transaction(&body, None).await);
        }
        transactions
    }

    async fn sign_noop(&mut self, envelope: Envelope) -> SignedTransaction {
        let body = TransactionBody::new(envelope, ShortList::default(), Instruction::Noop);
        self.session.sign_transaction(&body, None).await
    }

    fn take_envelope(&mut self, expiry_slot_count: u64) -> Envelope {
        self.next_nonce += 1;
        self.build_envelope(self.next_nonce - 1, expiry_slot_count)
    }

    fn build_envelope(&self, nonce: u64, expiry_slot_count: u64) -> Envelope {
        let wallet = &self.session.setup.wallets[self.wallet_index];
        let expiry_slot = Slot(self.session.transport.get_highest_slot().0.saturating_add(expiry_slot_count));
        let fee = self.session.setup.get_fee();
        Envelope {
            wallet: wallet.id,
            nonce,
            expiry: expiry_slot.into(),
            fee,
            fee_account: wallet.accounts[0].id,
        }
    }

    fn draw_commitment(&mut self) -> Commitment {
        if self.rng.random_ratio(1, 10) { Commitment::Finalized } else { Commitment::Confirmed }
    }

    fn select_validator(&mut self) -> usize {
        self.session.transport.select_validator(&mut self.rng)
    }
}
