//! The balances that anchor a statement, compared with the genesis snapshot (specification section 7).

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytemuck::Pod;
use mesa_api::methods::GetGenesisBalance;
use mesa_auditor::records::{Account, Wallet};
use serde_json::json;

use crate::session::{Session, View};
use crate::verdict::{CheckResult, compare_json, require_known};

/// The offset of the wallet table: after the header and the global record.
const WALLETS_OFFSET: u64 = 188 + 24;

fn read_record<R: Pod>(file: &File, offset: u64) -> io::Result<R> {
    let mut record = R::zeroed();
    file.read_exact_at(bytemuck::bytes_of_mut(&mut record), offset).map(|()| record)
}

/// Returns a random account, the last one or the first absent one, with its balance.
fn draw_balance(snapshot: &File) -> io::Result<(u32, Option<u64>)> {
    let wallet_count: u32 = read_record(snapshot, WALLETS_OFFSET)?;
    let accounts_offset = WALLETS_OFFSET + 4 + u64::from(wallet_count) * size_of::<Wallet>() as u64;
    let count: u32 = read_record(snapshot, accounts_offset)?;
    let id = rand::random_range(if rand::random_ratio(1, 4) { count.saturating_sub(1) } else { 0 }..=count);
    let offset = accounts_offset + 4 + u64::from(id) * size_of::<Account>() as u64;
    let account = (id < count).then(|| read_record::<Account>(snapshot, offset)).transpose()?;
    Ok((id, account.map(|account| account.balance)))
}

pub(crate) fn check_genesis_balance(session: &mut Session, view: View, snapshot: &File) -> CheckResult {
    let (id, balance) = require_known(draw_balance(snapshot).ok())?;
    let answer = session.read_value::<GetGenesisBalance>(view, json!({"account": id}))?;
    compare_json("value", &answer.value, &balance.map(|balance| balance.to_string()).into())
}
