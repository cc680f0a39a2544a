//! Prints the primary's time per payment on one thread, without signature checks, and its memory per hold
//! (`journal/batches.md`).

use std::time::{Duration, Instant};

use mesa_differential::{CHAIN_ID, Chain, Signing, get_account};
use mesa_executor::{Executor, PreparedBlock, Strategy};
use mesa_types::batch::{Payment, split_payments};
use mesa_types::state::Hold;
use mesa_types::{Code, Instruction, Reference, Slot};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const WALLET_COUNT: u32 = 1_000_000;
const BLOCK_PAYMENT_COUNT: u32 = 10_000;

/// Returns the shortest times in which a block was prepared, run and hashed. A length of 1 sends single transfers.
fn measure_blocks(batch_length: u32) -> [Duration; 3] {
    let (mut chain, mut random) = (Chain::new(WALLET_COUNT, |_| {}), StdRng::seed_from_u64(0));
    let (mut executor, mut shortest) = (Executor::new(chain.load_state(), chain.result), [Duration::MAX; 3]);
    let reference = Reference::try_from_iter([b'r'; 16]).expect("16 bytes");
    for _ in 0..100 {
        let instructions = (0..BLOCK_PAYMENT_COUNT / batch_length).map(|index| {
            let (sender, from) = (index % 40, get_account(index % 40, 0));
            let payments = Vec::from_iter((0..batch_length).map(|_| Payment {
                to: get_account(random.random_range(0..WALLET_COUNT), 0),
                amount: 1,
                reference: reference.clone(),
            }));
            (
                sender,
                match &payments[..] {
                    [payment] => {
                        Instruction::Transfer { leg: payment.to_leg(from), reference: reference.clone() }
                    }
                    _ => split_payments(from, &payments, 0).next().expect("one batch"),
                },
            )
        });
        let (block, start) =
            (chain.build_block(&chain.sign_all(Signing::Simulated, instructions)), Instant::now());
        let prepared = PreparedBlock::with_verifier(&CHAIN_ID, block, Strategy::Serial, |checks| {
            vec![true; checks.len()]
        });
        let (prepare_duration, (executed, report)) =
            (start.elapsed(), executor.execute_block(&prepared, true));
        assert!(
            executed
                .receipts
                .iter()
                .all(|receipt| (receipt.get_code(), receipt.get_index()) == (Code::Applied, 0))
        );
        let durations = [prepare_duration, report.run_duration, report.hash_duration];
        shortest = std::array::from_fn(|stage| shortest[stage].min(durations[stage]));
        executor.finalize_block(executed.result.block_id);
        chain.advance_chain(&executed);
    }
    shortest
}

fn read_resident_bytes() -> u64 {
    let text = std::fs::read_to_string("/proc/self/statm").expect("Linux has this file");
    4096 * text.split(' ').nth(1).and_then(|pages| pages.parse::<u64>().ok()).expect("the field is a number")
}

/// Returns the memory that the primary takes for a hold on an account that has no other.
fn measure_hold_bytes() -> u64 {
    let chains = [0, WALLET_COUNT].map(|hold_count| {
        Chain::new(WALLET_COUNT, |tables| {
            for from in (0..hold_count).map(|wallet| get_account(wallet, 1)) {
                tables.holds.push(Hold::new(
                    from,
                    get_account(0, 1),
                    0,
                    1,
                    mesa_types::Expiry::Slot(Slot(9)),
                ));
                tables.accounts[from.to_index()].held = 1;
            }
        })
    });
    let states = chains.each_ref().map(|chain| {
        let (start, state) =
            (read_resident_bytes(), mesa_ledger::State::new(&chain.tables, chain.genesis.clone()));
        (read_resident_bytes() - start, state)
    });
    (states[1].0 - states[0].0) / u64::from(WALLET_COUNT)
}

fn main() {
    rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .use_current_thread()
        .build_global()
        .expect("no pool exists yet");
    println!("{} bytes per hold", measure_hold_bytes());
    for batch_length in [1, 10, 200] {
        let [prepare, run, hash] =
            measure_blocks(batch_length).map(|duration| duration / BLOCK_PAYMENT_COUNT);
        println!(
            "{batch_length} per transaction: prepare {prepare:?}, run {run:?}, hash {hash:?} per payment"
        );
    }
}
