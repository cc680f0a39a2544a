//! Writes the base state as it was after one block, while later blocks are applied to it.

use std::sync::Arc;
use std::time::Instant;

use mesa_types::state::{Global, Market};
use mesa_types::tables::{
    SnapshotSection, encode_governance, iter_snapshot_sections, select_snapshot_version,
};
use mesa_types::{Governance, TableId};

use super::diff::{DiffParent, DiffWriter, SnapshotSink};
use crate::background::{PacedWriter, StopSignal};
use crate::error::Result;
use crate::state::BaseState;
use crate::state::table::CapturedTable;
use crate::{SnapshotHeader, SnapshotSidecar};

/// A snapshot that is fixed but not written yet. The tables hold the rest of it.
pub(crate) struct SnapshotCapture {
    pub header: SnapshotHeader,
    pub sidecar: SnapshotSidecar,
    pub start_time: Instant,
    /// A snapshot that replaces a damaged one must depend on no other.
    pub must_be_full: bool,
    global: Global,
    governance: Option<Arc<Governance>>,
    markets: Vec<Market>,
    /// The record count of each global table.
    table_lengths: [u32; TableId::ALL.len()],
    /// The numbers of seats and orders of each market.
    book_lengths: Vec<[u32; 2]>,
}

impl SnapshotCapture {
    pub fn start(
        state: &BaseState,
        header: SnapshotHeader,
        sidecar: SnapshotSidecar,
        must_be_full: bool,
    ) -> Self {
        let markets: Vec<_> = (0..).map_while(|index| state.markets.get_record(index)).collect();
        let books = state.list_books(markets.len());
        Self {
            header,
            sidecar,
            start_time: Instant::now(),
            must_be_full,
            global: *state.global.read(),
            governance: state.governance.read().clone(),
            markets,
            table_lengths: TableId::ALL.map(|table| state.get_table(table).start_capture()),
            book_lengths: books
                .iter()
                .map(|book| [book.seats.start_capture(), book.orders.start_capture()])
                .collect(),
        }
    }

    /// Calls `visit` with each captured table.
    pub fn visit_tables(&self, state: &BaseState, mut visit: impl FnMut(&dyn CapturedTable)) {
        TableId::ALL.into_iter().for_each(|table| visit(state.get_table(table)));
        for book in state.list_books(self.markets.len()) {
            visit(&book.seats);
            visit(&book.orders);
        }
    }

    fn select_version(&self) -> u32 {
        select_snapshot_version(self.governance.is_some(), |table| self.table_lengths[table as usize] > 0)
    }

    /// Writes the snapshot file, as a diff if it has a `parent`.
    pub fn write_file(
        &self,
        state: &BaseState,
        parent: Option<DiffParent>,
        output: &mut PacedWriter<'_>,
        stop: &StopSignal,
    ) -> Result<()> {
        let Some(parent) = parent else { return self.write_content(state, output) };
        let mut writer = DiffWriter::new(output, &self.header.encode(self.select_version()), parent, stop)?;
        self.write_content(state, &mut writer)?;
        writer.write_index()
    }

    fn write_content(&self, state: &BaseState, writer: &mut impl SnapshotSink) -> Result<()> {
        let version = self.select_version();
        writer.append_bytes(&self.header.encode(version))?;
        writer.append_bytes(bytemuck::bytes_of(&self.global))?;
        for section in iter_snapshot_sections(version) {
            match section {
                SnapshotSection::Table(table) => {
                    copy_table(state.get_table(table), self.table_lengths[table as usize], writer)?
                }
                SnapshotSection::Markets => {
                    writer.start_table(self.markets.len() as u32)?;
                    writer.append_bytes(bytemuck::cast_slice(&self.markets))?;
                    for (book, lengths) in state.list_books(self.markets.len()).iter().zip(&self.book_lengths)
                    {
                        copy_table(&book.seats, lengths[0], writer)?;
                        copy_table(&book.orders, lengths[1], writer)?;
                    }
                }
                SnapshotSection::Governance => {
                    let governance = encode_governance(self.governance.as_deref());
                    writer.start_table(governance.len() as u32)?;
                    writer.append_bytes(&governance)?;
                }
            }
        }
        Ok(())
    }
}

fn copy_table(table: &dyn CapturedTable, record_count: u32, writer: &mut impl SnapshotSink) -> Result<()> {
    writer.start_table(record_count)?;
    table.write_capture(&mut |bytes| writer.append_bytes(bytes))
}
