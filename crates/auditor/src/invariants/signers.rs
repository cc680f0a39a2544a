//! Invariant 6, and the premise of invariant 5: each transaction that ran was signed with its signers' current keys.

use super::expected_records::ExpectedRecords;
use super::{Verdict, ensure_invariant};
use crate::ZERO;
use crate::records::Wallet;
use crate::transaction::{Instruction, NewOrder, Transaction};

/// Checks the keys and the nonce of a transaction that was applied or failed, and advances the nonce.
#[inline]
pub fn follow_signers(
    wallets: &mut ExpectedRecords<Wallet>,
    transaction: &Transaction,
    min_fee: u64,
) -> Verdict {
    use Instruction::*;
    for cosigner in &transaction.cosigners {
        let has_key = wallets.find_record(cosigner.wallet).is_some_and(|wallet| wallet.key == cosigner.key);
        ensure_invariant!(5, has_key, "the key of cosigner {} did not sign", cosigner.wallet);
    }
    let (id, key) = (transaction.sender.wallet, &transaction.sender.key);
    let wallet = wallets.get_written_record(id)?;
    let moves_no_account_funds = || {
        matches!(
            transaction.instruction,
            Noop | PlaceOrder(NewOrder { funding_accounts: None, .. })
                | CancelOrder { .. }
                | ReplaceQuotes { .. }
                | ScheduleCancel { .. }
        )
    };
    let has_key = *key == wallet.key
        || (*key == wallet.trade_key
            && *key != ZERO
            && transaction.fee == min_fee
            && moves_no_account_funds());
    ensure_invariant!(5, has_key, "the key of sender {id} did not sign");
    ensure_invariant!(
        6,
        transaction.nonce == wallet.nonce && wallet.nonce != u64::MAX,
        "wallet {id} used nonce {}, expected {}",
        transaction.nonce,
        wallet.nonce
    );
    wallet.nonce += 1;
    Ok(())
}

/// Ends the block: nonces and keys changed in no other way.
pub fn compare_wallets(wallets: &ExpectedRecords<Wallet>) -> Verdict {
    wallets.compare_records(|actual, expected| {
        if actual.nonce != expected.nonce {
            6
        } else if (actual.key, actual.trade_key) != (expected.key, expected.trade_key) {
            5
        } else {
            8
        }
    })
}
