//! Extracts the part of the state that one block depends on, so that the block can be replayed elsewhere.

use mesa_types::state::{MarketDelta, TableDelta};
use mesa_types::{AccountId, BlockClock, Instruction, Resource, StateDelta};

use crate::entry::Entry;
use crate::state::State;

impl State {
    /// Copies every record that executing `entries` at `clock` can read, and the last record of each table,
    /// which fixes its length. Applied to empty tables, the result yields the same receipts as this state.
    pub fn extract_inputs(&self, clock: BlockClock, entries: &[Entry]) -> StateDelta {
        let (mut wallets, mut accounts) = (Vec::new(), Vec::new());
        let mut is_market_used = vec![false; self.books.len()];
        for transaction in entries.iter().filter_map(Entry::as_transaction) {
            if let Instruction::OpenAccount { wallet, .. } = transaction.body.instruction {
                accounts.extend(self.iter_wallet_accounts(wallet).map(|(id, _)| id.0));
            }
            if let Instruction::FreezeWallet { .. } = transaction.body.instruction {
                is_market_used.fill(true);
            }
            transaction.visit_accesses(|resource, _| match resource {
                Resource::Wallet(id) => wallets.push(id.0),
                Resource::Account(id) => accounts.push(id.0),
                Resource::Market(id) if id.to_index() < is_market_used.len() => {
                    is_market_used[id.to_index()] = true
                }
                _ => {}
            });
        }
        // An acceptance check reads the policy of an account's wallet.
        wallets.extend(
            accounts
                .iter()
                .filter_map(|id| self.find_owner(AccountId(*id)))
                .filter(|wallet| self.policies.find_policy(*wallet).is_some())
                .map(|wallet| wallet.0),
        );
        let mut delta = StateDelta::default();
        self.holds.lock().copy_records(&mut delta);
        let bodies = entries.iter().filter_map(|entry| Some(&entry.as_transaction()?.body));
        self.payment_logs
            .lock()
            .copy_records(bodies.map(|body| (body.envelope.wallet, body.get_identity())), &mut delta);
        // A hold counts toward the wallet of its source account.
        accounts.extend(delta.holds.0.iter().map(|(_, hold)| hold.get_from().0));
        accounts.extend([self.global.treasury.0, self.accounts.len() - 1]);
        wallets.extend(self.wallets.len().checked_sub(1));
        let mut policies =
            Vec::from_iter(wallets.iter().filter_map(|id| self.wallets.get(*id)?.get_policy_index()));
        policies.extend(self.policies.as_table().len().checked_sub(1));
        for indexes in [&mut wallets, &mut accounts, &mut policies] {
            indexes.sort_unstable();
            indexes.dedup();
        }
        let markets = self.books.iter().zip(is_market_used).map(|(book, is_used)| {
            let book = book.lock();
            let (seats, orders) = book.as_tables();
            let mut delta = MarketDelta { id: book.id, market: *book.get_market(), ..MarketDelta::default() };
            if is_used
                || book.find_due_cancel(clock, true).is_some()
                || book.find_expired_order(clock).is_some()
            {
                delta.seats = TableDelta((0..).zip(seats.iter().copied()).collect());
                delta.orders = TableDelta((0..).zip(orders.iter().copied()).collect());
            }
            delta
        });
        StateDelta {
            trade_sequences: self.trade_sequences.lock().copy_records(&wallets),
            wallets: self.wallets.copy_records(wallets),
            accounts: self.accounts.copy_records(accounts),
            assets: self.assets.copy_records(0..self.assets.len()),
            limits: self.limits.as_table().copy_records([0]),
            temporary_sequences: self.temporary_sequences.lock().copy_all_records(),
            markets: markets.collect(),
            policies: self.policies.as_table().copy_records(policies),
            governance: self.get_governance().cloned(),
            ..delta
        }
    }
}
