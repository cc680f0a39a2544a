//! Prints each executor's time for the repeatable transactions that read the most, without signature checks
//! (`journal/bugs/failing-orders-delay-payments.md`).

use std::time::{Duration, Instant};

use mesa_auditor::Auditor;
use mesa_differential::{CHAIN_ID, Chain, ExecutorPair, Signing, get_account, get_key};
use mesa_executor::{Executor, PreparedBlock, Strategy};
use mesa_types::instruction::{Funding, Leg, Quote, SelfTrade, Side, TimeInForce};
use mesa_types::state::{Account, Asset};
use mesa_types::{AccountId, AssetId, Instruction, MarketId, ShortList, Slot, Transaction, WalletId};

const MARKET: MarketId = MarketId(0);
const ENTRY_COUNT: usize = 500;
/// Wallet 1 has 10,000 bids, wallet 2 has 255 better ones, and wallet 3 has 510 asks.
const ORDER_COUNTS: [(u32, u64); 3] = [(1, 10_000), (2, 255), (3, 510)];
/// It has an account in each of 1,024 assets.
const SENDER: u32 = 4;

fn build_order(
    client_order_id: u64,
    side: Side,
    price: u64,
    quantity: u64,
    time_in_force: TimeInForce,
) -> Instruction {
    let quote = Quote { client_order_id, side, price, quantity };
    Instruction::PlaceOrder {
        market: MARKET,
        quote,
        time_in_force,
        self_trade: SelfTrade::default(),
        funding: Funding::Seat,
    }
}

fn build_chain() -> Chain {
    let chain = Chain::new(5, |tables| {
        for asset in (tables.assets.len() as u32..1024).map(AssetId) {
            let last_account = AccountId(tables.accounts.len() as u32);
            let previous = std::mem::replace(&mut tables.wallets[SENDER as usize].last_account, last_account);
            tables.assets.push(Asset { supply: 0, ..tables.assets[0] });
            tables.accounts.push(Account::new(WalletId(SENDER), asset, 0, previous));
        }
    });
    let mut pair = ExecutorPair::new(chain, Signing::Simulated);
    pair.execute_instructions((1..5).flat_map(|wallet| {
        [0, 1].map(|asset| {
            (
                wallet,
                Instruction::Deposit {
                    market: MARKET,
                    account: get_account(wallet, asset),
                    amount: 500_000_000,
                },
            )
        })
    }));
    for (wallet, order_count) in ORDER_COUNTS {
        let side = if wallet == 3 { Side::Sell } else { Side::Buy };
        let get_price = |id| u64::from(wallet) * 10_000 + id * 7919 % order_count;
        pair.execute_instructions(
            (0..order_count).map(|id| (wallet, build_order(id, side, get_price(id), 1, TimeInForce::Gtc))),
        );
    }
    pair.chain
}

/// Runs blocks of `prefix` and copies of `entry`, and prints the shortest times per copy.
fn measure_entry(chain: &Chain, name: &str, prefix: Option<(u32, Instruction)>, entry: (u32, Instruction)) {
    let entries = chain.sign_all(Signing::Simulated, prefix.into_iter().chain(vec![entry; ENTRY_COUNT]));
    let block = chain.build_block(&entries);
    let mut primary = Executor::new(chain.load_state(), chain.result);
    let mut auditor = Auditor::load_snapshot(&chain.encode_snapshot()[..]).expect("the state is valid");
    let checked = (auditor.get_checker())
        .check_block_with_verdicts(
            &block.get_header().encode(),
            block.get_payload(),
            &vec![true; entries.len()],
        )
        .expect("the block is valid");
    let prepared =
        PreparedBlock::with_verifier(&CHAIN_ID, block, Strategy::Serial, |checks| vec![true; checks.len()]);
    let (mut shortest, mut code) = ([Duration::MAX; 2], None);
    for _ in 0..20 {
        let start = Instant::now();
        let (executed, _) = primary.execute_block(&prepared, false);
        let primary_duration = start.elapsed();
        auditor.execute_block(&checked).expect("the invariants hold");
        shortest = [shortest[0].min(primary_duration), shortest[1].min(start.elapsed() - primary_duration)];
        code = executed.receipts.iter().nth(ENTRY_COUNT - 1).map(|receipt| receipt.get_code());
        primary.roll_back_to(chain.result.block_id);
        auditor.rollback_to(&chain.result.block_id.0).expect("the auditor holds the parent");
    }
    let [primary, auditor] = shortest.map(|duration| duration / ENTRY_COUNT as u32);
    let transaction = Transaction::decode(&entries[ENTRY_COUNT - 1]).expect("the entry is well-formed");
    let bound = transaction.compute_cost_bound() + transaction.body.instruction.get_discard_cost();
    let unit_time = primary.max(auditor).as_nanos() as f64 / bound as f64;
    println!(
        "{name}: {code:?}, primary {primary:?}, auditor {auditor:?}, cost {bound}, {unit_time:.1} ns per unit"
    );
}

fn main() {
    rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .use_current_thread()
        .build_global()
        .expect("no pool exists yet");
    let chain = build_chain();
    let build_transfer = |wallet, amount| {
        let leg = Leg { from: get_account(wallet, 0), to: get_account(0, 0), amount };
        Instruction::Transfer { leg, reference: ShortList::default() }
    };
    let build_batch =
        |parts: Vec<_>| Instruction::build_atomic_batch(parts).expect("the parts are permitted");
    let build_sale = |time_in_force| build_order(0, Side::Sell, 1, 600, time_in_force);
    let cancel_all = Instruction::ReplaceQuotes { market: MARKET, quotes: ShortList::default() };
    for (name, entry) in [
        ("transfer", (SENDER, build_transfer(SENDER, 1))),
        ("fok", (SENDER, build_sale(TimeInForce::Fok))),
        ("post_only", (SENDER, build_sale(TimeInForce::PostOnly))),
        ("batch with an ioc", (SENDER, build_batch(vec![build_sale(TimeInForce::Ioc)]))),
        ("batch with a cancel-all", (3, build_batch(vec![cancel_all.clone(), build_transfer(3, 0)]))),
        ("batch with a longer cancel-all", (1, build_batch(vec![cancel_all]))),
        (
            "batch of transfers",
            (1, build_batch((0..32).rev().map(|amount| build_transfer(1, amount)).collect())),
        ),
        ("open_account", (1, Instruction::OpenAccount { wallet: WalletId(SENDER), asset: AssetId(0) })),
        ("open_wallet", (1, Instruction::OpenWallet { key: get_key(0) })),
        ("set_trade_key", (1, Instruction::SetTradeKey { key: get_key(0) })),
    ] {
        measure_entry(&chain, name, None, entry);
    }
    let suspension = (2, Instruction::ScheduleCancel { market: MARKET, cancel_at_slot: Slot(1) });
    measure_entry(
        &chain,
        "post_only past stale orders",
        Some(suspension),
        (SENDER, build_sale(TimeInForce::PostOnly)),
    );
}
