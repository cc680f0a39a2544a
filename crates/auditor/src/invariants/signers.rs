//! Invariant 6, and the premise of invariant 5: each transaction that ran was signed with its signers' current
//! keys, and keys change only on their owner's instruction.

use super::claims::{Claims, Role, Signature};
use super::{Violation, ensure_invariant};
use crate::ZERO;
use crate::block::CheckedBlock;
use crate::radix_sort::sort_by_index;
use crate::records::Wallet;
use crate::state::State;
use crate::table::Changes;
use crate::transaction::Instruction;

pub fn check_wallets(
    state: &State,
    changes: &Changes<Wallet>,
    block: &CheckedBlock,
    claims: &Claims,
) -> Result<(), Violation> {
    let opening_keys = &claims.opening_keys;
    let opened_count = state.wallets.len() - changes.old_length as usize;
    ensure_invariant!(
        5,
        opened_count == opening_keys.len(),
        "{opened_count} wallets were appended, expected {}",
        opening_keys.len()
    );

    // The wallet and the position in `claims.signatures` of every signature.
    let mut signers: Vec<(u32, u32)> =
        claims.signatures.iter().map(|signature| signature.wallet).zip(0..).collect();
    sort_by_index(&mut signers, |signer| signer.0);

    let mut signers = signers.into_iter().peekable();
    let mut changed = changes.iter_pairs().peekable();
    loop {
        let id = match (signers.peek(), changed.peek()) {
            (Some(signer), Some(pair)) => signer.0.min(pair.0),
            (Some((id, _)), None) | (None, Some((id, ..))) => *id,
            (None, None) => return Ok(()),
        };
        ensure_invariant!(5, (id as usize) < state.wallets.len(), "signer {id} does not exist");
        let (mut expected, after) = match changed.next_if(|pair| pair.0 == id) {
            Some((_, before, after)) => (*before, after),
            None => (state.wallets[id as usize], &state.wallets[id as usize]),
        };
        if id >= changes.old_length {
            expected.key = opening_keys[(id - changes.old_length) as usize];
        }
        while let Some((_, position)) = signers.next_if(|signer| signer.0 == id) {
            follow_signature(&mut expected, &claims.signatures[position as usize], block)?;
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
#[inline]
fn follow_signature(
    wallet: &mut Wallet,
    signature: &Signature,
    block: &CheckedBlock,
) -> Result<(), Violation> {
    let Signature { ref key, nonce, wallet: id, entry_index, role } = *signature;
    if role == Role::Cosigner {
        ensure_invariant!(5, *key == wallet.key, "entry {entry_index} ran without the key of cosigner {id}");
        return Ok(());
    }
    let is_owner = *key == wallet.key || (role == Role::Trader && *key == wallet.trade_key && *key != ZERO);
    ensure_invariant!(5, is_owner, "entry {entry_index} ran without the key of sender {id}");
    ensure_invariant!(
        6,
        nonce == wallet.nonce && wallet.nonce != u64::MAX,
        "entry {entry_index} of wallet {id} ran with nonce {nonce}, expected {}",
        wallet.nonce
    );
    wallet.nonce += 1;
    if role == Role::KeySetter {
        let transaction = block.entries[usize::from(entry_index)].transaction.as_ref();
        match transaction.map(|transaction| &transaction.instruction) {
            Some(Instruction::RotateKey { key }) => (wallet.key, wallet.trade_key) = (*key, ZERO),
            Some(Instruction::SetTradeKey { key }) => wallet.trade_key = *key,
            _ => {}
        }
    }
    Ok(())
}
