//! Measures the server's own CPU time per streamed transaction, on a chain that checks no signature.
//!
//! Usage: `measure_server [TRANSACTIONS_PER_SECOND [TRANSACTIONS_PER_MESSAGE]]`. It needs Linux.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/server/chain.rs"]
mod chain;

use std::time::Duration;

use bytes::Bytes;
use mesa_client::{StreamEvent, open_stream};
use mesa_rpc::RpcConfig;
use mesa_types::transaction::Authorization;
use mesa_types::*;

use crate::chain::{TestChain, derive_key};

const WALLET_COUNT: u32 = 100_000;
const DURATION_SECONDS: usize = 8;
const SLOT_DURATION: Duration = Duration::from_millis(20);

/// Sums the CPU time of this process's threads whose name satisfies `is_selected`.
fn read_cpu_time(is_selected: impl Fn(&str) -> bool) -> Duration {
    let read_thread = |path: std::path::PathBuf| {
        let name = std::fs::read_to_string(path.join("comm")).ok()?;
        let nanoseconds =
            std::fs::read_to_string(path.join("schedstat")).ok()?.split(' ').next()?.parse().ok()?;
        is_selected(name.trim()).then_some(Duration::from_nanos(nanoseconds))
    };
    std::fs::read_dir("/proc/self/task").unwrap().filter_map(|entry| read_thread(entry.ok()?.path())).sum()
}

fn read_thread_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.try_into().expect("CPU time is not negative")
}

fn build_transfers(chain_id: &ChainId, count: usize) -> Vec<Bytes> {
    let keys: Vec<_> = (0..WALLET_COUNT).map(|wallet| derive_key(wallet).get_public_key()).collect();
    let build_transfer = |index: u32| {
        let (wallet, nonce) = (index % WALLET_COUNT * 7919 % WALLET_COUNT, u64::from(index / WALLET_COUNT));
        let envelope = Envelope {
            wallet: WalletId(wallet),
            nonce,
            expiry: Slot(1 << 40).into(),
            fee: 1,
            fee_account: AccountId(2 * wallet),
        };
        let leg =
            Leg { from: AccountId(2 * wallet + 1), to: AccountId(2 * (index % WALLET_COUNT) + 1), amount: 1 };
        let body = TransactionBody::new(
            envelope,
            ShortList::default(),
            Instruction::Transfer { leg, reference: Reference::default() },
        );
        let authorization =
            Authorization { public_key: keys[wallet as usize], signature: Signature([7; 64]) };
        body.encode_signed(chain_id, |_, _| authorization).1.into()
    };
    (0..count as u32).map(build_transfer).collect()
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let parse_argument =
        |index, default| std::env::args().nth(index).map_or(default, |text| text.parse().expect("a number"));
    let (rate, batch_size): (usize, usize) = (parse_argument(1, 50_000), parse_argument(2, 50));
    let chain = TestChain::new("measurement", WALLET_COUNT);
    let server =
        chain.start_server(RpcConfig { access: Some(mesa_rpc::Access::Public), ..RpcConfig::default() });
    let transactions = build_transfers(&chain.chain_id, rate * DURATION_SECONDS);
    let (mut sender, mut receiver) = open_stream(&server.address).await.unwrap();
    let start = tokio::time::Instant::now();
    let send = async {
        for (index, batch) in transactions.chunks(batch_size).enumerate() {
            tokio::time::sleep_until(
                start + Duration::from_secs_f64((index * batch_size) as f64 / rate as f64),
            )
            .await;
            sender.send_transactions((index * batch_size) as u64, batch).await.unwrap();
        }
    };
    let receive = async {
        let mut confirmed_count = 0;
        while confirmed_count < transactions.len() {
            match receiver.receive_event().await.unwrap() {
                StreamEvent::Outcomes(outcomes) => {
                    confirmed_count += outcomes.codes.iter().filter(|code| **code == 0).count()
                }
                StreamEvent::Refusals(refusals) => panic!("{}", refusals.error),
                StreamEvent::Finalized(_) => {}
            }
        }
    };
    let (producer_chain, total_count) = (chain.clone(), transactions.len());
    let producer = tokio::task::spawn_blocking(move || {
        let (mut count, mut matching_time) = (0, Duration::ZERO);
        while count < total_count {
            std::thread::sleep(SLOT_DURATION);
            let entries = producer_chain.take_ready_transactions();
            for entries in entries.chunks(20_000) {
                let block = producer_chain.store_block(entries);
                let start = read_thread_time();
                producer_chain.notify_servers(&block);
                matching_time += read_thread_time() - start;
            }
            count += entries.len();
        }
        matching_time
    });
    let ((), (), matching_time) = tokio::join!(send, receive, producer);
    let to_microseconds = |time: Duration| time.as_secs_f64() * 1e6 / total_count as f64;
    println!(
        "{:.0} tx/s; us per transaction: connection {:.2}, admission {:.2}, matching {:.2}",
        total_count as f64 / start.elapsed().as_secs_f64(),
        to_microseconds(read_cpu_time(|name| name == "rpc")),
        to_microseconds(read_cpu_time(|name| name.starts_with("rpc-submit"))),
        to_microseconds(matching_time.unwrap()),
    );
    chain.close_server();
}
