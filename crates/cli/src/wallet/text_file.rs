//! Reads a text file that a spreadsheet saved.

use std::path::Path;

use anyhow::ensure;
use encoding_rs::Encoding;

const MAX_FILE_BYTES: u64 = 256 << 20;

#[derive(clap::Args)]
pub struct EncodingArguments {
    /// The file's encoding if it has no byte order mark, such as windows-1252.
    #[arg(long, default_value = "utf-8", value_parser = parse_encoding)]
    encoding: &'static Encoding,
}

fn parse_encoding(label: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label(label.as_bytes()).ok_or("expected an encoding such as utf-8 or windows-1252")
}

impl EncodingArguments {
    pub fn read_text(&self, path: &Path) -> anyhow::Result<String> {
        let metadata = path.metadata()?;
        ensure!(metadata.is_file(), "it is not a regular file; save it first");
        ensure!(
            metadata.len() <= MAX_FILE_BYTES,
            "it has {} bytes, expected at most {MAX_FILE_BYTES}",
            metadata.len()
        );
        let bytes = std::fs::read(path)?;
        let (text, encoding, has_errors) = self.encoding.decode(&bytes);
        ensure!(
            !has_errors,
            "it is not {} text; unpack it or save it as CSV UTF-8, or set --encoding windows-1252 or another",
            encoding.name()
        );
        Ok(text.into_owned())
    }
}
