//! The reads and the decoded views that served answers are checked against.

use mesa_auditor::records::Hold;
use mesa_auditor::transaction::{Instruction, Leg, TransactionView};
use mesa_auditor::{BookLevel, Event, OrderEvent, Posting, Table, compute_receipts_hash, get_code_name};

use crate::support::instructions::*;
use crate::support::*;

#[test]
fn accounts_and_holds_are_listed() {
    let mut chain = Chain::new();
    for (wallet, from, to) in [(1, 4, 10), (2, 7, 10), (1, 4, 7)] {
        chain.apply_instruction(wallet, encode_place_hold(from, to, 9, 999));
    }
    chain.apply_instruction(3, encode_void_hold(7, 10, 0));
    let auditor = &chain.auditor;
    let list_accounts = |wallet| auditor.iter_wallet_accounts(wallet).map(|(id, _)| id).collect::<Vec<_>>();
    assert_eq!((list_accounts(1), list_accounts(4)), (vec![5, 4, 3], vec![]));
    let first = Hold { from: 4, to: 10, hold_id: 0, amount: 9, expiry_slot: 999 };
    let third = Hold { to: 7, hold_id: 1, ..first };
    assert_eq!(auditor.iter_outgoing_holds(4).collect::<Vec<_>>(), [(2, &third), (0, &first)]);
    assert_eq!(auditor.iter_incoming_holds(10).collect::<Vec<_>>(), [(0, &first)]);
    assert_eq!(auditor.iter_outgoing_holds(7).count(), 0);
}

#[test]
fn books_are_listed_best_first() {
    let mut chain = Chain::new();
    chain.apply_instruction(1, encode_deposit(5, 100_000));
    let quotes: Vec<Quote> = (0..30).map(|id| (id, BUY, 5 + id * 7 % 10 * 5, id + 1)).collect();
    chain.apply_instruction(1, encode_replace_quotes(&quotes));
    let auditor = &chain.auditor;
    let mut expected: Vec<u64> = (0..30).collect();
    assert!(auditor.iter_seat_orders(0, 1).map(|order| order.client_order_id).eq(expected.clone()));
    expected.sort_by_key(|id| std::cmp::Reverse(quotes[*id as usize].2));
    assert!(auditor.iter_book_orders(0, BUY).map(|order| order.client_order_id).eq(expected));
    let levels = [(50, 54), (45, 45)].map(|(price, quantity)| BookLevel { price, quantity, order_count: 3 });
    assert_eq!(auditor.list_book_levels(0, BUY, 2), levels);
    assert_eq!(
        [(0, SELL), (0, 2), (1, BUY)].map(|(id, side)| auditor.iter_book_orders(id, side).count()),
        [0; 3]
    );
    assert_eq!(auditor.find_seat(0, 1).map(|(index, seat)| (index, seat.order_count)), Some((0, 30)));
    assert!(auditor.find_seat(0, 2).is_none());
}

#[test]
fn records_are_read_at_every_unfinalized_block() {
    let mut chain = Chain::new();
    let locations = [(Table::Accounts, 4), (Table::Accounts, 12), (Table::Seats(0), 0), (Table::Wallets, 1)];
    let mut history = Vec::new();
    for instruction in
        [encode_noop(), encode_deposit(4, 5), encode_open_wallet(derive_key(9)), encode_deposit(4, 1)]
    {
        chain.apply_instruction(1, instruction);
        let records =
            locations.map(|(table, index)| chain.auditor.get_record(table, index).map(<[u8]>::to_vec));
        history.push((chain.auditor.get_head().block_id, records));
    }
    for (block_id, records) in &history {
        for ((table, index), expected) in locations.into_iter().zip(records) {
            assert_eq!(chain.auditor.get_record_at(block_id, table, index), Ok(expected.as_deref()));
        }
    }
    assert!(chain.auditor.get_record_at(&ZERO, Table::Accounts, 4).is_err());
}

#[test]
fn receipts_and_transactions_are_decoded() {
    let mut chain = Chain::new();
    chain.apply_instruction(2, encode_deposit(7, 500));
    chain.apply_instruction(2, encode_order((8, SELL, 15, 6), GTC));
    let taker = chain.draft_transaction(1, encode_full_order((1, BUY, 20, 4), IOC, 0, Some([4, 5])));
    let block = chain.check_entries(&[chain.sign_draft(&taker)]);
    let result = chain.auditor.execute_block(&block).unwrap();
    let receipt = mesa_auditor::Receipt::decode(result.iter_receipts().next().unwrap()).unwrap();
    assert_eq!(compute_receipts_hash(&result.iter_receipts().collect::<Vec<_>>()), result.receipts_hash);
    assert_eq!([0, 110, 99].map(get_code_name), [Some("applied"), Some("insufficient_funds"), None]);
    let order = OrderEvent { market: 0, wallet: 2, client_order_id: 8, side: SELL, price: 15, quantity: 4 };
    let expected = [
        Event::Fee(Posting { account: 3, amount: 1, balance: INITIAL_BALANCE - 1 }),
        Event::Fill { order, remaining: 2 },
        Event::Debit(Posting { account: 5, amount: 60, balance: INITIAL_BALANCE - 60 }),
        Event::Credit(Posting { account: 4, amount: 40, balance: INITIAL_BALANCE + 40 }),
    ];
    assert_eq!(receipt.iter_events().collect::<Vec<_>>(), expected);
    assert_eq!(
        block.iter_transactions().map(|(index, id, _)| (index, id)).collect::<Vec<_>>(),
        [(0, receipt.id)]
    );

    let instruction = encode![1u8, 4u32, 7u32, 9u64, 2u8, *b"ab"];
    let draft =
        Draft { writes: vec![(1, 4)], reads: vec![(2, 1)], ..chain.draft_transaction(1, instruction) };
    let bytes = chain.sign_draft(&draft);
    let view = TransactionView::decode(&bytes).unwrap();
    assert_eq!(view.transaction.instruction, Instruction::Transfer(Leg { from: 4, to: 7, amount: 9 }));
    assert_eq!((view.reference, view.body), (&b"ab"[..], &draft.encode_body()[..]));
    assert_eq!((view.writes, view.reads), (&[[1, 4, 0, 0, 0]][..], &[[2, 1, 0, 0, 0]][..]));
}

#[test]
fn result_lists_written_and_changed_records() {
    let mut chain = Chain::new();
    let block =
        chain.check_entries(&[chain.sign_draft(&chain.draft_transaction(1, encode_transfer(4, 4, 5)))]);
    let result = chain.auditor.execute_block(&block).unwrap();
    let [wallets, accounts] = result.iter_changes().collect::<Vec<_>>()[..] else {
        panic!("expected 2 tables")
    };
    assert_eq!((wallets.table, wallets.indexes), (Table::Wallets, &[1][..]));
    assert_eq!((accounts.table, accounts.indexes), (Table::Accounts, &[0, 3, 4][..]));
    let expected = [0, 3].map(|index| (index, chain.auditor.get_record(Table::Accounts, index).unwrap()));
    assert_eq!(accounts.iter_changed_records().collect::<Vec<_>>(), expected);
}
