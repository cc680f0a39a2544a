"""Plants bugs between the guard and the client. A validator activates the one that `MESA_BUG` names.

Run it in a clean checkout, build with `--features fault-injection`, run `measure_detection.sh`, and revert the checkout.
"""

from pathlib import Path

# The bug's name, the file under crates/, the original text, and its replacement, in which BUG tests the switch.
BUGS: list[tuple[str, str, str, str]] = [
    ("store-assets", "storage/src/state/mod.rs", "self.assets.apply_delta(&delta.assets);", "if !BUG { self.assets.apply_delta(&delta.assets); }"),
    ("store-seats", "storage/src/state/mod.rs", "book.seats.apply_delta(&changes.seats);",
     "let mut seats = changes.seats.clone(); if BUG { seats.0.iter_mut().for_each(|seat| seat.1.quote_locked = 0); } book.seats.apply_delta(&seats);"),
    ("hold-index-payee", "storage/src/state/indexes.rs", "then_some([hold.from, hold.to])", "then_some([hold.from, if BUG { hold.from } else { hold.to }])"),
    ("view-newest-delta", "storage/src/state/view.rs", "entries.iter().rev().map(", "entries.iter().rev().skip(usize::from(BUG)).map("),
    ("history-nonce", "storage/src/history/keys.rs", "push_key(Query::Nonce(envelope.wallet, envelope.nonce).compute_key());",
     "if !(BUG && receipt.get_code() as u16 != 0) { push_key(Query::Nonce(envelope.wallet, envelope.nonce).compute_key()); }"),
    ("history-credit", "storage/src/history/keys.rs", "visit(AccountId(bytemuck::pod_read_unaligned(&events[1..5])));",
     "if !(BUG && tag == 2) { visit(AccountId(bytemuck::pod_read_unaligned(&events[1..5]))); }"),
    ("history-reference", "storage/src/history/keys.rs", "None => compute_key(Transaction", "None if BUG => None, None => compute_key(Transaction"),
    ("history-cursor", "rpc/src/history.rs", "ReceiptLocation { height, index }", "ReceiptLocation { height: height - u64::from(BUG), index }"),
    ("lookup-unfinalized", "rpc/src/history.rs", "record.filter(|record| record.block.height <= context.height)",
     "record.filter(|record| BUG || record.block.height <= context.height)"),
    ("json-amount", "api/src/encoding.rs", "serializer.collect_str(value)", "serializer.collect_str(&if BUG { *value as f32 as u64 } else { *value })"),
    ("event-hold-amount", "api/src/events.rs", "Self::HoldClosed { from, to, hold_id, amount, reason }",
     "Self::HoldClosed { from, to, hold_id, amount: amount + u64::from(BUG && reason as u8 == 1), reason }"),
    ("event-fill", "api/src/events.rs", "Self::Fill { maker: maker.into(), remaining }",
     "Self::Fill { maker: maker.into(), remaining: if BUG { maker.quantity } else { remaining } }"),
    ("receipt-index", "api/src/events.rs", "index: receipt.get_index()", "index: if BUG { 0 } else { receipt.get_index() }"),
    ("stream-code", "rpc/src/stream.rs", "push_executed(&mut outcomes, sequence, receipt, entry_index);",
     "push_executed(&mut outcomes, sequence, receipt, entry_index); if BUG { *outcomes.codes.last_mut().unwrap() = 0; }"),
    ("stream-watermark", "rpc/src/server.rs", "self.backend.tracker.handle_finalized(Watermark { slot: tip.slot, height: tip.height });",
     "let tip = if BUG { self.backend.store.get_position(ReadLevel::Confirmed) } else { tip }; "
     "self.backend.tracker.handle_finalized(Watermark { slot: tip.slot, height: tip.height });"),
    ("wait-unfinalized", "rpc/src/submission.rs", "if record.height > position.height", "if !BUG && record.height > position.height"),
    ("topic-taker", "rpc/src/topics.rs", "taker_order_id: quote.client_order_id", "taker_order_id: if BUG { maker.client_order_id } else { quote.client_order_id }"),
    ("topic-book-side", "rpc/src/topics.rs", "let side = if is_sell {", "let side = if is_sell && !(BUG && removed > 0) {"),
    ("topic-unfinalized", "rpc/src/subscription.rs", "wait_for_tip(cursor.request.commitment,",
     "wait_for_tip(if BUG { mesa_api::Commitment::Confirmed } else { cursor.request.commitment },"),
    ("block-time", "rpc/src/block_time.rs", "cache_time(header.height, time_ms)", "cache_time(header.height, time_ms + u64::from(BUG))"),
]

for name, path, original, replacement in BUGS:
    file = Path("crates", path)
    text = file.read_text()
    assert original in text, f"{path} lacks the text of {name}"
    switch = f'({{ static IS_ACTIVE: std::sync::OnceLock<bool> = std::sync::OnceLock::new(); *IS_ACTIVE.get_or_init(|| std::env::var("MESA_BUG").as_deref() == Ok("{name}")) }})'
    file.write_text(text.replace(original, replacement.replace("BUG", switch), 1))
    print(name)
