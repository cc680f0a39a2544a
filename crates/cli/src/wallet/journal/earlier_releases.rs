//! Finds the files of earlier releases in the state directory: the journals of payouts, which [`crate::migration`]
//! imports, and the transaction records of version 1.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use mesa_api::encoding::Base64;
use mesa_client::SignedTransaction;
use mesa_types::{ChainId, WalletId};

use super::directory::{allow_missing, lock_if_idle};
use super::{PENDING_EXTENSION, StateDirectory};

/// The extension of a payout's journal that is neither running nor interrupted.
const ENDED_EXTENSION: &str = "ended";

/// The journal of a payout.
pub struct PayoutFile {
    pub path: PathBuf,
    /// Its `--id`, or else the path of its CSV file.
    pub name: String,
    pub chain_id: ChainId,
}

impl PayoutFile {
    pub fn mark_ended(&self) -> anyhow::Result<()> {
        if self.path.extension() == Some(PENDING_EXTENSION.as_ref()) {
            mesa_files::rename_durably(&self.path, &self.path.with_extension(ENDED_EXTENSION))?;
        }
        Ok(())
    }
}

/// Returns the name in the header of the journal at `path`, if it is a payout's. A torn header precedes any transaction.
fn read_payout_name(path: &Path) -> anyhow::Result<Option<String>> {
    let read_name = || {
        let (Some(file), mut line) = (allow_missing(File::open(path))?, Vec::new()) else { return Ok(None) };
        let mut reader = BufReader::new(file);
        reader.read_until(b'\n', &mut line)?;
        if reader.fill_buf()?.is_empty() && super::iter_complete_lines(&line).next().is_none() {
            return Ok(None);
        }
        let header: serde_json::Value = serde_json::from_slice(&line).context("line 1 is invalid")?;
        anyhow::Ok(header["header"]["payout_id"].as_str().map(Into::into))
    };
    read_name().with_context(|| format!("cannot read {}", path.display()))
}

impl StateDirectory {
    /// Lists the matching journals that are no payout's. An unreadable one is included, and fails when it is opened.
    pub(super) fn list_commands(&self, prefix: &str, extension: &str) -> anyhow::Result<Vec<PathBuf>> {
        let mut paths = self.list_files(prefix, extension)?;
        paths.retain(|path| !matches!(read_payout_name(path), Ok(Some(_))));
        Ok(paths)
    }

    fn list_payout_files(&self, wallet: WalletId, extension: &str) -> anyhow::Result<Vec<PayoutFile>> {
        let mut payouts = Vec::new();
        for path in self.list_files(&format!("{wallet}."), extension)? {
            payouts.extend(read_payout_name(&path)?.map(|name| PayoutFile {
                path,
                name,
                chain_id: self.chain_id,
            }));
        }
        Ok(payouts)
    }

    pub fn list_payouts(&self, wallet: WalletId) -> anyhow::Result<Vec<PayoutFile>> {
        let mut payouts = self.list_payout_files(wallet, PENDING_EXTENSION)?;
        payouts.extend(self.list_payout_files(wallet, ENDED_EXTENSION)?);
        Ok(payouts)
    }

    /// Fails if a payout of `wallet` is interrupted, because a transfer may then repeat a row with an unknown outcome.
    pub fn check_interrupted_payouts(&self, wallet: WalletId) -> anyhow::Result<()> {
        for directory in [self].into_iter().chain(&self.predecessors) {
            if let Some(PayoutFile { name, .. }) =
                directory.list_payout_files(wallet, PENDING_EXTENSION)?.first()
            {
                bail!(
                    "payout {name} of an earlier release was interrupted, so a transfer could pay twice; run it again or \
                     run `mesa migrate`, or use that release until the network has rules version 7"
                );
            }
        }
        Ok(())
    }

    /// This needs disk space, so it runs only before a search of the journals, which a cancellation skips.
    pub(super) fn convert_first_version(&self) -> anyhow::Result<()> {
        #[derive(serde::Deserialize)]
        struct Record {
            version: u32,
            transaction: Base64,
        }
        for path in self.list_files("", "json")? {
            let _lock = self.lock_names()?;
            let Some(file) = lock_if_idle(&path)? else { continue };
            let convert_record = || {
                let Record { version, transaction } = serde_json::from_reader(&file)?;
                ensure!(version == 1, "version is {version}, expected 1");
                self.record_transaction(
                    &SignedTransaction::decode(&self.chain_id, transaction.0)?,
                    Vec::new(),
                )?;
                Ok(mesa_files::remove_durably(&path)?)
            };
            convert_record().with_context(|| format!("cannot migrate {}", path.display()))?;
        }
        Ok(())
    }
}
