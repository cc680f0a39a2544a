//! Writes the base state as it was after one block, while later blocks are applied to it.

use std::sync::Arc;
use std::time::Instant;

use mesa_memory::Record;
use mesa_types::Governance;
use mesa_types::state::{Global, Market};

use super::diff::{DiffParent, DiffWriter, SnapshotSink};
use super::file::{EXTENDED_VERSION, TRADE_SEQUENCE_VERSION, encode_governance, select_version};
use crate::background::{PacedWriter, StopSignal};
use crate::error::Result;
use crate::state::BaseState;
use crate::state::table::{CapturedTable, Table};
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
    policy_count: u32,
    trade_sequence_count: u32,
    markets: Vec<Market>,
    /// The record count of each captured table, in file order.
    table_lengths: Vec<u32>,
}

impl SnapshotCapture {
    pub fn start(
        state: &BaseState,
        header: SnapshotHeader,
        sidecar: SnapshotSidecar,
        must_be_full: bool,
    ) -> Self {
        let mut table_lengths = vec![
            state.wallets.start_capture(),
            state.accounts.start_capture(),
            state.assets.start_capture(),
            state.holds.start_capture(),
        ];
        let markets: Vec<_> = (0..).map_while(|index| state.markets.get_record(index)).collect();
        for book in state.list_books(markets.len()) {
            table_lengths.extend([book.seats.start_capture(), book.orders.start_capture()]);
        }
        Self {
            header,
            sidecar,
            start_time: Instant::now(),
            must_be_full,
            global: *state.global.read(),
            governance: state.governance.read().clone(),
            policy_count: state.policies.start_capture(),
            trade_sequence_count: state.trade_sequences.start_capture(),
            markets,
            table_lengths,
        }
    }

    /// Calls `visit` with each captured table.
    pub fn visit_tables(&self, state: &BaseState, mut visit: impl FnMut(&dyn CapturedTable)) {
        let BaseState { wallets, accounts, assets, holds, policies, trade_sequences, .. } = state;
        let tables: [&dyn CapturedTable; 6] = [wallets, accounts, assets, holds, policies, trade_sequences];
        tables.into_iter().for_each(&mut visit);
        for book in state.list_books(self.markets.len()) {
            visit(&book.seats);
            visit(&book.orders);
        }
    }

    fn select_version(&self) -> u32 {
        select_version(
            self.policy_count as usize,
            self.governance.as_deref(),
            self.trade_sequence_count as usize,
        )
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
        let (lengths, market_lengths) = self.table_lengths.split_at(4);
        copy_table(&state.wallets, lengths[0], writer)?;
        copy_table(&state.accounts, lengths[1], writer)?;
        copy_table(&state.assets, lengths[2], writer)?;
        copy_table(&state.holds, lengths[3], writer)?;
        writer.start_table(self.markets.len() as u32)?;
        writer.append_bytes(bytemuck::cast_slice(&self.markets))?;
        for (book, lengths) in state.list_books(self.markets.len()).iter().zip(market_lengths.chunks(2)) {
            copy_table(&book.seats, lengths[0], writer)?;
            copy_table(&book.orders, lengths[1], writer)?;
        }
        if version >= EXTENDED_VERSION {
            copy_table(&state.policies, self.policy_count, writer)?;
            let governance = encode_governance(self.governance.as_deref());
            writer.start_table(governance.len() as u32)?;
            writer.append_bytes(&governance)?;
        }
        if version >= TRADE_SEQUENCE_VERSION {
            copy_table(&state.trade_sequences, self.trade_sequence_count, writer)?;
        }
        Ok(())
    }
}

fn copy_table<R: Record>(table: &Table<R>, record_count: u32, writer: &mut impl SnapshotSink) -> Result<()> {
    writer.start_table(record_count)?;
    std::iter::from_fn(|| table.copy_next_chunk())
        .try_for_each(|chunk| writer.append_bytes(bytemuck::cast_slice(&chunk)))
}
