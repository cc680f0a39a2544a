//! The invariant scan over encoded records that arrive in pieces.

use super::scan::Scan;
use super::{SnapshotError, decode_records};
use crate::records::{Asset, Global, MAX_ASSETS, MAX_MARKETS, Market, Order, Seat};
use crate::state::Table;

/// Checks the invariants of one whole state, as [`verify_snapshot`](crate::verify_snapshot) does, but hashes nothing.
/// It buffers the assets, the markets and one market's book.
pub struct InvariantScan {
    scan: Scan,
    /// The result of `get_position` for the latest piece.
    position: (u8, u32, u8),
    assets: Vec<Asset>,
    markets: Vec<Market>,
    /// The number of markets that have been scanned. `seats` and `orders` belong to the next one.
    scanned_market_count: usize,
    seats: Vec<Seat>,
    orders: Vec<Order>,
}

/// Ascends in the order of a snapshot's tables.
fn get_position(table: Table) -> (u8, u32, u8) {
    match table {
        Table::Wallets => (0, 0, 0),
        Table::Accounts => (1, 0, 0),
        Table::Assets => (2, 0, 0),
        Table::Holds => (3, 0, 0),
        Table::Markets => (4, 0, 0),
        Table::Seats(market) => (5, market, 0),
        Table::Orders(market) => (5, market, 1),
        Table::Policies => (6, 0, 0),
        Table::TradeSequences => (7, 0, 0),
        Table::Limits => (8, 0, 0),
        Table::HoldTerms => (9, 0, 0),
        Table::TemporarySequences => (10, 0, 0),
        Table::PaymentLogs => (11, 0, 0),
        Table::PaymentPages => (12, 0, 0),
        Table::PaymentRecords => (13, 0, 0),
    }
}

impl InvariantScan {
    /// `slot` is that of the block after which the state was taken.
    pub fn new(global: Global, slot: u64) -> Self {
        Self {
            scan: Scan::new(global, slot),
            position: get_position(Table::Wallets),
            assets: Vec::new(),
            markets: Vec::new(),
            scanned_market_count: 0,
            seats: Vec::new(),
            orders: Vec::new(),
        }
    }

    /// Takes the next whole records of `table`, in any number and at any alignment. The tables come in the order of a
    /// snapshot, and an empty one may be omitted. After an error the scan must be dropped.
    pub fn visit_records(&mut self, table: Table, bytes: &[u8]) -> Result<(), SnapshotError> {
        ensure_format!(get_position(table) >= self.position, "{table:?} follows a later table");
        self.position = get_position(table);
        if let Table::Seats(market) | Table::Orders(market) = table {
            ensure_format!((market as usize) < self.markets.len(), "{table:?} belongs to no market");
            self.scan_markets_below(market as usize)?;
        }
        match table {
            Table::Wallets => self.scan.visit_wallets(decode_records(bytes)?)?,
            Table::Accounts => self.scan.visit_accounts(decode_records(bytes)?)?,
            Table::Assets => self.assets.extend(decode_records::<Asset>(bytes)?),
            Table::Holds => self.scan.visit_holds(decode_records(bytes)?)?,
            Table::Markets => self.markets.extend(decode_records::<Market>(bytes)?),
            Table::Seats(_) => self.seats.extend(decode_records::<Seat>(bytes)?),
            Table::Orders(_) => self.orders.extend(decode_records::<Order>(bytes)?),
            Table::Policies => self.scan.visit_policies(decode_records(bytes)?)?,
            Table::TradeSequences => self.scan.visit_trade_sequences(decode_records(bytes)?)?,
            _ => self.scan.visit_extension(table, bytes)?,
        }
        ensure_format!(
            self.assets.len() <= MAX_ASSETS && self.markets.len() <= MAX_MARKETS,
            "there are more than {MAX_ASSETS} assets or {MAX_MARKETS} markets"
        );
        Ok(())
    }

    fn scan_markets_below(&mut self, end: usize) -> Result<(), SnapshotError> {
        for id in std::mem::replace(&mut self.scanned_market_count, end)..end {
            self.scan.visit_market(id, &self.markets[id], &self.seats, &self.orders)?;
            self.seats.clear();
            self.orders.clear();
        }
        Ok(())
    }

    /// Runs the checks that need every table.
    pub fn check_totals(mut self) -> Result<(), SnapshotError> {
        self.scan_markets_below(self.markets.len())?;
        self.scan.check_totals(&self.assets)
    }
}
