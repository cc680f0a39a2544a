//! Passes the pages of one stored state to the auditor's scan of the invariants.

use mesa_auditor::segments::{MARKET_TABLE, TableLayout};
use mesa_auditor::{InvariantScan, SnapshotError, Table};

use super::{Manifest, Page};
use crate::error::Result;
use crate::workers::Shared;
use crate::{StateAuditor, StorageEvent};

/// Its verdict counts only if every page has then hashed to the manifest's roots.
pub(super) struct StateScan<'a> {
    /// `Ok(None)` if the auditor scans nothing.
    scan: Result<Option<InvariantScan>, SnapshotError>,
    /// The market table, until it is visited. It has no pages.
    markets: Option<&'a [u8]>,
}

impl<'a> StateScan<'a> {
    pub fn new(auditor: &dyn StateAuditor, manifest: &'a Manifest) -> Self {
        let markets = manifest.tables.get(&MARKET_TABLE).map(|table| &table.content[..]);
        Self { scan: Ok(auditor.start_scan(manifest)), markets }
    }

    fn visit_records(&mut self, table: Table, records: &[u8]) {
        if let Ok(Some(scan)) = &mut self.scan
            && let Err(error) = scan.visit_records(table, records)
        {
            self.scan = Err(error);
        }
    }

    fn visit_markets(&mut self) {
        if let Some(markets) = self.markets.take() {
            self.visit_records(Table::Markets, markets);
        }
    }

    /// Takes the pages in the order of [`Manifest::list_segments`].
    pub fn visit_page(&mut self, page: Page, records: &[u8]) {
        if page.table > MARKET_TABLE {
            self.visit_markets();
        }
        let table = TableLayout::find(page.table).and_then(TableLayout::get_table);
        self.visit_records(table.expect("a page belongs to a table of records"), records);
    }

    pub fn check_totals(mut self) -> Result<(), SnapshotError> {
        self.visit_markets();
        self.scan?.map_or(Ok(()), InvariantScan::check_totals)
    }
}

impl Shared {
    /// Reports a broken invariant, and returns whether there is none.
    pub(super) fn report_scan(&self, height: u64, verdict: Result<(), SnapshotError>) -> bool {
        let report = |error: SnapshotError| {
            (self.hooks.handle_event)(StorageEvent::InvariantViolated { height, reason: error.to_string() })
        };
        verdict.map_err(report).is_ok()
    }

    /// Scans the state that the store started from, which both executors have only hashed. The start scans a genesis itself.
    pub(crate) fn scan_loaded_state(&self, height: u64) -> Result<()> {
        if height > 0
            && let Err(error) = (self.hooks.verify_snapshot)(&self.directory.get_snapshot_path(height))
        {
            tracing::warn!(%error, "the loaded snapshot fails its scan");
            self.rotation.request_rotation();
        }
        self.stop.check_signal()
    }
}
