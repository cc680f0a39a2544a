//! `getHold` and `findWallets`, for the holds and the wallets that the auditor's recent blocks show.

use mesa_api::methods::{FindWallets, GetHold};
use mesa_auditor::Event;

use mesa_auditor::transaction::Instruction;
use serde_json::{Value, json};

use super::history::FIRST_INDEXED_RULES_VERSION;
use crate::block::AuditedBlock;
use crate::expected::encode_live_hold;
use crate::session::{Session, View};
use crate::targets::select_events;
use crate::verdict::{
    CheckResult, compare_json, describe_difference, ensure_correct, read_list, require_known,
};

/// The pages of about 8M wallets.
const MAX_WALLET_PAGES: usize = 64;

/// Reads a hold that the receipt at `index` placed, changed or closed. `view` includes its block.
pub(crate) fn check_hold(session: &mut Session, view: View, block: &AuditedBlock, index: u32) -> CheckResult {
    let hold = select_events(block, index).into_iter().find_map(|event| match event {
        Event::HoldPlaced(hold) | Event::HoldChanged(hold) => Some((hold.get_from(), hold.hold_id, false)),
        Event::HoldClosed { from, hold_id, .. } => Some((from, hold_id, true)),
        _ => None,
    });
    let (from, hold_id, is_closed) =
        require_known(hold.filter(|_| block.header.version >= FIRST_INDEXED_RULES_VERSION))?;
    if !is_closed {
        return check_placed_hold(session, view, from, hold_id);
    }
    let answer = session.read_state::<GetHold>(view, json!({"from": from, "holdId": hold_id}))?;
    let ending = json!({"height": block.head.height, "entryIndex": index});
    compare_json("value", &answer.value, &json!({"hold": null, "ending": ending}))
}

/// `view` includes a block of an indexed rules version that placed the hold, or after which it was live.
pub(crate) fn check_placed_hold(session: &mut Session, view: View, from: u32, hold_id: u64) -> CheckResult {
    let answer = session.read_state::<GetHold>(view, json!({"from": from, "holdId": hold_id}))?;
    let mut holds = require_known(session.window.iter_live_holds(answer.height))?;
    if let Some(hold) = holds.find(|hold| (hold.get_from(), hold.hold_id) == (from, hold_id)) {
        return compare_json(
            "value",
            &answer.value,
            &json!({"hold": encode_live_hold(&hold, &session.window), "ending": null}),
        );
    }
    compare_json("value.hold", &answer.value["hold"], &Value::Null)?;
    let ending = &answer.value["ending"];
    let mut events = ending["receipt"]["events"].as_array().into_iter().flatten();
    if !events
        .any(|event| event["type"] == "hold_closed" && event["from"] == from && event["holdId"] == hold_id)
    {
        return Err(describe_difference("value.ending", ending, "the record that closed the hold"));
    }
    Ok(())
}

/// Searches for the wallet to which the receipt at `index` gave a key.
pub(crate) fn check_new_key(
    session: &mut Session,
    view: View,
    block: &AuditedBlock,
    index: u32,
) -> CheckResult {
    let transaction = require_known(block.get_transaction(index))?.transaction;
    let rotated =
        matches!(transaction.instruction, Instruction::RotateKey { .. }).then_some(transaction.sender.wallet);
    let opened = select_events(block, index).into_iter().find_map(|event| match event {
        Event::WalletOpened { wallet } | Event::WalletRecovered { wallet } => Some(wallet),
        _ => None,
    });
    check_wallet_search(session, view, require_known(rotated.or(opened))?)
}

/// Follows the pages for the latest key of `wallet` until they pass that wallet. Each page has its own height, so the
/// wallet must be listed only if it has the key at all of them.
pub(crate) fn check_wallet_search(session: &mut Session, view: View, wallet: u32) -> CheckResult {
    let key =
        require_known(session.window.find_wallet(wallet, session.window.get_tip_height()).flatten())?.key;
    let (mut cursor, mut last_id, mut is_listed, mut is_expected) = (Value::Null, None, false, true);
    for _ in 0..MAX_WALLET_PAGES {
        let answer =
            session.read_state::<FindWallets>(view, json!({"key": hex::encode(key), "cursor": cursor}))?;
        let has_key =
            |id| Some(session.window.find_wallet(id, answer.height)?.is_some_and(|record| record.key == key));
        is_expected &= has_key(wallet) == Some(true);
        for item in read_list(&answer.value, "items")? {
            let id = item.as_u64().and_then(|id| u32::try_from(id).ok());
            let id = id.ok_or_else(|| describe_difference("an item", item, "a wallet id"))?;
            ensure_correct!(Some(id) > last_id, "wallet {id} follows {last_id:?}, expected ascending ids");
            ensure_correct!(
                has_key(id) != Some(false),
                "wallet {id} is listed, expected only those with the key"
            );
            (last_id, is_listed) = (Some(id), is_listed || id == wallet);
        }
        cursor = answer.value["nextCursor"].clone();
        if cursor.is_null() || last_id >= Some(wallet) {
            ensure_correct!(is_listed || !is_expected, "the pages omit wallet {wallet}, which has the key");
            break;
        }
    }
    Ok(())
}
