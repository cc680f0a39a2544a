//! The groups that a block's instructions name. They only select what is verified ahead of the programs, so an omission costs
//! time and changes no result. The declared resources are not used: a block can declare many that it never reads.

use std::sync::Arc;

use foldhash::HashMap;

use super::GroupedRecord;
use crate::block::Entry;
use crate::records::{Account, Wallet};
use crate::transaction::{Instruction, NewOrder};

/// Distinct groups of one table, in the order of their first use.
#[derive(Default)]
pub struct GroupList {
    pub groups: Vec<u32>,
    /// The position in `groups` of each group.
    pub positions: HashMap<u32, u32>,
}

impl GroupList {
    fn with_capacity(capacity: usize) -> Self {
        let positions = HashMap::with_capacity_and_hasher(capacity, Default::default());
        Self { groups: Vec::with_capacity(capacity), positions }
    }

    #[inline]
    fn add_record<T: GroupedRecord>(&mut self, index: u32) {
        let group = index / T::GROUP_LENGTH as u32;
        if self.groups.last() != Some(&group) {
            self.positions.entry(group).or_insert_with(|| {
                self.groups.push(group);
                self.groups.len() as u32 - 1
            });
        }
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
            (GroupList::with_capacity(entries.len()), GroupList::with_capacity(2 * entries.len()));
        for transaction in entries.iter().filter_map(|entry| entry.transaction.as_ref()) {
            wallets.add_record::<Wallet>(transaction.sender.wallet);
            transaction.cosigners.iter().for_each(|cosigner| wallets.add_record::<Wallet>(cosigner.wallet));
            accounts.add_record::<Account>(transaction.fee_account);
            add_operands(&transaction.instruction, &mut wallets, &mut accounts);
        }
        Self { wallets: wallets.into(), accounts: accounts.into() }
    }
}

#[inline]
fn add_operands(instruction: &Instruction, wallets: &mut GroupList, accounts: &mut GroupList) {
    use Instruction::*;
    let mut add_accounts = |ids: &[u32]| ids.iter().for_each(|id| accounts.add_record::<Account>(*id));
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
            wallets.add_record::<Wallet>(*wallet)
        }
        SetGuardians { guardians, .. } => guardians.iter().for_each(|id| wallets.add_record::<Wallet>(*id)),
        AtomicBatch(parts) => parts.iter().for_each(|part| add_operands(part, wallets, accounts)),
        _ => {}
    }
}
