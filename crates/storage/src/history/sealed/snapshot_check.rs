//! Verifies one snapshot of the history store, without which no block is pruned in favor of that store.
//!
//! Every node keeps one state, and a bug could destroy that on all of them. The store's blocks restore it only from a snapshot.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_types::Hash;

use super::HistoryStore;
use super::objects::SnapshotStreamVerifier;
use super::snapshots::SNAPSHOT_PREFIX;
use super::verification::describe_other_chain;
use crate::SnapshotHeader;
use crate::background::StopSignal;
use crate::error::{Result, StorageError};
use crate::files::Metadata;
use crate::salvage::skip_damage;
use crate::snapshot::file::HEADER_BYTES;
use crate::workers::Shared;

const RECORD_FILE: &str = "stored-snapshot";

/// The snapshot that this node has verified. The record spares a restart the verification.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct VerifiedSnapshot {
    height: u64,
    /// The hash of the object that has the root of its pages.
    root_hash: Hash,
}

impl Metadata for VerifiedSnapshot {
    const MAGIC: &'static [u8; 8] = b"MESAVSNP";
}

/// Keeps the error that ends a stream, which tells an outage from damage.
struct CheckedStream<'a, R> {
    reader: R,
    stop: &'a StopSignal,
    error: Option<StorageError>,
}

impl<R: Read> Read for CheckedStream<'_, R> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        let convert_error = |error| StorageError::from_read_error(Path::new(SNAPSHOT_PREFIX), error);
        let result = self.stop.check_signal().and_then(|()| self.reader.read(output).map_err(convert_error));
        result.inspect_err(|error| self.error = Some(error.clone())).map_err(io::Error::other)
    }
}

#[derive(Default)]
pub(super) struct SnapshotCheck {
    verified: Option<VerifiedSnapshot>,
    refused_heights: BTreeSet<u64>,
}

impl SnapshotCheck {
    /// Whether the store has a verified snapshot from `min_height` on, or needs none. Otherwise a writer stores another.
    /// `find_result_hash` returns the chain's result at a height, or `None` while that is unknown.
    pub fn has_snapshot(
        &mut self,
        store: &HistoryStore,
        shared: &Shared,
        min_height: u64,
        find_result_hash: impl Fn(u64) -> Result<Option<Hash>>,
    ) -> Result<bool> {
        let Some(verify_stream) = store.get_config().snapshot_verifier else { return Ok(true) };
        let path = shared.directory.get_history_path().join(RECORD_FILE);
        let identify_snapshot = |height| {
            let bytes = store.pages.read_snapshot_root(height)?;
            Ok(VerifiedSnapshot { height, root_hash: Hash::digest(&[&bytes]) })
        };
        if self.verified.is_none() {
            self.verified = skip_damage(VerifiedSnapshot::read_file(&path))?;
        }
        if let Some(verified) = self.verified.filter(|verified| verified.height >= min_height)
            && skip_damage(identify_snapshot(verified.height))? == Some(verified)
        {
            *store.unusable_snapshot_height.lock() = None;
            return Ok(true);
        }
        let (heights, mut has_pending) = (store.pages.list_numbers(SNAPSHOT_PREFIX)?, false);
        for &height in heights.iter().rev().take_while(|height| **height >= min_height) {
            if self.refused_heights.contains(&height) {
                continue;
            }
            let Some(result_hash) = find_result_hash(height)? else {
                has_pending = true;
                continue;
            };
            let result = identify_snapshot(height).and_then(|snapshot| {
                verify_snapshot(store, shared, height, result_hash, verify_stream).map(|()| snapshot)
            });
            match result {
                Ok(snapshot) => {
                    self.verified = Some(snapshot);
                    // On a full disk the pruning must follow, and the next start verifies the snapshot again.
                    return snapshot
                        .write_file(&path)
                        .map(|()| true)
                        .or_else(|error| error.is_out_of_space().then_some(true).ok_or(error));
                }
                Err(error) if error.is_damage() => {
                    tracing::error!(height, %error, "a snapshot of the history store is damaged");
                    self.refused_heights.insert(height);
                }
                Err(error) => return Err(error),
            }
        }
        *store.unusable_snapshot_height.lock() = (!has_pending).then(|| heights.last().copied().unwrap_or(0));
        Ok(false)
    }
}

fn verify_snapshot(
    store: &HistoryStore,
    shared: &Shared,
    height: u64,
    expected: Hash,
    verify_stream: SnapshotStreamVerifier,
) -> Result<()> {
    tracing::info!(height, "verifying a snapshot of the history store");
    let (path, mut bytes) = (Path::new(SNAPSHOT_PREFIX), [0; HEADER_BYTES]);
    let mut stream =
        CheckedStream { reader: store.pages.open_snapshot(height)?, stop: &shared.stop, error: None };
    stream.read_exact(&mut bytes).map_err(|error| StorageError::from_read_error(path, error))?;
    let actual = SnapshotHeader::decode_full(&bytes, path)?.1.get_result().compute_hash();
    if actual != expected {
        return Err(describe_other_chain(height, actual, expected));
    }
    let verdict = verify_stream(&mut bytes.chain(&mut stream));
    stream.error.map_or(verdict.map_err(|reason| StorageError::from_corruption(path, reason)), Err)
}
