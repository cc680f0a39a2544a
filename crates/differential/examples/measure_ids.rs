//! Prints the CPU time per payment of one wallet in each executor, on one thread and without signatures, with and without
//! payment ids. The log is full, so each record evicts one, and each position is inside a page.

use std::time::Duration;

use mesa_auditor::Auditor;
use mesa_differential::{CHAIN_ID, Chain, START_TIME_MS, Signing, find_position, get_account};
use mesa_executor::{Executor, PreparedBlock, Strategy};
use mesa_types::batch::Payment;
use mesa_types::payment_id::RECORDS_PER_PAGE;
use mesa_types::temporary_sequence::TemporarySequenceId;
use mesa_types::{Code, Identity, Instruction, PaymentId, ShortList, WalletId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WALLET_COUNT: u32 = 1_000_000;
const PAYER: u32 = 1;
const BLOCK_PAYMENT_COUNT: u32 = 10_000;
const MEASURED_BLOCK_COUNT: usize = 50;
const SEQUENCE_COUNT: u32 = 32;

struct Executors {
    chain: Chain,
    primary: Executor,
    auditor: Auditor,
    sequence_nonces: [u64; SEQUENCE_COUNT as usize],
    random: StdRng,
}

fn measure_cpu_time<T>(duration: &mut Duration, function: impl FnOnce() -> T) -> T {
    let read_time =
        || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("the time is positive");
    let (start_time, result) = (read_time(), function());
    *duration = read_time() - start_time;
    result
}

impl Executors {
    /// Returns the times of the primary's preparation and execution, and of the auditor's.
    fn execute_entries(&mut self, entries: &[Vec<u8>]) -> [Duration; 4] {
        let (block, mut times) = (self.chain.build_block(entries), [Duration::ZERO; 4]);
        let prepared = measure_cpu_time(&mut times[0], || {
            PreparedBlock::without_verification(&CHAIN_ID, &block, Strategy::Serial)
        });
        let (executed, _) = measure_cpu_time(&mut times[1], || self.primary.execute_block(&prepared, true));
        let (header, verdicts) = (block.get_header().encode(), vec![true; entries.len()]);
        let checker = self.auditor.get_checker();
        let checked = measure_cpu_time(&mut times[2], || {
            checker.check_block_with_verdicts(&header, block.get_payload(), &verdicts)
        });
        let audit = measure_cpu_time(&mut times[3], || {
            self.auditor.execute_block(&checked.expect("the block is valid"))
        });
        assert_eq!(audit.expect("the invariants hold").result_hash, executed.result.compute_hash().0);
        assert!(
            executed
                .receipts
                .iter()
                .all(|receipt| (receipt.get_code(), receipt.get_index()) == (Code::Applied, 0))
        );
        self.primary.finalize_block(block.get_id());
        self.auditor.finalize_block(&block.get_id().0).expect("the auditor holds the block");
        self.chain.advance_chain(&executed);
        times
    }

    /// A `batch_length` of 1 sends single transfers.
    fn execute_payments(&mut self, batch_length: u32, has_ids: bool) -> [Duration; 4] {
        let (tables, from) = (&self.chain.tables, get_account(PAYER, 1));
        let position =
            find_position(tables, WalletId(PAYER), tables.payment_logs[0].length.saturating_sub(8));
        let entries = Vec::from_iter((0..BLOCK_PAYMENT_COUNT / batch_length).map(|index| {
            let payments = Vec::from_iter((0..batch_length).map(|_| Payment {
                to: get_account(self.random.random_range(2..WALLET_COUNT), 1),
                amount: 1,
                reference: ShortList::default(),
            }));
            let instruction = match &payments[..] {
                [payment] => payment.to_transfer(from),
                _ => Instruction::TransferBatch {
                    from,
                    payments: ShortList::try_from_iter(payments).expect("at most 255 payments"),
                },
            };
            let (number, deadline_ms) = (index % SEQUENCE_COUNT, START_TIME_MS + 1);
            let nonce = &mut self.sequence_nonces[number as usize];
            let mut body = self.chain.build_body(PAYER, std::mem::replace(nonce, *nonce + 1), instruction);
            let extension = body.set_deadline(deadline_ms);
            extension.sequence = Some(TemporarySequenceId { number: number.into(), deadline_ms });
            if has_ids {
                let ids = (0..batch_length).map(|_| PaymentId(self.random.random()));
                extension.identity =
                    Identity::new(position.expect("the index is retained"), ids).expect("at most 255 ids");
            }
            body.envelope.fee = body.compute_required_fee(7, tables.global.min_fee);
            Signing::Simulated.sign_transaction(&body, |_| tables.wallets[PAYER as usize].key)
        }));
        self.execute_entries(&entries)
    }
}

fn main() {
    rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .use_current_thread()
        .build_global()
        .expect("no pool exists yet");
    let page_count: u32 = std::env::args()
        .nth(1)
        .and_then(|count| count.parse().ok())
        .expect("the argument is the log's page count");
    let chain = Chain { rules_version: 7, time_ms: START_TIME_MS, ..Chain::new(WALLET_COUNT, |_| {}) };
    let mut executors = Executors {
        primary: Executor::new(chain.load_state(), chain.result),
        auditor: Auditor::load_snapshot(&chain.encode_snapshot()[..]).expect("the auditor accepts the state"),
        chain,
        sequence_nonces: [0; _],
        random: StdRng::seed_from_u64(0),
    };
    let reservation = Instruction::ReservePaymentLog {
        account: get_account(PAYER, 0),
        page_count,
        max_step: u8::MAX,
        max_deposit: u64::MAX,
    };
    for _ in 0..page_count.div_ceil(u8::MAX.into()) {
        executors
            .execute_entries(&executors.chain.sign_all(Signing::Simulated, [(PAYER, reservation.clone())]));
    }
    for _ in 0..=page_count * RECORDS_PER_PAGE / BLOCK_PAYMENT_COUNT {
        executors.execute_payments(200, true);
    }
    println!(
        "median ns per payment: primary's preparation, primary's execution, auditor's preparation, auditor's execution"
    );
    for (batch_length, has_ids) in [(1, false), (1, true), (200, false), (200, true)] {
        let mut times = Vec::from_iter(
            (0..MEASURED_BLOCK_COUNT).map(|_| executors.execute_payments(batch_length, has_ids)),
        );
        let medians: [u128; 4] = std::array::from_fn(|stage| {
            times.sort_by_key(|stages| stages[stage]);
            (times[MEASURED_BLOCK_COUNT / 2][stage] / BLOCK_PAYMENT_COUNT).as_nanos()
        });
        println!("{batch_length:3} per transaction, ids {has_ids:5}: {medians:5?}");
    }
}
