//! The groups that a block's instructions name. They only select what is verified ahead of the programs, so an omission costs
//! time and changes no result. The declared resources are not used: a block can declare many that it never reads.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};

use super::GroupedRecord;
use crate::block::Entry;
use crate::probe_table::{ProbeTable, TableEntry, hash_index};
use crate::records::{Account, Wallet};
use crate::transaction::{Instruction, NewOrder};

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct GroupPosition {
    group: u32,
    /// The position in `groups` plus 1.
    number: u32,
}

impl TableEntry for GroupPosition {
    fn get_hash(&self) -> u32 {
        hash_index(self.group)
    }

    fn is_free(&self) -> bool {
        self.number == 0
    }
}

/// Distinct groups of one table, in the order of their first use.
#[derive(Default)]
pub struct GroupList {
    pub groups: Vec<u32>,
    positions: ProbeTable<GroupPosition>,
}

impl GroupList {
    fn from_records<T: GroupedRecord>(mut indexes: Vec<u32>) -> Self {
        indexes.iter_mut().for_each(|index| *index /= T::GROUP_LENGTH as u32);
        indexes.dedup();
        // Few lookups then probe a second slot, which would be a mispredicted branch.
        let (mut positions, mut count) = (ProbeTable::with_slot_count(3 * indexes.len() + 2), 0);
        indexes.retain(|&group| {
            let is_new = positions
                .insert_new(GroupPosition { group, number: count + 1 }, |other| other.group == group);
            count += u32::from(is_new);
            is_new
        });
        Self { groups: indexes, positions }
    }

    #[inline(always)]
    pub fn find_position(&self, group: u32) -> Option<usize> {
        Some(self.positions.find_entry(hash_index(group), |entry| entry.group == group)?.number as usize - 1)
    }

    #[inline]
    pub fn prefetch_position(&self, group: u32) {
        self.positions.prefetch_slot(hash_index(group));
    }
}

#[derive(Default)]
pub struct Operands {
    pub(super) wallets: Arc<GroupList>,
    pub(super) accounts: Arc<GroupList>,
}

impl Operands {
    pub fn from_entries(entries: &[Entry]) -> Self {
        let (mut wallets, mut accounts) =
            (Vec::with_capacity(entries.len()), Vec::with_capacity(3 * entries.len()));
        for transaction in entries.iter().filter_map(|entry| entry.transaction.as_ref()) {
            wallets.push(transaction.sender.wallet);
            wallets.extend(transaction.cosigners.iter().map(|cosigner| cosigner.wallet));
            accounts.push(transaction.fee_account);
            add_operands(&transaction.instruction, &mut wallets, &mut accounts);
        }
        Self {
            wallets: GroupList::from_records::<Wallet>(wallets).into(),
            accounts: GroupList::from_records::<Account>(accounts).into(),
        }
    }
}

#[inline]
fn add_operands(instruction: &Instruction, wallets: &mut Vec<u32>, accounts: &mut Vec<u32>) {
    use Instruction::*;
    let mut add_accounts = |ids: &[u32]| accounts.extend_from_slice(ids);
    match instruction {
        Transfer(leg) | PlaceHold { leg, .. } => add_accounts(&[leg.from, leg.to]),
        Settle(legs) => legs.iter().for_each(|leg| add_accounts(&[leg.from, leg.to])),
        TransferBatch { from, payments } => {
            add_accounts(&[*from]);
            payments.iter().for_each(|payment| add_accounts(&[payment.to]));
        }
        Mint { account, .. }
        | Burn { account, .. }
        | Deposit { account, .. }
        | Withdraw { account, .. }
        | FreezeAccount { account, .. }
        | FreezeWallet { account, .. }
        | ReservePaymentLog { account, .. }
        | ReleasePaymentLog { account, .. } => add_accounts(&[*account]),
        PlaceOrder(NewOrder { funding_accounts: Some(ids), .. }) => add_accounts(ids),
        CaptureHold { hold, .. }
        | VoidHold { hold }
        | ExtendHold { hold, .. }
        | AcceptHold { hold, .. }
        | RejectHold { hold, .. } => add_accounts(&[hold.from, hold.to]),
        OpenAccount { wallet, .. } | RecoverWallet { wallet, .. } | SetRegistrar { wallet, .. } => {
            wallets.push(*wallet)
        }
        SetGuardians { guardians, .. } => wallets.extend(guardians),
        AtomicBatch(parts) => parts.iter().for_each(|part| add_operands(part, wallets, accounts)),
        _ => {}
    }
}
