//! Lists which entries access which records. Sorted by record, one list yields both the records to save for the
//! undo and the conflicts, without a hash table.

use mesa_ledger::{Entry, WriteSet};
use mesa_types::{Instruction, Resource, WalletId};

use crate::first_pass::is_separable;
use crate::sort::sort_by_record;

/// One entry's access to one record. A read counts as a write: reads of shared records are too rare to pay for
/// a second kind of conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RecordAccess {
    pub(crate) record_index: u32,
    pub(crate) entry_index: u32,
}

/// A kind of resource. The holds, the vacancies of the temporary sequences and the registry count as tables of one record.
#[derive(Clone, Copy)]
pub(crate) enum TableKind {
    Wallets,
    Accounts,
    Assets,
    Markets,
    Holds,
    SequenceVacancies,
    Registry,
}

const TABLE_COUNT: usize = TableKind::Registry as usize + 1;

/// The accesses and the estimated durations of consecutive entries.
#[derive(Default)]
pub(crate) struct AccessList {
    by_table: [Vec<RecordAccess>; TABLE_COUNT],
    pub(crate) durations_ns: Vec<u32>,
    /// See [`is_separable`].
    pub(crate) is_separable: Vec<bool>,
    /// The index of a `freeze_wallet`, which accesses every market. The registry puts the others in its task.
    freeze_entry_index: Option<u32>,
    /// The wallets whose conditions of acceptance an entry can change. Any credit to them depends on that entry.
    pub(crate) policy_wallets: Vec<WalletId>,
    /// Whether an entry can change the number of seats that a market may have.
    pub(crate) can_change_seat_limit: bool,
}

impl AccessList {
    pub(crate) fn new(entries: &[Entry]) -> Self {
        let mut list = Self { durations_ns: Vec::with_capacity(entries.len()), ..Self::default() };
        list.is_separable.resize(entries.len(), false);
        list.by_table[TableKind::Wallets as usize].reserve(2 * entries.len());
        list.by_table[TableKind::Accounts as usize].reserve(3 * entries.len());
        for (entry_index, entry) in (0..).zip(entries) {
            list.durations_ns.push(estimate_duration_ns(entry));
            let Some(transaction) = entry.as_transaction() else { continue };
            let body = &transaction.body;
            list.is_separable[entry_index as usize] = is_separable(body);
            match body.instruction {
                Instruction::FreezeWallet { .. } if body.declares_required_resources() => {
                    list.freeze_entry_index = Some(entry_index)
                }
                Instruction::SetAcceptance { .. } | Instruction::SetGuardians { .. } => {
                    list.policy_wallets.push(body.envelope.wallet)
                }
                Instruction::CreateMarket { .. } | Instruction::ApproveCapacity(_) => {
                    list.can_change_seat_limit = true
                }
                _ => {}
            }
            if body.opens_sequence() {
                list.by_table[TableKind::SequenceVacancies as usize]
                    .push(RecordAccess { record_index: 0, entry_index });
            }
            transaction.visit_accesses(|resource, _| {
                let (table, record_index) = match resource {
                    Resource::Wallet(id) => (TableKind::Wallets, id.0),
                    Resource::Account(id) => (TableKind::Accounts, id.0),
                    Resource::Asset(id) => (TableKind::Assets, id.0),
                    Resource::Market(id) => (TableKind::Markets, id.0),
                    Resource::Holds(_) => (TableKind::Holds, 0),
                    Resource::Registry(_) => (TableKind::Registry, 0),
                };
                let (accesses, access) =
                    (&mut list.by_table[table as usize], RecordAccess { record_index, entry_index });
                if accesses.last() != Some(&access) {
                    accesses.push(access);
                }
            });
        }
        list
    }

    /// Concatenates the lists of consecutive batches, and sorts each table's accesses by record and then by entry.
    pub(crate) fn merge_lists(lists: &[Self]) -> Self {
        let mut by_table = std::array::from_fn(|table| {
            let mut accesses = Vec::with_capacity(lists.iter().map(|list| list.by_table[table].len()).sum());
            let mut first_index = 0;
            for list in lists {
                accesses.extend(
                    (list.by_table[table].iter()).map(|access| RecordAccess {
                        entry_index: first_index + access.entry_index,
                        ..*access
                    }),
                );
                first_index += list.durations_ns.len() as u32;
            }
            sort_by_record(&mut accesses);
            accesses
        });
        let (mut freeze_entry_index, mut first_index) = (None, 0);
        for list in lists {
            freeze_entry_index =
                freeze_entry_index.or(list.freeze_entry_index.map(|index| first_index + index));
            first_index += list.durations_ns.len() as u32;
        }
        if let Some(entry_index) = freeze_entry_index {
            add_to_each_record(&mut by_table[TableKind::Markets as usize], entry_index);
        }
        let mut policy_wallets = Vec::from_iter(lists.iter().flat_map(|list| &list.policy_wallets).copied());
        policy_wallets.sort_unstable();
        Self {
            by_table,
            policy_wallets,
            can_change_seat_limit: lists.iter().any(|list| list.can_change_seat_limit),
            freeze_entry_index,
            is_separable: Vec::from_iter(lists.iter().map(|list| &list.is_separable[..])).concat(),
            durations_ns: Vec::from_iter(lists.iter().map(|list| &list.durations_ns[..])).concat(),
        }
    }

    pub(crate) fn get_accesses(&self, table: TableKind) -> &[RecordAccess] {
        &self.by_table[table as usize]
    }

    pub(crate) fn retain_accesses(&mut self, table: TableKind, is_kept: impl FnMut(&RecordAccess) -> bool) {
        self.by_table[table as usize].retain(is_kept);
    }

    /// Iterates over the pairs of entries of a merged list that access one record in succession, the earlier first.
    pub(crate) fn iter_conflicts(&self) -> impl Iterator<Item = (u32, u32)> {
        (self.by_table.iter().flat_map(|accesses| accesses.array_windows()))
            .filter(|[first, second]| first.record_index == second.record_index && first != second)
            .map(|[first, second]| (first.entry_index, second.entry_index))
    }

    /// Lists the records of a merged list.
    pub(crate) fn build_write_set(&self) -> WriteSet {
        let list_records = |table| {
            let mut indexes =
                Vec::from_iter(self.get_accesses(table).iter().map(|access| access.record_index));
            indexes.dedup();
            indexes
        };
        let [wallets, accounts, assets] =
            [TableKind::Wallets, TableKind::Accounts, TableKind::Assets].map(list_records);
        WriteSet { wallets, accounts, assets }
    }
}

/// Adds an access of `entry_index` to each record in the sorted `accesses`.
fn add_to_each_record(accesses: &mut Vec<RecordAccess>, entry_index: u32) {
    accesses.extend(accesses.clone().into_iter().map(|access| RecordAccess { entry_index, ..access }));
    accesses.sort_unstable_by_key(|access| (access.record_index, access.entry_index));
    accesses.dedup();
}

/// Estimates the serial execution time of `entry`. It is never 0. The figures come from the executor benchmark.
fn estimate_duration_ns(entry: &Entry) -> u32 {
    let Some(transaction) = entry.as_transaction() else { return 20 };
    estimate_instruction_ns(&transaction.body.instruction)
        + 200 * transaction.body.get_identity().count_ids() as u32
}

fn estimate_instruction_ns(instruction: &Instruction) -> u32 {
    match instruction {
        Instruction::TransferBatch { payments, .. } => 100 + 50 * payments.len() as u32,
        Instruction::AtomicBatch(parts) => 200 + parts.iter().map(estimate_instruction_ns).sum::<u32>(),
        Instruction::Settle { legs, .. } => 100 + 60 * legs.len() as u32,
        Instruction::PlaceOrder { .. }
        | Instruction::PlaceExpiringOrder { .. }
        | Instruction::PlaceTimedOrder { .. }
        | Instruction::ReduceOrder { .. }
        | Instruction::FreezeSeat { .. }
        | Instruction::CancelOrder { .. } => 600,
        Instruction::FreezeWallet { .. } => 2_000,
        Instruction::ApproveChange(_) | Instruction::ApproveCapacity(_) => 60_000,
        Instruction::ReservePaymentLog { max_step, .. } | Instruction::ReleasePaymentLog { max_step, .. } => {
            500 + 400 * u32::from(*max_step)
        }
        Instruction::ReplaceQuotes { quotes, .. } => 300 + 450 * quotes.len() as u32,
        Instruction::Noop
        | Instruction::Transfer { .. }
        | Instruction::Mint { .. }
        | Instruction::Burn { .. }
        | Instruction::OpenWallet { .. }
        | Instruction::OpenAccount { .. }
        | Instruction::CreateAsset { .. }
        | Instruction::CreateMarket { .. }
        | Instruction::Deposit { .. }
        | Instruction::Withdraw { .. }
        | Instruction::ScheduleCancel { .. }
        | Instruction::PlaceHold { .. }
        | Instruction::CaptureHold { .. }
        | Instruction::VoidHold { .. }
        | Instruction::ExtendHold { .. }
        | Instruction::CaptureHoldPart { .. }
        | Instruction::SetMarketStatus { .. }
        | Instruction::RotateKey { .. }
        | Instruction::SetTradeKey { .. }
        | Instruction::GrantTradeKey { .. }
        | Instruction::RevokeTradeKey { .. }
        | Instruction::CaptureHoldWithReference { .. }
        | Instruction::CreateFreezableAsset { .. }
        | Instruction::FreezeAccount { .. }
        | Instruction::SetGuardians { .. }
        | Instruction::PlaceTimedHold { .. }
        | Instruction::ExtendTimedHold { .. }
        | Instruction::ScheduleTimedCancel { .. }
        | Instruction::RequestAcceptance { .. }
        | Instruction::AcceptHold { .. }
        | Instruction::RejectHold { .. }
        | Instruction::SetAcceptance { .. }
        | Instruction::CancelPayments
        | Instruction::ImportPayments { .. }
        | Instruction::SetRegistrar { .. }
        | Instruction::RestrictOpening { .. }
        | Instruction::RecoverWallet { .. } => 150,
    }
}
