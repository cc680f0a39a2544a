//! Compares everything that a validator publishes about a block with what the auditor computed.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytemuck::Pod;
use mesa_auditor::{BlockResult, Settings, Table, TableChanges};
use mesa_types::state::{Market, TableDelta};
use mesa_types::validator_set::wrap_assets_root;
use mesa_types::{ExecutedBlock, Hash, ScheduledSet, StateDelta, TableId};

/// What the auditor computed for one block.
pub(crate) struct Audit {
    pub(crate) result: Arc<BlockResult>,
    /// The market table after the block. A delta repeats the record of a market whose book changed.
    pub(crate) markets: Vec<u8>,
}

/// Fails with the first difference between the primary's output and the auditor's.
pub(crate) fn compare_outputs(executed: &ExecutedBlock, audit: &Audit) -> Result<(), String> {
    for (field, actual, expected) in [
        ("result_hash", executed.result.compute_hash(), Hash(audit.result.result_hash)),
        ("block_id", Hash(executed.block.get_id().0), Hash(audit.result.block_id)),
    ] {
        if actual != expected {
            return Err(format!("{field} {actual}, expected the auditor's {expected}"));
        }
    }
    compare_receipts(executed, &audit.result)?;
    compare_settings(&executed.delta, audit.result.get_settings())?;
    if let Some(scheduled) = &executed.delta.scheduled_set {
        check_opening(scheduled, Hash(audit.result.state_hash))?;
    }
    compare_delta(&executed.delta, audit)
}

/// With a wrong opening, no validator could build a valid proof of the set after its block is finalized.
fn check_opening(ScheduledSet { set, opening }: &ScheduledSet, state_hash: Hash) -> Result<(), String> {
    let assets_root = wrap_assets_root(&opening.assets_root, &opening.approvals_hash, &set.compute_hash());
    if opening.commitment.assets.root != assets_root || opening.commitment.compute_hash() != state_hash {
        return Err(format!(
            "a scheduled set whose opening does not hash to the auditor's state_hash {state_hash}"
        ));
    }
    Ok(())
}

fn compare_receipts(executed: &ExecutedBlock, audit: &BlockResult) -> Result<(), String> {
    let iter_actual = || executed.receipts.iter().map(|receipt| receipt.as_bytes());
    if executed.receipts.as_bytes() == audit.receipt_bytes
        && iter_actual().map(<[u8]>::len).eq(audit.iter_receipts().map(<[u8]>::len))
    {
        return Ok(());
    }
    let index =
        iter_actual().zip(audit.iter_receipts()).take_while(|(actual, expected)| actual == expected).count();
    Err(format!("a receipt at index {index} that differs from the auditor's"))
}

fn compare_settings(delta: &StateDelta, [before, after]: &[Settings; 2]) -> Result<(), String> {
    fn encode_value(value: &impl borsh::BorshSerialize) -> Vec<u8> {
        borsh::to_vec(value).expect("a vector accepts every write")
    }
    if delta.min_fee.unwrap_or(before.min_fee) != after.min_fee {
        return Err(format!("a delta with min_fee {:?}, expected {}", delta.min_fee, after.min_fee));
    }
    let has_governance = match delta.governance.as_deref() {
        Some(actual) => {
            after.governance.as_ref().is_some_and(|expected| expected.encode() == encode_value(actual))
        }
        None => before.governance == after.governance,
    };
    let old_number = before.governance.as_ref().map_or(0, |governance| governance.set.number);
    let scheduled = after.governance.as_ref().filter(|governance| governance.set.number != old_number);
    let actual_set = delta.scheduled_set.as_ref().map(|scheduled| encode_value(&scheduled.set));
    if !has_governance || actual_set != scheduled.map(|governance| governance.set.encode()) {
        return Err("a delta whose governance record or scheduled set differs from the auditor's".into());
    }
    Ok(())
}

fn compare_delta(delta: &StateDelta, audit: &Audit) -> Result<(), String> {
    if !delta.markets.is_sorted_by(|first, second| first.id < second.id) {
        return Err("a delta whose markets are not in ascending order".into());
    }
    let mut tables =
        UncomparedTables(audit.result.iter_changes().map(|changes| (changes.table, changes)).collect());
    macro_rules! compare_global_tables {
        ($(($variant:ident, $field:ident, $record:ty, $snapshot_version:literal))*) => {
            $(tables.compare_table(to_auditor_table(TableId::$variant), &delta.$field)?;)*
        };
    }
    mesa_types::list_global_tables!(compare_global_tables);
    for (id, _) in tables.take_table(Table::Markets).into_iter().flat_map(TableChanges::iter_changed_records)
    {
        if delta.markets.binary_search_by_key(&id, |market| market.id.0).is_err() {
            return Err(describe_record("without", Table::Markets, id));
        }
    }
    for market in &delta.markets {
        let id = market.id.0;
        let expected = audit.markets.chunks_exact(size_of::<Market>()).nth(id as usize);
        if expected != Some(bytemuck::bytes_of(&market.market)) {
            return Err(describe_record("with a wrong", Table::Markets, id));
        }
        tables.compare_table(Table::Seats(id), &market.seats)?;
        tables.compare_table(Table::Orders(id), &market.orders)?;
    }
    tables.0.into_values().try_for_each(|changes| match changes.iter_changed_records().next() {
        Some((index, _)) => Err(describe_record("without", changes.table, index)),
        None => Ok(()),
    })
}

/// Returns the auditor's name of `table`.
pub(crate) fn to_auditor_table(table: TableId) -> Table {
    match table {
        TableId::Wallets => Table::Wallets,
        TableId::Accounts => Table::Accounts,
        TableId::Assets => Table::Assets,
        TableId::Holds => Table::Holds,
        TableId::Policies => Table::Policies,
        TableId::TradeSequences => Table::TradeSequences,
        TableId::Limits => Table::Limits,
        TableId::HoldTerms => Table::HoldTerms,
        TableId::TemporarySequences => Table::TemporarySequences,
        TableId::PaymentLogs => Table::PaymentLogs,
        TableId::PaymentPages => Table::PaymentPages,
        TableId::PaymentRecords => Table::PaymentRecords,
    }
}

fn describe_record(relation: &str, table: Table, index: u32) -> String {
    format!("a delta {relation} record {index} of table {table:?}")
}

/// The auditor's changes that no table of the delta has been compared with.
struct UncomparedTables<'a>(BTreeMap<Table, TableChanges<'a>>);

impl<'a> UncomparedTables<'a> {
    fn take_table(&mut self, table: Table) -> Option<TableChanges<'a>> {
        self.0.remove(&table)
    }

    /// `delta` must hold each record that the auditor appended or gave another value, and none that it did not write.
    fn compare_table<R: Pod>(&mut self, table: Table, delta: &TableDelta<R>) -> Result<(), String> {
        let mut actual = delta.0.iter().peekable();
        if let Some(changes) = self.take_table(table) {
            // A constant record size lets the compiler inline the comparisons.
            let values =
                changes.before.chunks_exact(size_of::<R>()).zip(changes.after.chunks_exact(size_of::<R>()));
            for (&index, (before, after)) in changes.indexes.iter().zip(values) {
                match actual.next_if(|(actual_index, _)| *actual_index <= index) {
                    Some(&(extra, _)) if extra < index => {
                        return Err(describe_record("with the unchanged", table, extra));
                    }
                    Some((_, record)) if bytemuck::bytes_of(record) == after => {}
                    Some(_) => return Err(describe_record("with a wrong", table, index)),
                    None if index < changes.old_length && before == after => {}
                    None => return Err(describe_record("without", table, index)),
                }
            }
        }
        actual.next().map_or(Ok(()), |&(extra, _)| Err(describe_record("with the unchanged", table, extra)))
    }
}

#[cfg(test)]
mod tests {
    use mesa_auditor::{Auditor, GenesisValidators};
    use mesa_differential::{Chain, ExecutorPair, Signing, build_approval, get_key};
    use mesa_types::{SetOpening, ValidatorChange};

    use super::*;

    #[test]
    fn a_wrong_opening_of_a_scheduled_set_is_a_difference() {
        let chain = Chain::new(40, |_| {});
        let mut auditor = Auditor::load_snapshot(&chain.encode_snapshot()[..]).unwrap();
        auditor.set_genesis(&GenesisValidators::parse_json(&chain.encode_genesis()).unwrap());
        let (removed, members) = Default::default();
        let change = ValidatorChange {
            number: 1,
            proposal_slot: mesa_types::Slot(1),
            delay_windows: 128,
            min_fee: 7,
            removed,
            members,
        };
        let approvals = [2u16, 3].map(|id| (9, build_approval(change.clone(), id, get_key(id.into()))));
        let executed = ExecutorPair::new(chain, Signing::Real).execute_instructions(approvals);
        let header = executed.block.get_header().encode();
        let checked = auditor.get_checker().check_block(&header, executed.block.get_payload()).unwrap();
        let result = Arc::new(auditor.execute_block(&checked).unwrap());
        let audit = Audit { result, markets: auditor.get_table_bytes(Table::Markets).to_vec() };
        assert_eq!(compare_outputs(&executed, &audit), Ok(()));

        let corruptions: [fn(&mut SetOpening); 3] = [
            |opening| opening.commitment.global.min_fee += 1,
            |opening| opening.assets_root.0[0] ^= 1,
            |opening| opening.approvals_hash.0[0] ^= 1,
        ];
        for corrupt_opening in corruptions {
            let mut executed = executed.clone();
            corrupt_opening(
                &mut Arc::make_mut(Arc::make_mut(&mut executed.delta).scheduled_set.as_mut().unwrap())
                    .opening,
            );
            assert!(compare_outputs(&executed, &audit).unwrap_err().contains("opening"));
        }
    }
}
