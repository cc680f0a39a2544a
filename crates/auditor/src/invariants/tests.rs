//! Each test runs a correct block, corrupts its effects as a bug in the programs would, and expects a violation.

use bytemuck::Zeroable;

use super::{Execution, ExpectedLogs, History, StateExcerpt, Summaries, merge_verdicts};
use crate::block::CheckedBlock;
use crate::programs::run_block;
use crate::receipts::Receipts;
use crate::records::{Hold, Order};
use crate::snapshot::load_whole_state;
use crate::state::State;
use crate::test_support::instructions::*;
use crate::test_support::{Chain, Draft, derive_key};

/// The seed of the trade key of wallet 3.
const TRADE_KEY_SEED: u32 = 50;

/// Wallet 2 has a seat, a buy at index 0, a sell at index 1 and a hold of 9 on account 7. In the block, wallet 1
/// transfers 5 from account 4 to account 10, and wallet 3 sends `extra_instruction` signed with `key_seed`.
fn find_violation(
    extra_instruction: Vec<u8>,
    key_seed: u32,
    corrupt: impl FnOnce(&mut State, &mut Receipts),
) -> Option<u8> {
    let mut chain = Chain::new();
    let quotes = encode_replace_quotes(&[(1, BUY, 5, 1), (2, SELL, 10, 1)]);
    for instruction in [encode_deposit(7, 99), encode_deposit(8, 99), quotes, encode_place_hold(7, 4, 9, 999)]
    {
        chain.apply_instruction(2, instruction);
    }
    chain.apply_instruction(3, encode_set_trade_key(derive_key(TRADE_KEY_SEED)));
    let drafts = [
        chain.draft_transaction(1, encode_transfer(4, 10, 5)),
        Draft { signers: vec![(3, key_seed)], ..chain.draft_transaction(3, extra_instruction) },
    ];
    let block = chain.check_entries(&drafts.map(|draft| chain.sign_draft(&draft)));
    check_run(&chain, &block, |state| {
        let mut receipts = run_block(state, &block, None);
        corrupt(state, &mut receipts);
        receipts
    })
}

/// Lets `run` execute `block` on a copy of the state of `chain`, and returns the number of the violated invariant.
pub(super) fn check_run(
    chain: &Chain,
    block: &CheckedBlock,
    run: impl FnOnce(&mut State) -> Receipts,
) -> Option<u8> {
    let ((_, mut state, commitment), _) = load_whole_state(&chain.write_snapshot()[..]).unwrap();
    state.genesis = chain.auditor.state.genesis.clone();
    let (mut summaries, mut history) = (Summaries::from_state(&state), History::from_state(&state));
    let (receipts, state) = (&run(&mut state), &state);
    let (wallets, accounts) = (&state.wallets.list_changes(), &state.accounts.list_changes());
    let changes = &state.list_minor_changes();
    let execution = Execution { state, changes, block, receipts, fault: None };
    let mut excerpt = StateExcerpt::new(state, &mut history.acceptance_filter, block, receipts);
    excerpt.add_policies(state, &history.acceptance_filter, &wallets.before, &accounts.after);
    let payment_logs = ExpectedLogs::new(&state.extensions, &changes.extensions, block, receipts);
    let verdicts = [
        execution.check_summaries(&mut summaries),
        commitment.books.lock().apply_block(&state.book_journal, execution.with_state(accounts), false).1,
        execution.with_state(&excerpt).check_payments(wallets, accounts, payment_logs, &mut history),
    ];
    merge_verdicts(verdicts).err().map(|violation| violation.invariant)
}

fn mark_extra_entry_applied(receipts: &mut Receipts) {
    receipts.bytes[receipts.offsets[1] + 32] = 0;
}

#[track_caller]
fn assert_violation(invariant: u8, corrupt: impl FnOnce(&mut State)) {
    assert_eq!(find_violation(encode_noop(), 3, |state, _| corrupt(state)), Some(invariant));
}

fn move_balance(state: &mut State, from: u32, to: u32, amount: u64) {
    state.accounts.update_record(from, |account| account.balance -= amount);
    state.accounts.update_record(to, |account| account.balance += amount);
}

#[test]
fn correct_block_passes() {
    assert_eq!(find_violation(encode_noop(), 3, |_, _| ()), None);
}

#[test]
fn value_is_conserved_per_asset() {
    assert_violation(1, |state| state.accounts.update_record(10, |account| account.balance += 1));
    assert_violation(1, |state| state.edit_book(0).seats.update_record(0, |seat| seat.quote.free += 1));
    assert_violation(1, |state| move_balance(state, 4, 5, 1));
    assert_violation(1, |state| state.accounts.update_record(10, |account| account.asset = 2));
    let raise_supply = |state: &mut State| {
        state.assets.update_record(1, |asset| asset.supply += 1);
        state.accounts.update_record(10, |account| account.balance += 1);
    };
    assert_violation(1, raise_supply);
    let mint_without_issuer = |state: &mut State, receipts: &mut Receipts| {
        raise_supply(state);
        mark_extra_entry_applied(receipts);
    };
    assert_eq!(find_violation(encode_mint(1, 10, 1), 3, mint_without_issuer), Some(1));
}

#[test]
fn held_amounts_match_holds() {
    assert_violation(2, |state| state.accounts.update_record(7, |account| account.held = 0));
    assert_violation(2, |state| state.holds.update_record(0, |hold| *hold = Hold::zeroed()));
    assert_violation(2, |state| move_balance(state, 7, 4, state.accounts.get_record(7).balance));
}

#[test]
fn locked_funds_match_orders() {
    assert_violation(3, |state| state.edit_book(0).orders.update_record(0, |order| *order = Order::zeroed()));
    assert_violation(3, |state| state.edit_book(0).orders.update_record(1, |order| order.quantity += 1));
    assert_violation(3, |state| {
        state.edit_book(0).seats.update_record(0, |seat| seat.order_count_and_is_timed += 1)
    });
}

#[test]
fn book_is_not_crossed() {
    assert_violation(4, |state| state.edit_book(0).orders.update_record(1, |order| order.price = 5));
}

#[test]
fn funds_leave_only_with_authorization() {
    assert_violation(5, |state| move_balance(state, 7, 10, 1));
    assert_violation(5, |state| move_balance(state, 4, 10, 1));
    assert_violation(5, |state| state.accounts.update_record(7, |account| account.wallet = 3));
    assert_violation(5, |state| state.wallets.update_record(2, |wallet| wallet.key[0] ^= 1));
    assert_violation(5, |state| state.edit_book(0).orders.update_record(1, |order| order.price = 15));
    assert_violation(5, |state| {
        state.edit_book(0).seats.update_record(0, |seat| seat.base.free -= 1);
        state.accounts.update_record(10, |account| account.balance += 1);
    });
    assert_violation(5, |state| {
        state.holds.update_record(0, |hold| hold.amount += 1);
        state.accounts.update_record(7, |account| account.held += 1);
    });
    let apply_extra_entry = |_: &mut State, receipts: &mut Receipts| mark_extra_entry_applied(receipts);
    // A debit of an account that did not change (7, and 99, which does not exist) contradicts the records.
    assert_eq!(find_violation(encode_transfer(7, 10, 1), 3, apply_extra_entry), Some(8));
    assert_eq!(find_violation(encode_transfer(4, 10, 1), 3, apply_extra_entry), Some(5));
    assert_eq!(find_violation(encode_transfer(99, 10, 1), 3, apply_extra_entry), Some(8));
    assert_eq!(find_violation(encode_capture_hold(7, 4, 3, 1), 3, apply_extra_entry), Some(5));
    let accept_wrong_key = |state: &mut State, receipts: &mut Receipts| {
        state.wallets.update_record(3, |wallet| wallet.nonce += 1);
        mark_extra_entry_applied(receipts);
    };
    assert_eq!(find_violation(encode_noop(), 99, accept_wrong_key), Some(5));
}

#[test]
fn trade_key_pays_only_the_minimum_fee() {
    assert_eq!(find_violation(encode_noop(), TRADE_KEY_SEED, |_, _| ()), None);
    assert_eq!(
        find_violation(encode_noop(), TRADE_KEY_SEED, |state, _| state.old_settings.min_fee = 0),
        Some(5)
    );
}

#[test]
fn nonces_rise_by_one_per_transaction() {
    assert_violation(6, |state| state.wallets.update_record(1, |wallet| wallet.nonce -= 1));
    assert_violation(6, |state| state.wallets.update_record(2, |wallet| wallet.nonce += 1));
}
