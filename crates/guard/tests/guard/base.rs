//! Both executors read one base table. Each test is its committer, and some plant a bug in it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use mesa_auditor::{GroupSource, GroupedTable};
use mesa_differential::{Chain, Signing, get_account};
use mesa_guard::GuardEvent;
use mesa_memory::BaseTables;
use mesa_storage::BaseGroups;
use mesa_types::state::{Account, Wallet};
use mesa_types::{AccountId, ExecutedBlock, Instruction, Leg, Reference, StateDelta};

use crate::support::{TestGuard, append_block, append_random_block, assert_same_result, build_genesis};

/// Appends a block in which wallet 1 pays `to` from its account of `asset`.
fn append_payment(chain: &mut Chain, asset: u32, to: AccountId) -> ExecutedBlock {
    let leg = Leg { from: get_account(1, asset), to, amount: 5 };
    let entries =
        chain.sign_all(Signing::Real, [(1, Instruction::Transfer { leg, reference: Reference::default() })]);
    append_block(chain, &entries)
}

fn append_transfer(chain: &mut Chain) -> ExecutedBlock {
    append_payment(chain, 1, get_account(2, 1))
}

fn add_to_balance(base: &BaseTables, index: u32) {
    let account = base.accounts.get_record(index as usize).unwrap();
    base.accounts.set_record(index, &Account { balance: account.balance + 1, ..account });
}

impl TestGuard {
    /// Finalizes `executed`, and applies `delta` in place of its own.
    fn commit_block(&self, executed: &ExecutedBlock, delta: &StateDelta) {
        self.guard.finalize_block(executed.block.get_id()).unwrap();
        assert!(self.base.wait_for_next_height(Duration::from_secs(120)));
        self.base.apply_delta(delta);
    }

    /// Executes and commits empty blocks until both executors have released every earlier change.
    fn release_changes(&self, chain: &mut Chain) {
        for _ in 0..3 {
            let executed = append_block(chain, &[]);
            self.assert_executes(&executed);
            self.commit_block(&executed, &executed.delta);
        }
    }

    #[track_caller]
    fn assert_corruption_is_reported(&self, executed: &ExecutedBlock) {
        let events = self.execute_block(executed);
        assert!(events.is_empty(), "events are {events:?}, expected none");
        assert_eq!(self.mismatches.try_iter().count(), 1);
        assert!(self.execute_block(executed).is_empty() && self.mismatches.is_empty());
    }
}

#[test]
fn results_do_not_depend_on_the_committers_lag() {
    for lag in [0, 1, 5, 12] {
        let mut chain = build_genesis();
        let (test, mut blocks) = (TestGuard::start(&chain), Vec::new());
        for seed in 0..16 {
            // A sibling is executed and undone before each block.
            test.assert_executes(&append_random_block(&mut chain.clone(), 100 + seed));
            blocks.push(append_random_block(&mut chain, seed));
            test.assert_executes(blocks.last().unwrap());
            test.guard.finalize_block(chain.result.block_id).unwrap();
            if let Some(executed) = blocks.iter().rev().nth(lag) {
                test.commit_block(executed, &executed.delta);
            }
            test.assert_tip(&chain);
        }
    }
}

#[test]
fn the_committer_may_apply_a_block_only_after_the_executors_have_left_its_sibling() {
    let (mut kept, mut abandoned) = (build_genesis(), build_genesis());
    let test = TestGuard::start(&kept);
    let executed = append_random_block(&mut kept, 1);
    test.assert_executes(&executed);
    test.assert_executes(&append_random_block(&mut abandoned, 2));
    assert!(!test.base.wait_for_next_height(Duration::ZERO));
    test.commit_block(&executed, &executed.delta);
    test.assert_tip(&kept);
    test.assert_executes(&append_random_block(&mut kept, 3));
    assert!(!test.base.wait_for_next_height(Duration::ZERO));
    let base = test.base.clone();
    drop(test);
    assert!(base.wait_for_next_height(Duration::ZERO));
}

#[test]
fn a_wrong_record_or_sibling_in_the_base_releases_no_result() {
    let corruptions: [fn(&BaseTables); 4] = [
        |base| add_to_balance(base, get_account(1, 1).0),
        |base| add_to_balance(base, get_account(2, 1).0 ^ 1),
        |base| base.wallets.set_record(1, &Wallet { nonce: 1, ..base.wallets.get_record(1).unwrap() }),
        |base| base.wallets.set_record(0, &Wallet { nonce: 9, ..base.wallets.get_record(0).unwrap() }),
    ];
    for corrupt_base in corruptions {
        let mut chain = build_genesis();
        let test = TestGuard::start(&chain);
        corrupt_base(&test.base);
        test.assert_corruption_is_reported(&append_transfer(&mut chain));
    }
}

#[test]
fn a_committer_that_loses_or_changes_a_write_releases_no_later_result() {
    let corruptions: [fn(&mut StateDelta); 4] = [
        |delta| *delta = StateDelta::default(),
        |delta| delta.accounts.0.truncate(delta.accounts.0.len() - 1),
        |delta| delta.wallets.0[0].1.nonce -= 1,
        // The total of the asset stays the same.
        |delta| {
            let [.., (_, from), (_, to)] = &mut delta.accounts.0[..] else {
                panic!("a transfer writes two accounts")
            };
            (from.balance, to.balance) = (from.balance - 1, to.balance + 1);
        },
    ];
    for corrupt_delta in corruptions {
        let mut chain = build_genesis();
        let test = TestGuard::start(&chain);
        let executed = append_transfer(&mut chain);
        test.assert_executes(&executed);
        let mut delta = StateDelta::clone(&executed.delta);
        corrupt_delta(&mut delta);
        test.commit_block(&executed, &delta);
        // An empty block may verify the treasury's group.
        for _ in 0..3 {
            let empty = append_block(&mut chain, &[]);
            match &test.execute_block(&empty)[..] {
                [GuardEvent::Executed(actual)] => assert_same_result(actual, &empty),
                [] => break,
                events => panic!("events are {events:?}, expected no veto"),
            }
            test.commit_block(&empty, &empty.delta);
        }
        test.assert_corruption_is_reported(&append_transfer(&mut chain));
    }
}

#[test]
fn a_record_beyond_the_executors_length_is_not_an_account() {
    let mut chain = Chain::new(13, |_| {});
    let (test, length) = (TestGuard::start(&chain), chain.tables.accounts.len() as u32);
    assert_ne!(length % 4, 0, "the record must share a group with the last account");
    let last_account = *chain.tables.accounts.last().unwrap();
    test.base.accounts.set_record(length, &last_account);
    for (to, is_credited) in [(length, false), (length - 1, true)] {
        let executed = append_payment(&mut chain, last_account.asset.0, AccountId(to));
        assert_eq!(executed.delta.accounts.get(to).is_some(), is_credited);
        test.assert_executes(&executed);
    }
}

/// Passes the base on, and calls `handle_copy` with each copy of accounts.
struct ObservedGroups<F> {
    groups: BaseGroups,
    handle_copy: F,
}

impl<F: Fn(&BaseTables, &[u32], &mut [u8]) + Send + Sync> GroupSource for ObservedGroups<F> {
    fn copy_groups(&self, table: GroupedTable, groups: &[u32], bytes: &mut [u8]) {
        self.groups.copy_groups(table, groups, bytes);
        if table == GroupedTable::Accounts {
            (self.handle_copy)(&self.groups.0, groups, bytes);
        }
    }

    fn prefetch_groups(&self, _: GroupedTable, _: &[u32]) {}

    fn get_height(&self) -> u64 {
        self.groups.get_height()
    }
}

/// Starts a guard whose auditor's copies of accounts pass through `handle_copy` once the returned flag is set.
fn start_observed(
    chain: &Chain,
    handle_copy: impl Fn(&BaseTables, &[u32], &mut [u8]) + Send + Sync + 'static,
) -> (TestGuard, Arc<AtomicBool>) {
    let is_active = Arc::new(AtomicBool::new(false));
    let flag = is_active.clone();
    let handle_copy = move |base: &BaseTables, groups: &[u32], bytes: &mut [u8]| {
        if flag.load(Ordering::Relaxed) {
            handle_copy(base, groups, bytes);
        }
    };
    (
        TestGuard::start_with_source(chain, |groups| Arc::new(ObservedGroups { groups, handle_copy })),
        is_active,
    )
}

#[test]
fn a_sibling_that_changes_between_verification_and_rehashing_enters_no_result() {
    let (mut chain, sibling) = (build_genesis(), get_account(2, 1).0 ^ 1);
    let group = sibling / GroupedTable::Accounts.get_group_length() as u32;
    let (test, is_active) = start_observed(&chain, move |base, groups, _| {
        if groups.contains(&group) {
            add_to_balance(base, sibling);
        }
    });
    test.release_changes(&mut chain);
    is_active.store(true, Ordering::Relaxed);
    // On one thread the auditor runs first, so the primary hashes the changed sibling.
    let executed = append_transfer(&mut chain);
    let events = test.execute_block(&executed);
    let [GuardEvent::Veto { auditor_result_hash, .. }] = events[..] else {
        panic!("events are {events:?}, expected only a veto");
    };
    assert_eq!(auditor_result_hash, executed.result.compute_hash());
    assert_eq!(test.mismatches.try_iter().count(), 1);
}

#[test]
fn one_torn_copy_is_repeated() {
    let (mut chain, torn_count) = (build_genesis(), Arc::new(AtomicUsize::new(0)));
    let counter = torn_count.clone();
    let (test, is_active) = start_observed(&chain, move |_, _, bytes| {
        if counter.fetch_add(1, Ordering::Relaxed) == 0 {
            bytes[8] ^= 1;
        }
    });
    is_active.store(true, Ordering::Relaxed);
    test.assert_executes(&append_transfer(&mut chain));
    assert!(torn_count.load(Ordering::Relaxed) >= 2 && test.mismatches.is_empty());
}
