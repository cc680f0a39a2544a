//! Keeps each row of an export in its output exactly once.
//!
//! The cursor file has the last exported block and the output's length at that block. The output is durable before the
//! cursor file is replaced. Rows beyond that length may be another program's, so a restart compares them with the
//! rows that it would write, and removes only rows that it writes again.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, bail, ensure};
use mesa_api::PostingFilter;
use mesa_client::Cursor;
use mesa_types::ChainId;
use serde::{Deserialize, Serialize};

/// Version 1 is that of releases 0.4.0 and 0.5.0, which had further fields.
const VERSION: u32 = 2;
const ROW_PREFIX: &[u8] = br#"{"height":"#;

/// The content of the cursor file.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Progress {
    version: u32,
    cursor: Cursor,
    filter: PostingFilter,
    /// Identifies the output.
    output_inode: u64,
    output_bytes: u64,
}

/// A cursor file, and the locked output that it describes.
pub struct CursorFile {
    path: PathBuf,
    filter: PostingFilter,
    stored: Option<Progress>,
    /// Whether an earlier release has left the output without checking it for former customers.
    may_lack_customers: bool,
    output_path: PathBuf,
    output: File,
    /// The same file, if this user may read it. An inherited output is open only for writing, and may be writable by no
    /// other means.
    reader: Option<File>,
    /// The length up to which the output has the rows that this export has read.
    verified_bytes: u64,
    /// The output's length, unless another program has changed it.
    total_bytes: u64,
}

fn get_identity(metadata: &std::fs::Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

/// Returns the current path of `file`, even if this user may not search its directory.
fn read_file_path(file: &File) -> std::io::Result<PathBuf> {
    std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))
}

/// Returns the length of `output` without what an interrupted write leaves above `committed_bytes`: a part of a row, or
/// the zeros of a power loss and all that follows them, none of which was durable.
fn find_intact_length(output: &File, committed_bytes: u64) -> std::io::Result<u64> {
    let (mut reader, mut length, mut line) = (BufReader::new(output), committed_bytes, Vec::new());
    reader.seek(SeekFrom::Start(committed_bytes))?;
    while reader.read_until(b'\n', &mut line)? > 0 {
        let text = line.split(|byte| *byte == 0).next().unwrap_or_default();
        if !text.ends_with(b"\n") && (text.starts_with(ROW_PREFIX) || ROW_PREFIX.starts_with(text)) {
            break;
        }
        length += std::mem::take(&mut line).len() as u64;
    }
    Ok(length)
}

impl CursorFile {
    /// Locks `output`, and reads the cursor file at `path` if it exists. It does not create that.
    pub fn open(
        path: &Path,
        output: &File,
        chain_id: ChainId,
        filter: PostingFilter,
    ) -> anyhow::Result<Self> {
        ensure!(
            output.metadata()?.is_file(),
            "--cursor-file needs --out or `>> FILE`, because rows in a pipe cannot be withdrawn after a crash"
        );
        let error_output = File::from(std::io::stderr().as_fd().try_clone_to_owned()?);
        ensure!(
            get_identity(&error_output.metadata()?) != get_identity(&output.metadata()?),
            "the standard error is the output too; redirect it elsewhere, and remove this message from the output"
        );
        output.try_lock().context("another export is writing to the output")?;
        let output_path = read_file_path(output).context("cannot read the output's path")?;
        let reader = match File::open(&output_path) {
            Err(error) if error.kind() == std::io::ErrorKind::PermissionDenied => None,
            reader => Some(reader.with_context(|| format!("cannot read {}", output_path.display()))?),
        };
        let mut output = output.try_clone()?;
        output.seek(SeekFrom::End(0))?;
        let metadata = output.metadata()?;
        let content: Option<serde_json::Value> = match std::fs::read(path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => None,
            text => Some(serde_json::from_slice(&text?).context("it is not a cursor file")?),
        };
        let stored =
            content.as_ref().map(Progress::deserialize).transpose().context("it is not a cursor file")?;
        // Release 0.4.0 never checked, and release 0.5.0 kept these fields until it had.
        let is_unchecked = |content: serde_json::Value| {
            let has_field = |name| content.get(name).is_some();
            content["version"] == 1
                && (!has_field("customers")
                    || ["gap", "rejoin_window", "rejoined_wallets", "unchecked_wallets"]
                        .into_iter()
                        .any(has_field))
        };
        let may_lack_customers = filter.guardian.is_some() && content.is_some_and(is_unchecked);
        let verified_bytes = stored.map_or(metadata.len(), |stored| stored.output_bytes);
        let mut file = Self {
            path: path.into(),
            filter,
            stored,
            may_lack_customers,
            output_path,
            output,
            reader,
            verified_bytes,
            total_bytes: metadata.len(),
        };
        let mut last_byte = [b'\n'];
        if let Some(reader) = file.reader.as_ref().filter(|_| (1..=metadata.len()).contains(&verified_bytes))
        {
            reader.read_exact_at(&mut last_byte, verified_bytes - 1)?;
        }
        let Some(Progress { version, cursor, filter: stored_filter, output_inode, .. }) = stored else {
            ensure!(
                last_byte == *b"\n",
                "the output ends within a line; remove that line, or use another output"
            );
            return Ok(file);
        };
        ensure!((1..=VERSION).contains(&version), "its version is {version}, expected 1 to {VERSION}");
        ensure!(
            cursor.chain_id == Some(chain_id),
            "it belongs to another chain; finish that export from the chain's archive"
        );
        ensure!(stored_filter == filter, "it was written with another --guardian or --asset");
        ensure!(
            output_inode == metadata.ino() && verified_bytes <= metadata.len(),
            file.describe_replacement()
        );
        ensure!(
            last_byte == *b"\n",
            "another program has changed the output's first {verified_bytes} bytes; remove its rows above height {0}, and continue \
             with a new cursor file and --after-height {0} --after-chain {chain_id}",
            cursor.height
        );
        if verified_bytes < metadata.len() {
            file.total_bytes = find_intact_length(file.get_reader()?, verified_bytes)?;
            file.output.set_len(file.total_bytes)?;
            file.output.seek(SeekFrom::End(0))?;
        }
        Ok(file)
    }

    pub fn may_lack_customers(&self) -> bool {
        self.may_lack_customers
    }

    pub fn get_stored_cursor(&self) -> Option<Cursor> {
        self.stored.map(|stored| stored.cursor)
    }

    /// Returns the file from which the bytes beyond the cursor are read.
    fn get_reader(&self) -> anyhow::Result<&File> {
        self.reader.as_ref().with_context(|| {
            format!(
                "{} has bytes beyond the cursor, and this user may not read them; permit that, or move all after the first {} \
                 elsewhere, and repeat the command",
                self.output_path.display(),
                self.verified_bytes
            )
        })
    }

    fn describe_replacement(&self) -> String {
        let remedy = self.stored.map(|Progress { cursor: Cursor { height, chain_id, .. }, output_bytes, .. }| {
            let chain_id = chain_id.unwrap_or_default();
            format!(
                "; its first {output_bytes} bytes had the rows up to height {height}, so keep only those, and continue with a new \
                 cursor file and --after-height {height} --after-chain {chain_id}"
            )
        });
        format!("the output was replaced or truncated{}", remedy.unwrap_or_default())
    }

    fn report_foreign_bytes(&self) -> anyhow::Result<()> {
        let committed_bytes = self.stored.map_or(self.verified_bytes, |stored| stored.output_bytes);
        bail!(
            "{} has bytes that are not this export's rows; move all after the first {committed_bytes} elsewhere and repeat the command, \
             and give each export its own output",
            self.output_path.display()
        )
    }

    /// Fails unless the output still has its name, and only this export has changed its length.
    fn check_output(&self) -> anyhow::Result<()> {
        let metadata = self.output.metadata()?;
        let is_named = match std::fs::metadata(&self.output_path) {
            Err(error) if error.kind() == std::io::ErrorKind::PermissionDenied => {
                metadata.nlink() > 0 && read_file_path(&self.output)? == self.output_path
            }
            named => named.is_ok_and(|named| get_identity(&named) == get_identity(&metadata)),
        };
        ensure!(is_named && metadata.len() >= self.total_bytes, self.describe_replacement());
        if metadata.len() > self.total_bytes { self.report_foreign_bytes() } else { Ok(()) }
    }

    /// Returns how many bytes of `lines` an interrupted run may have written.
    fn count_present_bytes(&self, lines: &[u8]) -> usize {
        (self.total_bytes - self.verified_bytes).min(lines.len() as u64) as usize
    }

    /// Returns whether the output's unverified bytes equal `lines`, up to the end of the shorter one.
    pub fn matches_output(&self, lines: &[u8]) -> anyhow::Result<bool> {
        let mut present = vec![0; self.count_present_bytes(lines)];
        if !present.is_empty() {
            self.check_output()?;
            self.get_reader()?
                .read_exact_at(&mut present, self.verified_bytes)
                .context("cannot read the output")?;
        }
        Ok(lines.starts_with(&present))
    }

    /// Returns the bytes after the rows that this export has read.
    pub fn read_unverified_bytes(&self) -> anyhow::Result<impl BufRead> {
        let mut reader = self.get_reader()?;
        reader.seek(SeekFrom::Start(self.verified_bytes)).context("cannot read the output")?;
        Ok(BufReader::new(reader.take(self.total_bytes - self.verified_bytes)))
    }

    /// Truncates the output to the rows that this export has read.
    pub fn remove_unverified_bytes(&mut self) -> anyhow::Result<()> {
        self.check_output()?;
        self.output.set_len(self.verified_bytes).context("cannot truncate the output")?;
        // A power loss must not leave new rows in front of the removed bytes.
        self.output.sync_data().context("cannot truncate the output")?;
        self.total_bytes = self.output.seek(SeekFrom::Start(self.verified_bytes))?;
        Ok(())
    }

    /// Appends those of `lines` that an interrupted run has not written.
    pub fn append_rows(&mut self, lines: &[u8]) -> anyhow::Result<()> {
        self.check_output()?;
        if !self.matches_output(lines)? {
            return self.report_foreign_bytes();
        }
        let missing = &lines[self.count_present_bytes(lines)..];
        std::io::Write::write_all(&mut self.output, missing).context("cannot write the output")?;
        self.verified_bytes += lines.len() as u64;
        self.total_bytes += missing.len() as u64;
        Ok(())
    }

    /// Stores that the output has the rows up to `cursor`.
    pub fn commit_rows(&mut self, cursor: Cursor) -> anyhow::Result<()> {
        self.output.sync_data().context("cannot write the output")?;
        self.check_output()?;
        let (filter, output_inode) = (self.filter, self.output.metadata()?.ino());
        let progress =
            Progress { version: VERSION, cursor, filter, output_inode, output_bytes: self.verified_bytes };
        mesa_files::replace_file(&self.path, &serde_json::to_vec(&progress)?)
            .with_context(|| format!("cannot write {}", self.path.display()))?;
        self.stored = Some(progress);
        Ok(())
    }

    /// Fails if the output continues after the last row.
    pub fn check_no_further_bytes(&self) -> anyhow::Result<()> {
        if self.total_bytes > self.verified_bytes { self.report_foreign_bytes() } else { Ok(()) }
    }
}
