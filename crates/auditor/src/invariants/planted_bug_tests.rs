//! Bugs that leave every total intact, and that the guard would miss if both executors had them.
//!
//! A bug is planted by giving the programs another input than the signed one, or a wrongly keyed index. Their records
//! and receipts are then consistent with each other, as those of a program with that bug would be.

use std::sync::Arc;

use super::tests::check_run;

use crate::ValidatorChange;
use crate::block::CheckedBlock;
use crate::programs::run_block;
use crate::receipts::Receipts;
use crate::records::Order;

use crate::state::State;
use crate::table::Index;
use crate::test_support::instructions::*;
use crate::test_support::{Chain, Draft, derive_key};
use crate::transaction::{Instruction, NewOrder, Signer, TimeInForce, Transaction};

const DEADLINE_SLOT: u64 = 100;
const TAKER_ACCOUNTS: Option<[u32; 2]> = Some([10, 11]);

/// Wallets 1 to 3 have funded seats. The sells at indexes 0 to 2 are 4 lots at 10 of wallet 1, 4 lots at 10 of
/// wallet 2, and 4 lots at 15 of wallet 1. A hold is due in `DEADLINE_SLOT`, and the seat of wallet 2 ten slots later.
fn populate_chain(mut chain: Chain) -> Chain {
    for wallet in 1..4 {
        chain.apply_instruction(wallet, encode_deposit(3 * wallet + 1, 1000));
        chain.apply_instruction(wallet, encode_deposit(3 * wallet + 2, 1000));
    }
    for (wallet, id, price) in [(1, 1, 10), (2, 2, 10), (1, 3, 15)] {
        chain.apply_instruction(wallet, encode_order((id, SELL, price, 4), GTC));
    }
    chain.apply_instruction(1, encode_place_hold(4, 7, 9, DEADLINE_SLOT));
    chain.apply_instruction(2, encode_schedule_cancel(DEADLINE_SLOT + 10));
    chain
}

pub(super) struct Case {
    pub chain: Chain,
    pub entries: Vec<Vec<u8>>,
}

impl Case {
    /// A block in `slot` with `instructions` of distinct wallets, each with a fee of 7.
    fn new(slot: u64, instructions: &[(u32, Vec<u8>)]) -> Self {
        let chain = Chain { slot, version: 2, ..populate_chain(Chain::new()) };
        let sign_instruction = |(wallet, instruction): &(u32, Vec<u8>)| {
            chain.sign_draft(&Draft { fee: 7, ..chain.draft_transaction(*wallet, instruction.clone()) })
        };
        Self { entries: instructions.iter().map(sign_instruction).collect(), chain }
    }

    /// A block in which wallet 3 sends `instruction`.
    fn from_instruction(instruction: Vec<u8>) -> Self {
        Self::new(50, &[(3, instruction)])
    }

    /// The same under version 3, after the blocks of `setup`, which wallet 0 cosigns.
    fn from_draft(setup: &[(u32, Vec<u8>)], instruction: Vec<u8>, adjust: impl FnOnce(&mut Draft)) -> Self {
        let mut chain = populate_chain(Chain::with_version_3());
        for (wallet, instruction) in setup {
            let receipt = chain.run_adjusted(*wallet, instruction.clone(), |draft| {
                draft.fee = 51;
                draft.signers.push((0, 0));
            });
            assert_eq!(receipt.code, 0);
        }
        let mut draft = chain.draft_transaction(3, instruction);
        adjust(&mut draft);
        Self { entries: vec![chain.sign_draft(&draft)], chain: Chain { slot: 50, ..chain } }
    }

    fn find_violation(&self, run: impl FnOnce(&mut State, &mut CheckedBlock) -> Receipts) -> Option<u8> {
        let check_entries = || self.chain.check_entries(&self.entries);
        check_run(&self.chain, &check_entries(), |state| run(state, &mut check_entries()))
    }

    #[track_caller]
    pub fn assert_run_violates(
        &self,
        invariant: u8,
        run: impl FnOnce(&mut State, &mut CheckedBlock) -> Receipts,
    ) {
        assert_eq!(
            self.find_violation(|state, block| run_block(state, block, None)),
            None,
            "without the bug"
        );
        assert_eq!(self.find_violation(run), Some(invariant));
    }

    #[track_caller]
    pub fn assert_bug_violates(&self, invariant: u8, plant_bug: impl FnOnce(&mut State, &mut CheckedBlock)) {
        self.assert_run_violates(invariant, |state, block| {
            plant_bug(state, block);
            run_block(state, block, None)
        });
    }

    #[track_caller]
    pub fn assert_transaction_bug_violates(&self, invariant: u8, plant_bug: impl FnOnce(&mut Transaction)) {
        self.assert_bug_violates(invariant, |_, block| {
            plant_bug(
                Arc::get_mut(&mut block.entries).unwrap().last_mut().unwrap().transaction.as_mut().unwrap(),
            )
        });
    }

    /// Every entry applies, and a change to any byte of an event is a violation.
    pub fn assert_events_are_checked(&self) {
        let mut offsets = Vec::new();
        let run_correctly = |state: &mut State, block: &mut CheckedBlock| {
            let receipts = run_block(state, block, None);
            offsets = receipts.offsets.clone();
            assert!(
                offsets[..offsets.len() - 1].iter().all(|offset| receipts.bytes[offset + 32] == 0),
                "an entry did not apply"
            );
            receipts
        };
        assert_eq!(self.find_violation(run_correctly), None);
        for offset in offsets.windows(2).flat_map(|range| range[0] + 40..range[1]) {
            let violation = self.find_violation(|state, block| {
                let mut receipts = run_block(state, block, None);
                receipts.bytes[offset] ^= 1;
                receipts
            });
            assert!(violation.is_some(), "offset {offset} of the receipts at {offsets:?}");
        }
    }

    #[track_caller]
    fn assert_order_bug_violates(&self, invariant: u8, plant_bug: impl FnOnce(&mut NewOrder)) {
        self.assert_transaction_bug_violates(invariant, |transaction| match &mut transaction.instruction {
            Instruction::PlaceOrder(order) => plant_bug(order),
            instruction => panic!("{instruction:?} is no order"),
        });
    }
}

/// Enters the order at `index` into the heap under the key of `change(order)`.
fn change_priority_key(state: &mut State, index: u32, change: impl Fn(Order) -> Order) {
    let orders = &mut state.books[0].orders;
    let order = orders[index as usize];
    orders.get_lookup_mut().remove(index, &order);
    orders.get_lookup_mut().insert(index, &change(order));
}

fn create_taker_case(price: u64, quantity: u64) -> Case {
    Case::from_instruction(encode_full_order((9, BUY, price, quantity), IOC, 0, TAKER_ACCOUNTS))
}

#[test]
fn newest_order_first_violates_priority() {
    // The older order is left untouched, filled in part afterwards, or filled in whole afterwards.
    for quantity in [1, 4, 6, 8] {
        create_taker_case(10, quantity).assert_bug_violates(9, |state, _| {
            (0..3).for_each(|index| {
                change_priority_key(state, index, |order| Order { sequence: !order.sequence, ..order })
            })
        });
    }
}

#[test]
fn worse_price_first_violates_priority() {
    let plant_bug = |state: &mut State, _: &mut CheckedBlock| {
        change_priority_key(state, 2, |order| Order { price: 5, ..order })
    };
    create_taker_case(15, 1).assert_bug_violates(9, plant_bug);
    create_taker_case(15, 12).assert_bug_violates(9, plant_bug);
    // The wrong best order is above the limit, so the taker gets no fill at all.
    create_taker_case(10, 1).assert_bug_violates(9, plant_bug);
}

#[test]
fn order_that_is_passed_over_and_then_cancelled_violates_priority() {
    let instructions = [(3, encode_order((9, BUY, 10, 1), IOC)), (1, encode_replace_quotes(&[]))];
    Case::new(50, &instructions).assert_bug_violates(9, |state, _| {
        change_priority_key(state, 0, |order| Order { sequence: 99, ..order })
    });
}

#[test]
fn taker_trades_within_its_limit_and_as_much_as_possible() {
    create_taker_case(10, 9).assert_order_bug_violates(9, |order| order.quote.price = 15);
    create_taker_case(15, 9).assert_order_bug_violates(9, |order| order.quote.price = 10);
    create_taker_case(10, 3).assert_order_bug_violates(9, |order| order.quote.quantity = 2);
    create_taker_case(10, 3).assert_order_bug_violates(9, |order| order.quote.quantity = 4);
    Case::from_instruction(encode_order((9, BUY, 10, 1), POST_ONLY))
        .assert_order_bug_violates(9, |order| order.time_in_force = TimeInForce::GoodTillCancelled);
    Case::from_instruction(encode_order((9, BUY, 10, 9), GTC))
        .assert_order_bug_violates(7, |order| order.time_in_force = TimeInForce::ImmediateOrCancel);
}

#[test]
fn fill_has_the_resting_price() {
    create_taker_case(15, 4).assert_bug_violates(8, |state, _| {
        state.edit_book(0).orders.update_record(0, |order| order.price = 5);
    });
}

#[test]
fn unchecked_product_violates_exact_amounts() {
    // 10 lots per unit and a price of 10 both wrap this quantity to 4 lots.
    create_taker_case(10, (1 << 63) + 4).assert_order_bug_violates(7, |order| order.quote.quantity = 4);
    // The reverse: a product that fits is reported as an overflow.
    create_taker_case(10, 4).assert_order_bug_violates(7, |order| order.quote.quantity = 1 << 63);
}

#[test]
fn postings_equal_the_signed_legs() {
    let case = Case::from_instruction(encode_transfer(10, 4, 5));
    for (invariant, instruction) in
        [(7, encode_transfer(10, 4, 4)), (8, encode_transfer(10, 7, 5)), (8, encode_noop())]
    {
        let other_block = &Case::from_instruction(instruction);
        let other_block = other_block.chain.check_entries(&other_block.entries);
        let instruction = other_block.entries[0].transaction.as_ref().unwrap().instruction.clone();
        case.assert_transaction_bug_violates(invariant, |transaction| transaction.instruction = instruction);
    }
    Case::from_instruction(encode_settle(&[(10, 4, 5), (10, 7, 6)])).assert_transaction_bug_violates(
        7,
        |transaction| {
            let Instruction::Settle(legs) = &mut transaction.instruction else { unreachable!() };
            (legs[0].to, legs[1].to) = (7, 4);
        },
    );
}

#[test]
fn signed_fee_is_taken_and_reaches_the_treasury() {
    let case = Case::from_instruction(encode_noop());
    case.assert_transaction_bug_violates(7, |transaction| transaction.fee = 1);
    case.assert_transaction_bug_violates(7, |transaction| transaction.fee_account = 10);
    case.assert_run_violates(8, |state, block| {
        state.global.treasury = 3;
        let receipts = run_block(state, block, None);
        state.global.treasury = 0;
        receipts
    });
}

#[test]
fn deadlines_fire_in_their_slot() {
    for slot in [DEADLINE_SLOT, DEADLINE_SLOT + 10] {
        Case::new(slot, &[]).assert_bug_violates(10, |_, block| block.header.slot -= 1);
        Case::new(slot - 1, &[]).assert_bug_violates(10, |_, block| block.header.slot += 1);
    }
}

#[test]
fn suspended_seat_rests_no_quote() {
    for instruction in [encode_order((7, SELL, 20, 1), GTC), encode_replace_quotes(&[(7, SELL, 20, 1)])] {
        Case::new(DEADLINE_SLOT + 10, &[(2, instruction)])
            .assert_bug_violates(10, |_, block| block.header.version = 1);
    }
}

#[test]
fn identical_quote_keeps_its_priority() {
    Case::new(50, &[(1, encode_replace_quotes(&[(1, SELL, 10, 4)]))])
        .assert_bug_violates(7, |_, block| block.header.version = 1);
}

#[test]
fn replacement_cancels_every_order() {
    Case::new(50, &[(1, encode_replace_quotes(&[]))]).assert_transaction_bug_violates(7, |transaction| {
        transaction.instruction = Instruction::CancelOrder { market: 0, client_order_id: 1 }
    });
}

#[test]
fn every_byte_of_every_event_is_checked() {
    let instructions = [
        (0, encode_open_wallet([9; 32])),
        (1, encode_replace_quotes(&[(5, SELL, 5, 1), (6, SELL, 20, 1)])),
        (2, encode_place_hold(7, 4, 3, 999)),
        (3, encode_full_order((9, BUY, 10, 3), IOC, 0, TAKER_ACCOUNTS)),
    ];
    let case = Case::new(DEADLINE_SLOT + 10, &instructions);
    case.assert_events_are_checked();
}

/// Runs the block while a record has `$value` in `$field`, as if the programs ignored that field.
macro_rules! ignore_field {
    ($state:ident => $table:expr, $index:expr, $field:ident = $value:expr) => {
        |$state: &mut State, block: &mut CheckedBlock| {
            let value = $table.update_record($index, |record| std::mem::replace(&mut record.$field, $value));
            let receipts = run_block($state, block, None);
            $table.update_record($index, |record| record.$field = value);
            receipts
        }
    };
}

pub(super) use ignore_field;

#[test]
fn sponsor_signs_for_the_fee_and_for_nothing_else() {
    let create_case = |is_sponsored, from| {
        Case::from_draft(&[], encode_transfer(from, 4, 1), |draft| {
            (draft.is_sponsored, draft.fee_account, draft.signers) = (is_sponsored, 6, vec![(3, 3), (2, 2)])
        })
    };
    create_case(false, 10).assert_transaction_bug_violates(5, |transaction| transaction.is_sponsored = true);
    create_case(true, 7)
        .assert_transaction_bug_violates(5, |transaction| transaction.cosigners.extend_from_within(..));
}

#[test]
fn missing_guardian_or_issuer_signature_is_detected() {
    let add_signer =
        |transaction: &mut Transaction| transaction.cosigners.push(Signer { wallet: 0, key: derive_key(0) });
    let setup = [(1, encode_set_guardians(&[0], 1, false))];
    Case::from_draft(&setup, encode_recover_wallet(1, derive_key(9)), |_| ())
        .assert_transaction_bug_violates(5, add_signer);
    Case::from_draft(&[(3, encode_set_guardians(&[0], 1, true))], encode_noop(), |_| ())
        .assert_transaction_bug_violates(5, add_signer);
    for instruction in [encode_freeze_account(1, 4, true), encode_freeze_seat(1, 1, true)] {
        Case::from_draft(&[], instruction, |_| ()).assert_transaction_bug_violates(7, add_signer);
    }
}

#[test]
fn frozen_funds_do_not_move() {
    for account in [10, 4] {
        Case::from_draft(&[(0, encode_freeze_account(1, account, true))], encode_transfer(10, 4, 1), |_| ())
            .assert_run_violates(5, ignore_field!(state => state.accounts, account, status = 1));
    }
    for instruction in
        [encode_withdraw(10, 1), encode_order((9, BUY, 10, 1), IOC), encode_replace_quotes(&[(9, BUY, 5, 1)])]
    {
        Case::from_draft(&[(0, encode_freeze_seat(1, 3, true))], instruction, |_| ())
            .assert_run_violates(5, ignore_field!(state => state.edit_book(0).seats, 2, is_base_frozen = 0));
    }
}

#[test]
fn order_expires_in_its_slot_and_is_not_filled_afterwards() {
    // The block's slot is 50.
    for (expiry_slot, wrong_slot, instruction) in
        [(50, 49, encode_noop()), (51, 51, encode_noop()), (49, 49, encode_order((9, BUY, 5, 1), IOC))]
    {
        Case::from_draft(
            &[(1, encode_expiring_order((7, SELL, 5, 1), GTC, expiry_slot))],
            instruction,
            |_| (),
        )
        .assert_bug_violates(10, |_, block| block.header.slot = wrong_slot);
    }
}

#[test]
fn fill_or_kill_and_reduction_have_the_signed_quantity() {
    Case::from_draft(&[], encode_order((9, BUY, 10, 9), FOK), |_| ())
        .assert_order_bug_violates(7, |order| order.time_in_force = TimeInForce::ImmediateOrCancel);
    for quantity in [1, 5] {
        Case::from_draft(&[(3, encode_order((9, BUY, 5, 5), GTC))], encode_reduce_order(9, 2), |_| ())
            .assert_transaction_bug_violates(7, |transaction| {
                transaction.instruction = Instruction::ReduceOrder { market: 0, client_order_id: 9, quantity }
            });
    }
}

#[test]
fn set_and_min_fee_change_only_as_approved() {
    let change = encode_change(1, 128, &[1], &[(1, derive_key(9))]);
    let setup = [0, 1].map(|validator| (1, encode_approval(&change, validator, validator.into())));
    let create_case = |setup| Case::from_draft(setup, encode_approval(&change, 2, 2), |draft| draft.fee = 51);
    let bugs: [fn(&mut ValidatorChange); 4] = [
        |change| change.min_fee += 1,
        |change| change.removed.push(2),
        |change| change.members.clear(),
        |change| change.members[0].stake += 1,
    ];
    for plant_bug in bugs {
        create_case(&setup[..]).assert_transaction_bug_violates(8, |transaction| {
            let Instruction::ApproveChange(approval) = &mut transaction.instruction else { unreachable!() };
            plant_bug(&mut approval.change)
        });
    }
    let case = create_case(&setup[..1]);
    case.assert_bug_violates(8, |state, _| state.global.min_fee = 0);
    case.assert_bug_violates(7, |state, _| {
        let approvals = &mut Arc::make_mut(state.governance.as_mut().unwrap()).approvals;
        approvals[1] = approvals[0];
    });
}

fn create_version_4_case(slot: u64, wallet: u32, instruction: Vec<u8>) -> Case {
    let mut case = Case::new(slot, &[(wallet, instruction)]);
    case.chain.version = 4;
    case
}

#[test]
fn suspended_seat_is_neither_filled_nor_resumed_with_its_orders() {
    for (wallet, instruction) in [(3, encode_order((9, BUY, 10, 5), IOC)), (2, encode_schedule_cancel(0))] {
        create_version_4_case(DEADLINE_SLOT + 10, wallet, instruction)
            .assert_bug_violates(10, |_, block| block.header.version = 3);
    }
}

#[test]
fn maker_removes_only_stale_orders() {
    // The orders of wallet 1, whose seat has index 0, outrank the suspended seat's.
    for instruction in [encode_order((9, BUY, 10, 1), POST_ONLY), encode_replace_quotes(&[(9, BUY, 10, 1)])] {
        create_version_4_case(DEADLINE_SLOT + 10, 3, instruction)
            .assert_run_violates(10, ignore_field!(state => state.edit_book(0).seats, 0, cancel_value = 1));
    }
}

#[test]
fn approval_by_a_trade_key_is_detected() {
    let setup = [(3, encode_set_trade_key(derive_key(9)))];
    let mut case = Case::from_draft(&setup, encode_noop(), |draft| {
        (draft.is_sponsored, draft.fee_account, draft.signers) = (true, 0, vec![(3, 9), (0, 0)])
    });
    let add_guardian = |draft: &mut Draft| draft.signers.push((1, 1));
    case.chain.run_adjusted(0, encode_set_guardians(&[1, 3], 1, true), add_guardian);
    case.chain.version = 4;
    case.assert_bug_violates(5, |_, block| block.header.version = 3);
}

#[test]
fn freeze_that_misses_a_seat_is_detected() {
    let mut case = Case::from_draft(&[], encode_freeze_wallet(1, 4, true), |draft| {
        draft.fee = 51;
        draft.signers.push((0, 0));
    });
    case.chain.version = 5;
    case.assert_transaction_bug_violates(7, |transaction| {
        transaction.instruction = Instruction::FreezeAccount { asset: 1, account: 4, is_frozen: true }
    });
}

#[test]
fn trade_sequence_changes_only_as_signed() {
    let (mut chain, key) = (Chain { version: 5, ..Chain::with_version_3() }, derive_key(9));
    chain.apply_instruction(3, encode_grant_trade_key(key));
    let trade = Draft { signers: vec![(3, 9)], nonce: 1 << 52, ..chain.draft_transaction(3, encode_noop()) };
    let mut case = Case { entries: vec![chain.sign_draft(&trade)], chain };
    // The trade consumes a wallet nonce, so it could run again.
    case.assert_transaction_bug_violates(8, |transaction| {
        (transaction.sender.key, transaction.nonce) = (derive_key(3), 1)
    });
    case.entries = vec![case.chain.sign_draft(&case.chain.draft_transaction(3, encode_set_trade_key(key)))];
    case.assert_transaction_bug_violates(6, |transaction| {
        transaction.instruction = Instruction::GrantTradeKey { key }
    });
}

#[test]
fn second_trade_sequence_of_a_wallet_is_detected() {
    let (mut chain, grant) =
        (Chain { version: 5, ..Chain::with_version_3() }, encode_grant_trade_key(derive_key(9)));
    chain.apply_instruction(3, grant.clone());
    let case = Case { entries: vec![chain.sign_draft(&chain.draft_transaction(3, grant))], chain };
    case.assert_bug_violates(6, |state, _| state.trade_sequences.get_lookup_mut().by_wallet.clear());
}

/// A block of version 5 in `slot`, with `instruction` of `wallet`. The hold from account 4 to account 7 has id 4.
fn create_version_5_case(slot: u64, wallet: u32, instruction: Vec<u8>) -> Case {
    let mut case = Case::new(slot, &[(wallet, instruction)]);
    case.chain.version = 5;
    case
}

#[test]
fn version_5_instructions_run_only_as_signed() {
    let (order, transfer) = (encode_order((9, BUY, 10, 1), IOC), encode_transfer(7, 4, 1));
    let encode_pair = |first: &[u8], second: &[u8]| encode_atomic_batch(&[first.to_vec(), second.to_vec()]);
    for (wallet, signed, executed, invariant) in [
        (1, encode_transfer_batch(4, &[(7, 1), (10, 2)]), encode_transfer_batch(4, &[(10, 1), (7, 2)]), 7),
        (1, encode_transfer_batch(4, &[(7, 1); 2]), encode_transfer_batch(4, &[(7, 1)]), 7),
        (1, encode_transfer_batch(4, &[(7, 1)]), encode_transfer_batch(4, &[(7, 1); 2]), 7),
        (2, encode_pair(&order, &transfer), encode_atomic_batch(std::slice::from_ref(&order)), 7),
        (2, encode_pair(&transfer, &order), encode_pair(&transfer, &encode_order((9, BUY, 10, 2), IOC)), 9),
        (1, encode_extend_hold(4, 7, 4, 1, 0), encode_extend_hold(4, 7, 4, 2, 0), 7),
        (1, encode_extend_hold(4, 7, 4, 1, 200), encode_extend_hold(4, 7, 4, 1, 201), 7),
        (2, encode_capture_hold_part(4, 7, 4, 1), encode_capture_hold(4, 7, 4, 1), 7),
        (2, encode_capture_hold(4, 7, 4, 1), encode_capture_hold_part(4, 7, 4, 1), 7),
        (0, encode_set_market_status(true), encode_set_market_status(false), 7),
    ] {
        let Case { chain, entries } = create_version_5_case(50, wallet, executed);
        let executed = chain.check_entries(&entries).entries[0].transaction.clone().unwrap();
        create_version_5_case(50, wallet, signed)
            .assert_transaction_bug_violates(invariant, |transaction| *transaction = executed);
    }
}

#[test]
fn version_5_instructions_need_their_signers() {
    for (instruction, owner, invariant) in [
        (encode_transfer_batch(4, &[(7, 1)]), 1, 5),
        (encode_atomic_batch(&[encode_transfer(4, 7, 1)]), 1, 5),
        (encode_extend_hold(4, 7, 4, 1, 0), 1, 5),
        (encode_capture_hold_part(4, 7, 4, 1), 2, 5),
        (encode_set_market_status(true), 0, 7),
    ] {
        create_version_5_case(50, 3, instruction).assert_transaction_bug_violates(invariant, |transaction| {
            transaction.cosigners.push(Signer { wallet: owner, key: derive_key(owner) })
        });
    }
}

#[test]
fn change_that_survives_a_failed_atomic_batch_is_detected() {
    let instruction = encode_atomic_batch(&[encode_order((9, BUY, 5, 1), GTC), encode_cancel_order(8)]);
    create_version_5_case(50, 3, instruction).assert_run_violates(8, |state, block| {
        let receipts = run_block(state, block, None);
        state.markets.update_record(0, |market| market.take_sequence());
        receipts
    });
}

#[test]
fn trade_in_a_cancel_only_market_is_detected() {
    for instruction in [encode_order((9, BUY, 10, 1), IOC), encode_replace_quotes(&[(9, BUY, 5, 1)])] {
        let mut case = create_version_5_case(50, 3, instruction);
        case.chain.apply_instruction(0, encode_set_market_status(true));
        case.assert_run_violates(11, ignore_field!(state => state.markets, 0, is_cancel_only = 0));
    }
}

#[test]
fn second_seat_of_a_wallet_is_detected() {
    Case::from_instruction(encode_deposit(10, 1)).assert_bug_violates(5, |state, _| {
        let seat = state.books[0].seats[2];
        state.books[0].seats.get_lookup_mut().remove(2, &seat);
    });
}

#[test]
fn order_that_the_index_of_its_seat_loses_is_detected() {
    // The programs neither keep nor cancel the order, and rest its quote a second time.
    Case::new(50, &[(2, encode_replace_quotes(&[(2, SELL, 10, 4)]))]).assert_bug_violates(7, |state, _| {
        let order = state.books[0].orders[1];
        state.books[0].orders.get_lookup_mut().remove(1, &order);
    });
}
