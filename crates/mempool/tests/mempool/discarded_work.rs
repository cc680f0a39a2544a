//! Orders whose failure discards work that their cost bound does not cover.

use mesa_mempool::{OutboxError, PendingTransaction};
use mesa_types::instruction::{Funding, Quote, SelfTrade, Side};
use mesa_types::*;

use crate::ledger::*;
use crate::support::*;

const COST_TARGET: u64 = 4_000_000;

fn build_order(time_in_force: TimeInForce) -> Instruction {
    let quote = Quote { client_order_id: 0, side: Side::Sell, price: 1, quantity: 600 };
    Instruction::PlaceOrder {
        market: MarketId(0),
        quote,
        time_in_force,
        self_trade: SelfTrade::default(),
        funding: Funding::Seat,
    }
}

fn build_entry(wallet: u32, nonce: u64, instruction: &Instruction) -> PendingTransaction {
    build_edited(wallet, nonce, |body| {
        *body = TransactionBody::new(body.envelope, ShortList::default(), instruction.clone());
        body.envelope.fee = body.compute_required_fee(5, MIN_FEE);
    })
}

/// Returns each instruction, and how many of it take the slower executor 6 ms.
fn list_instructions() -> [(Instruction, usize); 3] {
    let cancel_all = Instruction::ReplaceQuotes { market: MarketId(0), quotes: ShortList::default() };
    let build_batch = |part| Instruction::build_atomic_batch([part]).unwrap();
    [
        (build_order(TimeInForce::Fok), 200),
        (build_batch(build_order(TimeInForce::Ioc)), 34),
        (build_batch(cancel_all), 34),
    ]
}

fn start_backlogs(instruction: &Instruction, wallet_count: u32) -> Network {
    let network = Network::with_cost_target(4, 5, COST_TARGET);
    for wallet in 100..100 + wallet_count {
        for nonce in 0..2_000 {
            network.submit_transaction(wallet as usize % 4, build_entry(wallet, nonce, instruction)).unwrap();
        }
    }
    network
}

#[test]
fn one_wallet_takes_half_of_the_discard_budget_and_delays_no_entry_of_its_lane() {
    for (instruction, max_count) in list_instructions() {
        let mut network = start_backlogs(&instruction, 1);
        network.run_slots(4);
        for nonce in 0..8 {
            network.submit_nonces(0, 1, nonce..nonce + 1);
            network.submit_transaction(0, build_entry(2, nonce, &instruction)).unwrap();
            let keys = list_keys(&network.run_slot());
            assert!(keys.contains(&(1, nonce)) && keys.contains(&(2, nonce)), "{keys:?}");
            assert!((max_count / 4..=max_count / 2 + 2).contains(&keys.len()), "{keys:?}");
        }
    }
}

#[test]
fn many_wallets_share_the_discard_budget_and_no_leader_is_reported_for_it() {
    for (instruction, max_count) in list_instructions() {
        let mut network = start_backlogs(&instruction, 12);
        network.run_slots(4);
        let entry_counts = Vec::from_iter((0..24).map(|_| network.run_slot().get_entry_count()));
        assert!(
            entry_counts.iter().all(|count| (max_count / 2..=max_count).contains(count)),
            "{entry_counts:?}"
        );
        assert_eq!(network.omission_reports, []);
    }
}

#[test]
fn a_leader_that_omits_such_orders_with_a_free_budget_is_reported() {
    let mut network = Network::new(4, LANE_VERSION);
    network.run_slots(4);
    (0..4).for_each(|origin| {
        network.inject_batch(origin, [build_entry(origin.into(), 0, &build_order(TimeInForce::Fok))])
    });
    for _ in 0..4 {
        network.faulty_payload = Some(Default::default());
        network.run_slot();
    }
    network.exchange_frames();
    assert_eq!(network.omission_reports.len(), 4);
}

#[test]
fn a_backlog_waits_in_the_outbox_in_turn_and_no_batch_expires() {
    let (instruction, max_count) = list_instructions()[1].clone();
    for wallet_count in [1, 200] {
        let mut network = Network::with_cost_target(4, 5, COST_TARGET);
        for (nonce, wallet) in (0..6_000 / wallet_count)
            .flat_map(|nonce| (100..100 + wallet_count).map(move |wallet| (nonce, wallet)))
        {
            network.submit_transaction(0, build_entry(wallet, nonce.into(), &instruction)).unwrap();
        }
        network.run_slots(8);
        network.submit_transaction(0, build_entry(1, 0, &build_order(TimeInForce::Fok))).unwrap();
        network.submit_nonces(0, 1, 1..2);
        network.run_slots(16);
        assert_eq!(network.get_nonce(1), 2, "{wallet_count} wallets");
        let entry_counts = Vec::from_iter((0..100).map(|_| network.run_slot().get_entry_count()));
        assert!(
            entry_counts.iter().all(|count| *count >= max_count / 2),
            "{wallet_count} wallets: {entry_counts:?}"
        );
    }
}

/// Returns a network in which `wallet_count` wallets each have `entry_count` atomic batches at origin 0.
fn start_flood(cost_target: u64, wallet_count: u32, entry_count: u64) -> Network {
    let (network, instruction) = (Network::with_cost_target(4, 5, cost_target), &list_instructions()[1].0);
    for (nonce, wallet) in
        (0..entry_count).flat_map(|nonce| (100..100 + wallet_count).map(move |id| (nonce, id)))
    {
        network.submit_transaction(0, build_entry(wallet, nonce, instruction)).unwrap();
    }
    network
}

#[test]
fn a_turn_takes_as_much_discard_cost_in_fok_orders_as_in_an_atomic_batch() {
    let (mut network, round_slots) = (start_flood(COST_TARGET, 340, 20), 10);
    network.run_slots(8);
    for nonce in 0..12 {
        network.submit_transaction(0, build_entry(1, nonce, &build_order(TimeInForce::Fok))).unwrap();
    }
    network.run_slots(3 * round_slots);
    assert_eq!(network.get_nonce(1), 12);
}

#[test]
fn a_long_round_refuses_only_a_backlog_of_entries_with_a_discard_cost() {
    let (mut network, order) = (start_flood(COST_TARGET / 4, 450, 2), build_order(TimeInForce::Fok));
    let count_admitted = |network: &Network, wallet| {
        let submit_order = |nonce| network.submit_transaction(0, build_entry(wallet, nonce, &order));
        (0..100).map(submit_order).take_while(|result| *result != Err(OutboxError::Overloaded)).count()
    };
    network.run_slots(40);
    assert_eq!(count_admitted(&network, 1), 9);
    assert_eq!(network.submit_nonces(0, 2, 0..100), 100);
    network.run_slots(80);
    assert_eq!((network.get_nonce(1), count_admitted(&network, 3)), (9, 100));
}

#[test]
fn entries_with_a_discard_cost_leave_capacity_to_payments() {
    let (mut outbox, order) = (mesa_mempool::Outbox::new(4_096), build_order(TimeInForce::Fok));
    let mut submit_orders = |wallets: std::ops::Range<u32>, nonce_count| {
        for (wallet, nonce) in wallets.flat_map(|wallet| (0..nonce_count).map(move |nonce| (wallet, nonce))) {
            outbox.insert(build_entry(wallet, nonce, &order), build_sender(0)).ok();
        }
        outbox.get_occupancy()
    };
    assert_eq!(submit_orders(0..1_100, 2), 2_048 + 76);
    assert_eq!(submit_orders(2_000..6_000, 1), 3_072);
    assert_eq!(outbox.insert(build_transaction(9_000, 0), build_sender(0)), Ok(()));
}

#[test]
fn blocked_transactions_leave_capacity_to_entries_with_a_discard_cost() {
    let (mut outbox, order) = (mesa_mempool::Outbox::new(4_096), build_order(TimeInForce::Fok));
    for wallet in 0..2_048 {
        outbox.insert(build_transaction(wallet, 1), build_sender(0)).unwrap();
    }
    for (wallet, nonce) in (3_000..3_600).flat_map(|wallet| (0..2).map(move |nonce| (wallet, nonce))) {
        let result = outbox.insert(build_entry(wallet, nonce, &order), build_sender(0));
        assert_eq!(result.is_ok(), wallet < 3_512, "wallet {wallet} has {result:?} for nonce {nonce}");
    }
    assert_eq!(outbox.get_occupancy(), 3_072);
}
