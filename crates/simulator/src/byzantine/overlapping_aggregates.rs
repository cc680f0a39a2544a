//! Colluders claim a quorum for made-up ACKs and TIMEOUTs. Each forged aggregate overlaps a larger valid one, so a
//! batch of disjoint parts omits the forgeries, is valid, and forms no quorum. Each further share changes that batch.

use std::sync::Arc;

use mesa_consensus::{
    Ack, Authenticator, BlockCertificate, Message, PartialSignature, Signed, Statement, Timeout,
};
use mesa_types::{BlockId, Slot, ValidatorId};

use super::{Behavior, Context, SlotTimer, Transmission};
use crate::signatures::FakeAuthenticator;

/// With 13 colluders, the six batches of each of this many ACKs and TIMEOUTs take about two slots.
const STATEMENTS_PER_SLOT: u64 = 16;
/// Above every slot and window that a run reaches.
const FIRST_POSITION: u64 = 1 << 32;
const FIRST_COLLUDER: u16 = 7;
const MAX_FORGER_COUNT: usize = 4;

pub(super) struct OverlappingAggregates {
    timer: SlotTimer,
    /// The signers of the valid aggregate. The first ones send the forgeries, and the others send that aggregate.
    signers: Vec<ValidatorId>,
}

fn get_rank(context: &Context) -> usize {
    (context.authenticator.validator.0 - FIRST_COLLUDER).into()
}

impl OverlappingAggregates {
    pub fn new(colluder_count: u16) -> Self {
        let signers =
            (FIRST_COLLUDER..FIRST_COLLUDER + colluder_count.div_ceil(2)).map(ValidatorId).collect();
        Self { timer: SlotTimer::default(), signers }
    }

    fn sign_part<S: Statement>(&self, context: &Context, statement: S) -> Signed<S> {
        let (authenticator, rank) = (context.authenticator, get_rank(context));
        let sign_share = |validator| {
            FakeAuthenticator { validator, ..authenticator }.sign_statement(&context.chain_id, statement)
        };
        if rank >= self.signers.len() {
            return sign_share(authenticator.validator);
        }
        let signers = if rank < MAX_FORGER_COUNT { &self.signers[..1] } else { &self.signers };
        let shares: Vec<_> = signers.iter().map(|signer| sign_share(*signer).signature).collect();
        let mut aggregate =
            authenticator.combine_parts(&Vec::from_iter(&shares)).expect("the signers are distinct");
        if rank < MAX_FORGER_COUNT {
            let forged_signers =
                context.iter_validators().filter(|validator| !self.signers.contains(validator));
            let forged_signers =
                forged_signers.take(authenticator.validator_count * 2 / 3 + 1 - self.signers.len());
            for forged_signer in forged_signers.skip(rank).step_by(self.signers.len().min(MAX_FORGER_COUNT)) {
                aggregate.signers.insert(forged_signer);
            }
        }
        Signed { statement, signature: PartialSignature::Aggregate(aggregate) }
    }
}

impl Behavior for OverlappingAggregates {
    fn rewrite_transmission(
        &mut self,
        context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        // One share precedes the valid aggregate, which is therefore never verified alone.
        let stage = match get_rank(context) {
            rank if rank < MAX_FORGER_COUNT || rank == self.signers.len() => 0,
            rank if rank < self.signers.len() => 1,
            _ => 2,
        };
        let genesis = Arc::new(BlockCertificate::Genesis(BlockId(context.chain_id.0)));
        let mut transmissions = vec![transmission.clone()];
        for (tick, delay) in self.timer.take_ticks(context) {
            let mut messages = Vec::new();
            for index in 0..STATEMENTS_PER_SLOT {
                let position = FIRST_POSITION + u64::from(tick) * STATEMENTS_PER_SLOT + index;
                let ack = self.sign_part(context, Ack { slot: Slot(position), block_id: BlockId::ZERO });
                let timeout = self.sign_part(context, Timeout { window: position, high_slot: Slot::GENESIS });
                messages.extend([Message::Ack(ack), Message::Timeout(timeout, genesis.clone())]);
            }
            let delay = delay + context.slot_duration * 2 * stage;
            transmissions.push(Transmission { to: None, delay, ..transmission.with_messages(messages) });
        }
        transmissions
    }
}
