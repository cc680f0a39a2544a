//! The base state, which follows the finalized chain.

pub(crate) mod change_index;
mod extensions;
mod index_reads;
mod indexes;
pub(crate) mod pins;
mod table_index;
mod usage;
pub(crate) mod view;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use mesa_memory::{BaseTables, PackedTables, SharedTable as Table, SharedVector};
use mesa_types::state::{Global, Market, Order, Seat};
use mesa_types::{Governance, MarketId, StateDelta, WalletId};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use self::extensions::ExtensionIndexes;
use self::indexes::{ClientOrderIndex, HoldIndex, OrderIndex, SeatIndex};
use self::table_index::TableIndex;

/// The tables of one market.
pub(crate) struct Book {
    pub seats: Table<Seat>,
    pub orders: Table<Order>,
    seat_index: TableIndex<SeatIndex>,
    order_index: TableIndex<OrderIndex>,
    client_order_index: TableIndex<ClientOrderIndex>,
}

impl Book {
    fn new(height: u64, seats: Vec<Seat>, orders: Vec<Order>) -> Arc<Self> {
        Arc::new(Self {
            seat_index: TableIndex::new(height, &seats),
            order_index: TableIndex::new(height, &orders),
            client_order_index: TableIndex::new(height, &orders),
            seats: Table::new(&seats),
            orders: Table::new(&orders),
        })
    }
}

/// The list starts with the wallets and the accounts, which are loaded in packed form.
macro_rules! define_global_tables {
    ($wallets:tt $accounts:tt $(($variant:ident, $field:ident, $record:ty, $snapshot_version:literal))*) => {
        /// One table for each [`TableId`].
        pub(crate) struct GlobalTables {
            /// The wallets and the accounts, which both executors read too.
            pub shared: BaseTables,
            $(pub $field: Table<$record>,)*
        }

        impl GlobalTables {
            /// Returns the tables, and the state that they were copied from.
            fn new(PackedTables { base, others }: PackedTables) -> (Self, mesa_types::state::StateTables) {
                (Self { shared: base, $($field: Table::new(&others.$field),)* }, others)
            }

            fn apply_delta(&self, delta: &StateDelta) {
                self.shared.apply_delta(delta);
                $(self.$field.apply_delta(&delta.$field);)*
            }
        }
    };
}

mesa_types::list_global_tables!(define_global_tables);

impl std::ops::Deref for GlobalTables {
    type Target = BaseTables;

    fn deref(&self) -> &BaseTables {
        &self.shared
    }
}

/// The state after a finalized block. One thread advances it in place while views read it. That is consistent because
/// it never passes an open view, and a view takes each record that changed since it was opened from a block's delta.
pub(crate) struct BaseState {
    height: AtomicU64,
    pub global: RwLock<Global>,
    pub governance: RwLock<Option<Arc<Governance>>>,
    tables: GlobalTables,
    /// The index of each record in `trade_sequences`, which never changes.
    trade_sequence_indexes: RwLock<FxHashMap<WalletId, u32>>,
    hold_index: TableIndex<HoldIndex>,
    pub extension_indexes: ExtensionIndexes,
    pub markets: SharedVector<Market>,
    /// By market id. A market that is only confirmed has empty tables.
    books: RwLock<Vec<Arc<Book>>>,
}

impl std::ops::Deref for BaseState {
    type Target = GlobalTables;

    fn deref(&self) -> &GlobalTables {
        &self.tables
    }
}

impl BaseState {
    pub fn new(packed: PackedTables) -> Self {
        let height = packed.base.get_height();
        let (global_tables, tables) = GlobalTables::new(packed);
        let extension_indexes = ExtensionIndexes::new(height, &tables);
        let markets = SharedVector::new(&Vec::from_iter(tables.markets.iter().map(|tables| tables.market)));
        let books = tables.markets.into_iter().map(|tables| Book::new(height, tables.seats, tables.orders));
        let sequence_wallets = tables.trade_sequences.iter().map(|sequence| sequence.wallet);
        Self {
            height: height.into(),
            global: tables.global.into(),
            governance: tables.governance.into(),
            tables: global_tables,
            trade_sequence_indexes: RwLock::new(sequence_wallets.zip(0..).collect()),
            hold_index: TableIndex::new(height, &tables.holds),
            extension_indexes,
            markets,
            books: RwLock::new(books.collect()),
        }
    }

    /// Returns the height of the last block that is completely applied.
    pub fn get_height(&self) -> u64 {
        self.height.load(Ordering::Acquire)
    }

    pub fn get_book(&self, market: MarketId) -> Option<Arc<Book>> {
        self.books.read().get(market.to_index()).cloned()
    }

    /// Adds empty tables for the markets that `delta` creates, before any view can see its block.
    pub fn add_books(&self, delta: &StateDelta) {
        let market_count = delta.markets.last().map_or(0, |last| last.id.to_index() + 1);
        if market_count > self.books.read().len() {
            let build_book = || Book::new(self.get_height(), Vec::new(), Vec::new());
            self.books.write().resize_with(market_count, build_book);
        }
    }

    /// Advances the state by one block.
    pub fn apply_delta(&self, delta: &StateDelta) {
        let height = self.get_height() + 1;
        if let Some(min_fee) = delta.min_fee {
            self.global.write().min_fee = min_fee;
        }
        if delta.governance.is_some() {
            self.governance.write().clone_from(&delta.governance);
        }
        for (index, sequence) in delta.trade_sequences.list_from(self.trade_sequences.get_length()) {
            self.trade_sequence_indexes.write().insert(sequence.wallet, *index);
        }
        self.extension_indexes.remove_replaced_keys(delta, &self.tables);
        self.tables.apply_delta(delta);
        self.extension_indexes.mark_changes(height, delta, &self.tables);
        self.hold_index.mark_changes(height, &delta.holds, &self.holds);
        for changes in &delta.markets {
            let book = self.get_book(changes.id).expect("a confirmed market has tables");
            self.markets.set_record(changes.id.to_index(), &changes.market);
            book.seats.apply_delta(&changes.seats);
            book.orders.apply_delta(&changes.orders);
            book.seat_index.mark_changes(height, &changes.seats, &book.seats);
            book.order_index.mark_changes(height, &changes.orders, &book.orders);
            book.client_order_index.mark_changes(height, &changes.orders, &book.orders);
        }
        self.height.store(height, Ordering::Release);
    }
}
