//! The lines of a journal.

use std::collections::HashSet;

use mesa_api::encoding::Base64;
use mesa_client::SignedTransaction;
use mesa_types::{Slot, TransactionId};
use serde::{Deserialize, Serialize};

use crate::payout::sheet::Payment;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    Header { version: u32, payout_id: Option<String> },
    Options(DuplicateOptions),
    Signed(Vec<Entry>),
    Ended(Vec<(TransactionId, Ending)>),
    Completed,
}

/// A transaction, with the payout row that it pays and an ending that is already known.
#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub transaction: Base64,
    pub row: Option<RowKey>,
    pub ending: Option<Ending>,
}

impl Entry {
    pub fn new(transaction: &SignedTransaction, row: Option<&RowKey>) -> Self {
        Self { transaction: Base64(transaction.bytes.clone()), row: row.cloned(), ending: None }
    }
}

/// Identifies a payout row across runs: its content, and how many equal rows precede it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowKey {
    pub payment: Payment,
    pub occurrence: u32,
}

/// How a transaction ended. `Unapplied` needs a proof, since it permits another payment. The aliases are version 1's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    #[serde(alias = "paid")]
    Applied { slot: Slot },
    #[serde(alias = "unpaid")]
    Unapplied { cause: String },
}

/// How a payout treats the rows that equal earlier payments.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DuplicateOptions {
    /// The rows that are new payments, whatever the ledger shows.
    pub confirmed_rows: HashSet<RowKey>,
    pub skip_paid: bool,
    pub since_ms: Option<u64>,
}
