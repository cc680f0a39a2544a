//! Splits CSV text into records, and shows each record's lines as if no quoted cell continued on the next one.

use csv::StringRecord;

/// A record, with the text from which it was read.
pub struct RawRecord<'a> {
    /// The line on which it starts.
    pub line: u64,
    /// They are not trimmed, because a line break at either end of a cell may hide a row.
    pub cells: StringRecord,
    text: &'a str,
    delimiter: char,
}

impl RawRecord<'_> {
    pub fn is_multiline(&self) -> bool {
        self.cells.as_slice().contains('\n')
    }

    /// Whether the cell at `index` has a line break and the delimiter, as text between the marks of two rows has.
    pub fn may_span_rows(&self, index: usize) -> bool {
        self.cells.get(index).is_some_and(|cell| cell.contains('\n') && cell.contains(self.delimiter))
    }

    /// Whether a cell has the delimiter and no text, as two adjacent cells with a ditto mark produce.
    pub fn has_quoted_delimiter(&self) -> bool {
        let is_blank =
            |character: char| character == self.delimiter || character == '"' || character.is_whitespace();
        self.cells.iter().any(|cell| cell.contains(self.delimiter) && cell.chars().all(is_blank))
    }

    /// Returns how many of the record's lines precede the cell at `index`.
    pub fn count_lines_before(&self, index: usize) -> usize {
        self.cells.iter().take(index).map(|cell| cell.matches('\n').count()).sum()
    }

    /// Yields the lines that begin inside a cell, up to the end of that cell.
    pub fn iter_quoted_lines(&self) -> impl Iterator<Item = &str> {
        self.cells.iter().flat_map(|cell| cell.lines().skip(1))
    }

    /// Yields the cells that each line has on its own.
    pub fn iter_line_cells(&self) -> impl Iterator<Item = Vec<String>> {
        self.text.lines().map(|line| split_line(line, self.delimiter))
    }

    pub fn into_trimmed(mut self) -> (u64, StringRecord) {
        self.cells.trim();
        (self.line, self.cells)
    }
}

/// Splits `line`, and removes its quotation marks. A mark quotes a cell only if the next one ends that cell.
fn split_line(line: &str, delimiter: char) -> Vec<String> {
    let line = line.replace("\"\"", "");
    let (mut cells, mut rest) = (Vec::new(), Some(&*line));
    while let Some(text) = rest {
        let quoted = text.strip_prefix('"').and_then(|text| text.split_once('"'));
        let cell;
        (cell, rest) = match quoted.filter(|(_, tail)| tail.is_empty() || tail.starts_with(delimiter)) {
            Some((cell, tail)) => (cell, tail.strip_prefix(delimiter)),
            None => text.split_once(delimiter).map_or((text, None), |(cell, tail)| (cell, Some(tail))),
        };
        cells.push(cell.replace('"', "").trim().to_owned());
    }
    cells
}

/// Yields the records of `text`, which has `\n` line endings.
pub fn iter_raw_records(text: &str, delimiter: u8) -> impl Iterator<Item = RawRecord<'_>> {
    let mut builder = csv::ReaderBuilder::new();
    let reader = builder.delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.as_bytes());
    let mut records = reader.into_records();
    std::iter::from_fn(move || {
        let cells = records.next()?.expect("a flexible reader accepts any UTF-8");
        let start = cells.position().expect("a reader sets positions");
        let padded_text = &text[start.byte() as usize..records.reader().position().byte() as usize];
        let text = padded_text.trim_start_matches('\n');
        let line = start.line() + (padded_text.len() - text.len()) as u64;
        Some(RawRecord { line, cells, text, delimiter: delimiter.into() })
    })
}

/// Yields each trimmed record with the line on which it starts.
pub fn iter_records(text: &str, delimiter: u8) -> impl Iterator<Item = (u64, StringRecord)> {
    iter_raw_records(text, delimiter).map(RawRecord::into_trimmed)
}
