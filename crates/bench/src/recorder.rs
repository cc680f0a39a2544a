//! The thread that takes the senders' history, so that none of it stays in memory.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::path::Path;
use std::sync::mpsc;

use anyhow::Context;
use mesa_types::{Slot, TransactionId};

use crate::history::{HistoryHeader, HistoryRecord, Outcome};
use crate::subscribers::Subscribers;

/// A sender blocks, and so sends late, while this many batches wait.
const MAX_QUEUED_BATCHES: usize = 1_024;
const BUFFER_BYTES: usize = 1 << 20;

pub(crate) type HistorySender = mpsc::SyncSender<Vec<HistoryRecord>>;

pub(crate) fn open_history_channel() -> (HistorySender, mpsc::Receiver<Vec<HistoryRecord>>) {
    mpsc::sync_channel(MAX_QUEUED_BATCHES)
}

/// A temporary file of the outcomes that the clients received, in 46 bytes each.
pub(crate) struct OutcomeLog(BufWriter<File>);

pub(crate) fn read_array<const LENGTH: usize>(reader: &mut impl Read) -> std::io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    reader.read_exact(&mut bytes).map(|()| bytes)
}

impl OutcomeLog {
    pub fn create() -> std::io::Result<Self> {
        Ok(Self(BufWriter::with_capacity(BUFFER_BYTES, tempfile::tempfile()?)))
    }

    fn append_outcome(&mut self, id: TransactionId, outcome: Outcome) -> std::io::Result<()> {
        let Outcome { slot, entry_index, code } = outcome;
        let fields = [&id.0[..], &slot.0.to_le_bytes(), &entry_index.to_le_bytes(), &code.to_le_bytes()];
        fields.into_iter().try_for_each(|field| self.0.write_all(field))
    }

    pub fn visit_outcomes(self, mut visit: impl FnMut(TransactionId, Outcome)) -> std::io::Result<()> {
        let mut reader = BufReader::with_capacity(BUFFER_BYTES, self.0.into_inner()?);
        reader.rewind()?;
        while !reader.fill_buf()?.is_empty() {
            let id = TransactionId(read_array(&mut reader)?);
            let slot = Slot(u64::from_le_bytes(read_array(&mut reader)?));
            let entry_index = u32::from_le_bytes(read_array(&mut reader)?);
            visit(id, Outcome { slot, entry_index, code: u16::from_le_bytes(read_array(&mut reader)?) });
        }
        Ok(())
    }
}

/// The consumers of the history.
pub(crate) struct Recorder {
    pub history_file: Option<BufWriter<File>>,
    pub outcome_log: Option<OutcomeLog>,
    pub subscribers: Option<Subscribers>,
}

impl Recorder {
    pub fn create_history_file(path: &Path) -> anyhow::Result<BufWriter<File>> {
        let file = File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(BufWriter::with_capacity(BUFFER_BYTES, file))
    }

    /// Records `batches` until every sender has finished.
    pub fn record_batches(
        &mut self,
        header: HistoryHeader,
        batches: mpsc::Receiver<Vec<HistoryRecord>>,
        timing: crate::subscribers::Timing,
    ) -> anyhow::Result<()> {
        self.write_lines(&[header])?;
        for batch in batches {
            self.write_lines(&batch)?;
            if let Some(log) = &mut self.outcome_log {
                let mut outcomes = batch.iter().filter_map(|record| Some((record.id, record.outcome?)));
                (outcomes.try_for_each(|(id, outcome)| log.append_outcome(id, outcome)))
                    .context("cannot write the temporary file of outcomes")?;
            }
            if let Some(subscribers) = &mut self.subscribers {
                subscribers.add_records(&batch, timing);
            }
        }
        self.history_file.as_mut().map_or(Ok(()), Write::flush).context("cannot write the history")
    }

    fn write_lines(&mut self, values: &[impl serde::Serialize]) -> anyhow::Result<()> {
        let Some(file) = &mut self.history_file else { return Ok(()) };
        let write_line = |value| {
            serde_json::to_writer(&mut *file, value)?;
            file.write_all(b"\n")
        };
        values.iter().try_for_each(write_line).context("cannot write the history")
    }
}
