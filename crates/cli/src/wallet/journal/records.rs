//! The lines of a journal.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use mesa_api::encoding::Base64;
use mesa_types::{ChainId, Hash, Slot, TransactionId};
use serde::{Deserialize, Serialize};

use super::Attempt;
use crate::payout::sheet::Payment;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    Header {
        version: u32,
        payout_id: Option<String>,
        /// The interrupted transactions whose instruction and nonce the command's transaction repeats.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        repeated_ids: Vec<TransactionId>,
    },
    /// Only in version 2. Its `skip_paid` and `since_ms` are ignored, because they would cover later rows.
    Options {
        confirmed_rows: Vec<RowKey>,
    },
    Decisions(Decisions),
    /// A run's decisions, with the rows that it counts as paid by earlier payments.
    Skipped {
        entries: Vec<Entry>,
        decisions: Decisions,
    },
    /// What the payout had paid and decided on earlier chains.
    Inherited {
        entries: Vec<Entry>,
        decisions: Decisions,
    },
    /// Where the comparison of the [`Self::Inherited`] rows with other payments has stopped. Release 0.4.0 omits it.
    InheritedComparison {
        /// The number of first entries that precede a [`Self::Completed`], and need no comparison.
        completed_count: usize,
        /// Each repetition of the other entries before it has been reported. `None` if no run has journaled a height.
        cutoff: Option<Cutoff>,
    },
    Signed(Vec<Entry>),
    /// The transaction, the index and the ending of each failed payment of a batch. It precedes the batch's ending.
    PaymentsFailed(Vec<(TransactionId, u8, FinalOutcome)>),
    Ended(Vec<(TransactionId, FinalOutcome)>),
    /// Raises [`Decisions::end_height`].
    Searched(u64),
    /// Each repetition of a paid row below this height of this chain has been reported, or is omitted with a warning.
    Compared(u64),
    /// Each repetition at these heights has been reported. Pruning has prevented the comparison of lower ones.
    ComparedRange(Range<u64>),
    /// Each repetition of an inherited row on the earlier chains has been reported.
    ComparedEarlierChains,
    Completed,
    /// After this command had ended with an unproven outcome, an equal one took the same nonce.
    Repeated,
}

/// A transaction, with the payout row that it pays and an ending that is already known.
#[derive(Serialize, Deserialize)]
pub struct Entry {
    /// `None` for a further payment of the preceding entry's batch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transaction: Option<Base64>,
    /// The row's index in a `transfer_batch`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payment_index: Option<u8>,
    pub row: Option<RowKey>,
    pub ending: Option<FinalOutcome>,
    /// The ended chain on which it is proven to have applied.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_chain_id: Option<ChainId>,
}

impl Entry {
    /// Encodes `attempts`. Consecutive payments of a batch share one copy of it.
    pub fn from_attempts(attempts: impl IntoIterator<Item = Attempt>) -> Vec<Self> {
        let mut previous_id = None;
        let build_entry = |Attempt { transaction, payment_index, row, ending, earlier_chain_id }| {
            let is_shared =
                previous_id.replace(transaction.id) == Some(transaction.id) && payment_index.is_some();
            let transaction = (!is_shared).then_some(Base64(transaction.bytes));
            Self { transaction, payment_index, row, ending, earlier_chain_id }
        };
        attempts.into_iter().map(build_entry).collect()
    }
}

/// Identifies a payout row across runs: its content, and how many equal rows precede it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowKey {
    pub payment: Payment,
    pub occurrence: u32,
    /// It is also part of the payment's reference.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payment_id: Option<String>,
}

/// How a transaction ended. `Unapplied` needs a proof, since it permits another payment. The aliases are version 1's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FinalOutcome {
    #[serde(alias = "paid")]
    Applied { slot: Slot },
    #[serde(alias = "unpaid")]
    Unapplied { cause: String },
}

/// The earlier payments that a confirmation covers.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cutoff {
    /// Those in the blocks below this height.
    Height(u64),
    /// Those that the payer sent with a lower nonce. Earlier versions journaled no height.
    Nonce(u64),
    /// Those below `height` on the chain of this generation, and all of earlier chains. The first chain has generation 0.
    EarlierChain { generation: usize, height: u64 },
}

/// What the user has confirmed since the payout was last complete.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Decisions {
    /// The unsent rows that are new payments although they match those before their cutoff.
    pub confirmations: Vec<(RowKey, Cutoff)>,
    /// The unsent rows that were accepted although they match another row of the file.
    pub repeated_rows: HashSet<RowKey>,
    /// The lines that `--pay-again` has named.
    pub used_lines: BTreeSet<u64>,
    /// Whether `--pay-again` was given without lines.
    pub has_confirmed_all: bool,
    /// The last search for earlier payments covered the blocks below this height.
    pub end_height: Option<u64>,
    /// Identifies the rows and the lower bounds of that search.
    pub search_digest: Option<Hash>,
}
