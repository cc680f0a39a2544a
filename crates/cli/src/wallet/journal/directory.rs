//! Finds and locks the journals of one chain. Each is named `WALLET.ID` with the extension of its state.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use mesa_api::encoding::Base64;
use mesa_client::SignedTransaction;
use mesa_types::{ChainId, Instruction, Slot, Transaction, TransactionId, WalletId};

use super::{Entry, Journal, JournalState, PENDING_EXTENSION, Record, UNPROVEN_EXTENSION};

const REPORT_EXTENSION: &str = "report-v1";

/// One chain's part of the state directory.
pub struct StateDirectory {
    path: PathBuf,
    pub chain_id: ChainId,
    /// Those of the chains whose state this one inherited, latest first.
    pub predecessors: Vec<Self>,
}

/// Maps a missing file to `None`.
pub(super) fn allow_missing<T>(result: std::io::Result<T>) -> std::io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        result => result.map(Some),
    }
}

/// Opens and locks `path`, unless its command is running or has removed it.
pub fn lock_if_idle(path: &Path) -> anyhow::Result<Option<File>> {
    let lock_file = || {
        let Some(file) = allow_missing(File::options().read(true).append(true).open(path))? else {
            return Ok(None);
        };
        match file.try_lock() {
            // A command removes or renames its file before it releases the lock.
            Ok(()) => Ok(path.try_exists()?.then_some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    };
    lock_file().with_context(|| format!("cannot lock {}", path.display()))
}

fn describe_running_command(id: TransactionId) -> String {
    format!(
        "the command that sent transaction {id} is still running; do not pay again, and wait for it, or end it and \
         repeat this command"
    )
}

fn create_file(path: &Path) -> anyhow::Result<File> {
    let file = File::options().read(true).append(true).create(true).open(path);
    file.with_context(|| format!("cannot write {}; set --state-dir", path.display()))
}

impl StateDirectory {
    pub fn open(root: &Path, chain_id: ChainId, predecessors: &[ChainId]) -> Self {
        let predecessors = predecessors.iter().map(|id| Self::open(root, *id, &[])).collect();
        Self { path: root.join(chain_id.to_string()), chain_id, predecessors }
    }

    /// Whether a command has written to this directory or to that of an earlier chain.
    pub(super) fn is_used(&self) -> bool {
        !matches!(allow_missing(self.path.metadata()), Ok(None))
            || self.predecessors.iter().any(Self::is_used)
    }

    /// Lists the chains that have a directory in `root`.
    pub fn list_chains(root: &Path) -> anyhow::Result<Vec<ChainId>> {
        let read_names = || {
            let entries = allow_missing(std::fs::read_dir(root))?.into_iter().flatten();
            entries.map(|entry| Ok(entry?.file_name())).collect::<std::io::Result<Vec<_>>>()
        };
        let names =
            read_names().with_context(|| format!("cannot read {}; set --state-dir", root.display()))?;
        Ok(names.iter().filter_map(|name| name.to_str()?.parse().ok()).collect())
    }

    pub(super) fn list_files(&self, prefix: &str, extension: &str) -> anyhow::Result<Vec<PathBuf>> {
        let entries = allow_missing(std::fs::read_dir(&self.path))
            .with_context(|| format!("cannot read {}; set --state-dir", self.path.display()))?;
        let mut paths = Vec::new();
        for entry in entries.into_iter().flatten() {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(prefix)
                && entry.path().extension() == Some(extension.as_ref())
            {
                paths.push(entry.path());
            }
        }
        Ok(paths)
    }

    /// Creates the file `name` if needed, and waits for its lock.
    fn lock_file(&self, name: &str) -> anyhow::Result<File> {
        mesa_files::create_directory(&self.path)
            .with_context(|| format!("cannot create {}; set --state-dir", self.path.display()))?;
        let file = create_file(&self.path.join(name))?;
        file.lock()?;
        Ok(file)
    }

    /// Excludes other processes that rename or convert journals.
    pub(super) fn lock_names(&self) -> anyhow::Result<File> {
        self.lock_file("names.lock")
    }

    /// Makes a command's one `transaction` durable. Also returns whether an earlier command may have sent it.
    pub fn record_transaction(
        &self,
        transaction: &SignedTransaction,
        repeated_ids: Vec<TransactionId>,
    ) -> anyhow::Result<(Journal, bool)> {
        let name = format!("{}.{}.{PENDING_EXTENSION}", transaction.envelope.wallet, transaction.id);
        let mut journal = Journal::load(self.path.join(&name), self.lock_file(&name)?, self.chain_id)?;
        let is_retry = journal.journal_state.transaction.is_some();
        if !is_retry {
            journal.journal_state.repeated_ids = repeated_ids;
            journal
                .append_record(Record::Signed([Entry { transaction: Base64(transaction.bytes.clone()) }]))?;
        }
        Ok((journal, is_retry))
    }

    /// Opens the journals of the interrupted commands of `wallet`, by nonce. The returned lock makes other commands
    /// wait instead of taking these journals for those of running commands, so drop it last.
    pub fn open_interrupted(&self, wallet: WalletId) -> anyhow::Result<(File, Vec<Journal>)> {
        self.convert_first_version()?;
        let (lock, mut journals) = (self.lock_file(&format!("{wallet}.lock"))?, Vec::new());
        for path in self.list_commands(&format!("{wallet}."), PENDING_EXTENSION)? {
            if let Some(file) = lock_if_idle(&path)? {
                journals.push(Journal::load(path, file, self.chain_id)?);
            }
        }
        journals.retain(|journal| journal.journal_state.transaction.is_some());
        journals.sort_by_key(|journal| journal.get_transaction().envelope.nonce);
        Ok((lock, journals))
    }

    /// Lists the signers of `transaction`. A sponsor counts only with `includes_sponsor` or in a settlement, in which it
    /// may also pay a leg.
    pub fn list_parties(
        transaction: &SignedTransaction,
        includes_sponsor: bool,
    ) -> anyhow::Result<Vec<WalletId>> {
        let body = Transaction::decode(&transaction.bytes)?.body;
        let omits_sponsor =
            body.is_sponsored && !includes_sponsor && !matches!(body.instruction, Instruction::Settle { .. });
        Ok([&[body.envelope.wallet], &body.cosigners[usize::from(omits_sponsor)..]].concat())
    }

    /// Opens the journals of the interrupted commands whose transaction has another sender and the signature of `wallet`.
    /// Unless it is transaction `id`, this omits one for which `wallet` pays only the fee, because its sender needs the report.
    pub fn open_cosigned(&self, wallet: WalletId, id: Option<TransactionId>) -> anyhow::Result<Vec<Journal>> {
        let mut journals = Vec::new();
        for (path, journal_state) in self.read_journals("", PENDING_EXTENSION)? {
            let Some(transaction) = &journal_state.transaction else { continue };
            if transaction.envelope.wallet != wallet
                && Self::list_parties(transaction, id == Some(transaction.id))?.contains(&wallet)
            {
                let file = lock_if_idle(&path)?.with_context(|| describe_running_command(transaction.id))?;
                journals.push(Journal::load(path, file, self.chain_id)?);
            }
        }
        Ok(journals)
    }

    /// Reads the matching journals with their paths, without taking a lock.
    pub(super) fn read_journals(
        &self,
        prefix: &str,
        extension: &str,
    ) -> anyhow::Result<Vec<(PathBuf, JournalState)>> {
        let paths = self.list_commands(prefix, extension)?.into_iter();
        paths.map(|path| self.read_journal(&path).map(|journal_state| (path, journal_state))).collect()
    }

    /// Reads the journal at `path` without taking a lock. A missing one is empty.
    pub(super) fn read_journal(&self, path: &Path) -> anyhow::Result<JournalState> {
        let read_journal_state =
            || JournalState::parse(&allow_missing(std::fs::read(path))?.unwrap_or_default(), &self.chain_id);
        read_journal_state().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Lists the transactions of the matching journals with their paths, without taking a lock.
    pub(super) fn list_transactions(
        &self,
        prefix: &str,
        extension: &str,
    ) -> anyhow::Result<Vec<(PathBuf, SignedTransaction)>> {
        let journals = self.read_journals(prefix, extension)?.into_iter();
        Ok(journals.filter_map(|(path, journal_state)| Some((path, journal_state.transaction?))).collect())
    }

    /// Fails if `wallet` has a pending journal besides `interrupted`, because its command is then running. With
    /// `repeated_id`, only a repetition of that transaction counts.
    pub fn check_idle(
        &self,
        wallet: WalletId,
        interrupted: &[Journal],
        repeated_id: Option<TransactionId>,
    ) -> anyhow::Result<()> {
        for (path, journal_state) in self.read_journals(&format!("{wallet}."), PENDING_EXTENSION)? {
            let Some(transaction) = &journal_state.transaction else { continue };
            ensure!(
                repeated_id.is_some_and(|id| !journal_state.repeated_ids.contains(&id))
                    || interrupted.iter().any(|journal| journal.path == path),
                describe_running_command(transaction.id)
            );
        }
        Ok(())
    }

    /// Finds an unproven transaction, or an unresolved one of a running or interrupted command.
    pub fn find_transaction(&self, id: TransactionId) -> anyhow::Result<Option<SignedTransaction>> {
        self.convert_first_version()?;
        let mut transactions = self.list_transactions("", PENDING_EXTENSION)?;
        transactions.extend(self.list_transactions("", UNPROVEN_EXTENSION)?);
        Ok(transactions.into_iter().map(|(_, found)| found).find(|found| found.id == id))
    }

    /// Returns the file that keeps the report of transaction `id` until `wallet` has seen it.
    pub fn get_report_path(&self, wallet: WalletId, id: TransactionId) -> PathBuf {
        self.path.join(format!("{wallet}.{id}.{REPORT_EXTENSION}"))
    }

    /// Lists the files of [`Self::get_report_path`] for `wallet`, or only that of transaction `id`.
    pub fn list_report_paths(
        &self,
        wallet: WalletId,
        id: Option<TransactionId>,
    ) -> anyhow::Result<Vec<PathBuf>> {
        self.list_files(&id.map_or(format!("{wallet}."), |id| format!("{wallet}.{id}.")), REPORT_EXTENSION)
    }

    /// Returns the file of [`mesa_client::PaymentOptions::record_cache`].
    pub fn get_record_cache_path(&self, wallet: WalletId) -> PathBuf {
        self.path.join(format!("{wallet}.records-v1"))
    }

    fn get_slot_path(&self, wallet: WalletId) -> PathBuf {
        self.path.join(format!("{wallet}.slot-v1"))
    }

    /// Returns the slot of the last transaction that a command executed for `wallet`. It is a hint, and may be lost.
    pub fn read_last_slot(&self, wallet: WalletId) -> Option<Slot> {
        std::fs::read_to_string(self.get_slot_path(wallet)).ok()?.parse().ok().map(Slot)
    }

    pub fn write_last_slot(&self, wallet: WalletId, slot: Slot) {
        std::fs::write(self.get_slot_path(wallet), slot.0.to_string()).ok();
    }
}
