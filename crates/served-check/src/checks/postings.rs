//! The pages of `getPostings`.

use mesa_api::methods::GetPostings;
use serde_json::json;

use crate::block::AuditedBlock;
use crate::endings::Execution;
use crate::postings::{AuditedOwner, list_postings};
use crate::session::{Session, View};
use crate::verdict::{CheckResult, compare_json, read_list, read_number, require_known};

/// Requests the page that has only the postings of the receipt at `index`. `view` includes its block.
pub(crate) fn check_page(session: &mut Session, view: View, block: &AuditedBlock, index: u32) -> CheckResult {
    let (slot, height, chain_id) = (block.head.slot, block.head.height, hex::encode(block.head.chain_id));
    let (entry, receipt) = (block.get_entry(index), require_known(block.get_receipt_bytes(index))?);
    let find_owner = |session: &Session, account| {
        let record = session.window.find_account(account, height)??;
        Some(AuditedOwner { account, wallet: record.wallet, asset: record.asset })
    };
    let list_expected = |session: &Session, time_ms| {
        let execution = Execution { slot, height, entry_index: index, entry, receipt };
        let rows = list_postings(execution, time_ms, |_| true, |account| find_owner(session, account));
        require_known(rows.filter(|rows| !rows.is_empty()))
    };
    list_expected(session, 0)?;
    let cursor = index.checked_sub(1).map(|index| format!("{height}:{index}:{chain_id}"));
    let params = json!({"afterHeight": height - 1, "afterChainId": chain_id, "cursor": cursor, "limit": 1,
        "commitment": view.get_commitment(), "minContextSlot": slot});
    let response = require_known(session.call_method::<GetPostings>(params)?)?;
    let first_row = read_list(&response["value"], "items")?.first();
    let time_ms = first_row.map_or(Ok(0), |row| read_number(row, "timestampMs"))?;
    compare_json("items", &response["value"]["items"], &json!(list_expected(session, time_ms)?))?;
    first_row.map_or(Ok(()), |row| session.get_message_checker().check_block_time(row, height))
}
