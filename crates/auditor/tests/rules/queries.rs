//! The reads and the decoded views that served answers are checked against.

use mesa_auditor::transaction::{Instruction, Leg, TransactionView};
use mesa_auditor::{Event, OrderEvent, Posting, Table, compute_receipts_hash, get_code_name};

use crate::support::instructions::*;
use crate::support::*;

#[test]
fn accounts_of_a_wallet_are_listed() {
    let auditor = Chain::new().auditor;
    let list_accounts = |wallet| auditor.iter_wallet_accounts(wallet).map(|(id, _)| id).collect::<Vec<_>>();
    assert_eq!((list_accounts(1), list_accounts(4)), (vec![5, 4, 3], vec![]));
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
    assert_eq!(
        Vec::from_iter(accounts.iter_changed_records().map(|(index, bytes)| (index, bytes.to_vec()))),
        expected
    );
}
