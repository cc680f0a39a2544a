//! The six extension tables, their changes and their trees.

use crate::column::Column;
use crate::commitment::{Commit, TableTree};
use crate::indexes::{HoldTermsIndex, PaymentLogIndex, PaymentPageIndex, TemporarySequenceIndex};
use crate::records::{
    HoldTerms, Limits, PaymentLog, PaymentPage, PaymentRecord, Record, ShortHash, TemporarySequence,
};
use crate::state::{Table, TableChanges, TableView};
use crate::table::{Changes, LoggedTable};

/// Supplies the records of a table of any type.
pub trait TableSource {
    type Error;
    fn read_column<T: Record>(&mut self, table: Table) -> Result<Column<T>, Self::Error>;
}

macro_rules! define_extensions {
    ($($field:ident: $table:ident, $record:ty, $index:ty;)+) => {
        /// The extension tables, in the order of a snapshot and of their hash.
        pub const EXTENSION_TABLES: [Table; 6] = [$(Table::$table),+];

        pub struct Extensions {
            $(pub $field: LoggedTable<$record, $index>,)+
        }

        #[derive(Debug, PartialEq, Eq)]
        pub struct ExtensionChanges {
            $(pub $field: Changes<$record>,)+
        }

        pub struct ExtensionTrees {
            $(pub $field: TableTree,)+
        }

        impl Extensions {
            pub fn create_empty() -> Self {
                Self { $($field: LoggedTable::new(Column::new(<$record>::MAX_COUNT)),)+ }
            }

            /// Reads the tables in order.
            pub fn read_tables<S: TableSource>(source: &mut S) -> Result<Self, S::Error> {
                Ok(Self { $($field: LoggedTable::new(source.read_column(Table::$table)?),)+ })
            }

            pub fn is_empty(&self) -> bool {
                $(self.$field.is_empty())&&+
            }

            pub fn list_changes(&self) -> ExtensionChanges {
                ExtensionChanges { $($field: self.$field.list_changes(),)+ }
            }

            pub fn clear_logs(&mut self) {
                $(self.$field.clear_log();)+
            }

            pub fn revert_changes(&mut self, changes: &ExtensionChanges) {
                $(self.$field.revert_changes(&changes.$field);)+
            }

            /// `table` is one of `EXTENSION_TABLES`.
            pub fn view_table(&self, table: Table) -> TableView<'_> {
                match table {
                    $(Table::$table => TableView::from_records(&self.$field),)+
                    _ => panic!("{table:?} is no extension table"),
                }
            }
        }

        impl ExtensionChanges {
            pub fn list_tables(&self) -> [TableChanges<'_>; 6] {
                [$(TableChanges::new(Table::$table, &self.$field)),+]
            }
        }

        impl ExtensionTrees {
            pub fn from_tables(tables: &Extensions) -> Self {
                Self { $($field: TableTree::from_table(&tables.$field),)+ }
            }

            pub fn update_tables(&mut self, tables: &Extensions, changes: &ExtensionChanges) {
                $(self.$field.update_records(&tables.$field, &changes.$field.indexes);)+
            }

            pub fn list_trees(&self) -> [&TableTree; 6] {
                [$(&self.$field),+]
            }

            pub fn list_commits(&self) -> [Commit; 6] {
                self.list_trees().map(TableTree::get_commit)
            }
        }
    };
}

define_extensions! {
    limits: Limits, Limits, ();
    hold_terms: HoldTerms, HoldTerms, HoldTermsIndex;
    temporary_sequences: TemporarySequences, TemporarySequence, TemporarySequenceIndex;
    payment_logs: PaymentLogs, PaymentLog, PaymentLogIndex;
    payment_pages: PaymentPages, PaymentPage, PaymentPageIndex;
    payment_records: PaymentRecords, PaymentRecord, ();
}

impl Extensions {
    /// Returns the limits record, or the default one.
    pub fn get_limits(&self) -> Limits {
        self.limits.first().copied().unwrap_or(Limits::DEFAULT)
    }

    /// Returns the table index and the record of the log of `wallet`.
    pub fn find_payment_log(&self, wallet: u32) -> Option<(u32, PaymentLog)> {
        let index = *self.payment_logs.get_lookup().by_wallet.get(&wallet)?;
        Some((index, self.payment_logs[index as usize]))
    }

    /// Returns the table index of the used page of `log` that holds the record at `index`, which the log retains.
    pub fn find_payment_page(&self, log: &PaymentLog, index: u64) -> Option<u32> {
        let first_index = log.get_page_start(index);
        self.payment_pages.get_lookup().used_pages.get(&(log.wallet, first_index)).copied()
    }

    /// Returns the log index and the value of the retained record at `table_index`.
    pub fn get_payment_record(&self, table_index: u32) -> (u64, PaymentRecord) {
        let page = &self.payment_pages[(table_index / PaymentPage::LENGTH) as usize];
        (
            page.get_first_index() + u64::from(table_index % PaymentPage::LENGTH),
            self.payment_records[table_index as usize],
        )
    }

    /// Returns `None` unless `index` is from the `first_index` of `log` to its `length`.
    pub fn compute_chain_value(&self, log: &PaymentLog, index: u64) -> Option<ShortHash> {
        if !(log.first_index..log.length).contains(&index) {
            return (index == log.length).then_some(log.chain_value);
        }
        let page_index = self.find_payment_page(log, index)?;
        let page = &self.payment_pages[page_index as usize];
        let records = &self.payment_records[(PaymentPage::LENGTH * page_index) as usize..];
        let preceding_records = &records[..(index - page.get_first_index()) as usize];
        Some(preceding_records.iter().fold(page.chain_value, |value, record| record.advance_chain(&value)))
    }
}
