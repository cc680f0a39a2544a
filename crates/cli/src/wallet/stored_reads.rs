//! Reads from an archive whose validators are gone, such as that of the chain before a restore.

use mesa_api::methods::GetStatus;
use mesa_api::{ReadOptions, Readiness};
use mesa_client::Client;

/// If the node is an archive that is not current, warns and returns options with which it answers without a quorum.
pub async fn find_stale_archive_options(client: &Client) -> anyhow::Result<Option<ReadOptions>> {
    let status = client.call(&GetStatus {}).await?.value;
    if !status.node.is_archive || status.node.readiness != Readiness::CatchingUp {
        return Ok(None);
    }
    eprintln!(
        "warning: the archive is not current, and its blocks end at height {}; unless a restore ended the chain there, later transactions are omitted",
        status.confirmed_height
    );
    Ok(Some(ReadOptions::CONFIRMED.with_min_slot(status.confirmed_slot)))
}
