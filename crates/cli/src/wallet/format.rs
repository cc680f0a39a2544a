//! Text forms of API values.

use mesa_api::{EventInfo, OrderEvent, TransactionRecord};
use mesa_types::{Instruction, Transaction};

use super::catalog::Catalog;

/// Makes Excel read a CSV file as UTF-8.
pub const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Returns the name under which the API writes an enumeration value.
pub fn format_name(value: &impl serde::Serialize) -> String {
    serde_json::to_value(value).ok().and_then(|name| name.as_str().map(str::to_owned)).unwrap_or_default()
}

/// Formats Unix time as RFC 3339 in UTC.
pub fn format_time(timestamp_ms: u64) -> String {
    let timestamp =
        i64::try_from(timestamp_ms).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    timestamp.map_or_else(|| timestamp_ms.to_string(), |timestamp| format!("{timestamp:.3}"))
}

/// Formats a deadline as a UTC time, and a slot with that word.
pub fn format_expiry(expiry: mesa_types::Expiry) -> String {
    expiry.get_deadline_ms().map_or_else(|| expiry.to_string(), format_time)
}

/// Aligns `rows` under `header`. Columns whose title starts with `>` align to the right.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> =
        std::iter::once(header.map(|title| title.trim_start_matches('>').to_owned())).chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    let format_row = |row: &[String; N]| {
        let cells: [String; N] = std::array::from_fn(|column| match (&row[column], widths[column]) {
            (cell, width) if header[column].starts_with('>') => format!("{cell:>width$}"),
            (cell, width) => format!("{cell:width$}"),
        });
        cells.join("  ").trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

/// Whether a terminal would interpret `character`, as a control or as a change of the text's direction.
pub fn is_terminal_control(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Escapes the characters in another user's text that a terminal would interpret.
pub fn escape_for_terminal(text: &str) -> String {
    let escape = |character: char| match is_terminal_control(character) {
        true => character.escape_default().to_string(),
        false => character.into(),
    };
    text.chars().map(escape).collect()
}

/// Prefixes each part of `text` that a spreadsheet would evaluate as a formula. A spreadsheet that expects another
/// delimiter ignores the quotes around the cell, and splits it at that delimiter and at line ends.
pub fn escape_for_spreadsheet(text: &str) -> String {
    let escape_part = |(index, part): (usize, &str)| {
        let start = part.trim_start_matches(|character: char| character.is_whitespace() || character == '"');
        let needs_prefix =
            start.starts_with(['=', '+', '-', '@']) || index == 0 && part.starts_with(['\t', '\r', '\'']);
        if needs_prefix { format!("'{part}") } else { part.to_owned() }
    };
    text.split_inclusive([',', ';', '\t', '|', '\r', '\n']).enumerate().map(escape_part).collect()
}

/// Like [`escape_for_spreadsheet`], and also prefixes text that a spreadsheet would turn into another number or a date.
pub fn escape_for_display_in_spreadsheet(text: &str) -> String {
    let is_numeric = text.contains(char::is_numeric)
        && !text.contains(|character: char| character.is_alphabetic() && !"eE".contains(character));
    // From 12 digits, a number is shown in scientific notation.
    let is_preserved = text.len() < 12 && text.parse::<u64>().is_ok_and(|number| number.to_string() == text);
    let escaped = escape_for_spreadsheet(text);
    if is_numeric && !is_preserved && !escaped.starts_with('\'') { format!("'{escaped}") } else { escaped }
}

/// Names the index and the code of each failed payment of a batch. Returns `None` if no payment failed.
pub fn describe_failed_payments(receipt: &mesa_api::Receipt) -> Option<String> {
    let failures = Vec::from_iter(receipt.events.iter().filter_map(|event| match event {
        EventInfo::PaymentFailed { index, code } => Some(format!("index {index} with {}", format_name(code))),
        _ => None,
    }));
    let payment_count =
        failures.len() + receipt.events.iter().filter(|event| matches!(event, EventInfo::Debit(_))).count();
    receipt.has_failed_payment().then(|| {
        if !failures.is_empty() && (0..payment_count).all(|index| receipt.get_payment_code(index).is_ok()) {
            return format!(
                "{} of the batch's payments failed ({}; the first payment has index 0); every other one is paid, so do not repeat the batch",
                failures.len(),
                failures.join(", ")
            );
        }
        let shown = if failures.is_empty() { String::new() } else { format!(" ({}; the first payment has index 0)", failures.join(", ")) };
        format!("at least one of the batch's payments failed{shown}; others are paid, so do not repeat the batch, and read all results with the payer's key")
    })
}

/// Returns the specification's name of the record's instruction, `end_of_block` for a block receipt, or `unknown`.
pub fn get_instruction_name(record: &TransactionRecord) -> &'static str {
    let Ok(transaction) = Transaction::decode(&record.transaction.0) else {
        return match record.wallet {
            None => "end_of_block",
            // A private node omits the bytes of another wallet's batch.
            Some(_) if record.transaction.0.is_empty() => "batch",
            Some(_) => "unknown",
        };
    };
    get_tag_name(&transaction.body.instruction)
}

/// Returns the specification's name of `instruction`.
pub fn get_tag_name(instruction: &Instruction) -> &'static str {
    match instruction {
        Instruction::Noop => "noop",
        Instruction::Transfer { .. } => "transfer",
        Instruction::Settle { .. } => "settle",
        Instruction::Mint { .. } => "mint",
        Instruction::Burn { .. } => "burn",
        Instruction::OpenWallet { .. } => "open_wallet",
        Instruction::OpenAccount { .. } => "open_account",
        Instruction::CreateAsset { .. } => "create_asset",
        Instruction::CreateMarket { .. } => "create_market",
        Instruction::Deposit { .. } => "deposit",
        Instruction::Withdraw { .. } => "withdraw",
        Instruction::PlaceOrder { .. } => "place_order",
        Instruction::CancelOrder { .. } => "cancel_order",
        Instruction::ReplaceQuotes { .. } => "replace_quotes",
        Instruction::ScheduleCancel { .. } | Instruction::ScheduleTimedCancel { .. } => "schedule_cancel",
        Instruction::PlaceHold { .. } | Instruction::PlaceTimedHold { .. } => "place_hold",
        // A statement has one type for all captures.
        Instruction::CaptureHold { .. }
        | Instruction::CaptureHoldWithReference { .. }
        | Instruction::CaptureHoldPart { .. } => "capture_hold",
        Instruction::VoidHold { .. } => "void_hold",
        Instruction::RotateKey { .. } => "rotate_key",
        Instruction::SetTradeKey { .. } => "set_trade_key",
        Instruction::ApproveChange { .. } => "approve_change",
        Instruction::CreateFreezableAsset { .. } => "create_freezable_asset",
        Instruction::FreezeAccount { .. } => "freeze_account",
        Instruction::FreezeSeat { .. } => "freeze_seat",
        Instruction::SetGuardians { .. } => "set_guardians",
        Instruction::RecoverWallet { .. } => "recover_wallet",
        Instruction::ReduceOrder { .. } => "reduce_order",
        Instruction::PlaceExpiringOrder { .. } | Instruction::PlaceTimedOrder { .. } => {
            "place_expiring_order"
        }
        Instruction::GrantTradeKey { .. } => "grant_trade_key",
        Instruction::RevokeTradeKey { .. } => "revoke_trade_key",
        Instruction::FreezeWallet { .. } => "freeze_wallet",
        Instruction::TransferBatch { .. } => "transfer_batch",
        Instruction::AtomicBatch(_) => "atomic_batch",
        Instruction::ExtendHold { .. } | Instruction::ExtendTimedHold { .. } => "extend_hold",
        Instruction::SetMarketStatus { .. } => "set_market_status",

        Instruction::RequestAcceptance { .. } => "request_acceptance",
        Instruction::AcceptHold { .. } => "accept_hold",
        Instruction::RejectHold { .. } => "reject_hold",
        Instruction::SetAcceptance { .. } => "set_acceptance",
        Instruction::ReservePaymentLog { .. } => "reserve_payment_log",
        Instruction::ReleasePaymentLog { .. } => "release_payment_log",
        Instruction::CancelPayments => "cancel_payments",
        Instruction::ImportPayments { .. } => "import_payments",
        Instruction::ApproveCapacity { .. } => "approve_capacity",
        Instruction::SetRegistrar { .. } => "set_registrar",
        Instruction::RestrictOpening { .. } => "restrict_opening",
    }
}

/// Whether `event` pays or reserves an amount under a reference.
fn is_payment_event(event: &EventInfo) -> bool {
    matches!(event, EventInfo::Credit(_) | EventInfo::HoldPlaced { .. } | EventInfo::TimedHoldPlaced { .. })
}

/// Lists the reference of each payment event of `record`, if that is a batch, whose payments each have their own.
/// A hidden reference is `None`.
pub fn list_batch_references(record: &TransactionRecord) -> Option<Vec<Option<String>>> {
    let events = &record.receipt.events;
    if record.transaction.0.is_empty() {
        // A private node shows only the references of the credits.
        let mut references = record.credit_references.iter().cloned();
        let get_reference = |event: &EventInfo| match event {
            EventInfo::Credit(_) => references.next(),
            _ => None,
        };
        let references = events.iter().filter(|event| is_payment_event(event)).map(get_reference);
        return record.wallet.map(|_| references.collect());
    }
    let instruction = Transaction::decode(&record.transaction.0).ok()?.body.instruction;
    let references = instruction.split_events(events).flat_map(|group| {
        let payments = group.events.iter().filter(|event| is_payment_event(event));
        payments.map(move |_| Some(String::from_utf8_lossy(group.reference).into_owned()))
    });
    matches!(instruction, Instruction::TransferBatch { .. } | Instruction::AtomicBatch(_))
        .then(|| references.collect())
}

/// Describes each event of `record` on an indented line.
pub async fn format_events(
    client: &mesa_client::Client,
    catalog: &Catalog,
    record: &TransactionRecord,
    verifies_owners: bool,
) -> anyhow::Result<String> {
    let events = &record.receipt.events;
    let account_ids = events.iter().flat_map(|event| match *event {
        EventInfo::Fee(change) | EventInfo::Debit(change) | EventInfo::Credit(change) => vec![change.account],
        EventInfo::HoldPlaced { from, to, .. }
        | EventInfo::TimedHoldPlaced { from, to, .. }
        | EventInfo::HoldClosed { from, to, .. } => vec![from, to],
        EventInfo::AccountFrozen { account, .. }
        | EventInfo::TimedHoldChanged { from: account, .. }
        | EventInfo::HoldChanged { from: account, .. } => {
            vec![account]
        }
        _ => Vec::new(),
    });
    let accounts = match verifies_owners {
        true => super::catalog::read_verified_accounts(client, account_ids, record.slot).await?,
        false => super::catalog::read_accounts(client, account_ids, record.slot).await?,
    };
    let format_funds = |account, amount| catalog.format_funds(accounts[&account].asset, amount);
    let format_change = |verb: &str, change: mesa_api::BalanceEvent| {
        let (amount, balance) =
            (format_funds(change.account, change.amount), format_funds(change.account, change.balance));
        let suffix = if change.is_hidden { String::new() } else { format!(" now has {balance}") };
        format!("{verb} {amount}: wallet {}{suffix}", catalog.format_wallet(accounts[&change.account].wallet))
    };
    let format_order = |OrderEvent { market, wallet, client_order_id, side, price, quantity }| {
        let quote_asset = catalog.markets.get(market.to_index()).map(|market| market.quote_asset);
        let price = quote_asset.map_or(price.to_string(), |asset| catalog.format_funds(asset, price));
        let wallet = catalog.format_wallet(wallet);
        format!("order {client_order_id} of wallet {wallet}: {} {quantity} at {price}", format_name(&side))
    };
    let format_event = |index: usize, event: &EventInfo| match *event {
        EventInfo::Fee(change) => format_change("fee", change),
        EventInfo::Debit(change) => format_change("debit", change),
        EventInfo::Credit(change) => format_change("credit", change),
        EventInfo::WalletOpened { wallet } => format!("opened wallet {}", catalog.format_wallet(wallet)),
        EventInfo::AccountOpened { account, wallet, asset } => {
            format!("opened account {account} of wallet {} in asset {asset}", catalog.format_wallet(wallet))
        }
        EventInfo::AssetCreated { asset } => format!("created asset {asset}"),
        EventInfo::MarketCreated { market } => format!("created market {market}"),
        EventInfo::OrderPlaced(order) => format!("placed {}", format_order(order)),
        EventInfo::OrderCancelled(order) if order.quantity == 0 => format!("skipped {}", format_order(order)),
        EventInfo::OrderCancelled(order) => format!("cancelled {}", format_order(order)),
        EventInfo::Fill { maker, remaining } => {
            format!("filled {}, {remaining} remaining", format_order(maker))
        }
        EventInfo::HoldPlaced { from, to, hold_id, amount, expiry_slot } => {
            format!(
                "placed hold {hold_id} of {} for wallet {} until slot {expiry_slot}",
                format_funds(from, amount),
                catalog.format_wallet(accounts[&to].wallet)
            )
        }
        EventInfo::HoldClosed { from, hold_id, amount, reason, .. } => {
            format!(
                "closed hold {hold_id} ({}), which reserved {}",
                format_name(&reason),
                format_funds(from, amount)
            )
        }
        EventInfo::SetScheduled { number, start_slot } => {
            format!("scheduled validator set {number} for slot {start_slot}")
        }
        EventInfo::AccountFrozen { account, is_frozen } => {
            let owner = catalog.format_wallet(accounts[&account].wallet);
            format!("{} account {account} of wallet {owner}", if is_frozen { "froze" } else { "unfroze" })
        }
        EventInfo::SeatFrozen { market, wallet, asset, is_frozen } => {
            let (verb, wallet) = (if is_frozen { "froze" } else { "unfroze" }, catalog.format_wallet(wallet));
            format!("{verb} asset {asset} of wallet {wallet} in market {market}")
        }
        EventInfo::WalletRecovered { wallet } => {
            format!("replaced the key of wallet {}", catalog.format_wallet(wallet))
        }
        EventInfo::OrderReduced { order, remaining } => {
            format!("removed from {}, {remaining} remaining", format_order(order))
        }
        EventInfo::OrderExpired(order) => format!("expired {}", format_order(order)),
        EventInfo::PaymentFailed { index, code } => format!("payment {index} failed: {}", format_name(&code)),
        EventInfo::InstructionStarted { index } => format!("instruction {index}:"),
        EventInfo::HoldChanged { from, hold_id, amount, expiry_slot, .. } => {
            format!("hold {hold_id} is now {} until slot {expiry_slot}", format_funds(from, amount))
        }
        EventInfo::MarketStatusSet { market, is_cancel_only } => {
            format!(
                "market {market} accepts {}",
                if is_cancel_only { "only cancellations" } else { "orders" }
            )
        }
        EventInfo::TimedHoldPlaced { from, to, hold_id, amount, deadline_ms } => {
            let (funds, payee) = (format_funds(from, amount), catalog.format_wallet(accounts[&to].wallet));
            format!("placed hold {hold_id} of {funds} for wallet {payee} until {}", format_time(deadline_ms))
        }
        EventInfo::TimedHoldChanged { from, hold_id, amount, deadline_ms, .. } => {
            format!("hold {hold_id} is now {} until {}", format_funds(from, amount), format_time(deadline_ms))
        }
        EventInfo::AcceptanceRequested { hold_id, terms_hash, .. } => {
            format!("hold {hold_id} awaits acceptance of terms {terms_hash}")
        }
        EventInfo::HoldRejected { hold_id, reason, .. } => {
            format!("rejected hold {hold_id} with reason {}", reason.as_str())
        }
        EventInfo::AcceptanceSet { wallet, requires_acceptance } => {
            let verb = if requires_acceptance { "requires" } else { "does not require" };
            format!("wallet {} {verb} acceptance", catalog.format_wallet(wallet))
        }
        EventInfo::GuardiansChanged { wallet, guardian, is_added } => {
            let [wallet, guardian] = [wallet, guardian].map(|id| catalog.format_wallet(id));
            format!("{} guardian {guardian} of wallet {wallet}", if is_added { "added" } else { "removed" })
        }
        EventInfo::PaymentRecorded { index, payment_id, code, .. } => {
            format!("recorded payment id {payment_id} at log index {index}: {}", format_name(&code))
        }
        EventInfo::PaymentRepeated { index, height, code, .. } => {
            format!("the payment id has log index {index}, from height {height}: {}", format_name(&code))
        }
        EventInfo::PaymentLogResized { page_count, deposit, .. } => {
            format!(
                "the payment log has {page_count} pages and a deposit of {}",
                catalog.format_funds(mesa_types::AssetId::FEE, deposit)
            )
        }
        EventInfo::CapacitySet { number } => format!("set capacity {number}"),
        EventInfo::RegistrarSet { wallet, is_registrar } => {
            format!(
                "wallet {} is {} registrar",
                catalog.format_wallet(wallet),
                if is_registrar { "a" } else { "no" }
            )
        }
        EventInfo::OpeningRestricted { is_opening_restricted } => {
            format!(
                "{} may open wallets",
                if is_opening_restricted { "only the operator and registrars" } else { "any wallet" }
            )
        }
        EventInfo::Unknown => match &record.original {
            Some(original) => {
                format!(
                    "unknown event {}",
                    escape_for_terminal(&original["receipt"]["events"][index].to_string())
                )
            }
            None => "unknown event".into(),
        },
    };
    let mut references = list_batch_references(record).into_iter().flatten();
    let format_line = |(index, event)| {
        let suffix = match is_payment_event(event).then(|| references.next().flatten()).flatten() {
            Some(reference) if reference.is_empty() => ", no reference".into(),
            Some(reference) => format!(", reference {}", escape_for_terminal(&reference)),
            None => String::new(),
        };
        format!("\n  {}{suffix}", format_event(index, event))
    };
    Ok(events.iter().enumerate().map(format_line).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wallet::account_history::parse_time;

    #[test]
    fn no_part_of_a_cell_is_a_formula() {
        for (text, expected) in [
            ("=1+1", "'=1+1"),
            ("INV-1;=1+1;", "INV-1;'=1+1;"),
            ("1,+1\t @A1|-1\n\"=1", "1,'+1\t' @A1|'-1\n'\"=1"),
            ("INV-1; INV-2, a=b", "INV-1; INV-2, a=b"),
        ] {
            assert_eq!(escape_for_spreadsheet(text), expected);
            assert_eq!(escape_for_display_in_spreadsheet(text), expected);
        }
        assert_eq!(escape_for_display_in_spreadsheet("1;=1+1"), "'1;'=1+1");
    }

    #[test]
    fn times_survive_a_round_trip() {
        for (timestamp_ms, text) in
            [(0, "1970-01-01T00:00:00.000Z"), (4_102_444_799_007, "2099-12-31T23:59:59.007Z")]
        {
            assert_eq!((format_time(timestamp_ms).as_str(), parse_time(text, 0)), (text, Ok(timestamp_ms)));
        }
    }
}
