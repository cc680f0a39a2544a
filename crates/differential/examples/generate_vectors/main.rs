//! Prints `docs/execution-vectors-N.json` for the rules version N in its argument: scripted blocks, then short random ones, each kept only if it covers a new case.

mod version_7;

use std::collections::BTreeSet;

use mesa_differential::{
    Coverage, ExecutorPair, Generator, INITIAL_BALANCE, Profile, Signing, VECTOR_WALLET_COUNT,
    build_approval, build_member, build_vector_genesis, get_account, get_key,
};
use mesa_executor::Strategy;
use mesa_types::batch::{Payment, split_payments};
use mesa_types::{
    Code, Event, ExecutedBlock, Funding, Instruction, Leg, MarketId, Quote, ReceiptView, SelfTrade,
    ShortList, Side, Slot, TimeInForce, Transaction, ValidatorChange, ValidatorId, WalletId,
};
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::json;

/// Names the rules that a receipt shows in neither its code nor the kinds of its events.
fn list_special_cases(transaction: &Transaction<'_>, receipt: ReceiptView<'_>) -> Vec<String> {
    let (body, code) = (&transaction.body, receipt.get_code());
    let tag = std::mem::discriminant(&body.instruction);
    let count_events = |is_counted: fn(&Event) -> bool| receipt.iter_events().filter(is_counted).count();
    let mut cases = Vec::new();
    match &body.instruction {
        Instruction::ReplaceQuotes { quotes, .. } if code == Code::Applied => {
            let placed_count = count_events(|event| matches!(event, Event::OrderPlaced(_)));
            let skipped_count = count_events(
                |event| matches!(event, Event::OrderCancelled(order) if order.is_skipped_quote()),
            );
            cases.push(format!("skip code {}", receipt.get_index()));
            cases.extend((placed_count + skipped_count < quotes.len()).then(|| "kept quote".to_owned()));
        }
        Instruction::PlaceHold { .. } if code == Code::InvalidParameter => {
            cases.push(format!("{tag:?} {code:?}"));
        }
        _ if code == Code::FeeTooLow && body.envelope.fee > 1 => cases.push("fee above min_fee".to_owned()),
        _ => {}
    }
    cases
}

/// Lists each result code, and each pair of an instruction (or the end of the block) and an event that it emitted.
fn list_cases(executed: &ExecutedBlock) -> Vec<String> {
    let mut entries = executed.block.iter_entries();
    let cases = executed.receipts.iter().flat_map(|receipt| {
        let transaction = entries.next().and_then(|entry| Transaction::decode(entry).ok());
        let special_cases = transaction.as_ref().map(|transaction| list_special_cases(transaction, receipt));
        let tag = transaction.map(|transaction| std::mem::discriminant(&transaction.body.instruction));
        let is_applied = receipt.get_code() == Code::Applied;
        let events = receipt.iter_events().filter(move |_| is_applied);
        (events.map(move |event| format!("{tag:?} {:?}", std::mem::discriminant(&event))))
            .chain([format!("{:?}", receipt.get_code())])
            .chain(special_cases.into_iter().flatten())
    });
    let ends_early =
        executed.receipts.get(0).is_some_and(|receipt| receipt.get_code() == Code::InvalidSignature);
    cases
        .chain(executed.delta.min_fee.map(|_| "changes min_fee".to_owned()))
        .chain(ends_early.then(|| "ends early".to_owned()))
        .collect()
}

/// Lists blocks in which wallet 3 deposits its whole fee balance and then leaves the market without paying.
/// The last three approve a validator change, schedule it, and find it pending.
fn list_scripted_blocks(min_fee: u64) -> [Vec<Instruction>; 5] {
    let (market, fee_account) = (MarketId(0), get_account(3, 0));
    let place_order = |client_order_id, side| Instruction::PlaceOrder {
        market,
        quote: Quote { client_order_id, side, price: 100, quantity: 1 },
        time_in_force: TimeInForce::PostOnly,
        self_trade: SelfTrade::CancelResting,
        funding: Funding::Seat,
    };
    let (first_amount, last_amount) = (1_000, INITIAL_BALANCE - 1_000 - 6 * min_fee - 1);
    let entering = vec![
        Instruction::Deposit { market, account: get_account(3, 1), amount: first_amount },
        Instruction::Deposit { market, account: fee_account, amount: first_amount },
        place_order(0, Side::Sell),
        place_order(1, Side::Sell),
        place_order(2, Side::Buy),
        Instruction::Deposit { market, account: fee_account, amount: last_amount },
    ];
    let leaving = vec![
        Instruction::CancelOrder { market, client_order_id: 0 },
        Instruction::ReplaceQuotes { market, quotes: ShortList::default() },
        Instruction::Withdraw { market, account: fee_account, amount: last_amount },
    ];
    let removed = ShortList::try_from_iter([ValidatorId(0)]).expect("1 id");
    let members = ShortList::try_from_iter([build_member(4, 1)]).expect("1 member");
    let change = ValidatorChange {
        number: 1,
        proposal_slot: Slot(1),
        delay_windows: 128,
        min_fee: min_fee + 1,
        removed,
        members,
    };
    let approve = |validator: u16| vec![build_approval(change.clone(), validator, get_key(validator.into()))];
    [entering, leaving, approve(2), approve(3), approve(1)]
}

fn encode_block(executed: &ExecutedBlock) -> serde_json::Value {
    json!({
        "header": hex::encode(executed.block.get_header().encode()),
        "payload": hex::encode(executed.block.get_payload()),
        "block_id": executed.block.get_id(),
        "receipts": Vec::from_iter(executed.receipts.iter().map(|receipt| hex::encode(receipt.as_bytes()))),
        "state_hash": executed.result.state_hash,
        "receipts_hash": executed.result.receipts_hash,
        "result_hash": executed.result.compute_hash(),
    })
}

/// Lists blocks in which wallet 1 rests three asks and suspends its seat, and each kind of quote then removes one.
fn list_stale_order_blocks() -> [Vec<(u32, Instruction)>; 2] {
    let market = MarketId(1);
    let build_quote = |side, price| Quote { client_order_id: price, side, price, quantity: 1 };
    let replace_quotes = |side, prices: &[u64]| Instruction::ReplaceQuotes {
        market,
        quotes: ShortList::try_from_iter(prices.iter().map(|price| build_quote(side, *price)))
            .expect("at most 3"),
    };
    let place_bid = |price, time_in_force| Instruction::PlaceOrder {
        market,
        quote: build_quote(Side::Buy, price),
        time_in_force,
        self_trade: SelfTrade::CancelResting,
        funding: Funding::Seat,
    };
    let schedule_cancel = |slot| Instruction::ScheduleCancel { market, cancel_at_slot: Slot(slot) };
    let quoting = vec![
        (1, Instruction::Deposit { market, account: get_account(1, 2), amount: 1_000 }),
        (2, Instruction::Deposit { market, account: get_account(2, 1), amount: 1_000 }),
        (1, replace_quotes(Side::Sell, &[200, 202, 204])),
    ];
    let removing = vec![
        (1, schedule_cancel(1)),
        (1, schedule_cancel(0)),
        (2, place_bid(200, TimeInForce::PostOnly)),
        (2, replace_quotes(Side::Buy, &[202])),
        (2, place_bid(204, TimeInForce::Ioc)),
        (1, schedule_cancel(0)),
    ];
    [quoting, removing]
}

/// Executes the blocks whose results differ from version 3, which short random blocks rarely reach.
fn execute_version_4_blocks(pair: &mut ExecutorPair) -> Vec<ExecutedBlock> {
    let (market, trade_key_index, min_fee) = (MarketId(1), 8, pair.chain.tables.global.min_fee);
    let set_guardians = |guardians: &[u32]| Instruction::SetGuardians {
        guardians: ShortList::try_from_iter(guardians.iter().copied().map(WalletId))
            .expect("at most 1 guardian"),
        threshold: guardians.len() as u8,
        requires_approval: !guardians.is_empty(),
    };
    let transfer_fee_funds = |payer, payee, amount| Instruction::Transfer {
        leg: Leg { from: get_account(payer, 0), to: get_account(payee, 0), amount },
        reference: ShortList::default(),
    };
    let (account, amount, fee_funds) = (get_account(2, 1), 1, INITIAL_BALANCE - 5 * min_fee);
    // The sender, its key, the sponsor, the other cosigners, the instruction and the expected code.
    let transactions: [(_, _, _, &[u32], _, _); _] = [
        (2, 2, None, &[], Instruction::SetTradeKey { key: get_key(trade_key_index) }, Code::Applied),
        (1, 1, None, &[2], set_guardians(&[2]), Code::Applied),
        (2, trade_key_index, Some(1), &[], Instruction::Noop, Code::ApprovalRequired),
        (1, 1, None, &[2], set_guardians(&[]), Code::Applied),
        (2, trade_key_index, None, &[0; 4], Instruction::Noop, Code::Applied),
        (2, 2, None, &[], Instruction::Deposit { market, account, amount }, Code::Applied),
        (2, 2, None, &[], transfer_fee_funds(2, 0, fee_funds), Code::Applied),
        (2, 2, None, &[0; 4], Instruction::Withdraw { market, account, amount }, Code::Applied),
        (0, 0, None, &[], transfer_fee_funds(0, 2, fee_funds), Code::Applied),
    ];
    let mut blocks = Vec::from_iter(transactions.map(
        |(sender, key_index, sponsor, cosigners, instruction, expected_code)| {
            let mut body =
                pair.chain.build_body(sender, pair.chain.tables.wallets[sender as usize].nonce, instruction);
            body.cosigners =
                ShortList::try_from_iter(cosigners.iter().copied().map(WalletId)).expect("at most 4");
            body.envelope.fee_account = get_account(sponsor.unwrap_or(sender), 0);
            sponsor.inspect(|sponsor| body.add_sponsor(WalletId(*sponsor)).expect("at most 5"));
            body.envelope.fee = body.compute_required_fee(pair.chain.rules_version, min_fee);
            let entry = Signing::Real.sign_transaction(&body, |wallet| {
                get_key(if wallet.0 == sender { key_index } else { wallet.to_index() })
            });
            let executed = pair.execute_block(pair.chain.build_block(&[entry]), Strategy::Serial);
            assert_eq!(
                executed.receipts.get(0).map(|receipt| receipt.get_code()),
                Some(expected_code),
                "{body:?}"
            );
            executed
        },
    ));
    for instructions in list_stale_order_blocks() {
        let entries = pair.chain.sign_all(Signing::Real, instructions);
        blocks.push(pair.execute_block(pair.chain.build_block(&entries), Strategy::Serial));
    }
    blocks
}

/// Executes one block for each case of the batches, card holds and cancel-only markets that needs earlier state.
fn execute_version_5_blocks(pair: &mut ExecutorPair) -> Vec<ExecutedBlock> {
    let (market, from, to, hold_id) =
        (MarketId(0), get_account(1, 1), get_account(2, 1), pair.chain.tables.wallets[1].nonce);
    let reference = ShortList::try_from_iter(*b"INV-7").expect("5 bytes");
    let (leg, self_trade) = (Leg { from, to, amount: 100 }, SelfTrade::CancelResting);
    let extend = |added_amount, slot| Instruction::ExtendHold {
        from,
        to,
        hold_id,
        added_amount,
        expiry_slot: Slot(slot),
    };
    let capture =
        |amount| Instruction::CaptureHoldPart { from, to, hold_id, amount, reference: reference.clone() };
    let payments = [(to, 5), (get_account(2, 2), 1), (to, INITIAL_BALANCE), (to, 0), (from, 7)]
        .map(|(to, amount)| Payment { to, amount, reference: reference.clone() });
    let batch = |parts: &[&Instruction]| {
        Instruction::build_atomic_batch(parts.iter().copied().cloned()).expect("each part is permitted")
    };
    let build_quote = |side, price, quantity| Quote { client_order_id: price, side, price, quantity };
    let replace_asks = |prices: &[u64]| Instruction::ReplaceQuotes {
        market,
        quotes: ShortList::try_from_iter(prices.iter().map(|price| build_quote(Side::Sell, *price, 2)))
            .expect("at most 3"),
    };
    let deposit = Instruction::Deposit { market, account: from, amount: 1_000 };
    let (quote, funding) = (
        build_quote(Side::Buy, 301, 3),
        Funding::Accounts { base_account: to, quote_account: get_account(2, 0) },
    );
    let conversion =
        Instruction::PlaceOrder { market, quote, time_in_force: TimeInForce::Fok, self_trade, funding };
    let expiring_order = Instruction::PlaceExpiringOrder {
        market,
        quote,
        time_in_force: TimeInForce::Ioc,
        self_trade,
        expiry_slot: Slot(0),
    };
    let pay = |amount| Instruction::Transfer {
        leg: Leg { from: to, to: from, amount },
        reference: reference.clone(),
    };
    let set_status = |is_cancel_only| Instruction::SetMarketStatus { market, is_cancel_only };
    let transactions = [
        (
            1,
            Instruction::PlaceHold { leg, expiry_slot: Slot(100), reference: reference.clone() },
            Code::Applied,
        ),
        (1, extend(15, 0), Code::Applied),
        (1, extend(0, 200), Code::Applied),
        (2, extend(1, 0), Code::NotAuthorized),
        (1, extend(INITIAL_BALANCE, u64::MAX), Code::InsufficientFunds),
        (1, extend(0, u64::MAX), Code::InvalidParameter),
        (1, capture(40), Code::NotAuthorized),
        (2, capture(40), Code::Applied),
        (2, capture(76), Code::InvalidAmount),
        (2, capture(75), Code::Applied),
        (1, split_payments(from, &payments, 0).next().expect("one batch"), Code::Applied),
        (1, batch(&[&deposit, &replace_asks(&[300, 301]), &replace_asks(&[300, 0])]), Code::InvalidPrice),
        (1, batch(&[&deposit, &replace_asks(&[300, 301])]), Code::Applied),
        (2, batch(&[&conversion, &pay(u64::MAX)]), Code::InsufficientFunds),
        (0, set_status(true), Code::Applied),
        (2, conversion.clone(), Code::CancelOnly),
        (2, expiring_order, Code::CancelOnly),
        (1, batch(&[&deposit, &replace_asks(&[300, 301, 302])]), Code::Applied),
        (0, set_status(false), Code::Applied),
        (2, batch(&[&conversion, &pay(3)]), Code::Applied),
        (1, replace_asks(&[]), Code::Applied),
    ];
    Vec::from(transactions.map(|(sender, instruction, expected_code)| {
        let entries = pair.chain.sign_all(Signing::Real, [(sender, instruction)]);
        let executed = pair.execute_block(pair.chain.build_block(&entries), Strategy::Serial);
        assert_eq!(executed.receipts.get(0).map(|receipt| receipt.get_code()), Some(expected_code));
        executed
    }))
}

fn main() {
    rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .use_current_thread()
        .build_global()
        .expect("no pool exists yet");
    let rules_version = std::env::args()
        .nth(1)
        .and_then(|version| version.parse().ok())
        .expect("the argument is the rules version");
    let mut pair = ExecutorPair::new(build_vector_genesis(rules_version), Signing::Real);
    let mut coverage = Coverage::default();
    let snapshot = hex::encode(pair.chain.encode_snapshot());
    let (mut random, mut covered, mut blocks) = (StdRng::seed_from_u64(0), BTreeSet::new(), Vec::new());
    if rules_version >= 4 {
        let mut scripted = match rules_version {
            7.. => version_7::execute_version_7_blocks(&mut pair),
            _ => execute_version_4_blocks(&mut pair),
        };
        if (5..7).contains(&rules_version) {
            scripted.extend(execute_version_5_blocks(&mut pair));
        }
        for executed in scripted {
            coverage.record_block(&executed);
            blocks.push(encode_block(&executed));
        }
    }
    let mut scripted_blocks = list_scripted_blocks(pair.chain.tables.global.min_fee).into_iter();
    for attempt in 0..if rules_version >= 7 { 12_000 } else { 40_000 } {
        let profile = Profile {
            wallet_count: VECTOR_WALLET_COUNT,
            max_entry_count: 0,
            error_rate: if attempt < 5_000 || attempt % 2 == 0 { 0 } else { 40 },
            block_cost_limit: 0,
            signing: Signing::Real,
        };
        let parent = pair.chain.clone();
        // Some blocks follow skipped slots, so that orders have expired and a scheduled set has started.
        pair.chain.slot.0 += [0, 0, 0, 0, 0, 8, 600][attempt % 7];
        if rules_version >= 7 {
            pair.chain.time_ms += [0, 1, 10, 10, 30][attempt % 5];
        }
        let entries = match scripted_blocks.next() {
            Some(block) => {
                parent.sign_all(Signing::Real, block.into_iter().map(|instruction| (3, instruction)))
            }
            None => Generator::new(&mut random, profile, &pair.chain).generate_entries(3),
        };
        let executed = pair.execute_block(pair.chain.build_block(&entries), Strategy::Serial);
        let cases = list_cases(&executed);
        let mut new_coverage = coverage.clone();
        new_coverage.record_block(&executed);
        // The file of version 7 leaves the earlier cases to the earlier files.
        let count_missing = |coverage: &Coverage| {
            coverage.list_missing_cases(rules_version).len()
                - if rules_version >= 7 { coverage.list_missing_cases(6).len() } else { 0 }
        };
        let has_new_case = rules_version < 7 && cases.iter().any(|case| !covered.contains(case))
            || count_missing(&new_coverage) != count_missing(&coverage);
        if executed.block.get_payload().len() > 2_000 || !has_new_case {
            pair.roll_back_to(parent);
            continue;
        }
        covered.extend(cases);
        coverage = new_coverage;
        blocks.push(encode_block(&executed));
    }
    eprintln!("covered cases: {covered:#?}\nmissing cases: {:?}", coverage.list_missing_cases(rules_version));
    let genesis: serde_json::Value =
        serde_json::from_slice(&pair.chain.encode_genesis()).expect("the genesis is JSON");
    let final_snapshot = hex::encode(pair.chain.encode_snapshot());
    println!(
        "{:#}",
        json!({"version": 1, "genesis": genesis, "snapshot": snapshot, "blocks": blocks, "final_snapshot": final_snapshot})
    );
}
