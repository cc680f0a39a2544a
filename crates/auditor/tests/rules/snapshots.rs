//! The loader and the streaming scan accept and refuse the same snapshots.

use std::sync::Arc;

use mesa_auditor::{
    Auditor, GroupSource, GroupedTable, HashedTables, InvariantScan, SnapshotError, Table, verify_snapshot,
};

use crate::support::instructions::*;
use crate::support::*;

fn build_busy_chain() -> Chain {
    let mut chain = Chain::new();
    let quotes = encode_replace_quotes(&[(1, BUY, 5, 1), (2, SELL, 10, 1)]);
    for instruction in [encode_deposit(4, 99), encode_deposit(5, 99), quotes, encode_place_hold(4, 7, 9, 999)]
    {
        chain.apply_instruction(1, instruction);
    }
    chain
}

fn find_errors(snapshot: &[u8]) -> [Option<SnapshotError>; 2] {
    [verify_snapshot(snapshot).err(), Auditor::load_snapshot(snapshot).err()]
}

/// Scans the tables of a snapshot of version 1 with one market, in pieces of `piece_length` records.
fn scan_pieces(snapshot: &[u8], piece_length: usize) -> Result<(), SnapshotError> {
    let mut scan = InvariantScan::new(bytemuck::pod_read_unaligned(&snapshot[188..212]), 99);
    let mut remaining = &snapshot[212..];
    let tables = [Table::Wallets, Table::Accounts, Table::Assets, Table::Holds, Table::Markets];
    let tables = tables.into_iter().chain([Table::Seats(0), Table::Orders(0)]);
    for (table, record_size) in tables.zip([80, 32, 32, 32, 32, 48, 48]) {
        let length: u32 = bytemuck::pod_read_unaligned(remaining.split_off(..4).unwrap());
        let records = remaining.split_off(..length as usize * record_size).unwrap();
        records.chunks(piece_length * record_size).try_for_each(|piece| scan.visit_records(table, piece))?;
    }
    scan.check_totals()
}

#[test]
fn scan_takes_pieces_of_whole_records_in_table_order() {
    let chain = build_busy_chain();
    for piece_length in [1, 3, 100] {
        scan_pieces(&chain.write_snapshot(), piece_length).unwrap();
    }
    for (table, byte_count) in [(Table::Wallets, 80), (Table::Assets, 31), (Table::Seats(0), 48)] {
        let mut scan = InvariantScan::new(*chain.auditor.get_global(), 99);
        scan.visit_records(Table::Accounts, &[]).unwrap();
        let error = scan.visit_records(table, &vec![0; byte_count]).unwrap_err();
        assert!(matches!(error, SnapshotError::Malformed(_)), "{table:?}: {error}");
    }
}

#[test]
fn tables_of_many_chunks_hash_as_defined() {
    let snapshot = build_snapshot(&vec![derive_key(0); 100_001], 3, 1);
    assert_eq!(
        verify_snapshot(&snapshot[..]).unwrap(),
        Auditor::load_snapshot(&snapshot[..]).unwrap().get_head()
    );
}

#[test]
fn truncated_extended_and_corrupted_snapshots_are_refused() {
    let snapshot = build_busy_chain().write_snapshot();
    let is_refused = |bytes: &[u8]| find_errors(bytes).iter().all(Option::is_some);
    assert!(is_refused(&[&snapshot[..], &[0]].concat()));
    for offset in 0..snapshot.len() {
        assert!(is_refused(&snapshot[..offset]), "length {offset}");
        let mut corrupted = snapshot.clone();
        corrupted[offset] ^= 0x41;
        // The header's other fields are checked by the caller, against a confirmation.
        let is_covered = offset < 12 || (124..156).contains(&offset) || offset >= 188;
        assert_eq!(is_refused(&corrupted), is_covered, "offset {offset}");
        assert!(
            !find_errors(&corrupted).iter().flatten().any(SnapshotError::is_invariant_violation),
            "offset {offset}"
        );
    }
}

#[test]
fn correctly_hashed_states_that_break_a_rule_are_refused() {
    let chain = build_busy_chain();
    // The table, index, field offset and new value of a byte, and the expected message.
    let cases = [
        (Table::Accounts, 7, 8, 0, "invariant 1"),
        (Table::Seats(0), 0, 8, 0, "invariant 1"),
        (Table::Accounts, 4, 16, 8, "invariant 2"),
        (Table::Holds, 0, 16, 8, "invariant 2"),
        (Table::Seats(0), 0, 4, 1, "invariant 3"),
        (Table::Orders(0), 0, 8, 2, "invariant 3"),
        (Table::Orders(0), 1, 0, 5, "invariant 4"),
        (Table::Accounts, 4, 24, 4, "previous_account"),
        (Table::Accounts, 4, 24, 2, "previous_account"),
        (Table::Accounts, 5, 24, 3, "previous_account"),
        (Table::Holds, 0, 16, 10, "invariant 2"),
        (Table::Holds, 0, 0, 1, "invariant 2"),
        (Table::Wallets, 2, 76, 1, "policies"),
        (Table::Accounts, 4, 4, 2, "two accounts"),
        (Table::Wallets, 2, 72, 0, "last_account"),
        (Table::Orders(0), 1, 24, 1, "two orders"),
        (Table::Orders(0), 1, 40, 2, "is invalid"),
        (Table::Holds, 0, 4, 99, "is invalid"),
    ];
    for (table, index, field_offset, value, message) in cases {
        let (mut snapshot, record) =
            (chain.write_snapshot(), chain.auditor.get_record(table, index).unwrap());
        let record_offset = snapshot.windows(record.len()).position(|window| window == record).unwrap();
        snapshot[record_offset + field_offset] = value;
        seal_snapshot(&mut snapshot);
        assert!(verify_snapshot(&snapshot[..]).unwrap_err().is_invariant_violation(), "{message}");
        for error in find_errors(&snapshot).into_iter().chain([scan_pieces(&snapshot, 1).err()]) {
            let error = error.expect(message).to_string();
            assert!(error.contains(message), "{error}, expected {message}");
        }
    }
}

#[test]
fn small_snapshot_is_refused_under_an_address_space_limit() {
    const CHILD_VARIABLE: &str = "MESA_TEST_ULIMIT_OPTION";
    if let Ok(option) = std::env::var(CHILD_VARIABLE) {
        let snapshot = build_snapshot(&[derive_key(0)], 3, u64::MAX);
        let error = mesa_auditor::Auditor::load_snapshot(&snapshot[..]).err().unwrap().to_string();
        return assert!(error.contains(&format!("`ulimit {option}`")), "{error}");
    }
    for option in ["-v", "-d"] {
        let output = std::process::Command::new("sh")
            .args(["-c", &format!("ulimit {option} 16000000 && exec \"$0\" small_snapshot_is_refused_under")])
            .arg(std::env::current_exe().unwrap())
            .env(CHILD_VARIABLE, option)
            .output()
            .unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    }
}

/// The wallets and the accounts of a snapshot.
struct FixedSource([Vec<u8>; 2]);

impl GroupSource for FixedSource {
    fn copy_groups(&self, table: GroupedTable, groups: &[u32], bytes: &mut [u8]) {
        for (group, copy) in groups.iter().zip(bytes.chunks_mut(table.get_group_bytes())) {
            let stored = self.0[table as usize].chunks(copy.len()).nth(*group as usize).unwrap();
            copy[..stored.len()].copy_from_slice(stored);
        }
    }

    fn prefetch_groups(&self, _: GroupedTable, _: &[u32]) {}

    fn get_height(&self) -> u64 {
        0
    }
}

/// Loads `snapshot` as a start does, and passes the pieces in descending order. Each is given to `change_piece` first.
fn load_in_pieces(snapshot: &[u8], change_piece: impl Fn(&mut [u8])) -> Result<Auditor, SnapshotError> {
    let mut rest = &snapshot[212..];
    let tables = [80, 32].map(|record_size| {
        let length = u32::from_le_bytes(rest.split_off(..4).unwrap().try_into().unwrap()) as usize;
        let mut bytes = rest.split_off(..length * record_size).unwrap().to_vec();
        bytes.chunks_mut(8192 * record_size).for_each(&change_piece);
        (length, record_size, bytes)
    });
    let read_records = |sinks: [mesa_auditor::RecordSink<'_>; 2]| {
        for (sink, (_, record_size, bytes)) in sinks.into_iter().zip(&tables) {
            bytes
                .chunks(8192 * record_size)
                .enumerate()
                .rev()
                .for_each(|(index, piece)| sink(8192 * index, piece));
        }
    };
    let hashed = HashedTables::load(tables.each_ref().map(|table| table.0), read_records)?.0;
    let source = Arc::new(FixedSource(tables.map(|table| table.2)));
    Auditor::load_with_source(&[&snapshot[..212], rest].concat()[..], hashed, source)
}

#[test]
fn a_state_that_is_loaded_in_pieces_has_the_same_records_and_hash() {
    for snapshot in [build_busy_chain().write_snapshot(), build_snapshot(&vec![derive_key(0); 20_001], 3, 1)]
    {
        let mut actual = Vec::new();
        load_in_pieces(&snapshot, |_| ()).unwrap().write_snapshot(&mut actual).unwrap();
        assert!(actual == snapshot);
        assert!(matches!(
            load_in_pieces(&snapshot, |piece| piece[9] ^= 1),
            Err(SnapshotError::StateHash { .. })
        ));
    }
}

#[test]
fn a_result_lists_a_root_for_each_subtree_of_a_large_table() {
    let snapshot = build_snapshot(&vec![derive_key(0); 350_000], 3, 1);
    let mut auditor = load_in_pieces(&snapshot, |_| ()).unwrap();
    let (header, payload) = build_block(&auditor.get_head(), 1, &[]);
    let result =
        auditor.execute_block(&auditor.get_checker().check_block(&header, &payload).unwrap()).unwrap();
    let (subtrees, accounts) = (result.get_state_update().subtrees, auditor.get_table_bytes(Table::Accounts));
    let compute_root = |records| mesa_auditor::segments::compute_subtree_root(32, records, 10);
    assert_eq!(subtrees.tables[..2], [(0, 350_000), (1, 1_050_000)]);
    assert_eq!(subtrees.roots[1..3], Vec::from_iter(accounts.chunks(32 << 20).map(compute_root)));
}
