//! Reading, verifying and writing snapshots (specification section 7).

/// Returns [`SnapshotError::Malformed`] unless the condition holds.
macro_rules! ensure_format {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(SnapshotError::Malformed(format!($($message)+)));
        }
    };
}

mod account_lists;
mod log_scan;
mod piecewise_scan;
mod preload;
mod scan;
mod wallet_set;

use std::io::{self, Read, Write};
use std::sync::Arc;

use bytemuck::Pod;

use crate::acceptance_filter::AcceptanceFilter;
use crate::auditor::Head;
use crate::book_table::{Book, BookJournal};
use crate::column::{Column, map_address_space};
use crate::commitment::{Commit, Commitment, EMPTY_COMMIT, encode_commit, hash_market, hash_state, is_leaf};
use crate::compact::{CompactColumn, Compactable};
use crate::extensions::{EXTENSION_TABLES, Extensions, TableSource};
use crate::groups::{GroupMismatch, GroupSource, GroupTree, GroupVerifier, OwnSource};
use crate::indexes::WalletHoldCounts;
use crate::invariants::Violation;
use crate::merkle::{DEPTH, compute_root, hash_records};
use crate::payment_index::PaymentIndex;
use crate::records::{
    Account, Global, HoldTerms, Limits, MAX_ASSETS, MAX_MARKETS, MAX_TABLE_LENGTH, PaymentLog, PaymentPage,
    PaymentRecord, Policy, Record, TemporarySequence, TradeSequence, Wallet, is_vacant,
};
use crate::state::{Settings, State, Table};
use crate::table::{LoggedTable, VerifiedTable};
use crate::validators::Governance;
use crate::{Hash, ZERO};
pub use piecewise_scan::InvariantScan;
pub use preload::{HashedTables, RecordSink};
use scan::Scan;

const MAGIC: [u8; 8] = *b"MESASNAP";
/// Above the size of a record with 65,535 members.
const MAX_GOVERNANCE_BYTES: usize = 32 << 20;
const WRITE_STEP_LENGTH: usize = 32 * CHUNK_LENGTH;
const LOAD_STEP_LENGTH: usize = 512 * CHUNK_LENGTH;
/// The address space of full tables of wallets, accounts and payment records: the whole records, their compact forms and
/// their trees.
const PROBED_ADDRESS_BYTES: usize =
    (size_of::<Wallet>() + size_of::<Account>() + size_of::<PaymentRecord>() + 58 + 57) * MAX_TABLE_LENGTH;
/// The streaming scan hashes one subtree of this height at a time.
const CHUNK_HEIGHT: usize = 6;
const CHUNK_LENGTH: usize = 1 << (2 * CHUNK_HEIGHT);

/// Why a snapshot is refused.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the specification or the error message describes each member")]
pub enum SnapshotError {
    #[error("cannot read the snapshot: {0}")]
    Io(#[from] io::Error),
    #[error("malformed snapshot: {0}")]
    Malformed(String),
    #[error("snapshot records hash to {}, expected state_hash {}", hex::encode(.actual), hex::encode(.expected))]
    StateHash { expected: Hash, actual: Hash },
    #[error("in the snapshot, {0}")]
    Violation(Violation),
    #[error("in the snapshot, {0}")]
    Inconsistent(String),
    #[error(transparent)]
    GroupMismatch(#[from] GroupMismatch),
}

impl SnapshotError {
    /// Whether the records hash to the header's `state_hash`, so that the state itself is wrong and not only this copy.
    pub fn is_invariant_violation(&self) -> bool {
        matches!(self, Self::Violation(_) | Self::Inconsistent(_))
    }
}

impl From<Box<Violation>> for SnapshotError {
    fn from(violation: Box<Violation>) -> Self {
        Self::Violation(*violation)
    }
}

struct Source<R>(R);

impl<R: Read> Source<R> {
    fn read_records<T: Pod>(&mut self, records: &mut [T]) -> Result<(), SnapshotError> {
        self.0.read_exact(bytemuck::cast_slice_mut(records)).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => SnapshotError::Malformed("the data is truncated".into()),
            _ => error.into(),
        })
    }

    fn read_value<T: Pod>(&mut self) -> Result<T, SnapshotError> {
        let mut value = [T::zeroed()];
        self.read_records(&mut value)?;
        Ok(value[0])
    }

    /// Returns the version, the block and the global record.
    fn read_header(&mut self) -> Result<(u32, Head, Global), SnapshotError> {
        let magic: [u8; 8] = self.read_value()?;
        ensure_format!(magic == MAGIC, "it starts with \"{}\", expected \"MESASNAP\"", magic.escape_ascii());
        let version: u32 = self.read_value()?;
        ensure_format!(matches!(version, 1..=4), "version is {version}, expected 1 to 4");
        let head = Head {
            chain_id: self.read_value()?,
            slot: self.read_value()?,
            height: self.read_value()?,
            block_id: self.read_value()?,
            parent_result_hash: self.read_value()?,
            state_hash: self.read_value()?,
            receipts_hash: self.read_value()?,
        };
        Ok((version, head, self.read_value()?))
    }

    fn read_length(&mut self, max_length: usize) -> Result<usize, SnapshotError> {
        let length = self.read_value::<u32>()? as usize;
        ensure_format!(length <= max_length, "a table has {length} records, expected at most {max_length}");
        Ok(length)
    }

    fn read_table<T: Record>(&mut self, max_length: usize) -> Result<Column<T>, SnapshotError> {
        let mut records = Column::new(T::MAX_COUNT);
        records.try_resize(self.read_length(max_length)?)?;
        self.read_records(&mut records)?;
        Ok(records)
    }

    /// Reads wallets or accounts. It proceeds in steps so that a false length commits little memory.
    fn read_compact_table<T: Compactable>(&mut self) -> Result<CompactColumn<T>, SnapshotError> {
        let (length, mut records) = (self.read_length(MAX_TABLE_LENGTH)?, CompactColumn::create_empty());
        let mut buffer = vec![T::zeroed(); length.min(CHUNK_LENGTH)];
        for start in (0..length).step_by(CHUNK_LENGTH) {
            if start.is_multiple_of(LOAD_STEP_LENGTH) {
                records.append_prefaulted(LOAD_STEP_LENGTH.min(length - start))?;
            }
            let chunk = &mut buffer[..CHUNK_LENGTH.min(length - start)];
            self.read_records(chunk)?;
            (start..).zip(chunk).for_each(|(index, record)| records.set_record(index, record));
        }
        Ok(records)
    }

    /// Passes a table to `visit` in chunks and returns its commit.
    fn stream_table<T: Pod>(&mut self, mut visit: impl FnMut(&[T])) -> Result<Commit, SnapshotError> {
        let length = self.read_length(MAX_TABLE_LENGTH)?;
        let mut buffer = vec![T::zeroed(); length.min(CHUNK_LENGTH)];
        let mut subtree_roots = Vec::new();
        for start in (0..length).step_by(CHUNK_LENGTH) {
            let chunk = &mut buffer[..CHUNK_LENGTH.min(length - start)];
            self.read_records(chunk)?;
            visit(chunk);
            subtree_roots.push(compute_records_root(chunk, CHUNK_HEIGHT));
        }
        Ok(encode_commit(length, compute_root(&subtree_roots, DEPTH - CHUNK_HEIGHT)))
    }

    /// Reads what follows the last book.
    fn read_policies_and_governance(
        &mut self,
        version: u32,
    ) -> Result<(Column<Policy>, Option<Arc<Governance>>), SnapshotError> {
        if version == 1 {
            return Ok((Column::new(Policy::MAX_COUNT), None));
        }
        let policies = self.read_table(MAX_TABLE_LENGTH)?;
        let mut bytes = vec![0; self.read_length(MAX_GOVERNANCE_BYTES)?];
        self.read_records(&mut bytes)?;
        let governance = Governance::decode(&bytes).map(Arc::new);
        ensure_format!(governance.is_some() || bytes.is_empty(), "the governance record is invalid");
        ensure_format!(
            version > 2 || governance.is_some() || !policies.is_empty(),
            "version is 2 without a policy or a governance record"
        );
        Ok((policies, governance))
    }

    fn read_trade_sequences(&mut self, version: u32) -> Result<Column<TradeSequence>, SnapshotError> {
        if version < 3 {
            return Ok(Column::new(TradeSequence::MAX_COUNT));
        }
        let sequences = self.read_table(MAX_TABLE_LENGTH)?;
        ensure_format!(version > 3 || !sequences.is_empty(), "version is 3 without a trade sequence");
        Ok(sequences)
    }

    /// Passes the extension tables to `visit` in chunks and returns their commits.
    fn stream_extensions(
        &mut self,
        version: u32,
        mut visit: impl FnMut(Table, &[u8]),
    ) -> Result<[Commit; 6], SnapshotError> {
        if version < 4 {
            return Ok([EMPTY_COMMIT; 6]);
        }
        let commits = [
            self.stream_table::<Limits>(|records| visit(Table::Limits, bytemuck::cast_slice(records)))?,
            self.stream_table::<HoldTerms>(|records| visit(Table::HoldTerms, bytemuck::cast_slice(records)))?,
            self.stream_table::<TemporarySequence>(|records| {
                visit(Table::TemporarySequences, bytemuck::cast_slice(records))
            })?,
            self.stream_table::<PaymentLog>(|records| {
                visit(Table::PaymentLogs, bytemuck::cast_slice(records))
            })?,
            self.stream_table::<PaymentPage>(|records| {
                visit(Table::PaymentPages, bytemuck::cast_slice(records))
            })?,
            self.stream_table::<PaymentRecord>(|records| {
                visit(Table::PaymentRecords, bytemuck::cast_slice(records))
            })?,
        ];
        ensure_format!(commits != [EMPTY_COMMIT; 6], "version is 4 without a record in an extension table");
        Ok(commits)
    }

    fn read_extensions(&mut self, version: u32) -> Result<Extensions, SnapshotError> {
        if version < 4 {
            return Ok(Extensions::create_empty());
        }
        let tables = Extensions::read_tables(self)?;
        ensure_format!(!tables.is_empty(), "version is 4 without a record in an extension table");
        Ok(tables)
    }

    fn check_end(&mut self) -> Result<(), SnapshotError> {
        let extra_length = self.0.by_ref().take(1).read_to_end(&mut Vec::new())?;
        ensure_format!(extra_length == 0, "data follows the last table");
        Ok(())
    }
}

impl<R: Read> TableSource for Source<R> {
    type Error = SnapshotError;

    fn read_column<T: Record>(&mut self, _: Table) -> Result<Column<T>, SnapshotError> {
        self.read_table(MAX_TABLE_LENGTH)
    }
}

fn decode_records<T: Pod>(bytes: &[u8]) -> Result<impl ExactSizeIterator<Item = T>, SnapshotError> {
    let (length, record_size) = (bytes.len(), size_of::<T>());
    ensure_format!(
        length.is_multiple_of(record_size),
        "a piece has {length} bytes, expected a multiple of {record_size}"
    );
    Ok(bytes.chunks_exact(record_size).map(bytemuck::pod_read_unaligned))
}

fn compute_records_root<T: Pod>(records: &[T], level_count: usize) -> Hash {
    if is_leaf::<T>() {
        return compute_root(bytemuck::cast_slice(records), level_count);
    }
    let mut leaves = vec![ZERO; records.len()];
    hash_records(&mut leaves, records, records.len(), |index| index);
    compute_root(&leaves, level_count)
}

pub(crate) fn compute_commit<T: Pod>(records: &[T]) -> Commit {
    encode_commit(records.len(), compute_records_root(records, DEPTH))
}

fn check_state_hash(head: &Head, actual: Hash) -> Result<(), SnapshotError> {
    if actual == head.state_hash {
        Ok(())
    } else {
        Err(SnapshotError::StateHash { expected: head.state_hash, actual })
    }
}

/// Checks a snapshot's state hash and invariants 1 to 4 and 13, and returns its header. A wrong hash is reported first.
///
/// It runs on the calling thread and keeps one market's book and a bit per wallet and common asset in memory. The caller decides
/// whether the header is to be trusted, by comparing [`Head::compute_result_hash`] with a confirmation.
pub fn verify_snapshot(reader: impl Read) -> Result<Head, SnapshotError> {
    let mut source = Source(reader);
    let (version, head, global) = source.read_header()?;
    let (mut scan, mut scan_result) = (Scan::new(global, head.slot), Ok(()));
    let mut continue_scan = |visit: &mut dyn FnMut() -> Result<(), SnapshotError>| {
        if scan_result.is_ok() {
            scan_result = visit();
        }
    };
    let wallets =
        source.stream_table(|wallets| continue_scan(&mut || scan.visit_wallets(wallets.iter().copied())))?;
    let accounts = source
        .stream_table(|accounts| continue_scan(&mut || scan.visit_accounts(accounts.iter().copied())))?;
    let assets = source.read_table(MAX_ASSETS)?;
    let holds =
        source.stream_table(|holds| continue_scan(&mut || scan.visit_holds(holds.iter().copied())))?;
    let markets = source.read_table(MAX_MARKETS)?;
    let mut market_leaves = Vec::new();
    for (id, market) in markets.iter().enumerate() {
        let (seats, orders) = (source.read_table(MAX_TABLE_LENGTH)?, source.read_table(MAX_TABLE_LENGTH)?);
        continue_scan(&mut || scan.visit_market(id, market, &seats, &orders));
        market_leaves.push(hash_market(market, compute_commit(&seats), compute_commit(&orders)));
    }
    let (policies, governance) = source.read_policies_and_governance(version)?;
    let trade_sequences = source.read_trade_sequences(version)?;
    let extensions = source.stream_extensions(version, |table, bytes| {
        continue_scan(&mut || scan.visit_extension(table, bytes))
    })?;
    source.check_end()?;
    let commits = [
        wallets,
        accounts,
        compute_commit(&assets),
        holds,
        compute_commit(&market_leaves),
        compute_commit(&policies),
        compute_commit(&trade_sequences),
    ];
    check_state_hash(
        &head,
        hash_state(&global, commits, extensions, governance.as_deref().map(Governance::compute_hashes)),
    )?;
    scan_result?;
    scan.visit_policies(policies.iter().copied())?;
    scan.visit_trade_sequences(trade_sequences.iter().copied())?;
    scan.check_totals(&assets)?;
    Ok(head)
}

pub(crate) type LoadedState = (Head, State, Commitment);

/// Loads a snapshot with the same checks as [`verify_snapshot`], hashing on the rayon pool.
pub(crate) fn load_whole_state(reader: impl Read) -> Result<(LoadedState, Arc<OwnSource>), SnapshotError> {
    probe_address_space()?;
    let mut source = Source(reader);
    let header = source.read_header()?;
    let (wallets, accounts) = (source.read_compact_table()?, source.read_compact_table()?);
    let tables = HashedTables::from_columns(&wallets, &accounts)?;
    let groups = Arc::new(OwnSource::new(wallets, accounts));
    Ok((load_state(source, header, tables, groups.clone(), true)?, groups))
}

/// `reader` omits the wallets and the accounts. It scans only the markets unless the state is a genesis.
pub(crate) fn load_confirmed_state(
    reader: impl Read,
    tables: HashedTables,
    groups: Arc<dyn GroupSource>,
) -> Result<LoadedState, SnapshotError> {
    let mut source = Source(reader);
    let header = source.read_header()?;
    load_state(source, header, tables, groups, header.1.height == 0)
}

/// A small table reserves its address space only when it grows, inside a block, where a refusal would abort.
fn probe_address_space() -> io::Result<()> {
    map_address_space(PROBED_ADDRESS_BYTES).map(drop)
}

/// Reads what follows the accounts.
fn load_state(
    mut source: Source<impl Read>,
    (version, head, global): (u32, Head, Global),
    tables: HashedTables,
    groups: Arc<dyn GroupSource>,
    is_scanned: bool,
) -> Result<LoadedState, SnapshotError> {
    let trees = (
        GroupTree::new::<Wallet>(tables.wallets.clone()),
        GroupTree::new::<Account>(tables.accounts.clone()),
    );
    let wallets = VerifiedTable::from_verifier(GroupVerifier::new(groups.clone(), tables.wallets));
    let accounts = VerifiedTable::from_verifier(GroupVerifier::new(groups, tables.accounts));
    let assets = LoggedTable::new(source.read_table(MAX_ASSETS)?);
    let holds = LoggedTable::new(source.read_table(MAX_TABLE_LENGTH)?);
    let markets = LoggedTable::new(source.read_table(MAX_MARKETS)?);
    let mut scan = Scan::new(global, head.slot);
    // A book must be valid before it is indexed, and so before the state hash is known.
    let to_malformed = |error: SnapshotError| SnapshotError::Malformed(error.to_string());
    if is_scanned {
        for piece in wallets.get_verifier().iter_pieces() {
            scan.visit_wallets(piece?.into_iter()).map_err(to_malformed)?;
        }
    } else {
        scan.skip_wallets(wallets.get_length() as u32);
    }
    let mut books = Vec::new();
    for (id, market) in markets.iter().enumerate() {
        let (seats, orders) = (source.read_table(MAX_TABLE_LENGTH)?, source.read_table(MAX_TABLE_LENGTH)?);
        scan.visit_market(id, market, &seats, &orders).map_err(to_malformed)?;
        books.push(Book::new(seats, orders));
    }
    let (policies, governance) = source.read_policies_and_governance(version)?;
    let trade_sequences = source.read_trade_sequences(version)?;
    let extensions = source.read_extensions(version)?;
    source.check_end()?;
    let acceptance_filter = AcceptanceFilter::from_policies(&tables.wallet_policies, &policies);
    let deadline_markets = (0..books.len() as u32).collect();
    let mut state = State {
        chain_id: head.chain_id,
        genesis: None,
        old_settings: Settings { min_fee: global.min_fee, governance: governance.clone() },
        global,
        governance,
        policies: LoggedTable::new(policies),
        trade_sequences: LoggedTable::new(trade_sequences),
        wallets,
        accounts,
        assets,
        holds,
        wallet_hold_counts: WalletHoldCounts::default(),
        markets,
        books,
        book_journal: BookJournal::default(),
        deadline_markets,
        extensions,
        payment_index: PaymentIndex::create_empty(),
        acceptance_filter,
    };
    let commitment = Commitment::from_state(&state, trees.0, trees.1);
    check_state_hash(&head, commitment.compute_state_hash(&global))?;
    if is_scanned {
        finish_scan(scan, &state)?;
    }
    (state.payment_index, state.wallet_hold_counts) =
        (PaymentIndex::from_tables(&state.extensions), count_wallet_holds(&state)?);
    Ok((head, state, commitment))
}

fn count_wallet_holds(state: &State) -> Result<WalletHoldCounts, GroupMismatch> {
    let payers =
        Vec::from_iter(state.holds.iter().filter(|hold| !is_vacant(*hold)).map(|hold| hold.get_from()));
    let mut wallet_holds = WalletHoldCounts::default();
    for wallet in state.accounts.get_verifier().map_records(&payers, |account| account.wallet)? {
        wallet_holds.counts.increment_count(wallet);
    }
    Ok(wallet_holds)
}

/// `scan` has visited the wallets and the markets of `state`.
fn finish_scan(mut scan: Scan, state: &State) -> Result<(), SnapshotError> {
    for piece in state.accounts.get_verifier().iter_pieces() {
        scan.visit_accounts(piece?.into_iter())?;
    }
    scan.visit_holds(state.holds.iter().copied())?;
    scan.visit_policies(state.policies.iter().copied())?;
    scan.visit_trade_sequences(state.trade_sequences.iter().copied())?;
    for table in EXTENSION_TABLES {
        let view = state.view_table(table);
        scan.visit_extension(table, &view.encode_records(0..view.get_length())?)?;
    }
    scan.check_totals(&state.assets)
}

pub(crate) fn write_state(mut writer: impl Write, head: &Head, state: &State) -> io::Result<()> {
    let version: u32 = if !state.extensions.is_empty() {
        4
    } else if !state.trade_sequences.is_empty() {
        3
    } else if state.policies.is_empty() && state.governance.is_none() {
        1
    } else {
        2
    };
    let header: [&[u8]; 10] = [
        &MAGIC,
        &version.to_le_bytes(),
        &head.chain_id,
        &head.slot.to_le_bytes(),
        &head.height.to_le_bytes(),
        &head.block_id,
        &head.parent_result_hash,
        &head.state_hash,
        &head.receipts_hash,
        bytemuck::bytes_of(&state.global),
    ];
    writer.write_all(&header.concat())?;
    let book_tables =
        (0..state.books.len() as u32).flat_map(|market| [Table::Seats(market), Table::Orders(market)]);
    let tables = [Table::Wallets, Table::Accounts, Table::Assets, Table::Holds, Table::Markets];
    for table in tables.into_iter().chain(book_tables) {
        write_table(&mut writer, state, table)?;
    }
    if version > 1 {
        write_table(&mut writer, state, Table::Policies)?;
        let bytes = state.governance.as_deref().map(Governance::encode).unwrap_or_default();
        writer.write_all(&(bytes.len() as u32).to_le_bytes())?;
        writer.write_all(&bytes)?;
    }
    if version > 2 {
        write_table(&mut writer, state, Table::TradeSequences)?;
    }
    if version > 3 {
        EXTENSION_TABLES.into_iter().try_for_each(|table| write_table(&mut writer, state, table))?;
    }
    writer.flush()
}

fn write_table(writer: &mut impl Write, state: &State, table: Table) -> io::Result<()> {
    let view = state.view_table(table);
    let length = view.get_length();
    writer.write_all(&(length as u32).to_le_bytes())?;
    for start in (0..length).step_by(WRITE_STEP_LENGTH) {
        writer.write_all(
            &view.encode_records(start..length.min(start + WRITE_STEP_LENGTH)).map_err(io::Error::other)?,
        )?;
    }
    Ok(())
}
