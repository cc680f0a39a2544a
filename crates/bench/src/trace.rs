//! Reads and writes traces. `docs/benchmarking.md` defines the format.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, ensure};
use mesa_testnet::{JsonLinesReader, StateLayout};
use rayon::prelude::*;
use serde::Serialize;

use crate::operation::Operation;

const LINES_PER_BATCH: usize = 1 << 16;
const MAX_TIME_US: u64 = 24 * 3600 * 1_000_000;

/// Reads the trace at `path` and validates every line.
pub fn read_trace(path: &Path) -> anyhow::Result<(StateLayout, Vec<Operation>)> {
    let (layout, reader) = JsonLinesReader::open(path, StateLayout::check_values)?;
    let mut operations: Vec<Operation> = Vec::new();
    reader.visit_records(|operation: Operation| {
        let (actual, previous) = (operation.time_us, operations.last().map_or(0, |last| last.time_us));
        ensure!(actual >= previous, "time_us is {actual}, expected at least the previous line's {previous}");
        ensure!(actual <= MAX_TIME_US, "time_us is {actual}, expected at most {MAX_TIME_US}");
        operation.build_instruction(&layout, mesa_types::Slot::GENESIS)?;
        operations.push(operation);
        Ok(())
    })?;
    ensure!(!operations.is_empty(), "{} has 0 operations, expected at least 1", path.display());
    Ok((layout, operations))
}

/// Writes `header` and then one line per record, encoding on all cores.
pub fn write_json_lines<T: Serialize + Sync>(
    path: &Path,
    header: &impl Serialize,
    records: impl IntoIterator<Item = T>,
) -> anyhow::Result<()> {
    let mut records = records.into_iter();
    let mut write_lines = || {
        let mut file = BufWriter::with_capacity(1 << 20, File::create(path)?);
        writeln!(file, "{}", serde_json::to_string(header)?)?;
        loop {
            let batch: Vec<T> = records.by_ref().take(LINES_PER_BATCH).collect();
            if batch.is_empty() {
                return anyhow::Ok(file.flush()?);
            }
            for line in batch.par_iter().map(serde_json::to_string).collect::<Vec<_>>() {
                writeln!(file, "{}", line?)?;
            }
        }
    };
    write_lines().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::{Workload, WorkloadName};

    const FIXTURE: &str = include_str!("../fixtures/trace-v1.jsonl");

    fn read_text(text: &str) -> anyhow::Result<(StateLayout, Vec<Operation>)> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(file.path(), text)?;
        read_trace(file.path())
    }

    #[test]
    fn fixture_parses_with_any_line_ending_and_blank_lines() {
        let (layout, operations) = read_text(FIXTURE).unwrap();
        assert_eq!((layout.wallet_count, operations.len()), (100_000, 5));
        assert_eq!(
            *operations[1].build_instruction(&layout, mesa_types::Slot::GENESIS).unwrap().1,
            [mesa_types::WalletId(7)]
        );
        let variant = format!("\u{feff}{}", FIXTURE.replace('\n', "\r\n\r\n"));
        assert_eq!(read_text(&variant).unwrap(), (layout, operations));
    }

    #[test]
    fn malformed_lines_are_refused_with_line_number_and_cause() {
        for (original, replacement, expected) in [
            ("\"trace_version\":1", "\"trace_version\":2", "line 1: trace_version is 2, expected 1"),
            ("\"to\":90210", "\"to\":100000", "line 2: wallet is 100000, expected less than"),
            ("\"amount\":1250", "\"amount\":-1", "line 2: invalid value: integer `-1`"),
            ("\"asset\":8", "\"asset\":7", "line 3: wallet 4711 has no account in asset 7"),
            ("\"time_us\":41", "\"time_us\":19", "line 4: time_us is 19, expected at least"),
            (
                "\"place_order\",\"wallet\":7",
                "\"place_order\",\"wallet\":50",
                "line 4: time_in_force is \"gtc\"",
            ),
            ("cancel_order", "cancel", "line 5: unknown variant `cancel`"),
            ("\"market\":3,\"orders\"", "\"market\":12,\"orders\"", "line 6: market is 12"),
        ] {
            let error = format!("{:#}", read_text(&FIXTURE.replace(original, replacement)).unwrap_err());
            assert!(error.contains(expected), "error is {error:?}, expected {expected:?}");
        }
    }

    #[test]
    fn every_workload_round_trips_through_a_trace() {
        for name in <WorkloadName as clap::ValueEnum>::value_variants() {
            let layout = StateLayout::new_with_markets(500, 3333, name.get_market_count()).unwrap();
            let workload = Workload { name: *name, rate: 2000, duration_us: 1_000_000, seed: 1 };
            let operations: Vec<_> = workload.generate_operations(layout).unwrap().collect();
            let file = tempfile::NamedTempFile::new().unwrap();
            write_json_lines(file.path(), &layout, &operations).unwrap();
            assert_eq!(read_trace(file.path()).unwrap(), (layout, operations));
        }
    }
}
