//! Takes the nonces and fees of market instructions before a block's tasks run (`journal/many-markets.md`).
//!
//! A maker's wallet and fee account would otherwise join all markets in which it quotes into one component. An entry is
//! **charged first** if its instruction accesses only markets, and every earlier entry that accesses its wallet or its fee
//! account is charged first too. Each of those records then has the same sequence of accesses as in a serial run.

use mesa_ledger::{Charge, Entry, ExecutionOutput, State, TableLengths};
use mesa_types::{BlockHeader, Identity, TransactionBody};

use crate::accesses::{AccessList, TableKind};

const SENDER_TABLES: [TableKind; 2] = [TableKind::Wallets, TableKind::Accounts];

/// Whether the charge of `body` accesses only its wallet and its fee account, and its instruction only markets.
pub(crate) fn is_separable(body: &TransactionBody) -> bool {
    body.instruction.permits_trade_key()
        && body.cosigners.is_empty()
        && !body.opens_sequence()
        && matches!(body.get_identity(), Identity::None)
}

/// The entries that are charged first.
#[derive(Default)]
pub(crate) struct FirstPass {
    /// In block order.
    pub(crate) entry_indexes: Vec<u32>,
    /// The highest index of their wallets, and that of their fee accounts.
    last_record_indexes: [Option<u32>; 2],
}

impl FirstPass {
    /// Selects the entries, and removes their wallets and fee accounts from the merged list `accesses`.
    pub(crate) fn extract_entries(accesses: &mut AccessList) -> Self {
        let mut is_selected = std::mem::take(&mut accesses.is_separable);
        if !is_selected.contains(&true) {
            return Self::default();
        }
        // An entry is its own predecessor unless an earlier one accesses the record.
        let mut predecessors = Vec::from_iter((0..is_selected.len() as u32).map(|index| [index; 2]));
        for (position, table) in SENDER_TABLES.into_iter().enumerate() {
            for [first, second] in accesses.get_accesses(table).array_windows() {
                if is_selected[second.entry_index as usize] && first.record_index == second.record_index {
                    predecessors[second.entry_index as usize][position] = first.entry_index;
                }
            }
        }
        for (index, [wallet, account]) in predecessors.into_iter().enumerate() {
            is_selected[index] =
                is_selected[index] && is_selected[wallet as usize] && is_selected[account as usize];
        }
        Self::remove_accesses(accesses, &is_selected)
    }

    /// Like [`Self::extract_entries`], but ignores the earlier entries, which is a race.
    #[cfg(any(test, feature = "fault-injection"))]
    pub(crate) fn extract_all_separable(accesses: &mut AccessList) -> Self {
        let is_selected = std::mem::take(&mut accesses.is_separable);
        Self::remove_accesses(accesses, &is_selected)
    }

    fn remove_accesses(accesses: &mut AccessList, is_selected: &[bool]) -> Self {
        let last_record_indexes = SENDER_TABLES.map(|table| {
            let mut last_index = None;
            accesses.retain_accesses(table, |access| {
                let is_removed = is_selected[access.entry_index as usize];
                last_index = if is_removed { Some(access.record_index) } else { last_index };
                !is_removed
            });
            last_index
        });
        let entry_indexes =
            (0..is_selected.len() as u32).filter(|index| is_selected[*index as usize]).collect();
        Self { entry_indexes, last_record_indexes }
    }

    /// Whether the wallets and fee accounts exist in tables of `lengths`.
    pub(crate) fn has_existing_records(&self, lengths: TableLengths) -> bool {
        let [wallet_index, account_index] = self.last_record_indexes;
        wallet_index < Some(lengths.wallet_count) && account_index < Some(lengths.account_count)
    }
}

/// Charges the `entries` at `indexes`, and adds their fees to `output`. Returns the charge at each index of `entries`.
pub(crate) fn charge_entries(
    state: &State,
    header: &BlockHeader,
    entries: &[&Entry],
    indexes: &[u32],
    output: &mut ExecutionOutput,
) -> Vec<Option<Charge>> {
    let mut charges = vec![None; indexes.last().map_or(0, |index| *index as usize + 1)];
    for (position, index) in indexes.iter().enumerate() {
        if let Some(upcoming) = indexes.get(position + crate::executor::PREFETCH_GROUP_LENGTH) {
            mesa_ledger::prefetch_bytes(entries[*upcoming as usize]);
        }
        charges[*index as usize] = Some(state.charge_entry(header, entries[*index as usize], output));
    }
    charges
}
