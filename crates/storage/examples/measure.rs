//! Drives the log and the store with synthetic transfers, and prints latencies and CPU times.
//!
//! `cargo run --release -p mesa-storage --example measure -- DIRECTORY RATE SECONDS [log-only | growth | markets]`
//!
//! The state has 3M wallets and 20M accounts, and a block follows every 20 ms. `DIRECTORY` must not exist. It
//! needs 3 GB plus 330 bytes per transaction, and is removed at the end. CPU times need Linux.
//!
//! It has no auditor, and so writes no snapshots. `growth` opens 25M accounts during the run. `markets` adds 1M holds of one
//! account and a book of 250,000 levels, rewrites 1,280 orders in each of 12 markets per block, and reads pages.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use mesa_storage::*;
use mesa_types::confirmation::SignatureData;
use mesa_types::receipt::BalanceChange;
use mesa_types::state::*;
use mesa_types::transaction::Authorization;
use mesa_types::*;
use rand::Rng;

/// The validator's allocator, which puts large tables on huge pages.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CHAIN_ID: ChainId = ChainId([1; 32]);
const WALLET_COUNT: u32 = 3_000_000;
const ACCOUNT_COUNT: u32 = 20_000_000;
const OPENED_ACCOUNT_COUNT: u64 = 25_000_000;
const RETRIED_TRANSACTION_COUNT: usize = 20_000;
const HOLD_COUNT: u64 = 1_000_000;
const MARKET_COUNT: u32 = 12;
const BOOK_ORDER_COUNT: u32 = 250_000;
const REWRITTEN_ORDER_COUNT: u32 = 1280;
const BLOCK_INTERVAL: Duration = Duration::from_millis(20);
const ROOT_DEPTH: usize = 32;
const READS_PER_MILLISECOND: usize = 20;

#[derive(Default)]
struct Samples(Vec<Duration>);

impl Samples {
    fn record_sample<T>(&mut self, run: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let value = run();
        self.0.push(start.elapsed());
        value
    }

    fn print_summary(mut self, name: &str) {
        self.0.sort();
        let get_quantile =
            |quantile: f64| self.0.get(((self.0.len() as f64 - 1.0) * quantile) as usize).copied();
        if let [Some(p50), Some(p99), Some(max)] = [0.5, 0.99, 1.0].map(get_quantile) {
            println!("{name:28} p50 {p50:>9.1?}  p99 {p99:>9.1?}  max {max:>9.1?}");
        }
    }
}

/// Draws an index from a Zipf distribution with exponent 1, scattered over `count` records.
fn draw_index(count: u32) -> u32 {
    (f64::from(count).powf(rand::rng().random()) as u64 * 1_000_003 % u64::from(count)) as u32
}

fn build_block(parent: &BlockResult, confirmed_id: BlockId, height: u64, entry_count: u64) -> ExecutedBlock {
    let (mut payload, mut receipts, mut delta) =
        (PayloadBuilder::default(), ReceiptList::default(), StateDelta::default());
    for nonce in height * entry_count..(height + 1) * entry_count {
        let (wallet, to) = (draw_index(WALLET_COUNT), AccountId(draw_index(ACCOUNT_COUNT)));
        let (fee_account, from) = (AccountId(wallet * 6), AccountId(wallet * 6 + 1));
        let envelope =
            Envelope { wallet: WalletId(wallet), nonce, expiry: Slot(0).into(), fee: 1, fee_account };
        let instruction =
            Instruction::Transfer { leg: Leg { from, to, amount: 1 }, reference: Reference::default() };
        let authorize = |_, id: &TransactionId| Authorization {
            public_key: PublicKey(id.0),
            signature: Signature([1; 64]),
        };
        let (id, entry) = TransactionBody::new(envelope, ShortList::default(), instruction)
            .encode_signed(&CHAIN_ID, authorize);
        payload.push(&entry);
        let change = |account| BalanceChange { account, amount: 1, balance: nonce };
        receipts.push(
            id,
            Code::Applied,
            0,
            &[Event::Fee(change(fee_account)), Event::Debit(change(from)), Event::Credit(change(to))],
        );
        delta.wallets.0.push((wallet, Wallet { nonce, ..Wallet::default() }));
        delta.accounts.0.extend(
            [fee_account, from, to].map(|id| (id.0, Account { balance: nonce, ..Account::default() })),
        );
    }
    sort_delta(&mut delta.wallets);
    sort_delta(&mut delta.accounts);
    let (payload, parent_id) = (payload.finish(), parent.block_id);
    let payload_hash = Hash::digest(&[&payload]);
    let header = BlockHeader {
        rules_version: 1,
        slot: Slot(3 + height),
        height,
        parent_id,
        confirmed_id,
        timestamp_ms: 20 * height,
        payload_hash,
    };
    let block = Block::new(&CHAIN_ID, header, payload).expect("the block is within the limits");
    receipts.push(TransactionId(block.get_id().0), Code::Applied, 0, &[]);
    let result =
        BlockResult { parent_result_hash: parent.compute_hash(), block_id: block.get_id(), ..*parent };
    ExecutedBlock { block, result, receipts, delta: Arc::new(delta) }
}

fn sort_delta<R>(delta: &mut TableDelta<R>) {
    delta.0.sort_unstable_by_key(|entry| entry.0);
    delta.0.dedup_by_key(|entry| entry.0);
}

fn build_confirmation(slot: Slot, result: &BlockResult, root: &BlockResult) -> Confirmation {
    let (result_hash, root_result_hash) = (result.compute_hash(), root.compute_hash());
    let data = SignatureData::Ed25519(vec![Signature([1; 64]); 27]);
    Confirmation {
        vote: Vote { slot, block_id: result.block_id, result_hash, root_id: root.block_id, root_result_hash },
        signature: QuorumSignature { signers: SignerSet::new(40), data },
    }
}

fn read_cpu_time(thread_path: &Path) -> Option<Duration> {
    let statistics = std::fs::read_to_string(thread_path.join("schedstat")).ok()?;
    statistics.split(' ').next()?.parse().ok().map(Duration::from_nanos)
}

fn print_cpu_time(name: &str, time: Duration, transaction_count: u64) {
    println!("{name:28} {} ns of CPU per transaction", time.as_nanos() as u64 / transaction_count.max(1));
}

/// Returns the CPU time of each storage thread.
fn read_thread_times() -> BTreeMap<String, Duration> {
    let read_thread = |path: &Path| {
        let name =
            std::fs::read_to_string(path.join("comm")).ok().filter(|name| name.starts_with("storage-"))?;
        Some((name.trim().to_owned(), read_cpu_time(path)?))
    };
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    threads.filter_map(|thread| read_thread(&thread.path())).collect()
}

fn build_order(index: u32, height: u64) -> Order {
    let sequence = height * u64::from(BOOK_ORDER_COUNT) + u64::from(index);
    let (price, wallet) = (u64::from(index) + height % 7, WalletId(index / 32));
    Order { price, quantity: 1, sequence, client_order_id: sequence, wallet, ..Order::default() }
}

fn write_genesis_snapshot(path: &Path, has_markets: bool) -> Result<()> {
    let zero = Hash::ZERO;
    let result = BlockResult {
        parent_result_hash: zero,
        block_id: BlockId(CHAIN_ID.0),
        state_hash: zero,
        receipts_hash: zero,
    };
    let wallets = vec![Wallet::default(); WALLET_COUNT as usize];
    let mut tables = StateTables {
        wallets,
        accounts: vec![Account::default(); ACCOUNT_COUNT as usize],
        ..StateTables::default()
    };
    if has_markets {
        tables.holds =
            (0..HOLD_COUNT).map(|hold_id| Hold { hold_id, amount: 1, ..Hold::default() }).collect();
        tables.markets = vec![MarketTables::default(); MARKET_COUNT as usize];
        tables.markets[0].orders = (0..BOOK_ORDER_COUNT).map(|index| build_order(index, 0)).collect();
    }
    Snapshot { header: SnapshotHeader::new(CHAIN_ID, Slot::GENESIS, 0, &result), tables }.write(path)
}

/// Appends and confirms blocks in real time. Returns one transaction id of each block.
fn run_writer(
    log: &mut BlockLog,
    store: Option<&ChainStore>,
    genesis: BlockResult,
    rate: u64,
    seconds: u64,
    opened_account_count: u64,
    market_count: u32,
) -> Result<Vec<TransactionId>> {
    let (sender, blocks) = crossbeam_channel::bounded(8);
    std::thread::spawn(move || {
        let mut results = vec![genesis];
        for height in 1..=seconds * 50 {
            let mut executed = build_block(
                &results[results.len() - 1],
                results[results.len().saturating_sub(2)].block_id,
                height,
                rate / 50,
            );
            let [start, end] = [height - 1, height]
                .map(|height| ACCOUNT_COUNT + (opened_account_count * height / (seconds * 50)) as u32);
            let opened = (start..end).map(|index| (index, Account { status: 1, ..Account::default() }));
            Arc::make_mut(&mut executed.delta).accounts.0.extend(opened);
            Arc::make_mut(&mut executed.delta).markets.extend((0..market_count).map(|id| MarketDelta {
                id: MarketId(id),
                orders: TableDelta(
                    (0..REWRITTEN_ORDER_COUNT).map(|index| (index, build_order(index, height))).collect(),
                ),
                ..MarketDelta::default()
            }));
            results.push(executed.result);
            let confirmation = build_confirmation(
                Slot(3 + height),
                &executed.result,
                &results[results.len().saturating_sub(ROOT_DEPTH)],
            );
            let _ = sender.send((Arc::new(executed), confirmation));
        }
    });
    let (mut block_appends, mut state_appends, mut commits): (Samples, Samples, Samples) = Default::default();
    let (start, mut ids) = (Instant::now(), Vec::new());
    let start_cpu_time = read_cpu_time(Path::new("/proc/thread-self"));
    let state = LogRecord::SafetyState(vec![1; 2500].into());
    for (executed, confirmation) in blocks {
        let (block, height) = (&executed.block, executed.block.get_header().height);
        std::thread::sleep((BLOCK_INTERVAL * height as u32).saturating_sub(start.elapsed()));
        let (prefix, payload) = (vec![1; 2000], block.get_payload().clone());
        let proposal = LogRecord::ProposalParts { block_id: block.get_id(), height, prefix, payload };
        block_appends.record_sample(|| log.append_records(&[proposal, state.clone()]))?;
        state_appends.record_sample(|| log.append_records(std::slice::from_ref(&state)))?;
        ids.extend(
            executed
                .receipts
                .get(height as usize % executed.receipts.len().saturating_sub(1).max(1))
                .map(|receipt| receipt.get_id()),
        );
        if let Some(store) = store {
            commits.record_sample(|| {
                store.confirm_block(executed.clone())?;
                store.record_confirmation(&confirmation);
                store.finalize_block(&confirmation.vote.root_id)
            })?;
        }
    }
    println!("{} transactions in {:.1?}", rate * seconds, start.elapsed());
    if let Some((start, end)) = start_cpu_time.zip(read_cpu_time(Path::new("/proc/thread-self"))) {
        print_cpu_time("log and commit", end - start, rate * seconds);
    }
    block_appends.print_summary("append of a block");
    state_appends.print_summary("append of a safety state");
    commits.print_summary("confirm and finalize");
    Ok(ids)
}

fn run_reader(store: &ChainStore, is_finished: &AtomicBool) -> Samples {
    let mut samples = Samples::default();
    while !is_finished.load(Ordering::Relaxed) {
        for id in (0..READS_PER_MILLISECOND).map(|_| AccountId(draw_index(ACCOUNT_COUNT))) {
            assert!(
                samples.record_sample(|| store.read_state(ReadLevel::Confirmed).get_account(id)).is_some()
            );
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    samples
}

fn run_page_reader(store: &ChainStore, is_finished: &AtomicBool) {
    let (mut holds, mut books): (Samples, Samples) = Default::default();
    let read_state = || store.read_state(ReadLevel::Confirmed);
    while !is_finished.load(Ordering::Relaxed) {
        assert!(
            holds
                .record_sample(|| read_state().list_holds(AccountId(0), None, 1000))
                .is_ok_and(|page| page.len() == 1000)
        );
        assert!(
            books
                .record_sample(|| read_state().get_order_book(MarketId(0), 1))
                .is_ok_and(|book| book.is_some())
        );
        std::thread::sleep(Duration::from_millis(2));
    }
    holds.print_summary("page of 1,000 holds");
    books.print_summary("book of depth 1");
}

fn measure_history(store: &ChainStore, ids: &[TransactionId]) -> Result<()> {
    let (mut hits, mut misses, mut pages): (Samples, Samples, Samples) = Default::default();
    let request = PageRequest {
        level: ReadLevel::Confirmed,
        heights: 0..=u64::MAX,
        cursor: None,
        is_descending: true,
        limit: 100,
    };
    for id in ids.iter().step_by(ids.len().div_ceil(1000)) {
        assert_eq!(
            hits.record_sample(|| store.find_transaction(id))?.map(|record| record.get_receipt().get_id()),
            Some(*id)
        );
        assert_eq!(misses.record_sample(|| store.find_transaction(&TransactionId(rand::random())))?, None);
        pages.record_sample(|| store.list_by_account(AccountId(draw_index(ACCOUNT_COUNT)), &request))?;
    }
    hits.print_summary("lookup by id");
    misses.print_summary("lookup of an absent id");
    pages.print_summary("account page of up to 100");
    let mut ids = Vec::new();
    for height in 1.. {
        let Some(stored) = store.read_block(height)?.filter(|_| ids.len() < RETRIED_TRANSACTION_COUNT) else {
            break;
        };
        ids.extend(
            stored.receipts.iter().take(stored.block.get_entry_count()).map(|receipt| receipt.get_id()),
        );
    }
    let start = Instant::now();
    assert!(store.find_transactions(&ids).iter().all(|outcome| matches!(outcome, Ok(Some(_)))));
    println!("batch of {} lookups in {:.1?}", ids.len(), start.elapsed());
    Ok(())
}

/// Opens the store again, and times one pass of the scrub without a rate limit.
fn measure_scrub(directory: &DataDirectory, log: LogReader, genesis_path: &Path) -> Result<()> {
    let snapshot = Snapshot { header: SnapshotHeader::read(genesis_path)?, tables: StateTables::default() };
    let config = StoreConfig { scrub_bytes_per_second: u64::MAX, ..StoreConfig::default() };
    let hooks = StoreHooks { verify_snapshot: Box::new(|_| Ok(())), handle_event: Box::new(drop) };
    let start = Instant::now();
    let store = ChainStore::open(directory, log, snapshot, None, config, hooks)?;
    println!("history opened and checked in {:.1?}", start.elapsed());
    while store.get_health().scrub_pass_count == 0 {
        std::thread::sleep(Duration::from_millis(1));
    }
    let (health, cpu_time) =
        (store.get_health(), read_thread_times().remove("storage-scrub").unwrap_or_default());
    assert_eq!(health.detected_damage_count, 0);
    println!(
        "scrubbed {} bytes in {:.1?}, with {cpu_time:.1?} of CPU",
        health.scrubbed_byte_count,
        start.elapsed()
    );
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [path, rate, seconds, mode @ ..] = arguments.as_slice() else {
        return Err("expected DIRECTORY RATE SECONDS [log-only | growth | markets]".into());
    };
    let (path, rate, seconds): (_, u64, u64) = (Path::new(path), rate.parse()?, seconds.parse()?);
    std::fs::create_dir(path)?;
    let directory = DataDirectory::open(path, CHAIN_ID)?;
    let has_markets = mode == ["markets"];
    write_genesis_snapshot(&path.join("genesis.snapshot"), has_markets)?;
    let start = Instant::now();
    let snapshot = Snapshot::read(&path.join("genesis.snapshot"))?;
    println!("snapshot read in {:.1?}", start.elapsed());
    let genesis = snapshot.header.get_result();
    let (mut log, _) = BlockLog::open(&directory, 0)?;
    if mode == ["log-only"] {
        run_writer(&mut log, None, genesis, rate, seconds, 0, 0)?;
        return Ok(std::fs::remove_dir_all(path)?);
    }
    let config = StoreConfig::default();
    let hooks = StoreHooks {
        verify_snapshot: Box::new(|_| Ok(())),
        handle_event: Box::new(|event| println!("{event:.1?}")),
    };
    let store = ChainStore::open(&directory, log.get_reader(), snapshot, None, config, hooks)?;
    let is_finished = AtomicBool::new(false);
    let ids = std::thread::scope(|scope| {
        if has_markets {
            scope.spawn(|| run_page_reader(&store, &is_finished));
        }
        let reader = scope.spawn(|| run_reader(&store, &is_finished));
        let ids = run_writer(
            &mut log,
            Some(&store),
            genesis,
            rate,
            seconds,
            if mode == ["growth"] { OPENED_ACCOUNT_COUNT } else { 0 },
            if has_markets { MARKET_COUNT } else { 0 },
        );
        is_finished.store(true, Ordering::Relaxed);
        reader.join().expect("the reader does not panic").print_summary("confirmed account read");
        ids
    })?;
    for (name, time) in read_thread_times() {
        print_cpu_time(&name, time, rate * seconds);
    }
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
    measure_history(&store, &ids)?;
    store.flush()?;
    drop((store, log));
    let start = Instant::now();
    let (log, recovered) = BlockLog::open(&directory, 0)?;
    let record_count = recovered.records.len();
    println!("log opened in {:.1?}, with {record_count} records", start.elapsed());
    measure_scrub(&directory, log.get_reader(), &path.join("genesis.snapshot"))?;
    Ok(std::fs::remove_dir_all(path)?)
}
