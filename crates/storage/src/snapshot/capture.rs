//! Writes the base state as it was after one block, while later blocks are applied to it.

use std::time::Instant;

use bytemuck::Pod;
use mesa_types::state::{Global, Market};
use parking_lot::RwLock;

use super::file::write_table;
use crate::background::PacedWriter;
use crate::error::Result;
use crate::state::BaseState;
use crate::state::table::Table;
use crate::{SnapshotHeader, SnapshotSidecar};

/// A snapshot that is fixed but not written yet. The tables hold the rest of it.
pub(crate) struct SnapshotCapture {
    pub header: SnapshotHeader,
    pub sidecar: SnapshotSidecar,
    pub start_time: Instant,
    global: Global,
    markets: Vec<Market>,
    /// The record count of each captured table, in file order.
    table_lengths: Vec<u32>,
}

impl SnapshotCapture {
    pub fn start(state: &mut BaseState, header: SnapshotHeader, sidecar: SnapshotSidecar) -> Self {
        let mut table_lengths = vec![
            state.wallets.start_capture(),
            state.accounts.start_capture(),
            state.assets.start_capture(),
            state.holds.start_capture(),
        ];
        for market in &mut state.markets {
            table_lengths.extend([market.seats.start_capture(), market.orders.start_capture()]);
        }
        let markets = state.markets.iter().map(|state| state.market).collect();
        Self { header, sidecar, start_time: Instant::now(), global: state.global, markets, table_lengths }
    }

    /// Writes the snapshot file. It holds the read lock of `state` for one chunk at a time.
    pub fn write(&self, state: &RwLock<BaseState>, writer: &mut PacedWriter<'_>) -> Result<()> {
        writer.append_bytes(&self.header.encode())?;
        writer.append_bytes(bytemuck::bytes_of(&self.global))?;
        let (lengths, market_lengths) = self.table_lengths.split_at(4);
        copy_table(state, |state| &state.wallets, lengths[0], writer)?;
        copy_table(state, |state| &state.accounts, lengths[1], writer)?;
        copy_table(state, |state| &state.assets, lengths[2], writer)?;
        copy_table(state, |state| &state.holds, lengths[3], writer)?;
        write_table(&self.markets, &mut |bytes| writer.append_bytes(bytes))?;
        for (index, lengths) in market_lengths.chunks(2).enumerate() {
            copy_table(state, |state| &state.markets[index].seats, lengths[0], writer)?;
            copy_table(state, |state| &state.markets[index].orders, lengths[1], writer)?;
        }
        Ok(())
    }
}

fn copy_table<R: Pod>(
    state: &RwLock<BaseState>,
    select_table: impl Fn(&BaseState) -> &Table<R>,
    record_count: u32,
    writer: &mut PacedWriter<'_>,
) -> Result<()> {
    writer.append_bytes(&record_count.to_le_bytes())?;
    let copy_next_chunk = || select_table(&state.read()).copy_next_chunk();
    std::iter::from_fn(copy_next_chunk)
        .try_for_each(|chunk| writer.append_bytes(bytemuck::cast_slice(&chunk)))
}
