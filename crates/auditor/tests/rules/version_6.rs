//! What rules version 6 changes. Each test also gives the result of version 5.
//!
//! The hold limit and the table factor need millions of holds, so the unit tests of `programs::holds` cover them.

use crate::support::instructions::*;
use crate::support::*;
use crate::version_4::{CAUSES, create_book};

#[test]
fn post_only_order_examines_at_most_16_orders() {
    // A buy at 15 also crosses a live order, after the stale ones.
    for (stale_count, price, codes) in [
        (16, 10, [0, 0]),
        (17, 10, [0, 112]),
        (15, 15, [118, 118]),
        (16, 15, [118, 112]),
        (256, 10, [0, 112]),
        (257, 10, [112, 112]),
    ] {
        let quote = (7, BUY, price, 1);
        let expected = codes.map(|code| (code, if code == 0 { stale_count + 2 } else { 1 }));
        for cause in CAUSES {
            for instruction in [encode_order(quote, POST_ONLY), encode_expiring_order(quote, POST_ONLY, 5000)]
            {
                let run_order = |version| {
                    let mut chain = create_book(version, cause, stale_count.into());
                    let receipt = chain.run_instruction(3, instruction.clone());
                    (receipt.code, receipt.event_count)
                };
                assert_eq!([5, 6].map(run_order), expected, "{cause:?}, {stale_count} orders, price {price}");
            }
        }
    }
}

/// Checks that `entry` yields `code`, and costs `extra_cost` more than its length, one signature and its events.
#[track_caller]
fn assert_extra_cost(version: u8, entry: &[u8], code: u16, extra_cost: u64) {
    let entries = [entry.to_vec(), Vec::new()];
    let run_entries = |limit| Chain { version, ..Chain::with_cost_limit(limit) }.run_entries(&entries);
    let cost = entry.len() as u64 + 100 + 25 * u64::from(run_entries(u64::MAX)[0].event_count) + extra_cost;
    for (limit, next_code) in [(cost, 1), (cost + 1, 2)] {
        let receipts = run_entries(limit);
        assert_eq!(
            [receipts[0].code, receipts[1].code],
            [code, next_code],
            "version {version}, limit {limit}"
        );
    }
}

#[test]
fn discard_cost_is_added_whatever_the_code() {
    let (chain, quote) = (Chain::new(), (1, BUY, 5, 1));
    let encode_funded_batch =
        |instructions: &[Vec<u8>]| encode_atomic_batch(&[&[encode_deposit(5, 100)], instructions].concat());
    let other_instructions = [
        encode_transfer(4, 7, 1),
        encode_withdraw(5, 1),
        encode_schedule_cancel(0),
        encode_reduce_order(1, 1),
        encode_cancel_order(1),
    ];
    for (instruction, code, extra_cost, discard_cost) in [
        (encode_order(quote, FOK), 116, 1000, 10_000),
        (encode_full_order(quote, FOK, 0, Some([4, 5])), 126, 1000, 10_000),
        (encode_order(quote, GTC), 116, 0, 0),
        (encode_order(quote, IOC), 116, 0, 0),
        (encode_order(quote, POST_ONLY), 116, 0, 0),
        (encode_expiring_order(quote, FOK, 5000), 114, 0, 0),
        (encode_replace_quotes(&[quote]), 116, 0, 0),
        (encode_atomic_batch(&[]), 114, 4000, 0),
        (encode_funded_batch(&other_instructions), 119, 4000, 0),
        (encode_funded_batch(&[encode_order(quote, GTC)]), 0, 4000, 60_000),
        (encode_funded_batch(&[encode_order(quote, FOK)]), 126, 4000, 60_000),
        (encode_funded_batch(&[encode_expiring_order(quote, GTC, 5000)]), 0, 4000, 60_000),
        (encode_funded_batch(&[encode_replace_quotes(&[])]), 0, 4000, 60_000),
        (encode_funded_batch(&[encode_order(quote, IOC), encode_replace_quotes(&[quote])]), 0, 4000, 60_000),
    ] {
        let draft = Draft { fee: 2, ..chain.draft_transaction(1, instruction) };
        let entry = chain.sign_draft(&draft);
        let expired_entry = chain.sign_draft(&Draft { expiry_slot: 0, ..draft });
        for (version, extra_cost) in [(5, extra_cost), (6, extra_cost + discard_cost)] {
            assert_extra_cost(version, &entry, code, extra_cost);
            assert_extra_cost(version, &expired_entry, 4, extra_cost);
            assert_extra_cost(version, &entry[..entry.len() - 1], 2, 0);
        }
    }
}
