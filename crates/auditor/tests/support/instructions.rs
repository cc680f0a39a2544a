//! Encoded instructions. The market instructions address market 0.

use super::{CHAIN_ID, encode, sign_digest};

pub const BUY: u8 = 0;
pub const SELL: u8 = 1;
pub const GTC: u8 = 0;
pub const IOC: u8 = 1;
pub const POST_ONLY: u8 = 2;
pub const FOK: u8 = 3;

/// `client_order_id`, `side`, `price` and `quantity`.
pub type Quote = (u64, u8, u64, u64);

fn encode_quote(&(client_order_id, side, price, quantity): &Quote) -> Vec<u8> {
    encode![client_order_id, side, price, quantity]
}

pub fn encode_noop() -> Vec<u8> {
    vec![0]
}

pub fn encode_transfer(from: u32, to: u32, amount: u64) -> Vec<u8> {
    encode![1u8, from, to, amount, 0u8]
}

pub fn encode_settle(legs: &[(u32, u32, u64)]) -> Vec<u8> {
    let leg_bytes = legs.iter().flat_map(|&(from, to, amount)| encode![from, to, amount]);
    [2, legs.len() as u8].into_iter().chain(leg_bytes).chain([0]).collect()
}

pub fn encode_mint(asset: u32, account: u32, amount: u64) -> Vec<u8> {
    encode![3u8, asset, account, amount]
}

pub fn encode_burn(asset: u32, account: u32, amount: u64) -> Vec<u8> {
    encode![4u8, asset, account, amount]
}

pub fn encode_open_wallet(key: [u8; 32]) -> Vec<u8> {
    encode![5u8, key]
}

pub fn encode_open_account(wallet: u32, asset: u32) -> Vec<u8> {
    encode![6u8, wallet, asset]
}

pub fn encode_create_asset(issuer: u32, decimals: u8, symbol: &str) -> Vec<u8> {
    let mut padded = [0u8; 16];
    padded[..symbol.len()].copy_from_slice(symbol.as_bytes());
    encode![7u8, issuer, decimals, padded]
}

pub fn encode_create_market(base_asset: u32, quote_asset: u32, tick_size: u64, lot_size: u64) -> Vec<u8> {
    encode![8u8, base_asset, quote_asset, tick_size, lot_size]
}

pub fn encode_deposit(account: u32, amount: u64) -> Vec<u8> {
    encode![9u8, 0u32, account, amount]
}

pub fn encode_withdraw(account: u32, amount: u64) -> Vec<u8> {
    encode![10u8, 0u32, account, amount]
}

/// `accounts` are the base and the quote account, or `None` for the seat.
pub fn encode_full_order(
    quote: Quote,
    time_in_force: u8,
    self_trade: u8,
    accounts: Option<[u32; 2]>,
) -> Vec<u8> {
    let funding = accounts.map_or(vec![0], |accounts| encode![1u8, accounts]);
    [encode![11u8, 0u32], encode_quote(&quote), vec![time_in_force, self_trade], funding].concat()
}

pub fn encode_order(quote: Quote, time_in_force: u8) -> Vec<u8> {
    encode_full_order(quote, time_in_force, 0, None)
}

pub fn encode_cancel_order(client_order_id: u64) -> Vec<u8> {
    encode![12u8, 0u32, client_order_id]
}

pub fn encode_replace_quotes(quotes: &[Quote]) -> Vec<u8> {
    [encode![13u8, 0u32, quotes.len() as u8], quotes.iter().flat_map(encode_quote).collect()].concat()
}

pub fn encode_schedule_cancel(cancel_at_slot: u64) -> Vec<u8> {
    encode![14u8, 0u32, cancel_at_slot]
}

pub fn encode_place_hold(from: u32, to: u32, amount: u64, expiry_slot: u64) -> Vec<u8> {
    encode![15u8, from, to, amount, expiry_slot, 0u8]
}

pub fn encode_capture_hold(from: u32, to: u32, hold_id: u64, amount: u64) -> Vec<u8> {
    encode![16u8, from, to, hold_id, amount]
}

pub fn encode_void_hold(from: u32, to: u32, hold_id: u64) -> Vec<u8> {
    encode![17u8, from, to, hold_id]
}

pub fn encode_rotate_key(key: [u8; 32]) -> Vec<u8> {
    encode![18u8, key]
}

pub fn encode_set_trade_key(key: [u8; 32]) -> Vec<u8> {
    encode![19u8, key]
}

/// A change to `min_fee` 2. Each member is a stake and a key, and gets no BLS key and the address "a".
pub fn encode_change(
    number: u32,
    delay_windows: u32,
    removed: &[u16],
    members: &[(u64, [u8; 32])],
) -> Vec<u8> {
    let mut bytes = encode![number, 1u64, delay_windows, 2u64, removed.len() as u8];
    bytes.extend(removed.iter().flat_map(|id| id.to_le_bytes()));
    bytes.push(members.len() as u8);
    bytes.extend(members.iter().flat_map(|&(stake, key)| encode![stake, key, *b"\0\x01a"]));
    bytes
}

pub fn encode_approval(change: &[u8], validator: u16, key_seed: u32) -> Vec<u8> {
    let signature = sign_digest(key_seed, 8, blake3::keyed_hash(&CHAIN_ID, change).into());
    [&[20], change, &validator.to_le_bytes(), &signature].concat()
}

pub fn encode_freeze_account(asset: u32, account: u32, is_frozen: bool) -> Vec<u8> {
    encode![23u8, asset, account, is_frozen]
}

pub fn encode_freeze_seat(asset: u32, wallet: u32, is_frozen: bool) -> Vec<u8> {
    encode![24u8, asset, 0u32, wallet, is_frozen]
}

pub fn encode_set_guardians(guardians: &[u32], threshold: u8, requires_approval: bool) -> Vec<u8> {
    [&[25, guardians.len() as u8], bytemuck::cast_slice(guardians), &[threshold, requires_approval.into()]]
        .concat()
}

pub fn encode_recover_wallet(wallet: u32, key: [u8; 32]) -> Vec<u8> {
    encode![26u8, wallet, key]
}

pub fn encode_reduce_order(client_order_id: u64, quantity: u64) -> Vec<u8> {
    encode![27u8, 0u32, client_order_id, quantity]
}

pub fn encode_expiring_order(quote: Quote, time_in_force: u8, expiry_slot: u64) -> Vec<u8> {
    [encode![28u8, 0u32], encode_quote(&quote), encode![time_in_force, 0u8, expiry_slot]].concat()
}

pub fn encode_grant_trade_key(key: [u8; 32]) -> Vec<u8> {
    encode![29u8, key]
}

pub fn encode_revoke_trade_key(key: [u8; 32]) -> Vec<u8> {
    encode![30u8, key]
}

pub fn encode_freeze_wallet(asset: u32, account: u32, is_frozen: bool) -> Vec<u8> {
    encode![31u8, asset, account, u8::from(is_frozen)]
}

/// Each payment is `to` and `amount`, and has its index as a reference of one byte.
pub fn encode_transfer_batch(from: u32, payments: &[(u32, u64)]) -> Vec<u8> {
    let fields =
        payments.iter().enumerate().flat_map(|(index, &(to, amount))| encode![to, amount, 1u8, index as u8]);
    encode![32u8, from, payments.len() as u8].into_iter().chain(fields).collect()
}

pub fn encode_atomic_batch(instructions: &[Vec<u8>]) -> Vec<u8> {
    [vec![33, instructions.len() as u8], instructions.concat()].concat()
}

pub fn encode_extend_hold(from: u32, to: u32, hold_id: u64, added_amount: u64, expiry_slot: u64) -> Vec<u8> {
    encode![34u8, from, to, hold_id, added_amount, expiry_slot]
}

pub fn encode_capture_hold_part(from: u32, to: u32, hold_id: u64, amount: u64) -> Vec<u8> {
    encode![35u8, from, to, hold_id, amount, 0u8]
}

pub fn encode_set_market_status(is_cancel_only: bool) -> Vec<u8> {
    encode![36u8, 0u32, is_cancel_only]
}
