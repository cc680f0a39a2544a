//! `mesa export postings`: writes every finalized change of a balance as one line of JSON.
//!
//! The cursor file has the last exported height and the output's length at that height. The output is durable before
//! the cursor file is replaced, and a restart truncates it to that length. So each row is in it exactly once.

use std::fs::File;
use std::io::{Seek, SeekFrom, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use mesa_api::{Commitment, ErrorCode, PostingFilter};
use mesa_client::Cursor;
use serde::{Deserialize, Serialize};

use crate::output::{OutputFormat, escape_json};
use crate::wallet::catalog::Catalog;
use crate::wallet::keys::{WalletArgument, parse_wallet};
use crate::wallet::network::NetworkArguments;

const CURSOR_FILE_VERSION: u32 = 1;
/// The cursor file is replaced at most this often, because that takes three fsyncs.
const COMMIT_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write every finalized change of a balance as one line of JSON.
    Postings(PostingsArguments),
}

#[derive(clap::Args)]
struct PostingsArguments {
    /// Export only the wallets that have this guardian.
    #[arg(long, value_name = "WALLET", value_parser = parse_wallet)]
    guardian: Option<WalletArgument>,
    /// Export only this asset.
    #[arg(long)]
    asset: Option<String>,
    /// Start after this block, unless the cursor file exists.
    #[arg(long, value_name = "HEIGHT", default_value_t = 0)]
    after_height: u64,
    /// Keep running, and write new postings as they are finalized.
    #[arg(long)]
    follow: bool,
    /// Store the progress here, so that the same command continues without a gap or a repeated row.
    #[arg(long, value_name = "FILE")]
    cursor_file: Option<PathBuf>,
    /// Append the rows to this file instead of the standard output.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkArguments,
}

/// The content of the cursor file.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Progress {
    version: u32,
    cursor: Cursor,
    filter: PostingFilter,
    /// Identifies the output, so that no other file is truncated.
    output_inode: u64,
    output_bytes: u64,
}

impl Progress {
    /// Locks `output`. Returns the progress in `path` and removes the rows beyond it, or else stores `self` there.
    fn resume_export(mut self, path: &Path, output: &mut File) -> anyhow::Result<Self> {
        ensure!(
            output.metadata()?.is_file(),
            "--cursor-file needs --out or `>> FILE`, because rows in a pipe cannot be withdrawn after a crash"
        );
        output.try_lock().context("another export is writing to the output")?;
        let metadata = output.metadata()?;
        (self.output_inode, self.output_bytes) = (metadata.ino(), metadata.len());
        let stored: Self = match std::fs::read(path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => self,
            text => serde_json::from_slice(&text?).context("it is not a cursor file")?,
        };
        let Self { version, cursor: Cursor { height, chain_id }, output_bytes, .. } = stored;
        ensure!(version == CURSOR_FILE_VERSION, "its version is {version}, expected {CURSOR_FILE_VERSION}");
        ensure!(
            chain_id == self.cursor.chain_id,
            "it belongs to another chain; finish that export from the chain's archive"
        );
        ensure!(stored.filter == self.filter, "it was written with another --guardian or --asset");
        ensure!(
            stored.output_inode == self.output_inode && output_bytes <= self.output_bytes,
            "the output was replaced or truncated; its first {output_bytes} bytes had the rows up to height {height}, so \
             continue with a new cursor file and --after-height {height}"
        );
        output.set_len(output_bytes)?;
        output.seek(SeekFrom::End(0))?;
        stored.commit_rows(path, output).map(|()| stored)
    }

    fn commit_rows(&self, path: &Path, output: &File) -> anyhow::Result<()> {
        output.sync_data().context("cannot write the output")?;
        mesa_files::replace_file(path, &serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

fn open_output(path: Option<&Path>) -> anyhow::Result<File> {
    let Some(path) = path else { return Ok(std::io::stdout().as_fd().try_clone_to_owned()?.into()) };
    crate::wallet::pending_file::check_output_path(path)?;
    let open_file = || {
        let file = File::options().append(true).create(true).open(path)?;
        mesa_files::sync_parent(path).map(|()| file)
    };
    open_file().with_context(|| format!("cannot write {}", path.display()))
}

async fn export_postings(arguments: PostingsArguments, format: OutputFormat) -> anyhow::Result<()> {
    let (client, mut filter) = (arguments.network.connect_for_history().await?, PostingFilter::default());
    if let Some(guardian) = arguments.guardian {
        filter.guardian = Some(guardian.resolve_wallet(&client).await?);
    }
    if let Some(name) = &arguments.asset {
        filter.asset = Some(Catalog::read(&client).await?.find_asset(Some(name))?.id);
    }
    let cursor = Cursor::new(client.get_genesis().chain_id, arguments.after_height);
    let mut progress =
        Progress { version: CURSOR_FILE_VERSION, cursor, filter, output_inode: 0, output_bytes: 0 };
    let (mut output, cursor_path) =
        (open_output(arguments.out.as_deref())?, arguments.cursor_file.as_deref());
    if let Some(path) = cursor_path {
        progress = progress
            .resume_export(path, &mut output)
            .with_context(|| format!("cannot use {}", path.display()))?;
    }
    let mut feed = client.open_posting_feed(filter, Commitment::Finalized, progress.cursor).await?;
    let last_height = if arguments.follow { u64::MAX } else { feed.get_tip_height() };
    let (mut commit_time, mut row_count) = (Instant::now(), 0);
    while progress.cursor.height < last_height {
        let (batch, mut lines) = match feed.receive_batch().await {
            // The client has retried for 15 s. Pruned history does not return.
            Err(error)
                if arguments.follow
                    && error.is_retryable()
                    && !error.is_contradiction()
                    && error.get_code() != Some(ErrorCode::HistoryUnavailable) =>
            {
                eprintln!("warning: waiting for a node at height {}: {error}", progress.cursor.height);
                continue;
            }
            batch => (batch?, Vec::new()),
        };
        for posting in &batch.postings {
            match posting.reference.is_empty() {
                true => serde_json::to_writer(&mut lines, posting)?,
                false => lines.extend(escape_json(&serde_json::to_string(posting)?).bytes()),
            }
            lines.push(b'\n');
        }
        output.write_all(&lines).context("cannot write the output")?;
        row_count += batch.postings.len();
        (progress.cursor, progress.output_bytes) = (batch.cursor, progress.output_bytes + lines.len() as u64);
        if commit_time.elapsed() >= COMMIT_INTERVAL || batch.cursor.height >= last_height {
            cursor_path.map_or(Ok(()), |path| progress.commit_rows(path, &output))?;
            commit_time = Instant::now();
        }
    }
    let height = progress.cursor.height;
    let summary = serde_json::json!({"row_count": row_count, "height": height});
    arguments.out.map_or(Ok(()), |_| {
        format.print_result(&summary, || format!("Exported {row_count} postings, up to height {height}."))
    })
}

pub fn run_command(
    Arguments { command: Command::Postings(arguments) }: Arguments,
    output: OutputFormat,
) -> anyhow::Result<()> {
    // Several threads decode pages while this one writes.
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(3)
        .enable_all()
        .build()?
        .block_on(export_postings(arguments, output))
}
