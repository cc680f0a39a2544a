//! The history file: gzip-compressed JSON Lines, a [`Header`] and then one [`Entry`] per line.
//! Times are microseconds on the recorder's monotonic clock. A `validator` is an index into `Header::addresses`.
#![allow(missing_docs, reason = "the names describe the fields")]

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, ensure};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use mesa_api::encoding::Base64;
use mesa_api::{GenesisInfo, MarketInfo, WalletInfo};
use mesa_types::WalletId;
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// The format version.
pub const HISTORY_VERSION: u32 = 3;

/// A genesis with more validators uses the overlay.
pub(crate) const MAX_MESH_VALIDATORS: usize = 64;

/// Whether the audit reads every transaction from `validator`. It does so on at most 16, to bound the file's size.
pub(crate) fn is_history_audited(validator: usize, validator_count: usize) -> bool {
    validator.is_multiple_of(validator_count.div_ceil(16))
}

/// The network, and the clients' part of the state before the workload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub promise_history_version: u32,
    pub seed: u64,
    pub start_unix_ms: u64,
    pub addresses: Vec<String>,
    pub genesis: GenesisInfo,
    /// The number of validators that may miss the final audit.
    pub max_unreachable_count: usize,
    /// The finalized height at which `wallets` holds.
    pub initial_height: u64,
    /// Each wallet has accounts in asset 0 and in the two assets of `market`.
    pub wallets: Vec<WalletInfo>,
    pub market: MarketInfo,
    /// The wallet that can freeze both assets. It is `None` if the setup ran before rules version 3, and the workload
    /// then uses nothing of that version.
    pub freezing_issuer: Option<WalletId>,
}

/// A defect because of which a transaction must never execute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Defect {
    CorruptSignature,
    ForeignKey,
    /// A transfer that the wallet's trade key signs.
    TradeKey,
    /// The key that a guardian has replaced.
    RevokedKey,
    /// A fee below `min_fee`, or below the required fee once rules version 2 is finalized.
    FeeTooLow,
}

/// How a call ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    /// The body of an HTTP 200 response, or the response on a WebSocket.
    Body(Value),
    /// A connection error, a timeout or another HTTP status. The call may still take effect.
    TransportError(String),
}

/// One line after the header.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// Written before any request carries the transaction.
    Signed {
        transaction: Base64,
        defect: Option<Defect>,
    },
    Call {
        validator: usize,
        invoked_us: u64,
        completed_us: u64,
        method: String,
        params: Value,
        reply: Reply,
        /// The WebSocket that carried the call, or `None` for HTTP.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        connection: Option<u64>,
    },
    /// The first request of a WebSocket connection. Later ones are `Call` entries.
    SocketOpened {
        connection: u64,
        validator: usize,
        time_us: u64,
        method: String,
        params: Value,
    },
    SocketMessage {
        connection: u64,
        time_us: u64,
        message: Value,
    },
    SocketClosed {
        connection: u64,
        time_us: u64,
        cause: String,
    },
    /// The workload has ended, and the clients drive their last transactions to a final status.
    WorkloadEnded {
        time_us: u64,
    },
    /// No transaction, hold or scheduled cancellation is outstanding, and the calls that follow read the final state.
    AuditStarted {
        time_us: u64,
    },
}

/// Writes a history file.
pub struct HistoryWriter(BufWriter<GzEncoder<File>>);

impl HistoryWriter {
    /// Writes `header` to the empty `file`.
    pub fn new(file: File, header: &Header) -> anyhow::Result<Self> {
        let mut writer = Self(BufWriter::new(GzEncoder::new(file, Compression::new(3))));
        writer.write_line(header)?;
        Ok(writer)
    }

    pub fn write_entry(&mut self, entry: &Entry) -> anyhow::Result<()> {
        self.write_line(entry)
    }

    /// Writes the buffered entries and the gzip trailer.
    pub fn finish_history(self) -> anyhow::Result<()> {
        self.0.into_inner().map_err(|error| error.into_error())?.finish()?;
        Ok(())
    }

    fn write_line(&mut self, value: &impl Serialize) -> anyhow::Result<()> {
        serde_json::to_writer(&mut self.0, value)?;
        Ok(self.0.write_all(b"\n")?)
    }
}

/// Reads the header of the file at `path`, and returns an iterator over its entries.
pub fn read_history(
    path: &Path,
) -> anyhow::Result<(Header, impl Iterator<Item = anyhow::Result<Entry>> + use<>)> {
    let name = path.display().to_string();
    let file = File::open(path).with_context(|| format!("cannot open {name}"))?;
    let mut lines = BufReader::new(GzDecoder::new(file)).lines();
    let header = parse_header(lines.next()).with_context(|| format!("{name}, line 1"))?;
    let entries = lines.zip(2u64..).map(move |(line, number)| {
        let parse_entry = || anyhow::Ok(serde_json::from_str(&line?)?);
        parse_entry().with_context(|| format!("{name}, line {number}"))
    });
    Ok((header, entries))
}

fn parse_header(line: Option<std::io::Result<String>>) -> anyhow::Result<Header> {
    let header: Value = serde_json::from_str(&line.context("the file is empty, expected a header")??)?;
    let version = &header["promise_history_version"];
    ensure!(*version == HISTORY_VERSION, "promise_history_version is {version}, expected {HISTORY_VERSION}");
    Ok(serde_json::from_value(header)?)
}
