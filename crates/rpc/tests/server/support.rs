//! A chain with one server and one connection, and builders of transactions.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use mesa_api::encoding::Base64;
use mesa_api::methods::{Submit, SubmitAndWait};
use mesa_api::{Commitment, TransactionKey, TransactionStatus};
use mesa_client::{Client, ClientOptions, Connection};
use mesa_rpc::RpcConfig;
use mesa_types::*;
use parking_lot::Mutex;
use serde_json::Value;
use tokio::sync::Semaphore;
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream};

use crate::chain::{TestChain, TestServer, derive_key};

/// Only a failing test waits this long.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Fixture {
    pub chain: Arc<TestChain>,
    pub server: TestServer,
    pub connection: Connection,
}

pub fn build_config() -> RpcConfig {
    RpcConfig {
        read_timeout: TEST_TIMEOUT,
        write_timeout: TEST_TIMEOUT,
        stall_timeout: 10 * TEST_TIMEOUT,
        overload_grace_period: TEST_TIMEOUT,
        access: Some(mesa_rpc::Access::Public),
        ..RpcConfig::default()
    }
}

pub fn build_options() -> ClientOptions {
    ClientOptions {
        request_timeout: TEST_TIMEOUT,
        transaction_lifetime: Duration::from_secs(3600),
        ..ClientOptions::default()
    }
}

/// Pays wallet 3 from `wallet`, in asset 1.
pub fn build_transfer(wallet: u32, amount: u64) -> Instruction {
    let leg = Leg { from: AccountId(2 * wallet + 1), to: AccountId(7), amount };
    Instruction::Transfer { leg, reference: Reference::try_from_iter(*b"invoice").unwrap() }
}

pub fn build_order(client_order_id: u64, side: Side, price: u64, quantity: u64) -> Instruction {
    let quote = Quote { client_order_id, side, price, quantity };
    Instruction::PlaceOrder {
        market: MarketId(0),
        quote,
        time_in_force: TimeInForce::Gtc,
        self_trade: SelfTrade::CancelResting,
        funding: Funding::Seat,
    }
}

pub fn build_envelope(wallet: u32, nonce: u64) -> Envelope {
    Envelope {
        wallet: WalletId(wallet),
        nonce,
        expiry: Slot(1 << 40).into(),
        fee: 1,
        fee_account: AccountId(2 * wallet),
    }
}

pub fn encode_all(transactions: &[Bytes]) -> Vec<Base64> {
    transactions.iter().cloned().map(Base64).collect()
}

/// Polls `condition`, which another thread makes true.
pub async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, poll).await.expect("the condition holds within the timeout");
}

pub type Socket = WebSocketStream<MaybeTlsStream<tokio::net::TcpStream>>;

/// Blocks the server's threads that pass it, until it is opened.
#[derive(Clone)]
pub struct Gate(Arc<Semaphore>, tokio::runtime::Handle);

impl Gate {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(0)), tokio::runtime::Handle::current())
    }

    pub fn wait_until_open(&self) {
        drop(self.1.block_on(self.0.acquire()));
    }

    pub fn open(&self) {
        self.0.close();
    }
}

/// Holds each `getGenesisBalance` at `gate`, and returns the number that have started.
pub fn block_reads(fixture: &Fixture, gate: &Gate) -> Arc<Mutex<usize>> {
    let count = Arc::new(Mutex::new(0));
    let (gate, hook_count) = (gate.clone(), count.clone());
    fixture.chain.controls.lock().read_hook = Some(Arc::new(move || {
        *hook_count.lock() += 1;
        gate.wait_until_open();
    }));
    count
}

pub async fn open_socket(fixture: &Fixture) -> Socket {
    tokio_tungstenite::connect_async(format!("ws://{}", fixture.server.address)).await.unwrap().0
}

pub async fn receive_json(socket: &mut Socket) -> Value {
    let frame = tokio::time::timeout(TEST_TIMEOUT, socket.next()).await.unwrap().unwrap().unwrap();
    serde_json::from_slice(&frame.into_data()).unwrap()
}

pub fn encode_call(method: &str, params: Value) -> String {
    serde_json::json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params }).to_string()
}

impl Fixture {
    pub async fn start() -> Self {
        Self::start_with(build_config()).await
    }

    pub async fn start_with(config: RpcConfig) -> Self {
        Self::start_on(TestChain::new("test", 4), config).await
    }

    pub async fn start_on(chain: Arc<TestChain>, config: RpcConfig) -> Self {
        let server = chain.start_server(config);
        let connection = Connection::connect(&server.address).await.unwrap().with_timeout(TEST_TIMEOUT);
        Self { chain, server, connection }
    }

    pub async fn open_connection(&self) -> Connection {
        Connection::connect(&self.server.address).await.unwrap().with_timeout(TEST_TIMEOUT)
    }

    pub fn get_usage(&self, resource: mesa_rpc::Resource) -> u64 {
        self.get_server().get_statistics().resources[resource as usize].used
    }

    pub fn get_server(&self) -> mesa_rpc::RpcServer {
        self.chain.servers.lock()[0].clone()
    }

    /// Returns the JSON-RPC response to one call.
    pub async fn call_json(&self, method: &str, params: serde_json::Value) -> serde_json::Value {
        let request = serde_json::json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let response = self.get_server().handle_message(request.to_string().as_bytes()).await;
        serde_json::from_slice(&response.unwrap()).unwrap()
    }

    pub async fn connect_client(&self) -> Client {
        Client::connect(&[&self.server.address], build_options()).await.unwrap()
    }

    pub fn sign_envelope(&self, envelope: Envelope, instruction: Instruction) -> Bytes {
        let body = TransactionBody::new(envelope, ShortList::default(), instruction);
        body.encode_signed(&self.chain.chain_id, |signer, id| derive_key(signer.0).authorize_transaction(id))
            .1
            .into()
    }

    pub fn sign_instruction(&self, wallet: u32, nonce: u64, instruction: Instruction) -> Bytes {
        self.sign_envelope(build_envelope(wallet, nonce), instruction)
    }

    pub fn sign_transfer(&self, wallet: u32, nonce: u64, amount: u64) -> Bytes {
        self.sign_instruction(wallet, nonce, build_transfer(wallet, amount))
    }

    /// Confirms `order_count` resting orders of wallet 1, from its nonce 0 on.
    pub fn rest_orders(&self, order_count: u64) {
        let sign_order = |nonce| self.sign_instruction(1, nonce, build_order(nonce, Side::Buy, 1, 1));
        self.chain.confirm_block(&Vec::from_iter((0..order_count).map(sign_order)));
    }

    /// Signs the cancellation of all orders of wallet 1, whose receipt has an event for each.
    pub fn sign_cancel_all(&self, nonce: u64) -> Bytes {
        let instruction = Instruction::ReplaceQuotes { market: MarketId(0), quotes: ShortList::default() };
        self.sign_instruction(1, nonce, instruction)
    }

    pub fn compute_key(&self, bytes: &[u8]) -> TransactionKey {
        let transaction = Transaction::decode(bytes).unwrap();
        TransactionKey::new(transaction.compute_id(&self.chain.chain_id), transaction.get_summary())
    }

    pub fn confirm_empty_blocks(&self, count: u64) {
        for _ in 0..count {
            self.chain.confirm_block(&[]);
        }
    }

    pub async fn submit_transactions(&self, transactions: &[Bytes]) -> Vec<TransactionStatus> {
        let results =
            self.connection.call(&Submit { transactions: encode_all(transactions) }).await.unwrap().value;
        results.into_iter().map(|result| result.status).collect()
    }

    pub async fn submit_and_wait(
        &self,
        transactions: &[Bytes],
        commitment: Commitment,
        timeout_ms: u64,
    ) -> Vec<TransactionStatus> {
        let request = SubmitAndWait {
            transactions: encode_all(transactions),
            commitment,
            timeout_ms: Some(timeout_ms),
        };
        self.connection.call(&request).await.unwrap().value.into_iter().map(|result| result.status).collect()
    }

    /// Confirms the pending transactions in one block after another until `future` completes.
    pub async fn run_with_blocks<T>(&self, future: impl Future<Output = T>) -> T {
        let produce_blocks = async {
            loop {
                tokio::time::sleep(Duration::from_millis(2)).await;
                self.chain.confirm_block(&self.chain.take_ready_transactions());
            }
        };
        tokio::select! {
            output = tokio::time::timeout(TEST_TIMEOUT, future) => output.expect("the future completes within the timeout"),
            () = produce_blocks => unreachable!(),
        }
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        self.chain.close_server();
        let mismatches = self.chain.mismatches.lock();
        assert!(mismatches.is_empty() || std::thread::panicking(), "unexpected mismatches: {mismatches:?}");
    }
}
