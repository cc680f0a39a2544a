//! Properties of an executed block that a comparison of hashes does not cover.

use mesa_types::block::FIRST_RULES_VERSION;
use mesa_types::cost::EVENT_COST;
use mesa_types::state::{StateTables, TableDelta};
use mesa_types::{Event, ExecutedBlock, StateDelta, TableId, Transaction};

/// Asserts that `delta` lists no record that has the same value in `parent`.
pub(crate) fn assert_minimal_delta(parent: &StateTables, delta: &StateDelta) {
    fn assert_all_changed<R: PartialEq + std::fmt::Debug>(priors: &[R], delta: &TableDelta<R>) {
        for (index, record) in &delta.0 {
            assert_ne!(priors.get(*index as usize), Some(record), "the delta lists unchanged record {index}");
        }
    }
    for table in TableId::ALL {
        for (index, record) in delta.iter_records(table) {
            let prior = parent.get_record_bytes(table, index);
            assert_ne!(prior, Some(record), "the delta lists unchanged record {index} of {table:?}");
        }
    }
    assert!(
        delta.governance.is_none() || delta.governance != parent.governance,
        "the delta lists an unchanged governance record"
    );
    assert_ne!(delta.min_fee, Some(parent.global.min_fee), "the delta lists an unchanged min_fee");
    for changes in &delta.markets {
        let Some(prior) = parent.markets.get(changes.id.to_index()) else { continue };
        assert_all_changed(&prior.seats, &changes.seats);
        assert_all_changed(&prior.orders, &changes.orders);
        let has_changed_record = !changes.seats.0.is_empty() || !changes.orders.0.is_empty();
        assert!(
            has_changed_record || prior.market != changes.market,
            "the delta lists unchanged market {}",
            changes.id
        );
    }
}

/// Asserts that each transaction is within its cost bound, with an order's removal counted at its placement.
pub(crate) fn assert_cost_bounds(executed: &ExecutedBlock) {
    if executed.block.get_header().rules_version == FIRST_RULES_VERSION {
        return;
    }
    for (entry, receipt) in executed.block.iter_entries().zip(executed.receipts.iter()) {
        let Ok(transaction) = Transaction::decode(entry) else { continue };
        let event_counts = receipt.iter_events().map(|event| match event {
            Event::OrderPlaced(_) => 2,
            Event::OrderCancelled(order) => u64::from(order.is_skipped_quote()),
            Event::OrderExpired(_) => 0,
            Event::Fill { remaining, .. } => u64::from(remaining > 0),
            _ => 1,
        });
        let cost = transaction.compute_static_cost() + EVENT_COST * event_counts.sum::<u64>();
        assert!(cost <= transaction.compute_cost_bound(), "{transaction:?} costs {cost}");
    }
}
