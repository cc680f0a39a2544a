//! Times the primary's blocks while they open wallets and accounts.

use std::time::Duration;

use mesa_differential::{CHAIN_ID, Chain, Signing, get_key};
use mesa_executor::{Executor, PreparedBlock, Strategy};
use mesa_types::{AccountId, AssetId, Code, Instruction, WalletId};
use rustix::time::{ClockId, clock_gettime};

use crate::{FINALITY_DEPTH, get_percentile};

/// Below the receipt count at which hashing moves to the pool.
const ENTRIES_PER_BLOCK: usize = 2_000;
/// The reference state has about this many accounts per wallet.
const ACCOUNTS_PER_WALLET: usize = 7;

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Grows the state of `chain` to `account_count` accounts, and prints the distribution of the blocks' CPU times, which include page faults.
/// Run it with `RAYON_NUM_THREADS=1`, so that one thread does all the work.
pub fn measure_growth(mut chain: Chain, account_count: usize) {
    chain.tables.global.min_fee = 0;
    let mut executor = Executor::new(chain.load_state(), chain.result);
    let (tables, operator) = (&chain.tables, chain.tables.wallets[0]);
    let asset_count = tables.assets.len().min(ACCOUNTS_PER_WALLET) as u32;
    let open_wallet = |wallet| {
        let open_account =
            move |asset| Instruction::OpenAccount { wallet: WalletId(wallet), asset: AssetId(asset) };
        std::iter::once(Instruction::OpenWallet { key: get_key(0) }).chain((1..asset_count).map(open_account))
    };
    let instructions = (tables.wallets.len() as u32..).flat_map(open_wallet);
    let mut entries =
        (0..).zip(instructions).take(account_count - tables.accounts.len()).map(|(nonce, instruction)| {
            let mut body = chain.build_body(0, nonce, instruction);
            body.envelope.fee_account = AccountId(0);
            Signing::Simulated.sign_transaction(&body, |_| operator.key)
        });
    let mut tip = Chain { tables: Default::default(), genesis: chain.genesis.clone(), ..chain };
    let (mut durations, mut block_ids) = (Vec::new(), Vec::new());
    loop {
        let block = tip.build_block(&Vec::from_iter(entries.by_ref().take(ENTRIES_PER_BLOCK)));
        if block.get_entry_count() == 0 {
            break;
        }
        block_ids.push(block.get_id());
        let prepared =
            PreparedBlock::with_verifier(&CHAIN_ID, block, Strategy::Auto, |checks| vec![true; checks.len()]);
        let start_time = get_thread_cpu_time();
        let (executed, _) = executor.execute_block(&prepared, false);
        durations.push(get_thread_cpu_time() - start_time);
        assert!(executed.receipts.iter().all(|receipt| receipt.get_code() == Code::Applied));
        (tip.result, tip.slot, tip.height) =
            (executed.result, executed.block.get_header().slot, tip.height + 1);
        if let Some(root_index) = block_ids.len().checked_sub(FINALITY_DEPTH) {
            executor.finalize_block(block_ids[root_index]);
        }
    }
    let [p50, p99] = [50, 99].map(|percent| get_percentile(&mut durations, percent));
    let longest = Vec::from_iter(durations.iter().rev().take(5));
    println!("{} blocks: p50 {p50:.2?}, p99 {p99:.2?}, longest {longest:.1?}", durations.len());
}
