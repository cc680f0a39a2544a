//! Invariant 6, and the premise of invariant 5: each transaction that ran was signed with its signers' current keys,
//! and approved as their policies require.

use super::expected_records::ExpectedRecords;
use super::trade_sequences::ExpectedSequences;
use super::{Verdict, ensure_invariant, violate_invariant};
use crate::ZERO;
use crate::records::{Policy, TRADE_NONCES, Wallet};
use crate::rules::Rules;
use crate::transaction::{Instruction, NewOrder, Transaction};

/// Checks the keys and the nonce of a transaction that was applied or failed, and advances the nonce unless it is a temporary one. Returns whether
/// every signer has the approval that its policy requires. `exact_fee` is the only fee that a trade key may sign.
#[inline]
pub fn follow_signers(
    wallets: &mut ExpectedRecords<Wallet>,
    policies: &ExpectedRecords<Policy>,
    sequences: &mut ExpectedSequences,
    transaction: &Transaction,
    exact_fee: u64,
    rules: &Rules,
) -> Verdict<bool> {
    let (id, key) = (transaction.sender.wallet, &transaction.sender.key);
    // No wallet is its own guardian, so only a cosigner can need the sender's approval.
    let may_sender_approve = rules.can_trade_key_approve
        || transaction.cosigners.is_empty()
        || wallets.find_record(id).is_some_and(|wallet| wallet.key == *key);
    let is_approver = |guardian| transaction.has_cosigner(guardian) || (guardian == id && may_sender_approve);
    let has_approval = |wallet: &Wallet| {
        wallet.policy == 0
            || policies.find_record(wallet.policy - 1).is_some_and(|policy| {
                policy.requires_approval == 0 || has_guardian_quorum(policy, is_approver)
            })
    };
    let mut is_approved = true;
    for cosigner in &transaction.cosigners {
        let wallet = wallets.find_record(cosigner.wallet).filter(|wallet| wallet.key == cosigner.key);
        ensure_invariant!(5, wallet.is_some(), "the key of cosigner {} did not sign", cosigner.wallet);
        is_approved &= wallet.is_some_and(has_approval);
    }
    let is_trade = |wallet: &Wallet| {
        *key == wallet.trade_key
            && *key != ZERO
            && transaction.fee == exact_fee
            && !transaction.has_payment_fields()
            && moves_no_account_funds(&transaction.instruction)
    };
    if transaction.find_sequence().is_some() {
        let wallet = wallets
            .find_record(id)
            .filter(|wallet| *key == wallet.key || (is_trade(wallet) && sequences.is_granted(id)));
        let Some(wallet) = wallet else {
            violate_invariant!(5, "the key of sender {id} may not sign with a temporary nonce")
        };
        return Ok(is_approved && (has_approval(wallet) || *key != wallet.key));
    }
    if rules.has_trade_nonces && TRADE_NONCES.contains(&transaction.nonce) {
        let wallet = wallets.find_record(id).filter(|wallet| match sequences.is_granted(id) {
            true => is_trade(wallet),
            false => {
                *key == wallet.key && matches!(transaction.instruction, Instruction::RevokeTradeKey { .. })
            }
        });
        let Some(wallet) = wallet else {
            violate_invariant!(5, "the key of sender {id} may not sign with a trade nonce")
        };
        advance_nonce(&mut sequences.open_sequence(id)?.nonce, transaction)?;
        return Ok(is_approved && (has_approval(wallet) || *key != wallet.key));
    }
    let wallet = wallets.get_written_record(id)?;
    let has_key = *key == wallet.key || (is_trade(wallet) && !sequences.is_granted(id));
    ensure_invariant!(5, has_key, "the key of sender {id} did not sign");
    advance_nonce(&mut wallet.nonce, transaction)?;
    Ok(is_approved && (has_approval(wallet) || *key != wallet.key))
}

fn moves_no_account_funds(instruction: &Instruction) -> bool {
    use Instruction::*;
    match instruction {
        Noop
        | PlaceOrder(NewOrder { funding_accounts: None, .. })
        | PlaceExpiringOrder { .. }
        | ReduceOrder { .. }
        | CancelOrder { .. }
        | ReplaceQuotes { .. }
        | ScheduleCancel { .. } => true,
        AtomicBatch(instructions) => instructions.iter().all(moves_no_account_funds),
        _ => false,
    }
}

#[inline]
fn advance_nonce(next_nonce: &mut u64, transaction: &Transaction) -> Verdict {
    let (id, nonce) = (transaction.sender.wallet, transaction.nonce);
    ensure_invariant!(
        6,
        nonce == *next_nonce && nonce != u64::MAX,
        "wallet {id} used nonce {nonce}, expected {next_nonce}"
    );
    *next_nonce += 1;
    Ok(())
}

pub fn has_guardian_quorum(policy: &Policy, is_approver: impl Fn(u32) -> bool) -> bool {
    let mut signers = policy.iter_guardians().filter(|guardian| is_approver(*guardian));
    policy.threshold.checked_sub(1).is_some_and(|position| signers.nth(position.into()).is_some())
}

/// Ends the block: nonces and keys changed in no other way.
pub fn compare_wallets(wallets: &ExpectedRecords<Wallet>) -> Verdict {
    wallets.compare_records(|actual, expected| {
        if actual.nonce != expected.nonce {
            6
        } else if (actual.key, actual.trade_key, actual.policy)
            != (expected.key, expected.trade_key, expected.policy)
        {
            5
        } else {
            8
        }
    })
}
