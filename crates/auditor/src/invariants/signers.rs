//! Invariant 6, and the premise of invariant 5: each transaction that ran was signed with its signers' current
//! keys, and keys change only on their owner's instruction.

use super::{Executed, Violation, ensure_invariant};
use crate::ZERO;
use crate::radix_sort::sort_by_index;
use crate::records::Wallet;
use crate::state::State;
use crate::table::Changes;
use crate::transaction::{Instruction, NewOrder};

/// The signer position of a sender. It is listed after the cosigners, whose keys precede the transaction's effects.
const SENDER: u64 = 0xFF;

pub fn check_wallets(
    state: &State,
    changes: &Changes<Wallet>,
    executed: &[Executed],
) -> Result<(), Violation> {
    // Wallet (32 bits), position in `executed` (24 bits) and signer position (8 bits) of every signature.
    let mut signatures: Vec<u64> = Vec::with_capacity(executed.len());
    let mut opening_keys = Vec::new();
    for (position, entry) in (0u64..).zip(executed) {
        let cosigners = (0..).zip(&entry.transaction.cosigners);
        for (signer_position, signer) in cosigners.chain([(SENDER, &entry.transaction.sender)]) {
            signatures.push(u64::from(signer.wallet) << 32 | position << 8 | signer_position);
        }
        if let (true, Instruction::OpenWallet { key }) = (entry.is_applied, &entry.transaction.instruction) {
            opening_keys.push(*key);
        }
    }
    sort_by_index(&mut signatures, |signature| (signature >> 32) as u32);
    let opened_count = state.wallets.len() - changes.old_length as usize;
    ensure_invariant!(
        5,
        opened_count == opening_keys.len(),
        "{opened_count} wallets were appended, expected {}",
        opening_keys.len()
    );

    let mut signatures = signatures.into_iter().peekable();
    let mut changed = changes.iter_pairs(&state.wallets).peekable();
    loop {
        let next_ids =
            [signatures.peek().map(|signature| (signature >> 32) as u32), changed.peek().map(|pair| pair.0)];
        let Some(id) = next_ids.into_iter().flatten().min() else { return Ok(()) };
        ensure_invariant!(5, (id as usize) < state.wallets.len(), "signer {id} does not exist");
        let after = &state.wallets[id as usize];
        let mut expected = *changed.next_if(|pair| pair.0 == id).map_or(after, |pair| pair.1);
        if id >= changes.old_length {
            expected.key = opening_keys[(id - changes.old_length) as usize];
        }
        while let Some(signature) = signatures.next_if(|signature| (signature >> 32) as u32 == id) {
            follow_signature(
                id,
                &mut expected,
                &executed[(signature as u32 >> 8) as usize],
                signature & 0xFF,
            )?;
        }
        ensure_invariant!(
            6,
            after.nonce == expected.nonce,
            "wallet {id} has nonce {}, expected {}",
            after.nonce,
            expected.nonce
        );
        let has_expected_keys = after.key == expected.key && after.trade_key == expected.trade_key;
        ensure_invariant!(
            5,
            has_expected_keys,
            "the keys of wallet {id} differ from those that its owner set"
        );
    }
}

/// Checks one signature against `wallet`, and advances `wallet` past the transaction.
fn follow_signature(
    id: u32,
    wallet: &mut Wallet,
    entry: &Executed,
    signer_position: u64,
) -> Result<(), Violation> {
    use Instruction::*;
    let Executed { entry_index, transaction, is_applied } = *entry;
    if signer_position != SENDER {
        let is_owner = transaction.cosigners[signer_position as usize].key == wallet.key;
        ensure_invariant!(5, is_owner, "entry {entry_index} ran without the key of cosigner {id}");
        return Ok(());
    }
    let only_trades = matches!(
        transaction.instruction,
        Noop | PlaceOrder(NewOrder { funding_accounts: None, .. })
            | CancelOrder { .. }
            | ReplaceQuotes { .. }
            | ScheduleCancel { .. }
    );
    let key = &transaction.sender.key;
    let is_owner = *key == wallet.key || (only_trades && *key == wallet.trade_key && *key != ZERO);
    ensure_invariant!(5, is_owner, "entry {entry_index} ran without the key of sender {id}");
    ensure_invariant!(
        6,
        transaction.nonce == wallet.nonce && wallet.nonce != u64::MAX,
        "entry {entry_index} of wallet {id} ran with nonce {}, expected {}",
        transaction.nonce,
        wallet.nonce
    );
    wallet.nonce += 1;
    match transaction.instruction {
        RotateKey { key } if is_applied => (wallet.key, wallet.trade_key) = (key, ZERO),
        SetTradeKey { key } if is_applied => wallet.trade_key = key,
        _ => {}
    }
    Ok(())
}
