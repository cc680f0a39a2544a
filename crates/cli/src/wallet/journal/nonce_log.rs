//! Remembers the heights at which proofs showed a wallet's nonces to be consumed, which outlives pruning. The log is a
//! hint, and may be lost.

use std::fs::File;
use std::io::Write;

use mesa_api::TransactionRecord;
use mesa_types::{WalletId, is_trade_nonce};

use super::StateDirectory;

/// A larger log loses its older half.
const MAX_LOG_BYTES: u64 = 1 << 20;

/// Parses `NONCE HEIGHT;`. A torn line lacks the semicolon, and each line starts with its line break.
fn parse_line(line: &str) -> Option<(u64, u64)> {
    let (nonce, height) = line.strip_suffix(';')?.split_once(' ')?;
    Some((nonce.parse().ok()?, height.parse().ok()?))
}

impl StateDirectory {
    /// Logs the wallet nonce and the height of a proven `record`.
    pub fn log_nonce(&self, record: &TransactionRecord) {
        let (Some(wallet), Some(nonce)) =
            (record.wallet, record.nonce.filter(|nonce| !is_trade_nonce(*nonce)))
        else {
            return;
        };
        let path = self.get_nonce_log_path(wallet);
        let append_line = || {
            let mut file = File::options().append(true).create(true).open(&path)?;
            file.write_all(format!("\n{nonce} {};", record.height).as_bytes())?;
            if file.metadata()?.len() > MAX_LOG_BYTES {
                let text = std::fs::read_to_string(&path)?;
                let lines = Vec::from_iter(text.lines());
                std::fs::write(&path, lines[lines.len() / 2..].join("\n"))?;
            }
            std::io::Result::Ok(())
        };
        append_line().ok();
    }

    /// Returns a nonce of `wallet` below which every nonce was consumed before `height`.
    pub fn find_first_nonce(&self, wallet: WalletId, height: u64) -> u64 {
        let text = std::fs::read_to_string(self.get_nonce_log_path(wallet)).unwrap_or_default();
        let earlier = text.lines().filter_map(parse_line).filter(|entry| entry.1 < height);
        earlier.map(|(nonce, _)| nonce.saturating_add(1)).max().unwrap_or(0)
    }
}
