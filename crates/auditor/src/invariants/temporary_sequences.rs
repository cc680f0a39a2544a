//! Invariant 6 for temporary nonces.

use foldhash::HashMap;

use super::history::{History, UniqueKey};
use super::{Verdict, ensure_invariant};
use crate::records::{TemporarySequence, is_vacant};
use crate::table::Changes;
use crate::transaction::{Sequence, Transaction};

/// The sequences that the block opens, advances or removes, by wallet and name.
pub struct ExpectedTemporarySequences(HashMap<(u32, [u8; 16]), TemporarySequence>);

impl ExpectedTemporarySequences {
    pub fn new(changes: &Changes<TemporarySequence>) -> Self {
        let live_sequences = changes.before.iter().filter(|sequence| !is_vacant(*sequence));
        Self(live_sequences.map(|sequence| ((sequence.wallet, sequence.name), *sequence)).collect())
    }

    pub fn advance_nonce(
        &mut self,
        history: &mut History,
        transaction: &Transaction,
        sequence: &Sequence,
        time_ms: u64,
    ) -> Verdict {
        let (wallet, nonce, Sequence { name, deadline_ms, .. }) =
            (transaction.sender.wallet, transaction.nonce, *sequence);
        ensure_invariant!(10, time_ms < deadline_ms, "{sequence:?} was used at time {time_ms}");
        let next = TemporarySequence::new(wallet, name, deadline_ms, nonce.wrapping_add(1));
        let fits = (next.get_deadline_ms(), next.get_nonce().checked_sub(1)) == (deadline_ms, Some(nonce));
        let is_next = match self.0.insert((wallet, name), next) {
            Some(earlier) => earlier == TemporarySequence::new(wallet, name, deadline_ms, nonce),
            None => nonce == 0 && !history.set_presence(UniqueKey::TemporarySequence { wallet, name }, true),
        };
        ensure_invariant!(
            6,
            fits && is_next,
            "nonce {nonce} is not the next one of {sequence:?} of wallet {wallet}"
        );
        Ok(())
    }

    /// Ends the block: no sequence changed in another way, or was removed before its deadline.
    pub fn compare_records(
        mut self,
        history: &mut History,
        changes: &Changes<TemporarySequence>,
        time_ms: u64,
    ) -> Verdict {
        for actual in changes.after.iter().filter(|sequence| !is_vacant(*sequence)) {
            let expected = self.0.remove(&(actual.wallet, actual.name));
            ensure_invariant!(
                6,
                expected == Some(*actual),
                "a sequence is {actual:?}, expected {expected:?}"
            );
        }
        for ((wallet, name), sequence) in self.0 {
            ensure_invariant!(
                6,
                sequence.get_deadline_ms() <= time_ms,
                "{sequence:?} is absent at time {time_ms}"
            );
            history.set_presence(UniqueKey::TemporarySequence { wallet, name }, false);
        }
        Ok(())
    }
}
