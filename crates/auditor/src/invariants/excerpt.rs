//! A copy of what the payments' check reads from the state besides the block's changes.

use std::sync::Arc;

use bytemuck::Pod;
use foldhash::{HashMap, HashSet};

use crate::Hash;
use crate::acceptance_filter::AcceptanceFilter;
use crate::block::CheckedBlock;
use crate::events::{Event, Receipt};
use crate::genesis::GenesisValidators;
use crate::receipts::Receipts;
use crate::records::{
    Account, Asset, Global, Limits, Market, NONE, Policy, TRADE_NONCES, TradeSequence, Wallet,
};
use crate::state::State;
use crate::table::{Index, LoggedTable, Storage};
use crate::transaction::Instruction;

/// The length and some records of a table.
pub struct TableExcerpt<T> {
    pub length: usize,
    pub records: HashMap<u32, T>,
}

impl<T: Pod> TableExcerpt<T> {
    fn new(table: &LoggedTable<T, impl Index<T>, impl Storage<T>>) -> Self {
        Self { length: table.get_length(), records: HashMap::default() }
    }

    fn add_record(&mut self, table: &LoggedTable<T, impl Index<T>, impl Storage<T>>, index: u32) {
        self.records.extend(table.copy_record(index).map(|record| (index, record)));
    }
}

/// Holds, as of the end of a block, each record that a transaction may have used without writing it.
pub struct StateExcerpt {
    pub chain_id: Hash,
    pub genesis: Option<Arc<GenesisValidators>>,
    pub global: Global,
    pub wallets: TableExcerpt<Wallet>,
    pub policies: TableExcerpt<Policy>,
    pub trade_sequences: TableExcerpt<TradeSequence>,
    pub accounts: TableExcerpt<Account>,
    pub assets: TableExcerpt<Asset>,
    pub markets: Vec<Market>,
    pub limits: TableExcerpt<Limits>,
    /// The owners of written accounts that may have required acceptance during the block.
    pub accepting_wallets: HashSet<u32>,
}

impl StateExcerpt {
    /// Copies what the transactions name, and adds to `filter` each wallet that may now require acceptance.
    pub fn new(
        state: &State,
        filter: &mut AcceptanceFilter,
        block: &CheckedBlock,
        receipts: &Receipts,
    ) -> Self {
        let mut excerpt = Self {
            chain_id: state.chain_id,
            genesis: state.genesis.clone(),
            global: state.global,
            wallets: TableExcerpt::new(&state.wallets),
            policies: TableExcerpt::new(&state.policies),
            trade_sequences: TableExcerpt::new(&state.trade_sequences),
            accounts: TableExcerpt::new(&state.accounts),
            assets: TableExcerpt::new(&state.assets),
            markets: state.markets.to_vec(),
            limits: TableExcerpt::new(&state.extensions.limits),
            accepting_wallets: HashSet::default(),
        };
        excerpt.limits.add_record(&state.extensions.limits, 0);
        for (index, entry) in block.entries.iter().enumerate() {
            let Some(transaction) = &entry.transaction else { continue };
            let receipt = receipts.find_receipt(index).and_then(Receipt::decode);
            if !matches!(receipt.and_then(|receipt| receipt.iter_events().next()), Some(Event::Fee(_))) {
                excerpt.accounts.add_record(&state.accounts, transaction.fee_account);
            }
            for cosigner in &transaction.cosigners {
                excerpt.wallets.add_record(&state.wallets, cosigner.wallet);
            }
            if TRADE_NONCES.contains(&transaction.nonce) || transaction.find_sequence().is_some() {
                excerpt.wallets.add_record(&state.wallets, transaction.sender.wallet);
            }
            match transaction.instruction {
                // No trade key signs it, and it changes none.
                Instruction::Transfer(_) => continue,
                Instruction::RecoverWallet { wallet, .. } => excerpt.add_trade_sequence(state, wallet),
                Instruction::VoidHold { hold } => excerpt.accounts.add_record(&state.accounts, hold.to),
                Instruction::AcceptHold { hold, .. } | Instruction::RejectHold { hold, .. } => {
                    excerpt.accounts.add_record(&state.accounts, hold.to);
                    let payee = state.accounts.copy_record(hold.to).map_or(NONE, |account| account.wallet);
                    excerpt.wallets.add_record(&state.wallets, payee);
                }
                Instruction::SetRegistrar { wallet, .. } => {
                    excerpt.wallets.add_record(&state.wallets, wallet)
                }
                Instruction::SetAcceptance { .. }
                    if receipt.is_some_and(|receipt| receipt.code == 0)
                        && (transaction.sender.wallet as usize) < excerpt.wallets.length =>
                {
                    filter.insert(transaction.sender.wallet)
                }
                Instruction::FreezeAccount { asset, .. }
                | Instruction::FreezeSeat { asset, .. }
                | Instruction::FreezeWallet { asset, .. } => excerpt.assets.add_record(&state.assets, asset),
                _ => {}
            }
            excerpt.add_trade_sequence(state, transaction.sender.wallet);
        }
        excerpt
    }

    fn add_trade_sequence(&mut self, state: &State, wallet: u32) {
        if let Some(index) = state.find_trade_sequence(wallet) {
            self.trade_sequences.add_record(&state.trade_sequences, index);
        }
    }

    /// Copies the owners of `written_accounts` that pass `filter`, and then the policies of `written_wallets` and of the
    /// copied wallets.
    pub fn add_policies(
        &mut self,
        state: &State,
        filter: &AcceptanceFilter,
        written_wallets: &[Wallet],
        written_accounts: &[Account],
    ) {
        if !filter.is_empty() {
            for wallet in written_accounts
                .iter()
                .map(|account| account.wallet)
                .filter(|wallet| filter.may_contain(*wallet))
            {
                self.accepting_wallets.insert(wallet);
                self.wallets.add_record(&state.wallets, wallet);
            }
        }
        let wallets = written_wallets.iter().chain(self.wallets.records.values());
        for index in wallets.filter_map(|wallet| wallet.policy.checked_sub(1)) {
            self.policies.add_record(&state.policies, index);
        }
    }
}
