//! Payment logs, lookups of payment ids, and the statuses of transactions with deadlines and temporary sequences.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use mesa_api::methods::*;
use mesa_api::{
    Commitment, ErrorCode, PaymentInfo, PaymentStatus, ReadMethod, ReadOptions, TransactionStatus,
};
use mesa_storage::{ReadLevel, StoreConfig};
use mesa_types::batch::Payment;
use mesa_types::hold::FIRST_PAYMENT_HOLD_ID;
use mesa_types::temporary_sequence::TemporarySequenceId;
use mesa_types::*;
use serde_json::{Value, json};

use crate::access::*;
use crate::chain::{ROOT_DEPTH, TestChain, derive_key};
use crate::support::*;

const OWNER_ACCOUNT: AccountId = AccountId(2 * OWNER + 1);
const PAYEE_ACCOUNT: AccountId = AccountId(2 * PAYEE + 1);

pub fn build_id(number: u64) -> PaymentId {
    PaymentId(*Hash::digest(&[&number.to_le_bytes()]).0.first_chunk().unwrap())
}

pub fn build_reservation(wallet: u32, page_count: u32) -> Instruction {
    Instruction::ReservePaymentLog {
        account: AccountId(2 * wallet),
        page_count,
        max_step: 255,
        max_deposit: u64::MAX,
    }
}

/// A chain under rules version 7. Each transaction opens its own temporary sequence.
pub struct Ledger {
    pub fixture: Fixture,
    sequence_count: Cell<u64>,
}

impl Ledger {
    pub fn new(fixture: Fixture) -> Self {
        fixture.chain.controls.lock().rules_version = Some(7);
        Self { fixture, sequence_count: Cell::new(0) }
    }

    async fn start(store_config: StoreConfig) -> Self {
        Self::new(
            Fixture::start_on(
                TestChain::with_store_config("test", 5, 0, |_| {}, store_config),
                build_config(),
            )
            .await,
        )
    }

    /// A block takes one second.
    fn get_time_ms(&self) -> u64 {
        self.fixture.chain.store.get_position(ReadLevel::Confirmed).timestamp_ms
    }

    fn sign_in_sequence(
        &self,
        wallet: u32,
        (sequence, nonce): (TemporarySequenceId, u64),
        instruction: Instruction,
        identity: Identity,
    ) -> Bytes {
        let envelope = Envelope { fee: 100, ..build_envelope(wallet, nonce) };
        let mut body = TransactionBody::new(envelope, ShortList::default(), instruction);
        let extension = body.set_deadline(u64::MAX >> 12);
        (extension.sequence, extension.identity) = (Some(sequence), identity);
        let authorize = |signer: WalletId, id: &_| derive_key(signer.0).authorize_transaction(id);
        body.encode_signed(&self.fixture.chain.chain_id, authorize).1.into()
    }

    fn sign_transaction(&self, wallet: u32, instruction: Instruction, identity: Identity) -> Bytes {
        let number = self.sequence_count.replace(self.sequence_count.get() + 1);
        let sequence = TemporarySequenceId { number, deadline_ms: self.get_time_ms() + 5000 };
        self.sign_in_sequence(wallet, (sequence, 0), instruction, identity)
    }

    pub fn run_instruction(&self, wallet: u32, instruction: Instruction) {
        self.fixture.chain.confirm_block(&[self.sign_transaction(wallet, instruction, Identity::None)]);
    }

    fn get_end(&self, wallet: u32) -> LogPosition {
        self.fixture
            .chain
            .store
            .read_state(ReadLevel::Confirmed)
            .get_payment_log(WalletId(wallet))
            .unwrap()
            .get_end()
    }

    /// Confirms `instruction` of the owner, with the ids of `numbers` at the log's end.
    pub fn run_payment(&self, instruction: Instruction, numbers: impl IntoIterator<Item = u64>) -> Bytes {
        let identity = Identity::new(self.get_end(OWNER), numbers.into_iter().map(build_id)).unwrap();
        let transaction = self.sign_transaction(OWNER, instruction, identity);
        self.fixture.chain.confirm_block(std::slice::from_ref(&transaction));
        transaction
    }

    /// Pays the amount `number + 1` with each id, in batches.
    fn run_batches(&self, numbers: Range<u64>) {
        let log = self.fixture.chain.store.read_state(ReadLevel::Confirmed).get_payment_log(WalletId(OWNER));
        // A longer batch would evict its own position.
        let batch_size = (16 * log.unwrap().page_count.saturating_sub(1)).clamp(1, 100);
        for numbers in Vec::from_iter(numbers).chunks(batch_size as usize) {
            self.run_payment(
                build_batch(numbers.iter().map(|number| (PAYEE_ACCOUNT, number + 1))),
                numbers.to_vec(),
            );
        }
    }

    fn run_return(&self, number: u64, to: AccountId, amount: u64) {
        let identity = Identity::Return {
            position: self.get_end(PAYEE),
            original_wallet: WalletId(OWNER),
            original_id: build_id(number),
            reason: Reason::from_bytes(b"AC04").unwrap(),
        };
        let transfer = Instruction::Transfer {
            leg: Leg { from: PAYEE_ACCOUNT, to, amount },
            reference: Reference::default(),
        };
        self.fixture.chain.confirm_block(&[self.sign_transaction(PAYEE, transfer, identity)]);
    }

    async fn read_value<M: ReadMethod>(&self, method: M) -> Result<M::Output, Option<ErrorCode>> {
        let response = self.fixture.connection.read(&method, ReadOptions::CONFIRMED).await;
        response.map(|response| response.value).map_err(|error| error.get_code())
    }

    /// Looks up the ids together and one at a time, which scan different parts of the state, and requires equal answers.
    async fn read_payments(&self, numbers: &[u64]) -> Vec<PaymentInfo> {
        let build_method =
            |ids: &[PaymentId]| GetPayments { wallet: WalletId(OWNER), payment_ids: ids.to_vec() };
        let (ids, mut payments) = (Vec::from_iter(numbers.iter().copied().map(build_id)), Vec::new());
        while payments.len() < ids.len() {
            let padded_ids = [&ids[payments.len()..], &[build_id(u64::MAX); 20]].concat();
            payments.extend(self.read_value(build_method(&padded_ids)).await.unwrap());
        }
        payments.truncate(ids.len());
        for (id, payment) in ids.iter().zip(&payments) {
            assert_eq!(self.read_value(build_method(&[*id])).await.unwrap(), std::slice::from_ref(payment));
        }
        payments
    }

    async fn read_statuses(&self, numbers: &[u64]) -> String {
        Vec::from_iter(self.read_payments(numbers).await.iter().map(|payment| payment.status.to_string()))
            .join(" ")
    }

    /// Hashes the log from its start to its end, in pages of `limit` records. Returns the ids.
    async fn hash_log(&self, limit: u32) -> Result<Vec<PaymentId>, Option<ErrorCode>> {
        let (mut position, mut ids) = (LogPosition::default(), Vec::new());
        loop {
            let method = GetPaymentRecords {
                wallet: WalletId(OWNER),
                first_index: position.index,
                limit: Some(limit),
            };
            let page = self.read_value(method).await?;
            let is_known = position.index == 0 || position.index >= page.log.first.index;
            assert_eq!(page.chain_value, is_known.then_some(position.chain_value));
            if page.records.0.is_empty() {
                assert_eq!((page.log.end, self.get_end(OWNER)), (position.into(), position));
                return Ok(ids);
            }
            assert!(page.iter_records().unwrap().len() <= limit as usize);
            for record in page.iter_records().unwrap() {
                position = LogPosition {
                    index: position.index + 1,
                    chain_value: position.chain_value.compute_next(&record),
                };
                ids.push(record.payment_id);
            }
        }
    }

    pub async fn prune_blocks(&self) {
        let (store, height) = (&self.fixture.chain.store, self.fixture.chain.confirm_block(&[]));
        wait_until(|| {
            self.fixture.confirm_empty_blocks(5);
            !store.has_local_block(height)
        })
        .await;
    }

    async fn look_up_transaction(&self, transaction: &Bytes) -> Result<TransactionStatus, Option<ErrorCode>> {
        let method =
            LookUpTransaction { key: Some(self.fixture.compute_key(transaction)), transaction: None };
        self.read_value(method).await.map(|result| result.status)
    }

    /// Replaces the server with one whose reference starts at the latest block, as after a restart.
    async fn restart_server(&mut self) {
        let chain = self.fixture.chain.clone();
        self.fixture.confirm_empty_blocks(ROOT_DEPTH);
        let source = Box::new(mesa_rpc::StoreRecords(chain.store.clone()));
        let reference = mesa_served_check::Reference::new(
            &chain.auditor.lock(),
            source,
            Box::new(|_| panic!("a mismatch")),
        );
        let server = mesa_rpc::RpcServer::new(
            build_config(),
            chain.genesis.clone(),
            chain.store.clone(),
            chain.clone(),
            reference,
            None,
        );
        chain.servers.lock()[0] = server;
    }
}

fn build_batch(payments: impl IntoIterator<Item = (AccountId, u64)>) -> Instruction {
    let payments =
        payments.into_iter().map(|(to, amount)| Payment { to, amount, reference: Reference::default() });
    Instruction::TransferBatch { from: OWNER_ACCOUNT, payments: ShortList::try_from_iter(payments).unwrap() }
}

fn build_request(amount: u64, deadline_ms: u64) -> Instruction {
    let leg = Leg { from: OWNER_ACCOUNT, to: PAYEE_ACCOUNT, amount };
    Instruction::RequestAcceptance { leg, deadline_ms, reference: Reference::default() }
}

fn build_pruning_config() -> StoreConfig {
    StoreConfig {
        history_retention_blocks: Some(200),
        snapshot_interval_blocks: 100,
        snapshot_period_slots: 1,
        ..Default::default()
    }
}

#[tokio::test]
async fn lookup_reports_each_outcome_of_retained_and_evicted_ids() {
    let ledger = Ledger::start(StoreConfig::default()).await;
    assert_eq!(ledger.read_payments(&[0]).await[0].position, Some(Default::default()));
    ledger.run_instruction(OWNER, build_reservation(OWNER, 30));
    ledger.run_instruction(PAYEE, build_reservation(PAYEE, 1));
    let transfer = ledger.run_payment(build_transfer(OWNER, 5), [0]);
    ledger.run_payment(build_transfer(OWNER, 0), [1]);
    ledger.run_payment(Instruction::CancelPayments, [0, 2]);
    ledger.run_payment(build_transfer(OWNER, 0), [3]);
    // The first two ids fail their checks, and so have no record.
    ledger.run_payment(build_batch([9, 9, 0, 8].map(|amount| (PAYEE_ACCOUNT, amount))), [0, 2, 4, 3]);
    for number in 5..9 {
        ledger.run_payment(
            build_request(number, if number == 8 { ledger.get_time_ms() + 2000 } else { 1 << 30 }),
            [number],
        );
    }
    let holds = ledger.read_value(GetHolds { account: PAYEE_ACCOUNT, cursor: None }).await.unwrap().items;
    let (from, to, reason) = (OWNER_ACCOUNT, PAYEE_ACCOUNT, Reason::from_bytes(b"AM04").unwrap());
    let [accepted, rejected] = [1, 2].map(|index| (holds[index].hold_id, holds[index].terms_hash.unwrap()));
    let (hold_id, terms_hash) = accepted;
    ledger.run_instruction(
        PAYEE,
        Instruction::AcceptHold { from, to, hold_id, terms_hash, reference: Reference::default() },
    );
    let (hold_id, terms_hash) = rejected;
    ledger.run_instruction(PAYEE, Instruction::RejectHold { from, to, hold_id, terms_hash, reason });
    ledger.run_batches(9..12);
    ledger.run_return(9, OWNER_ACCOUNT, 10);
    ledger.run_return(10, OWNER_ACCOUNT, 1);
    ledger.run_return(11, AccountId(5), 12);

    let numbers = Vec::from_iter(0..13);
    // The second round searches the index for retained ids, and the third one for evicted ids.
    for filler in [0..0, 100..400, 400..1000] {
        ledger.run_batches(filler);
        assert_eq!(
            ledger.read_statuses(&numbers).await,
            "settled failed cancelled settled failed pending settled rejected expired returned settled settled not_found"
        );
        let (payments, end) = (ledger.read_payments(&numbers).await, ledger.get_end(OWNER).into());
        assert_eq!(payments[0].transaction_id, Some(ledger.fixture.compute_key(&transfer).id));
        assert_eq!(
            json!(payments[0].terms),
            json!({"from": from, "to": to, "amount": "5", "reference": "invoice"})
        );
        assert_eq!([3, 4].map(|index| payments[index].terms.as_ref().unwrap().amount), [8, 0]);
        assert_eq!(
            payments[4].record.map(|record| (record.index, record.code)),
            Some((4, Code::InvalidAmount))
        );
        assert_eq!(
            [7, 9].map(|index| payments[index].reason.map(String::from)),
            ["AM04", "AC04"].map(|text| Some(text.into()))
        );
        assert_eq!(payments[5].hold_id, Some(FIRST_PAYMENT_HOLD_ID + 6));
        for payment in payments {
            assert_eq!(payment.position, (payment.status == PaymentStatus::NotFound).then_some(end));
            assert_eq!(payment.retry_position, (payment.status == PaymentStatus::Failed).then_some(end));
        }
    }
    let state = ledger.read_value(GetHold { from, hold_id }).await.unwrap();
    assert!(state.hold.is_none() && state.placement.unwrap().height < state.ending.unwrap().height);
    let state = ledger.read_value(GetHold { from, hold_id: FIRST_PAYMENT_HOLD_ID }).await.unwrap();
    assert_eq!((state.hold, state.placement, state.ending), (None, None, None));
    let limits = ledger.read_value(GetLimits {}).await.unwrap();
    assert_eq!((limits.payment_page_count, limits.page_price), (31, Some(mesa_api::Amount(2))));
}

#[tokio::test]
async fn records_from_the_history_and_the_state_hash_to_the_end_of_the_log() {
    let ledger = Ledger::start(StoreConfig::default()).await;
    assert_eq!(ledger.hash_log(10).await, Err(Some(ErrorCode::NotFound)));
    let mut count = 0;
    let release =
        Instruction::ReleasePaymentLog { account: AccountId(2 * OWNER), page_count: 0, max_step: 255 };
    // A release leaves the later pages at indexes that are no multiples of 16.
    for (instruction, added_count) in [
        (build_reservation(OWNER, 9), 37),
        (build_reservation(OWNER, 9), 600),
        (release, 1),
        (build_reservation(OWNER, 3), 70),
    ] {
        ledger.run_instruction(OWNER, instruction);
        ledger.run_batches(count..count + added_count);
        count += added_count;
        for limit in [7, 16_384] {
            assert_eq!(ledger.hash_log(limit).await.unwrap(), Vec::from_iter((0..count).map(build_id)));
            ledger.fixture.confirm_empty_blocks(2 * ROOT_DEPTH);
        }
    }
    let read_page = |first_index, limit| {
        ledger.read_value(GetPaymentRecords { wallet: WalletId(OWNER), first_index, limit: Some(limit) })
    };
    assert_eq!(read_page(count + 1, 1).await, Err(Some(ErrorCode::NotFound)));
    assert_eq!(read_page(0, 16_385).await, Err(Some(ErrorCode::LimitExceeded)));
    assert_eq!(read_page(count, 0).await.unwrap().chain_value, Some(ledger.get_end(OWNER).chain_value));
}

#[tokio::test]
async fn records_of_one_block_omit_those_of_other_wallets() {
    let ledger = Ledger::start(StoreConfig::default()).await;
    [OWNER, PAYEE]
        .into_iter()
        .for_each(|wallet| ledger.run_instruction(wallet, build_reservation(wallet, 50)));
    // The two logs have the same indexes, and their transactions alternate across several groups of receipts.
    let sign_cancellation = |position: u64| {
        let (wallet, first_number) =
            ([OWNER, PAYEE][position as usize % 2], position / 2 * 20 + position % 2 * 1000);
        let identity = Identity::new(LogPosition::default(), (first_number..first_number + 20).map(build_id));
        ledger.sign_transaction(wallet, Instruction::CancelPayments, identity.unwrap())
    };
    ledger.fixture.chain.confirm_block(&Vec::from_iter((0..70).map(sign_cancellation)));
    ledger.run_instruction(
        OWNER,
        Instruction::ReleasePaymentLog { account: AccountId(2 * OWNER), page_count: 0, max_step: 255 },
    );
    for _ in ["in memory", "stored"] {
        for limit in [33, 16_384] {
            assert_eq!(ledger.hash_log(limit).await.unwrap(), Vec::from_iter((0..700).map(build_id)));
        }
        ledger.fixture.confirm_empty_blocks(20);
        ledger.fixture.chain.store.flush().unwrap();
    }
}

#[tokio::test]
async fn pruned_node_gives_a_position_only_while_it_has_every_record() {
    let ledger = Ledger::start(build_pruning_config()).await;
    ledger.run_instruction(OWNER, build_reservation(OWNER, 40));
    ledger.run_payment(build_transfer(OWNER, 0), [0]);
    ledger.run_payment(build_request(1, 1 << 30), [1]);
    ledger.run_batches(2..400);
    ledger.prune_blocks().await;
    ledger.run_batches(400..500);
    let numbers = [0, 1, 2, 399, 400, 9999];
    assert_eq!(
        ledger.read_statuses(&numbers).await,
        "failed pending history_unavailable history_unavailable settled not_found"
    );
    let payments = ledger.read_payments(&numbers).await;
    assert_eq!((payments[3].record.unwrap().code, payments[3].transaction_id), (Code::Applied, None));
    assert_eq!(ledger.hash_log(1000).await.unwrap().len(), 500);

    ledger.run_batches(500..700);
    let payments = ledger.read_payments(&[2, 9999]).await;
    assert_eq!(
        payments,
        vec![PaymentInfo { status: PaymentStatus::HistoryUnavailable, ..Default::default() }; 2]
    );
    assert_eq!(ledger.hash_log(1000).await, Err(Some(ErrorCode::HistoryUnavailable)));
}

#[tokio::test]
async fn pruned_node_gives_a_position_for_a_log_that_is_younger_than_its_history() {
    let ledger = Ledger::start(build_pruning_config()).await;
    ledger.prune_blocks().await;
    ledger.run_instruction(OWNER, build_reservation(OWNER, 2));
    ledger.run_batches(0..100);
    assert_eq!(ledger.read_statuses(&[0, 99, 100]).await, "settled settled not_found");
}

#[tokio::test]
async fn history_store_serves_evicted_records_and_ids() {
    let directory = tempfile::tempdir().unwrap();
    let location = directory.path().display().to_string();
    let options = mesa_objects::HistoryStoreOptions { location, is_writer: true, ..Default::default() };
    let config = options.build_config(ChainId([1; 32])).unwrap();
    let history_store =
        Some(mesa_storage::HistoryStoreConfig { limits_pruning: true, volume_blocks: 100, ..config });
    let mut ledger = Ledger::start(StoreConfig { history_store, ..build_pruning_config() }).await;
    ledger.run_instruction(OWNER, build_reservation(OWNER, 2));
    let transfer = ledger.run_payment(build_transfer(OWNER, 5), [0]);
    ledger.run_batches(1..600);
    ledger.prune_blocks().await;
    assert_eq!(ledger.read_statuses(&[0, 300, 599, 600]).await, "settled settled settled not_found");
    assert_eq!(ledger.hash_log(16_384).await.unwrap().len(), 600);
    ledger.restart_server().await;
    let params = json!({"key": ledger.fixture.compute_key(&transfer), "commitment": "confirmed"});
    assert_eq!(
        ledger.fixture.call_json("lookUpTransaction", params).await["result"]["value"]["status"],
        "executed"
    );
}

#[tokio::test]
async fn status_of_a_temporary_nonce_survives_the_removal_of_its_sequence() {
    let mut ledger = Ledger::start(StoreConfig::default()).await;
    ledger.fixture.confirm_empty_blocks(20);
    let [sequence, unopened] =
        [0, 1].map(|number| TemporarySequenceId { number, deadline_ms: ledger.get_time_ms() + 5000 });
    let [executed, superseded, unused, never_opened] =
        [(sequence, 0, 1), (sequence, 0, 2), (sequence, 1, 3), (unopened, 0, 4)].map(
            |(sequence, nonce, amount)| {
                ledger.sign_in_sequence(
                    OWNER,
                    (sequence, nonce),
                    build_transfer(OWNER, amount),
                    Identity::None,
                )
            },
        );
    ledger.fixture.chain.confirm_block(std::slice::from_ref(&executed));
    let transactions = [executed, superseded, unused, never_opened];
    let read_statuses = async |ledger: &Ledger| {
        let keys = transactions.each_ref().map(|bytes| ledger.fixture.compute_key(bytes));
        let response = ledger
            .fixture
            .call_json("getTransactionStatuses", json!({"transactions": keys, "commitment": "confirmed"}))
            .await;
        let statuses = response["result"]["value"].as_array().unwrap_or_else(|| panic!("{response}")).clone();
        Vec::from_iter(statuses.iter().map(|status| status["status"].as_str().unwrap())).join(" ")
    };
    let name = sequence.compute_name(&derive_key(OWNER).get_public_key());
    let method = GetTemporaryNonce { wallet: WalletId(OWNER), sequence: name };
    assert_eq!(read_statuses(&ledger).await, "executed superseded unknown unknown");
    assert_eq!(ledger.read_value(method.clone()).await, Ok(Some(1)));
    let Ok(TransactionStatus::Executed(record)) = ledger.look_up_transaction(&transactions[0]).await else {
        panic!()
    };
    assert_eq!(record.sequence, Some(name));
    // The wallet's own nonce 0 is still free, and is indexed apart from the temporary one.
    let wallet_transfer = ledger.fixture.sign_transfer(OWNER, 0, 9);
    ledger.fixture.chain.confirm_block(std::slice::from_ref(&wallet_transfer));
    let record = ledger
        .read_value(GetTransactionByNonce { wallet: WalletId(OWNER), nonce: 0 })
        .await
        .unwrap()
        .unwrap();
    assert_eq!((record.transaction.0, record.sequence), (wallet_transfer, None));

    for block_count in [3, 20] {
        ledger.fixture.confirm_empty_blocks(block_count);
        assert_eq!(read_statuses(&ledger).await, "executed superseded expired expired");
        assert_eq!(ledger.read_value(method.clone()).await, Ok(None));
    }
    ledger.restart_server().await;
    assert_eq!(read_statuses(&ledger).await, "executed superseded expired expired");
}

#[tokio::test]
async fn removed_sequence_is_never_reported_as_expired_from_pruned_history() {
    let mut ledger = Ledger::start(build_pruning_config()).await;
    let executed = ledger.sign_transaction(OWNER, build_transfer(OWNER, 1), Identity::None);
    ledger.fixture.chain.confirm_block(std::slice::from_ref(&executed));
    ledger.prune_blocks().await;
    let unsent = ledger.sign_transaction(OWNER, build_transfer(OWNER, 1), Identity::None);
    ledger.fixture.confirm_empty_blocks(5);
    assert_eq!(ledger.look_up_transaction(&executed).await, Err(Some(ErrorCode::HistoryUnavailable)));
    ledger.restart_server().await;
    let look_up = async |bytes| {
        let params = json!({"key": ledger.fixture.compute_key(bytes), "commitment": "confirmed"});
        ledger.fixture.call_json("lookUpTransaction", params).await
    };
    assert_eq!(get_error_name(&look_up(&executed).await), "history_unavailable");
    assert_eq!(look_up(&unsent).await["result"]["value"]["status"], "expired");
}

#[tokio::test]
async fn waiting_client_gets_the_ending_of_each_sequence_and_of_a_deadline() {
    let ledger = Ledger::start(StoreConfig::default()).await;
    ledger.fixture.confirm_empty_blocks(20);
    let [executed, expired] = [OWNER, UNRELATED_WALLET]
        .map(|wallet| ledger.sign_transaction(wallet, build_transfer(wallet, 1), Identity::None));
    // These have the same wallets and nonces, in other sequences.
    let others = [OWNER, UNRELATED_WALLET].map(|wallet| ledger.fixture.sign_transfer(wallet, 0, 1));
    let confirm_blocks = async {
        wait_until(|| ledger.fixture.get_usage(mesa_rpc::Resource::AwaitedTransactions) == 2).await;
        ledger.fixture.chain.confirm_block(&others);
        ledger.fixture.chain.confirm_block(std::slice::from_ref(&executed));
        ledger.fixture.confirm_empty_blocks(3 + ROOT_DEPTH);
    };
    let transactions = [executed.clone(), expired];
    let (statuses, ()) = tokio::join!(
        ledger.fixture.submit_and_wait(&transactions, Commitment::Finalized, 60_000),
        confirm_blocks
    );
    assert!(
        matches!(statuses[..], [TransactionStatus::Executed(_), TransactionStatus::Expired]),
        "{statuses:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn payee_sees_its_payment_but_nothing_of_the_log() {
    let ledger = Ledger::new(start_fixture(build_private_config()).await);
    ledger.run_instruction(OWNER, build_guardians(&[GUARDIAN]));
    ledger.run_instruction(OWNER, build_reservation(OWNER, 2));
    ledger.run_instruction(UNRELATED_WALLET, Instruction::SetAcceptance { requires_acceptance: true });
    let transfer = ledger.run_payment(build_transfer(OWNER, 5), [0]);
    let request = ledger.run_payment(build_request(6, 1 << 30), [1]);
    let batch = build_batch([(AccountId(1), 1), (PAYEE_ACCOUNT, 5), (PAYEE_ACCOUNT, 0), (PAYEE_ACCOUNT, 7)]);
    let batch = ledger.run_payment(batch, [2, 0, 3, 4]);
    ledger.fixture.confirm_empty_blocks(ROOT_DEPTH);
    let call = async |wallet, method, params| {
        call_method(&mut open_socket_as(&ledger.fixture, Some(wallet)).await, method, params).await
    };

    let payee = ledger.fixture.open_connection().await;
    payee.call(&Authenticate { tokens: vec![sign_token(&ledger.fixture, PAYEE)] }).await.unwrap();
    let mut records = Vec::new();
    for transaction in [&transfer, &request, &batch] {
        let id = ledger.fixture.compute_key(transaction).id;
        let text = call(OWNER, "getTransaction", json!({"id": id})).await.to_string();
        assert!(text.contains("payment_recorded") && !text.contains("isLogHidden"), "{text}");
        // The client checks the events against the transaction.
        let record = payee.read(&GetTransaction { id }, ReadOptions::CONFIRMED).await.unwrap().value.unwrap();
        let text = json!(record).to_string();
        assert!(
            record.is_log_hidden && !text.contains("payment_re") && !text.contains("payment_conflict"),
            "{text}"
        );
        records.push(record);
    }
    assert_eq!(records[2].credit_payment_ids, [build_id(4)]);
    assert!(
        records[2]
            .receipt
            .events
            .contains(&mesa_api::EventInfo::PaymentFailed { index: 2, code: Code::InvalidAmount })
    );

    let build_params = |numbers: &[u64]| json!({"wallet": OWNER, "paymentIds": Vec::from_iter(numbers.iter().copied().map(build_id))});
    let payments = call(PAYEE, "getPayments", build_params(&[0, 1, 4])).await["result"]["value"].take();
    assert_eq!(
        [0, 1, 2].map(|index| (&payments[index]["status"], &payments[index]["record"])),
        [
            (&json!("settled"), &Value::Null),
            (&json!("pending"), &Value::Null),
            (&json!("settled"), &Value::Null)
        ]
    );
    // Another payee's payment, a failed one and an unused id have the same answer.
    let refusal = call(PAYEE, "getPayments", build_params(&[2])).await;
    assert_eq!(get_error_name(&refusal), "forbidden");
    for numbers in [&[3][..], &[99], &[0, 99]] {
        assert_eq!(call(PAYEE, "getPayments", build_params(numbers)).await, refusal);
    }
    for (method, params) in [
        ("getPayments", build_params(&[2, 99])),
        ("getPaymentLog", json!({"wallet": OWNER})),
        ("getPaymentRecords", json!({"wallet": OWNER, "firstIndex": 0})),
        ("getTemporaryNonce", json!({"wallet": OWNER, "sequence": "00".repeat(16)})),
    ] {
        for (wallet, expected) in [(OWNER, ""), (GUARDIAN, ""), (PAYEE, "forbidden")] {
            assert_eq!(
                get_error_name(&call(wallet, method, params.clone()).await),
                expected,
                "{method} of {wallet}"
            );
        }
    }
    let wallet =
        call(OWNER, "getWallet", json!({"wallet": UNRELATED_WALLET})).await["result"]["value"].take();
    assert_eq!((&wallet["requiresAcceptance"], &wallet["isHidden"]), (&json!(true), &json!(true)));
    let params = json!({"afterHeight": 0, "guardian": GUARDIAN, "asset": 1});
    let postings = call(GUARDIAN, "getPostings", params).await["result"]["value"]["items"].take();
    let ids = Vec::from_iter(postings.as_array().unwrap().iter().map(|posting| &posting["paymentId"]));
    assert_eq!(json!(ids), json!([0, 2, 4].map(build_id)));
}

#[tokio::test]
async fn record_or_header_that_differs_from_the_auditors_is_not_served() {
    let faults: [fn(&mut StateDelta); 3] = [
        |delta| delta.payment_records.0.iter_mut().for_each(|(_, record)| record.payment_id.0[0] ^= 1),
        |delta| delta.payment_logs.0.iter_mut().for_each(|(_, log)| log.length = log.length.min(2)),
        |delta| delta.payment_pages.0.retain(|(_, page)| page.is_spare()),
    ];
    for (index, fault) in faults.into_iter().enumerate() {
        let ledger = Ledger::start(StoreConfig::default()).await;
        ledger.run_instruction(OWNER, build_reservation(OWNER, 2));
        thread_local!(static FAULT: Cell<fn(&mut StateDelta)> = Cell::new(|_| {}));
        FAULT.set(fault);
        ledger.fixture.chain.controls.lock().store_fault =
            Some(|block| FAULT.get()(Arc::make_mut(&mut block.delta)));
        ledger.run_batches(0..5);
        let lookup = GetPayments { wallet: WalletId(OWNER), payment_ids: vec![build_id(4)] };
        assert_eq!(ledger.read_value(lookup).await, Err(Some(ErrorCode::InternalError)), "fault {index}");
        assert_eq!(ledger.hash_log(16).await, Err(Some(ErrorCode::InternalError)), "fault {index}");
        ledger.fixture.chain.mismatches.lock().clear();
    }
}
