//! The pages of `getHistory`, `findTransactions` and `getFills`.

use std::ops::RangeInclusive;

use mesa_api::Method;
use mesa_api::methods::{FindTransactions, GetFills, GetHistory};
use mesa_auditor::{Event, Receipt};
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use crate::block::{AuditedBlock, Position};
use crate::expected::get_posted_account;
use crate::parts::list_indexed_references;
use crate::session::{Session, View};
use crate::targets::select_events;
use crate::verdict::{
    CheckResult, allow_inconclusive, ensure_correct, read_list, read_number, require_known,
};
use crate::window::Window;

/// Earlier blocks need have no index of fills and closed holds.
pub(crate) const FIRST_INDEXED_RULES_VERSION: u8 = 3;
const MAX_PAGES: usize = 3;
const DEFAULT_LIMIT: u64 = 100;
/// The expected records come from at most this many blocks on each side of the checked one, and this many receipts.
const MAX_ADJACENT_BLOCKS: u64 = 64;
const MAX_SCANNED_RECEIPTS: u32 = 8192;

/// All matching receipts within `heights`, ascending.
struct KnownMatches {
    heights: RangeInclusive<u64>,
    positions: Vec<Position>,
}

impl KnownMatches {
    /// `block` need not be in `window`, which advances during a check.
    fn collect(
        window: &Window,
        block: &AuditedBlock,
        is_match: impl Fn(&AuditedBlock, u32, &Receipt) -> bool,
    ) -> Self {
        let height = block.head.height;
        let count_adjacent = |get_height: &dyn Fn(u64) -> Option<u64>| {
            let mut receipt_count = 0;
            let blocks =
                (1..=MAX_ADJACENT_BLOCKS).map_while(|distance| window.get_block(get_height(distance)?));
            let blocks = blocks.take_while(|block| {
                receipt_count += block.count_receipts();
                receipt_count <= MAX_SCANNED_RECEIPTS / 2
            });
            blocks.count() as u64
        };
        let heights = height - count_adjacent(&|distance| height.checked_sub(distance))
            ..=height + count_adjacent(&|distance| Some(height + distance));
        let mut positions = Vec::new();
        let get_block =
            |other| if other == height { Some(block) } else { window.get_block(other).map(|block| &**block) };
        for block in heights.clone().filter_map(get_block) {
            let matches = block
                .iter_receipts()
                .filter(|(index, receipt)| !receipt.is_rejected() && is_match(block, *index, receipt));
            positions.extend(matches.map(|(index, _)| (block.head.height, index)));
        }
        Self { heights, positions }
    }
}

/// Lists the history of the accounts of the receipt at `index`, and the transactions with its reference.
/// `view` includes its block.
pub(crate) fn check_history(
    session: &mut Session,
    view: View,
    block: &AuditedBlock,
    index: u32,
) -> CheckResult {
    session.get_block(block.head.height)?;
    let mut accounts = Vec::from_iter(select_events(block, index).iter().filter_map(get_posted_account));
    accounts.sort_unstable();
    accounts.dedup();
    for account in accounts {
        allow_inconclusive(check_account_history(session, view, block, account))?;
    }
    let (transaction, receipt) = require_known(block.get_transaction(index).zip(block.get_receipt(index)))?;
    let reference = *require_known(list_indexed_references(&transaction, &receipt).choose(&mut rand::rng()))?;
    let text = require_known(str::from_utf8(reference).ok())?;
    let known = KnownMatches::collect(&session.window, block, |block, index, receipt| {
        block
            .get_transaction(index)
            .is_some_and(|other| list_indexed_references(&other, receipt).contains(&reference))
    });
    let params = json!({"reference": text, "limit": draw_limit(&known)});
    check_pages::<FindTransactions>(session, view, params, &known, |record| record["reference"] == text)
}

/// Lists the fills of a maker and of the taker of the receipt at `index`. `view` includes its block.
pub(crate) fn check_fills(
    session: &mut Session,
    view: View,
    block: &AuditedBlock,
    index: u32,
) -> CheckResult {
    let get_maker =
        |event: Event| if let Event::Fill { order, .. } = event { Some(order.wallet) } else { None };
    let find_sender =
        |block: &AuditedBlock, index| Some(block.get_transaction(index)?.transaction.sender.wallet);
    let maker = require_known(select_events(block, index).into_iter().find_map(get_maker))?;
    for wallet in [maker, require_known(find_sender(block, index))?] {
        let known = KnownMatches::collect(&session.window, block, |block, index, receipt| {
            let mut makers = receipt.iter_events().filter_map(get_maker);
            makers.any(|maker| maker == wallet || find_sender(block, index) == Some(wallet))
        });
        let first_version = session.get_block(*known.heights.start())?.header.version;
        require_known((first_version >= FIRST_INDEXED_RULES_VERSION).then_some(()))?;
        let has_fill = |record: &Value| {
            let mut events = record["receipt"]["events"].as_array().into_iter().flatten();
            let is_taker = record["wallet"] == wallet;
            events.any(|event| event["type"] == "fill" && (is_taker || event["maker"]["wallet"] == wallet))
        };
        let params = json!({"wallet": wallet, "limit": draw_limit(&known)});
        allow_inconclusive(check_pages::<GetFills>(session, view, params, &known, has_fill))?;
    }
    Ok(())
}

/// Returns a page size that needs a cursor for a short list, and reaches the end of most.
fn draw_limit(known: &KnownMatches) -> usize {
    known.positions.len().div_ceil(rand::rng().random_range(1..=MAX_PAGES)).clamp(1, 8)
}

fn check_account_history(
    session: &mut Session,
    view: View,
    block: &AuditedBlock,
    account: u32,
) -> CheckResult {
    let known = KnownMatches::collect(&session.window, block, |_, _, receipt| {
        receipt.iter_events().any(|event| get_posted_account(&event) == Some(account))
    });
    let (height, random) = (block.head.height, &mut rand::rng());
    // The pages start at the checked block. They end there, at the end of the known blocks, or nowhere.
    let is_ascending = random.random::<bool>();
    let far_height = *if is_ascending { known.heights.end() } else { known.heights.start() };
    let end_height = [Some(height), Some(far_height), None].choose(random).copied().flatten();
    let (min_height, max_height) =
        if is_ascending { (Some(height), end_height) } else { (end_height, Some(height)) };
    let params = json!({"account": account, "minHeight": min_height, "maxHeight": max_height,
        "oldestFirst": is_ascending, "limit": draw_limit(&known)});
    let has_posting = |record: &Value| {
        let mut events = record["receipt"]["events"].as_array().into_iter().flatten();
        events.any(|event| event["account"] == account && event["balance"].is_string())
    };
    check_pages::<GetHistory>(session, view, params, &known, has_posting)?;
    if random.random_ratio(1, 4) {
        check_pages::<GetHistory>(
            session,
            view,
            json!({"account": account, "limit": 2}),
            &known,
            has_posting,
        )?;
    }
    if random.random_ratio(1, 8) {
        let params = json!({"account": account, "minHeight": height, "maxHeight": height});
        check_pages::<GetHistory>(session, view, params, &known, has_posting)?;
    }
    Ok(())
}

/// Follows the cursors. The records must be in order and match, and no known match among them may be missing.
fn check_pages<M: Method>(
    session: &mut Session,
    view: View,
    mut params: Value,
    known: &KnownMatches,
    is_match: impl Fn(&Value) -> bool,
) -> CheckResult {
    let is_ascending = params["oldestFirst"] == true;
    let precedes =
        |first: Position, second: Position| if is_ascending { first < second } else { first > second };
    let (min_height, max_height) =
        (params["minHeight"].as_u64().unwrap_or(0), params["maxHeight"].as_u64().unwrap_or(u64::MAX));
    let (limit, mut previous) = (params["limit"].as_u64().unwrap_or(DEFAULT_LIMIT), None);
    for _ in 0..MAX_PAGES {
        let answer = session.read_value::<M>(view, params.clone())?;
        let (heights, cursor) =
            (min_height..=max_height.min(answer.height), answer.value["nextCursor"].clone());
        let (page_start, mut actual) = (previous, Vec::new());
        let records = read_list(&answer.value, "items")?;
        ensure_correct!(
            records.len() as u64 <= limit,
            "the page has {} items, expected at most {limit}",
            records.len()
        );
        for record in records {
            let position = (read_number(record, "height")?, read_number(record, "entryIndex")? as u32);
            ensure_correct!(
                heights.contains(&position.0),
                "a record has height {}, expected {heights:?}",
                position.0
            );
            ensure_correct!(is_match(record), "the record at {position:?} does not match the request");
            ensure_correct!(
                previous.is_none_or(|previous| precedes(previous, position)),
                "the record at {position:?} follows the one at {previous:?}, expected the opposite order"
            );
            previous = Some(position);
            actual.extend(known.heights.contains(&position.0).then_some(position));
        }
        let is_on_page = |position: &Position| {
            heights.contains(&position.0)
                && page_start.is_none_or(|start| precedes(start, *position))
                && (cursor.is_null() || previous.is_some_and(|last| !precedes(last, *position)))
        };
        let expected = Vec::from_iter(known.positions.iter().copied().filter(is_on_page));
        actual.sort_unstable();
        ensure_correct!(
            actual == expected,
            "the page has the records at (height, entryIndex) {actual:?}, expected {:?}",
            &expected[..expected.len().min(20)]
        );
        if cursor.is_null() || limit == DEFAULT_LIMIT {
            break;
        }
        params["cursor"] = cursor;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use mesa_auditor::BlockHeader;

    use super::*;
    use crate::block::{BlockOrigin, decode_result};

    #[test]
    fn a_block_that_has_left_the_window_keeps_its_matches() {
        let header = BlockHeader::decode(&[1; 121]).unwrap();
        let Ok(head) = decode_result([0; 32], &header, &[0; 128]) else { panic!("the result has 128 bytes") };
        let receipts = BlockOrigin::Server(vec![0; 40]);
        let block = AuditedBlock::new(head, header, Vec::new(), Default::default(), receipts);
        let known = KnownMatches::collect(&Window::default(), &block, |_, _, _| true);
        assert_eq!((known.heights, known.positions), (head.height..=head.height, vec![(head.height, 0)]));
    }
}
