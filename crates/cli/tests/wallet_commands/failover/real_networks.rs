//! Slow links, routers that drop connections, busy proxies, cancelled calls and very many calls.

use std::sync::Mutex;
use std::time::Instant;

use futures_util::future::{BoxFuture, join_all};
use mesa_api::ReadOptions;
use mesa_api::methods::{GetHistory, GetSlot};
use mesa_client::{ClientError, Signer, SigningMessage};
use mesa_crypto::SigningKey;
use mesa_types::{PublicKey, Signature};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use super::*;

#[derive(Default)]
struct LinkState {
    bytes_per_second: Option<u32>,
    /// The status line and the headers of the response to each new connection.
    refusal: Option<&'static str>,
    connect_times: Vec<Instant>,
    /// The first connections, this many, forward nothing.
    dropped_count: usize,
}

type Link = Arc<Mutex<LinkState>>;

async fn relay_connection(mut client: TcpStream, upstream: String, link: Link) -> std::io::Result<()> {
    let (index, refusal) = {
        let mut state = link.lock().unwrap();
        state.connect_times.push(Instant::now());
        (state.connect_times.len() - 1, state.refusal)
    };
    let mut buffer = [0; 4096];
    if let Some(refusal) = refusal {
        _ = client.read(&mut buffer).await?;
        return client.write_all(format!("HTTP/1.1 {refusal}\r\nContent-Length: 0\r\n\r\n").as_bytes()).await;
    }
    let mut node = TcpStream::connect(upstream).await?;
    let ((mut client_reader, mut client_writer), (mut node_reader, mut node_writer)) =
        (client.split(), node.split());
    let copy_responses = async {
        while let length @ 1.. = node_reader.read(&mut buffer).await? {
            let (rate, is_dropped) =
                link.lock().map(|state| (state.bytes_per_second, index < state.dropped_count)).unwrap();
            if let Some(rate) = rate {
                sleep(Duration::from_secs(length as u64) / rate).await;
            }
            if !is_dropped {
                client_writer.write_all(&buffer[..length]).await?;
            }
        }
        Ok(())
    };
    tokio::try_join!(copy_responses, tokio::io::copy(&mut client_reader, &mut node_writer)).map(drop)
}

/// Starts a TCP relay to the first validator, and returns its address.
async fn start_link(shell: &Shell) -> (String, Link) {
    let (listener, link) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Link::default());
    let (address, upstream) = (listener.local_addr().unwrap().to_string(), shell.cluster.get_rpc_address(0));
    let task_link = link.clone();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay_connection(client, upstream.clone(), task_link.clone()));
        }
    });
    (address, link)
}

async fn connect_without_retries(address: &str, request_timeout: Duration) -> Client {
    let options =
        ClientOptions { request_timeout, retry_timeout: Duration::ZERO, ..ClientOptions::default() };
    Client::connect(&[address], options).await.unwrap()
}

#[test]
fn download_may_take_longer_than_the_request_timeout_unless_it_trickles() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let transactions = wallet.sign_instructions(vec![build_transfer(); 400]).await.unwrap();
        wallet.submit_transactions(&transactions, Commitment::Finalized).await.unwrap();
        let (address, link) = start_link(&shell).await;
        let client = connect_without_retries(&address, Duration::from_millis(1500)).await;
        link.lock().unwrap().bytes_per_second = Some(70_000);
        let request = GetHistory {
            account: BOB_EUR,
            min_height: None,
            max_height: None,
            oldest_first: false,
            cursor: None,
            limit: Some(1000),
        };
        let count_updates = async {
            let topic = Topic::Accounts { accounts: vec![BOB_EUR] };
            let (mut updates, mut record_count) =
                (client.subscribe(topic, Commitment::Finalized, Some(0)).await.unwrap(), 0);
            while record_count < 400 {
                if let Update::Transactions { transactions } =
                    updates.receive_notification().await.unwrap().update
                {
                    record_count += transactions.len();
                }
            }
            record_count
        };
        let (page, record_count) = tokio::join!(client.call(&request), count_updates);
        assert_eq!((page.unwrap().value.items.len(), record_count), (400, 400));

        link.lock().unwrap().bytes_per_second = Some(5000);
        assert!(matches!(client.call(&request).await, Err(ClientError::Transport { .. })));
    });
}

#[test]
fn queued_reads_do_not_time_out() {
    let shell = Shell::start(1);
    run_test(async {
        let (address, link) = start_link(&shell).await;
        let client = connect_without_retries(&address, Duration::from_secs(3)).await;
        link.lock().unwrap().bytes_per_second = Some(250_000);
        let reads = join_all((0..12_000).map(|_| client.read(&GetSlot {}, ReadOptions::CONFIRMED))).await;
        assert_eq!(reads.into_iter().find_map(Result::err), None);
    });
}

#[test]
fn pause_of_the_caller_does_not_count_against_its_queued_reads() {
    let shell = Shell::start(1);
    run_test(async {
        let timeout = Duration::from_secs(3);
        let client = connect_without_retries(&shell.cluster.get_rpc_address(0), timeout).await;
        // Each read that has a permit ends in a pause, in which no other is polled, and the validator has nothing to send.
        let (client, has_paused) = (&client, &std::cell::Cell::new(false));
        let read_slot = async || {
            let result = client.read(&GetSlot {}, ReadOptions::CONFIRMED).await;
            if !has_paused.replace(true) {
                std::thread::sleep(timeout + Duration::from_secs(1));
            }
            result
        };
        let reads = join_all((0..2_000).map(|_| read_slot())).await;
        assert_eq!(reads.into_iter().find_map(Result::err), None);
    });
}

#[test]
fn call_replaces_an_idle_connection_that_a_router_has_dropped() {
    let shell = Shell::start(1);
    run_test(async {
        let (address, link) = start_link(&shell).await;
        let client = connect_without_retries(&address, TEST_TIMEOUT).await;
        link.lock().unwrap().dropped_count = 1;
        sleep(Duration::from_millis(2100)).await;
        assert!(join_all((0..10).map(|_| client.call(&GetSlot {}))).await.iter().all(Result::is_ok));
        assert_eq!(link.lock().unwrap().connect_times.len(), 2);
    });
}

#[test]
fn first_connection_waits_as_a_busy_proxy_asks() {
    let shell = Shell::start(1);
    run_test(async {
        let (address, link) = start_link(&shell).await;
        link.lock().unwrap().refusal = Some("429 Too Many Requests\r\nRetry-After: 1");
        let end_refusals = async {
            sleep(Duration::from_millis(1500)).await;
            link.lock().unwrap().refusal = None;
        };
        let addresses = [address];
        tokio::join!(Client::connect(&addresses, ClientOptions::default()), end_refusals).0.unwrap();
        let times = link.lock().unwrap().connect_times.clone();
        assert!(times.windows(2).all(|pair| pair[1] - pair[0] >= Duration::from_secs(1)));
    });
}

#[test]
fn calls_share_their_reconnections() {
    let shell = Shell::start(1);
    run_test(async {
        let (address, link) = start_link(&shell).await;
        let options = ClientOptions {
            request_timeout: Duration::from_secs(1),
            retry_timeout: TEST_TIMEOUT,
            ..ClientOptions::default()
        };
        let client = Client::connect(&[address], options).await.unwrap();
        *link.lock().unwrap() =
            LinkState { refusal: Some("502 Bad Gateway"), dropped_count: 1, ..LinkState::default() };
        let end_outage = async {
            sleep(Duration::from_secs(3)).await;
            link.lock().unwrap().refusal = None;
        };
        let (reads, ()) = tokio::join!(join_all((0..100).map(|_| client.call(&GetSlot {}))), end_outage);
        assert!(reads.iter().all(Result::is_ok));
        assert!(link.lock().unwrap().connect_times.len() < 50);
    });
}

/// Lets the other calls of a batch queue up while it signs.
struct SlowSigner(SigningKey);

impl Signer for SlowSigner {
    fn get_public_key(&self) -> PublicKey {
        self.0.get_public_key()
    }

    fn sign_messages<'a>(
        &'a self,
        messages: &'a [SigningMessage],
    ) -> BoxFuture<'a, Result<Vec<Signature>, ClientError>> {
        Box::pin(async {
            sleep(Duration::from_millis(20)).await;
            self.0.sign_messages(messages).await
        })
    }
}

#[test]
fn calls_that_are_cancelled_after_signing_do_not_block_the_wallet() {
    let shell = Shell::start(1);
    run_test(async {
        // A nonce that stayed reserved would outlast the outcome timeout.
        let options = ClientOptions { outcome_timeout: Duration::from_secs(9), ..ClientOptions::default() };
        let client = Client::connect(&shell.cluster.list_rpc_addresses(), options).await.unwrap();
        let signer = SlowSigner(shell.cluster.get_directory().read_wallet("alice").unwrap().key);
        let wallet = Wallet::open(client, WalletId(1), signer).await.unwrap();
        let pay = || Box::pin(wallet.execute_instruction(build_transfer(), Commitment::Finalized));
        pay().await.unwrap();
        // The first call signs alone. The second signs the others, which are not polled until it has ended.
        let mut calls = Vec::from_iter((0..10).map(|_| pay()));
        wallet.get_client().estimate_slot_after(Duration::ZERO).await.unwrap();
        for call in &mut calls {
            assert!(futures_util::poll!(call).is_pending());
        }
        let mut outcomes = join_all(calls.drain(..2)).await;
        // Of the rest, only the fourth continues, so nonces are discarded below it and above it.
        let kept = calls.remove(3);
        drop(calls);
        outcomes.extend([kept.await, pay().await]);
        assert!(outcomes.into_iter().all(|outcome| outcome.unwrap().get_applied().is_some()));
    });
    assert_eq!(shell.read_balance("bob", "EUR"), "1000000.05");
}
