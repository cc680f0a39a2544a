//! Times a leader's and a follower's mempool while 38 other lanes hold a backlog of transfers.
//!
//! Usage: `measure_backlog BACKLOG_BLOCKS ZIPF_PERCENT [FORK_INTERVAL_BLOCKS]`. It prints the CPU time per block.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_consensus::{BlockTemplate, CommitteeAuthenticator, LeaderView};
use mesa_crypto::{Committee, ValidatorKeys};
use mesa_mempool::{Mempool, MempoolConfig, Outbox, WalletSource, WalletTable};
use mesa_types::block::MAX_BLOCK_BYTES;
use mesa_types::genesis::{Genesis, SignatureScheme};
use mesa_types::receipt::BalanceChange;
use mesa_types::state::{TableDelta, TradeSequence, Wallet};
use mesa_types::transaction::Authorization;
use mesa_types::*;
use parking_lot::RwLock;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};

const VALIDATOR_COUNT: u16 = 40;
const WALLET_COUNT: usize = 3_000_000;
const COST_TARGET: u64 = 4_000_000;
const BATCH_ENTRY_COUNT: usize = 180;
const SLOT_DURATION: Duration = Duration::from_millis(16);
/// Wallets have credit after the idle blocks, and the lanes then grow until the end of the warm-up.
const IDLE_BLOCK_COUNT: u64 = 160;
const WARMUP_BLOCK_COUNT: u64 = 224;
const MEASURED_BLOCK_COUNT: u64 = 64;
const UNCONFIRMED_BLOCK_COUNT: usize = 6;

#[derive(Clone)]
struct Wallets(Arc<RwLock<Vec<Wallet>>>);

impl WalletSource for Wallets {
    fn read_wallets(&self, ids: &[WalletId]) -> Vec<Option<Wallet>> {
        let wallets = self.0.read();
        ids.iter().map(|id| wallets.get(id.to_index()).copied()).collect()
    }

    fn read_trade_sequence(&self, wallet: WalletId) -> TradeSequence {
        TradeSequence::new(wallet)
    }

    fn read_temporary_nonce(&self, _: SequenceId) -> u64 {
        0
    }
}

impl Wallets {
    fn execute_block(&self, block: Block) -> ExecutedBlock {
        let (mut wallets, mut receipts, mut indexes) = (self.0.write(), ReceiptList::default(), Vec::new());
        for envelope in block.iter_entries().filter_map(Envelope::peek) {
            assert_eq!(wallets[envelope.wallet.to_index()].nonce, envelope.nonce, "the packed nonce");
            wallets[envelope.wallet.to_index()].nonce += 1;
            let change = BalanceChange { account: envelope.fee_account, amount: 1, balance: 1 };
            receipts.push(TransactionId::ZERO, Code::Applied, 0, &[Event::Fee(change), Event::Debit(change)]);
            indexes.push(envelope.wallet.0);
        }
        indexes.sort_unstable();
        indexes.dedup();
        let wallets = TableDelta(indexes.into_iter().map(|index| (index, wallets[index as usize])).collect());
        let (block_id, zero) = (block.get_id(), Hash::ZERO);
        let result =
            BlockResult { parent_result_hash: zero, block_id, state_hash: zero, receipts_hash: zero };
        ExecutedBlock {
            block,
            result,
            receipts,
            delta: Arc::new(StateDelta { wallets, ..StateDelta::default() }),
        }
    }
}

fn build_mempools(wallets: &Wallets) -> [Mempool; 2] {
    let keys = Vec::from_iter((0..VALIDATOR_COUNT).map(|index| ValidatorKeys::from_seed([index as u8; 32])));
    let genesis = Genesis {
        version: 1,
        rules_version: None,
        predecessor: None,
        name: "measure".into(),
        state_hash: Hash::ZERO,
        scheme: SignatureScheme::Ed25519,
        slot_duration_ms: SLOT_DURATION.as_millis() as u64,
        window_timeout_ms: 200,
        epoch_length_windows: 1_000,
        max_block_bytes: MAX_BLOCK_BYTES as u32,
        validators: keys.iter().map(|keys| keys.to_validator_info(1, SignatureScheme::Ed25519)).collect(),
    };
    let committee = Arc::new(Committee::new(&genesis).unwrap());
    [0, 1].map(|index| {
        let keys = ValidatorKeys::from_seed([index; 32]);
        let config = MempoolConfig {
            committee: committee.clone(),
            validator: ValidatorId(index.into()),
            authenticator: Arc::new(CommitteeAuthenticator::new(committee.clone(), keys)),
            is_connected: Box::new(|_| true),
            needs_signed_relays: Box::new(|| true),
            max_block_bytes: MAX_BLOCK_BYTES,
            slot_duration: SLOT_DURATION,
            block_cost_target: COST_TARGET,
            max_block_cost_target: COST_TARGET,
            forward_interval: Duration::ZERO,
            broadcast_interval: None,
            min_broadcast_bytes: Some(0),
        };
        Mempool::new(config, Arc::new(Outbox::new(1).into()), WalletTable::new(1, Box::new(wallets.clone())))
    })
}

fn encode_transfer(wallet: u32, nonce: u64) -> Vec<u8> {
    let (expiry, from) = (Slot(u64::MAX).into(), AccountId(wallet));
    let envelope = Envelope { wallet: WalletId(wallet), nonce, expiry, fee: 9, fee_account: from };
    let leg = Leg { from, to: AccountId(0), amount: 1 };
    let body = TransactionBody::new(
        envelope,
        ShortList::default(),
        Instruction::Transfer { leg, reference: Reference::default() },
    );
    [&body.encode()[..], &[0; size_of::<Authorization>()]].concat()
}

fn add_cpu_time<T>(total: &mut Duration, function: impl FnOnce() -> T) -> T {
    let get_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let (start_time, result) = (get_time(), function());
    *total += get_time() - start_time;
    result
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).map(|text| text.parse::<usize>().unwrap()));
    let [backlog_block_count, zipf_percent, ref fork_interval @ ..] = arguments[..] else {
        panic!("the arguments are {arguments:?}, expected BACKLOG_BLOCKS ZIPF_PERCENT [FORK_INTERVAL_BLOCKS]")
    };
    let wallets = Wallets(Arc::new(vec![Wallet::default(); WALLET_COUNT].into()));
    let (mut mempools, mut random) = (build_mempools(&wallets), rand::rngs::StdRng::seed_from_u64(1));
    let mut lanes = Vec::from_iter((0..VALIDATOR_COUNT).map(|_| (PayloadBuilder::default(), 0)));
    let (mut nonces, mut unconfirmed) = (vec![0; WALLET_COUNT], VecDeque::<Block>::new());
    let (mut confirmed_id, mut pending_count, mut mean_count) = (BlockId::ZERO, 0, 1_000);
    // By mempool: receiving batches, packing, following the tip, checking for omissions and following a confirmation.
    let (mut durations, mut entry_count) = ([[Duration::ZERO; 5]; 2], 0);
    for slot in (1..=WARMUP_BLOCK_COUNT + MEASURED_BLOCK_COUNT).map(Slot) {
        if slot.0 == WARMUP_BLOCK_COUNT + 1 {
            (durations, entry_count) = Default::default();
        }
        while slot.0 > IDLE_BLOCK_COUNT && pending_count < backlog_block_count * mean_count {
            let wallet = match random.random_range(0..100) < zipf_percent {
                true => (WALLET_COUNT as f64).powf(random.random()) as usize - 1,
                false => random.random_range(0..WALLET_COUNT),
            };
            let origin = 2 + wallet % (lanes.len() - 2);
            let (batch, length) = &mut lanes[origin];
            batch.push(&encode_transfer(wallet as u32, nonces[wallet]));
            (nonces[wallet], *length) = (nonces[wallet] + 1, *length + 1);
            if *length == BATCH_ENTRY_COUNT {
                pending_count += BATCH_ENTRY_COUNT;
                let frames = std::mem::take(&mut lanes[origin]).0.finish();
                let header =
                    [b"\xFFLANES\x01\x00\x00\xB2", &(origin as u16).to_le_bytes()[..], &slot.0.to_le_bytes()];
                let frame = Bytes::from([&header.concat()[..], &frames].concat());
                for (mempool, durations) in mempools.iter_mut().zip(&mut durations) {
                    add_cpu_time(&mut durations[0], || {
                        mempool.receive_frame(ValidatorId(origin as u16), frame.clone())
                    });
                }
            }
        }
        if fork_interval.first().is_some_and(|interval| slot.0.is_multiple_of(*interval as u64)) {
            pending_count += unconfirmed.pop_back().map_or(0, |block| block.get_entry_count());
        }
        let time = SLOT_DURATION * slot.0 as u32;
        let template = BlockTemplate {
            rules_version: mesa_types::block::LATEST_RULES_VERSION,
            slot,
            height: slot.0,
            parent_id: unconfirmed.back().map_or(confirmed_id, Block::get_id),
            confirmed_id,
            timestamp_ms: time.as_millis() as u64,
            max_payload_bytes: MAX_BLOCK_BYTES,
            pending_ancestors: unconfirmed.iter().cloned().collect(),
        };
        let block = add_cpu_time(&mut durations[0][1], || {
            mempools[0].pack_block(&template, |parts| vec![true; parts.len()])
        })
        .block;
        (pending_count, entry_count) =
            (pending_count - block.get_entry_count(), entry_count + block.get_entry_count());
        mean_count = (7 * mean_count + block.get_entry_count().max(1_000)) / 8;
        unconfirmed.push_back(block.clone());
        let executed = (unconfirmed.len() > UNCONFIRMED_BLOCK_COUNT)
            .then(|| wallets.execute_block(unconfirmed.pop_front().unwrap()));
        if let Some(executed) = &executed {
            confirmed_id = executed.block.get_id();
        }
        let window = slot.0 / Slot::PER_WINDOW;
        let view = LeaderView {
            tip_id: block.get_id(),
            tip_slot: slot,
            certified_slot: slot,
            next_slot: Slot(slot.0 + 1),
            leaders: (window..window + 4).map(|window| (window, ValidatorId(0))).collect(),
            ..LeaderView::default()
        };
        for (mempool, durations) in mempools.iter_mut().zip(&mut durations) {
            mempool.insert_block(block.clone());
            add_cpu_time(&mut durations[2], || mempool.change_view(view.clone()));
            add_cpu_time(&mut durations[3], || mempool.handle_deadline(time));
            add_cpu_time(&mut durations[4], || {
                executed.iter().for_each(|executed| mempool.handle_confirmed(executed))
            });
            while mempool.poll_action().is_some() {}
        }
    }
    let dropped_count = mempools[0].get_counters().dropped_batch_count;
    println!(
        "{} entries per block, {dropped_count} dropped batches; ms to receive, pack, follow, check and confirm:",
        entry_count as u64 / MEASURED_BLOCK_COUNT
    );
    for (role, durations) in ["leader", "follower"].into_iter().zip(durations) {
        println!(
            "{role:8} {:.2?}",
            durations.map(|total| total.as_secs_f64() * 1e3 / MEASURED_BLOCK_COUNT as f64)
        );
    }
}
