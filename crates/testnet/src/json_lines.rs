//! Reads JSON Lines files with a header line, such as traces, and reports errors by line number.

use std::fs::File;
use std::io::{BufRead, BufReader, Lines};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use rayon::prelude::*;
use serde::de::DeserializeOwned;

const LINES_PER_BATCH: usize = 1 << 16;

/// An open JSON Lines file. Blank lines and a byte order mark are ignored.
pub struct JsonLinesReader {
    path: PathBuf,
    lines: Lines<BufReader<File>>,
    line_count: usize,
}

impl JsonLinesReader {
    /// Opens `path` and parses its first line, which `validate` must accept.
    pub fn open<H: DeserializeOwned>(
        path: &Path,
        validate: impl FnOnce(&H) -> anyhow::Result<()>,
    ) -> anyhow::Result<(H, Self)> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let lines = BufReader::with_capacity(1 << 20, file).lines();
        let mut reader = Self { path: path.to_owned(), lines, line_count: 0 };
        let (number, line) =
            reader.read_line()?.with_context(|| format!("{} is empty, expected a header", path.display()))?;
        let header = parse_line(line.trim_start_matches('\u{feff}'))
            .and_then(|header| validate(&header).map(|()| header))
            .with_context(|| reader.describe_line(number))?;
        Ok((header, reader))
    }

    /// Parses the remaining lines on all cores and passes them to `visit` in order.
    pub fn visit_records<T: DeserializeOwned + Send>(
        mut self,
        mut visit: impl FnMut(T) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        loop {
            let batch: Vec<_> = std::iter::from_fn(|| self.read_line().transpose())
                .take(LINES_PER_BATCH)
                .collect::<anyhow::Result<_>>()?;
            if batch.is_empty() {
                return Ok(());
            }
            let records: Vec<_> =
                batch.par_iter().map(|(number, line)| (*number, parse_line(line))).collect();
            for (number, record) in records {
                record.and_then(&mut visit).with_context(|| self.describe_line(number))?;
            }
        }
    }

    fn read_line(&mut self) -> anyhow::Result<Option<(usize, String)>> {
        while let Some(line) = self.lines.next() {
            self.line_count += 1;
            let line = line.with_context(|| self.describe_line(self.line_count))?;
            if !line.trim().is_empty() {
                return Ok(Some((self.line_count, line)));
            }
        }
        Ok(None)
    }

    fn describe_line(&self, number: usize) -> String {
        format!("{}, line {number}", self.path.display())
    }
}

fn parse_line<T: DeserializeOwned>(line: &str) -> anyhow::Result<T> {
    // The parser sees one line, so its own line number is always 1.
    serde_json::from_str(line)
        .map_err(|error| anyhow!(error.to_string().replace(" at line 1 column", " at column")))
}
