//! Replays served blocks with the auditor and compares every served value with its own. It takes
//! no expected value from a validator.

use mesa_auditor::{Auditor, BlockChecker, CheckedBlock, Table};
use mesa_client::api::{Commitment, RawBlock};
use mesa_types::block::Entries;
use mesa_types::{
    AccountId, BlockClock, Event, Hash, ReceiptList, SequenceId, SequenceKind, Slot, Transaction,
    TransactionId, TransactionSummary,
};

use super::outcomes::Outcomes;
use super::payment_ids::PaymentIds;
use super::{CheckReport, ViolationKind, Violations};
use crate::history::Outcome;

/// A served block after the stateless checks, which may run on any thread.
pub(super) struct PreparedBlock {
    raw: RawBlock,
    checked: Result<CheckedBlock, String>,
    receipts: Option<ReceiptList>,
}

impl PreparedBlock {
    pub fn new(checker: BlockChecker, raw: RawBlock) -> Self {
        let checked =
            checker.check_block(&raw.header.encode(), &raw.payload.0).map_err(|error| error.to_string());
        Self { receipts: ReceiptList::decode(raw.receipts.0.to_vec()).ok(), checked, raw }
    }
}

pub(super) struct Replay {
    auditor: Auditor,
    /// Indexed by height.
    result_hashes: Vec<Hash>,
    outcomes: Outcomes,
    /// Each wallet's next nonce according to the served receipts, which is independent of the auditor's rules.
    served_nonces: Vec<u64>,
    served_trade_nonces: std::collections::HashMap<u32, u64>,
    served_temporary_nonces: std::collections::HashMap<SequenceId, u64>,
    payment_ids: PaymentIds,
    /// The height of the last block that changed each account, or 0.
    change_heights: Vec<u32>,
    /// Whether a block could not be replayed, which leaves nothing to compare later blocks with.
    pub is_broken: bool,
    pub report: CheckReport,
    pub violations: Violations,
}

fn get_or_append(table: &mut Vec<u32>, index: usize) -> &mut u32 {
    table.resize(table.len().max(index + 1), 0);
    &mut table[index]
}

impl Replay {
    /// Starts from an auditor that holds the genesis state.
    pub fn new(auditor: Auditor, outcomes: Outcomes) -> Self {
        let result_hash = Hash(auditor.get_head().compute_result_hash());
        Self {
            result_hashes: vec![result_hash],
            outcomes,
            served_nonces: (0..).map_while(|wallet| auditor.get_nonce(wallet)).collect(),
            served_trade_nonces: (0..auditor.get_table_length(Table::Wallets))
                .filter_map(|wallet| Some((wallet, auditor.find_trade_sequence(wallet)?.nonce)))
                .collect(),
            served_temporary_nonces: Default::default(),
            payment_ids: PaymentIds::default(),
            change_heights: vec![0; auditor.get_table_length(Table::Accounts) as usize],
            auditor,
            is_broken: false,
            report: CheckReport::default(),
            violations: Violations::default(),
        }
    }

    pub fn get_checker(&self) -> BlockChecker {
        self.auditor.get_checker()
    }

    pub fn get_height(&self) -> u64 {
        self.result_hashes.len() as u64 - 1
    }

    pub fn get_slot(&self) -> Slot {
        Slot(self.auditor.get_head().slot)
    }

    /// Executes the next block, which the validator served at `commitment`.
    pub fn apply_block(&mut self, block: PreparedBlock, commitment: Commitment) {
        let (height, slot) = (self.get_height() + 1, block.raw.header.slot);
        let execution = block.checked.and_then(|checked| {
            let result = self.auditor.execute_block(&checked).map_err(|error| error.to_string())?;
            self.auditor.finalize_block(&result.block_id).map_err(|error| error.to_string())?;
            Ok((
                Hash(result.result_hash),
                ReceiptList::decode(result.receipt_bytes).map_err(|error| error.to_string())?,
            ))
        });
        let (expected, receipts) = match execution {
            Ok(result) => result,
            Err(cause) => {
                self.is_broken = true;
                return self
                    .violations
                    .add_violation(ViolationKind::InvalidBlock, || format!("height {height}: {cause}"));
            }
        };
        let actual = block.raw.result.compute_hash();
        if actual != expected {
            let kind = match commitment {
                Commitment::Finalized => ViolationKind::WrongFinalizedResult,
                Commitment::Confirmed => ViolationKind::WrongConfirmedResult,
            };
            self.violations
                .add_violation(kind, || format!("slot {slot} has result_hash {actual}, expected {expected}"));
        }
        let served_receipts = block.receipts.unwrap_or_default();
        if served_receipts.as_bytes() != receipts.as_bytes() {
            let index =
                receipts.iter().zip(served_receipts.iter()).take_while(|(own, served)| own == served).count();
            self.violations.add_violation(ViolationKind::WrongReceipt, || {
                format!("slot {slot}: served receipt {index} differs from the replay")
            });
        }
        self.check_entries(block.raw.header.get_clock(), &block.raw.payload.0, &served_receipts);
        for event in receipts.iter().flat_map(|receipt| receipt.iter_events()) {
            if let Event::Fee(change) | Event::Debit(change) | Event::Credit(change) = event {
                *get_or_append(&mut self.change_heights, change.account.to_index()) =
                    u32::try_from(height).expect("a replay has fewer than 2^32 blocks");
            }
        }
        self.report.blocks += 1;
        self.report.entries += receipts.len() as u64 - 1;
        self.result_hashes.push(expected);
        if let Err(error) = self.outcomes.append_block(slot, &receipts) {
            self.is_broken = true;
            let describe = || format!("cannot write the outcomes file: {error}");
            self.violations.add_violation(ViolationKind::IncompleteCheck, describe);
        }
    }

    /// Checks the expiry, the payment ids and the nonce of each executed entry.
    fn check_entries(
        &mut self,
        clock @ BlockClock { slot, .. }: BlockClock,
        payload: &[u8],
        served_receipts: &ReceiptList,
    ) {
        let wallet_count = self.auditor.get_table_length(Table::Wallets) as usize;
        self.served_nonces.resize(wallet_count, 0);
        let executed = Entries::new(payload)
            .zip(served_receipts.iter())
            .filter(|(_, receipt)| !receipt.get_code().is_rejection());
        for (entry, receipt) in executed {
            let Some(TransactionSummary { sequence, nonce, expiry, .. }) = TransactionSummary::peek(entry)
            else {
                continue;
            };
            let wallet = sequence.wallet;
            if expiry.has_passed(clock) {
                let describe = || format!("{clock:?}: nonce {nonce} of wallet {wallet} ran after {expiry}");
                self.violations.add_violation(ViolationKind::LateExecution, describe);
            }
            if let Some(Ok(Transaction { body, .. })) = expiry.is_timed().then(|| Transaction::decode(entry))
            {
                self.report.payment_ids +=
                    self.payment_ids.check_receipt(slot, &body, receipt, &mut self.violations);
            }
            // Executing for a wallet that does not exist is already reported as a wrong receipt.
            let Some(wallet_nonce) = self.served_nonces.get_mut(wallet.to_index()) else { continue };
            let next_nonce = match sequence.kind {
                SequenceKind::Wallet => wallet_nonce,
                SequenceKind::Trade => {
                    self.served_trade_nonces.entry(wallet.0).or_insert(mesa_types::FIRST_TRADE_NONCE)
                }
                SequenceKind::Temporary(_) => self.served_temporary_nonces.entry(sequence).or_default(),
            };
            let expected = *next_nonce;
            *next_nonce = expected.max(nonce.saturating_add(1));
            if nonce != expected {
                let kind = if nonce < expected {
                    ViolationKind::DuplicateExecution
                } else {
                    ViolationKind::NonceOrder
                };
                self.violations.add_violation(kind, || {
                    format!("slot {slot}: wallet {wallet} executed nonce {nonce}, expected {expected}")
                });
            }
        }
    }

    pub fn check_outcome(&mut self, id: TransactionId, outcome: Outcome) {
        if !self.is_broken {
            self.outcomes.check_outcome(id, outcome, &mut self.report, &mut self.violations);
        }
    }

    /// Lists up to `max_count` of the accounts from `first_account` on whose balance any replayed block changed.
    pub fn list_touched_accounts(&self, first_account: u32, max_count: usize) -> Vec<AccountId> {
        let heights = (first_account..).zip(&self.change_heights[first_account as usize..]);
        heights.filter(|(_, height)| **height > 0).map(|(id, _)| AccountId(id)).take(max_count).collect()
    }

    /// Compares a balance that was read at `height`, which must be replayed. An account that changed after
    /// `height` is not compared, because only its latest balance is known.
    pub fn check_balance(&mut self, account: AccountId, height: u64, actual: Option<u64>) {
        if self.is_broken || u64::from(self.change_heights[account.to_index()]) > height {
            return;
        }
        self.report.balances += 1;
        let expected = self.auditor.get_balance(account.0);
        if actual != expected {
            let describe = || {
                format!("account {account} has balance {actual:?} at height {height}, expected {expected:?}")
            };
            self.violations.add_violation(ViolationKind::WrongBalance, describe);
        }
    }

    /// Compares one validator's `result_hash` at a replayed height. It covers every earlier block too.
    pub fn check_agreement(&mut self, address: &str, height: u64, actual: Hash) {
        let expected = self.result_hashes[height as usize];
        self.report.validators += 1;
        if actual != expected {
            let describe = || {
                format!("{address} finalized result_hash {actual} at height {height}, expected {expected}")
            };
            self.violations.add_violation(ViolationKind::Disagreement, describe);
        }
    }
}

#[cfg(test)]
mod tests;
