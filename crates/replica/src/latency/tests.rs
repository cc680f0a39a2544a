use mesa_types::transaction::Authorization;
use mesa_types::{
    AccountId, ChainId, Instruction, PayloadBuilder, PublicKey, ShortList, Signature, TransactionBody,
};

use super::*;
use crate::test_blocks::build_block_with_payload;

const WALLET: WalletId = WalletId(7);
/// The length of each stage of an ordinary transaction.
const ORDINARY_STAGES_MS: [u64; LatencyStage::COUNT] = [1, 4, 20, 15, 15, 0, 1];

fn build_payload(nonce: u64) -> Bytes {
    let envelope =
        Envelope { wallet: WALLET, nonce, expiry: Slot(u64::MAX).into(), fee: 0, fee_account: AccountId(0) };
    let authorization = Authorization { public_key: PublicKey::ZERO, signature: Signature::ZERO };
    let (body, mut payload) =
        (TransactionBody::new(envelope, ShortList::default(), Instruction::Noop), PayloadBuilder::default());
    payload.push(&body.encode_signed(&ChainId::ZERO, |_, _| authorization).1);
    payload.finish()
}

/// What happens during a slow stage.
#[derive(Clone, Copy, PartialEq)]
enum Incident {
    None,
    Delay(LatencyCause),
    AbandonedBlock,
    SkippedSlots,
    EmptyBlocks,
    LateExecution,
}

#[derive(Default)]
struct Origin {
    tracer: LatencyTracer,
    now: Duration,
    nonce: u64,
    slot: u64,
    height: u64,
}

impl Origin {
    fn post_after(&mut self, delay_ms: u64, event: TraceEvent) -> Vec<LatencySample> {
        self.now += Duration::from_millis(delay_ms);
        self.tracer.handle_event(self.now, event)
    }

    fn store_after(&mut self, delay_ms: u64, payload: Bytes) -> BlockId {
        (self.slot, self.height) = (self.slot + 1, self.height + 1);
        let block = build_block_with_payload(self.slot, self.height, payload);
        self.post_after(delay_ms, TraceEvent::Stored(block.clone()));
        block.get_id()
    }

    /// Traces a transaction whose `slow_stage` takes `excess_ms` longer than usual.
    fn trace_transaction(
        &mut self,
        slow_stage: LatencyStage,
        excess_ms: u64,
        incident: Incident,
    ) -> LatencySample {
        self.nonce += 1;
        let (payload, mut block_id, mut samples) = (build_payload(self.nonce), BlockId::ZERO, Vec::new());
        let mut expected_ms = ORDINARY_STAGES_MS;
        expected_ms[slow_stage as usize] += excess_ms;
        for stage in LatencyStage::ALL {
            let duration = Duration::from_millis(expected_ms[stage as usize]);
            let end = self.now + duration;
            match if stage == slow_stage { incident } else { Incident::None } {
                Incident::None => {}
                Incident::Delay(cause) => {
                    self.post_after(excess_ms, TraceEvent::Delay(cause, Duration::from_millis(excess_ms)));
                }
                Incident::AbandonedBlock => _ = self.store_after(10, payload.clone()),
                Incident::SkippedSlots => self.slot += 4,
                Incident::EmptyBlocks => {
                    (0..excess_ms / 10).for_each(|_| _ = self.store_after(10, Bytes::new()))
                }
                Incident::LateExecution => _ = self.post_after(excess_ms, TraceEvent::Executed(block_id)),
            }
            self.now = end;
            let event = match stage {
                LatencyStage::Admission => {
                    TraceEvent::Admitted { wallet: WALLET, nonce: self.nonce, duration }
                }
                LatencyStage::Lane => TraceEvent::Sent(payload.clone()),
                LatencyStage::Ordering => {
                    block_id = self.store_after(0, payload.clone());
                    continue;
                }
                LatencyStage::Certification => TraceEvent::QuorumSlots([self.slot, self.slot - 1].map(Slot)),
                LatencyStage::Voting => TraceEvent::QuorumSlots([Slot(self.slot); 2]),
                LatencyStage::Execution => TraceEvent::Executed(block_id),
                LatencyStage::Publication => TraceEvent::Reported(block_id),
            };
            samples.extend(self.post_after(0, event));
        }
        samples.extend(self.post_after(0, TraceEvent::Reported(block_id)));
        let [sample] = samples[..] else { panic!("the samples are {samples:?}, expected one") };
        assert_eq!(sample.stages, expected_ms.map(Duration::from_millis));
        sample
    }
}

#[test]
fn the_slowest_percent_shows_its_stage_and_cause() {
    use {LatencyCause as Cause, LatencyStage as Stage};
    for (stage, incident, expected) in [
        (Stage::Admission, Incident::None, Cause::OriginQueue),
        (Stage::Lane, Incident::None, Cause::LaneWait),
        (Stage::Ordering, Incident::None, Cause::LateBlock),
        (Stage::Ordering, Incident::AbandonedBlock, Cause::AbandonedBlock),
        (Stage::Ordering, Incident::SkippedSlots, Cause::SkippedSlots),
        (Stage::Ordering, Incident::EmptyBlocks, Cause::LateInclusion),
        (Stage::Ordering, Incident::Delay(Cause::MissingBatch), Cause::MissingBatch),
        (Stage::Certification, Incident::None, Cause::LateAcks),
        (Stage::Certification, Incident::Delay(Cause::SlowFsync), Cause::SlowFsync),
        (Stage::Voting, Incident::None, Cause::LateVotes),
        (Stage::Voting, Incident::LateExecution, Cause::SlowExecution),
        (Stage::Voting, Incident::Delay(Cause::OriginPause), Cause::OriginPause),
        (Stage::Execution, Incident::None, Cause::OriginExecution),
    ] {
        let (mut origin, mut table) = (Origin::default(), LatencyTable::default());
        (0..990).for_each(|_| table.add_sample(&origin.trace_transaction(stage, 0, Incident::None)));
        (0..10).for_each(|_| table.add_sample(&origin.trace_transaction(stage, 100, incident)));
        let tail = table.sum_slowest(LatencyTable::TAIL_SHARE);
        assert_eq!((tail.count_transactions(), tail.compute_share(expected)), (10.0, 1.0), "{expected:?}");
        let actual_ms = (tail.compute_mean_seconds(stage) * 1e3).round() as u64;
        assert_eq!(actual_ms, ORDINARY_STAGES_MS[stage as usize] + 100);
    }
}

#[test]
fn transactions_without_an_outcome_are_bounded_and_expire() {
    let mut origin = Origin::default();
    let build_event = |nonce| TraceEvent::Admitted { wallet: WALLET, nonce, duration: Duration::ZERO };
    (0..2 * MAX_TRANSACTIONS as u64).for_each(|nonce| _ = origin.post_after(0, build_event(nonce)));
    assert_eq!(origin.tracer.transactions.len(), MAX_TRANSACTIONS);
    origin.post_after(TRACE_TIMEOUT.as_millis() as u64, build_event(u64::MAX));
    assert_eq!(origin.tracer.transactions.len(), 1);
}
