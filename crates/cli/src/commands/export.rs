//! `mesa export postings`: writes every finalized change of a balance as one line of JSON.

mod cursor_file;

mod uncommitted_rows;

use std::fs::File;
use std::io::Write;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context as _;
use mesa_api::methods::GetWallet;
use mesa_api::{Commitment, ErrorCode, Posting, PostingFilter, ReadOptions};
use mesa_client::Cursor;
use mesa_types::ChainId;

use self::cursor_file::CursorFile;

use self::uncommitted_rows::are_rows_in_replay;
use crate::output::{OutputFormat, escape_json, print_diagnostic};
use crate::wallet::catalog::Catalog;
use crate::wallet::keys::{WalletArgument, parse_wallet};
use crate::wallet::network::NetworkArguments;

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
    /// Export only the wallets that have this guardian, and those that had it, up to its removal.
    #[arg(long, value_name = "WALLET", value_parser = parse_wallet)]
    guardian: Option<WalletArgument>,
    /// Export only this asset.
    #[arg(long)]
    asset: Option<String>,
    /// Start after this block, unless the cursor file exists.
    #[arg(long, value_name = "HEIGHT", default_value_t = 0)]
    after_height: u64,
    /// The chain that --after-height belongs to. A successor chain requires it for a height above 0.
    #[arg(long, value_name = "HEX")]
    after_chain: Option<ChainId>,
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

fn open_output(path: Option<&Path>) -> anyhow::Result<File> {
    let Some(path) = path else { return Ok(std::io::stdout().as_fd().try_clone_to_owned()?.into()) };
    crate::wallet::pending_file::check_output_path(path)?;
    let open_file = || {
        let file = File::options().append(true).create(true).open(path)?;
        mesa_files::sync_parent(path).map(|()| file)
    };
    open_file().with_context(|| format!("cannot write {}", path.display()))
}

fn encode_rows(postings: &[Posting]) -> serde_json::Result<Vec<u8>> {
    let mut lines = Vec::new();
    for posting in postings {
        match posting.reference.is_empty() {
            true => serde_json::to_writer(&mut lines, posting)?,
            false => lines.extend(escape_json(&serde_json::to_string(posting)?).bytes()),
        }
        lines.push(b'\n');
    }
    Ok(lines)
}

async fn export_postings(arguments: PostingsArguments, format: OutputFormat) -> anyhow::Result<()> {
    let (client, mut filter) = (arguments.network.connect_for_history().await?, PostingFilter::default());
    if let Some(guardian) = arguments.guardian {
        let wallet = guardian.resolve_wallet(&client).await?;
        // A wallet that does not exist would select no row.
        client.read(&GetWallet { wallet }, ReadOptions::CONFIRMED).await?;
        filter.guardian = Some(wallet);
    }
    if let Some(name) = &arguments.asset {
        filter.asset = Some(Catalog::read(&client).await?.find_asset(Some(name))?.id);
    }
    let (chain_id, mut output) = (client.get_genesis().chain_id, open_output(arguments.out.as_deref())?);
    let open_cursor_file = |path: &Path| {
        CursorFile::open(path, &output, chain_id, filter)
            .with_context(|| format!("cannot use {}", path.display()))
    };
    let mut cursor_file = arguments.cursor_file.as_deref().map(open_cursor_file).transpose()?;
    let stored_cursor = cursor_file.as_ref().and_then(CursorFile::get_stored_cursor);
    let mut cursor = stored_cursor
        .unwrap_or(Cursor { chain_id: arguments.after_chain, ..Cursor::from_height(arguments.after_height) });
    let mut feed = match client.open_posting_feed(filter, Commitment::Finalized, cursor).await {
        Err(error) if stored_cursor.is_some() && error.get_code() == Some(ErrorCode::InvalidParams) => {
            anyhow::bail!(
                "{error}: remove those rows from the output, and pass it as --after-height with a new cursor file"
            )
        }
        result => result?,
    };
    // Only a cursor that a node has accepted is stored.
    cursor.chain_id = Some(chain_id);
    if let Some(file) = cursor_file.as_mut().filter(|file| file.may_lack_customers()) {
        // The report precedes the commit, so that a crash can only repeat it.
        eprintln!(
            "error: the release that exported the blocks up to height {} may have omitted a customer who had left; to find its \
             postings, export those blocks to another file without --guardian, with a participant's key",
            cursor.height
        );
        file.commit_rows(cursor)?;
        anyhow::bail!("repeat the command to continue after that height");
    }
    cursor_file.as_mut().map_or(Ok(()), |file| file.commit_rows(cursor))?;
    let last_height = if arguments.follow { u64::MAX } else { feed.get_tip_height() };
    let (mut commit_time, mut row_count) = (Instant::now(), 0);
    while cursor.height < last_height {
        let batch = match feed.receive_batch().await {
            // The client has retried for 15 s. Pruned history does not return.
            Err(error)
                if arguments.follow
                    && error.is_retryable()
                    && !error.is_contradiction()
                    && !error.is_history_gap() =>
            {
                print_diagnostic(format_args!(
                    "warning: waiting for a node at height {}: {error}",
                    cursor.height
                ));
                continue;
            }
            batch => batch?,
        };
        let lines = encode_rows(&batch.postings)?;
        if let Some(file) = cursor_file.as_mut().filter(|_| filter.guardian.is_some())
            && !file.matches_output(&lines)?
            && are_rows_in_replay(file.read_unverified_bytes()?, &client, filter, batch.clone()).await?
        {
            file.remove_unverified_bytes()?;
        }
        match &mut cursor_file {
            Some(file) => file.append_rows(&lines)?,
            None => output.write_all(&lines).context("cannot write the output")?,
        }
        (cursor, row_count) = (batch.cursor, row_count + batch.postings.len());
        if commit_time.elapsed() >= COMMIT_INTERVAL || cursor.height >= last_height {
            cursor_file.as_mut().map_or(Ok(()), |file| file.commit_rows(cursor))?;
            commit_time = Instant::now();
        }
    }
    cursor_file.map_or(Ok(()), |file| file.check_no_further_bytes())?;
    let height = cursor.height;
    let summary = serde_json::json!({"row_count": row_count, "height": height, "chain_id": chain_id});
    arguments.out.map_or(Ok(()), |_| {
        format.print_result(&summary, || {
            format!("Exported {row_count} postings, up to height {height} of chain {chain_id}.")
        })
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
