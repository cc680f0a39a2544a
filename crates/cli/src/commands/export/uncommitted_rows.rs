//! Recognizes the uncommitted rows of an interrupted export with `--guardian`. Its replay can have further rows between
//! them, because the filter also selects the earlier postings of a wallet that has become a customer since.

use std::io::BufRead;

use mesa_api::{Commitment, Posting, PostingFilter};
use mesa_client::{Client, PostingBatch};

use super::encode_rows;

/// Returns whether each line of `rows` is a posting of `first_batch` or of a later block, in chain order. Only then does
/// the export write all of them again after a truncation.
pub async fn are_rows_in_replay(
    rows: impl BufRead,
    client: &Client,
    filter: PostingFilter,
    first_batch: PostingBatch,
) -> anyhow::Result<bool> {
    let mut feed = client.open_posting_feed(filter, Commitment::Finalized, first_batch.cursor).await?;
    let (mut postings, mut height) = (first_batch.postings.into_iter(), first_batch.cursor.height);
    for line in rows.split(b'\n') {
        let line = line?;
        let Ok(row) = serde_json::from_slice::<Posting>(&line) else { return Ok(false) };
        if encode_rows(std::slice::from_ref(&row))?.strip_suffix(b"\n") != Some(&line) {
            return Ok(false);
        }
        while !postings.any(|posting| posting == row) {
            if height >= row.height.min(feed.get_tip_height()) {
                return Ok(false);
            }
            let batch = feed.receive_batch().await?;
            (postings, height) = (batch.postings.into_iter(), batch.cursor.height);
        }
    }
    Ok(true)
}
