//! Writes and reads a transaction's salt, its marker and its count of reserved nonces.
//!
//! Transaction versions 1 and 2 have no such fields, and carry them as declared reads of ids that cannot exist.

use mesa_types::sequence::TRADE_NONCE_RULES_VERSION;
use mesa_types::transaction::ClientFields;
use mesa_types::{AssetId, Resource, ShortList, Transaction, TransactionBody, WalletId};

use crate::SignedTransaction;

/// No asset has an id from here on.
const FIRST_SALT: u32 = 1 << 16;
/// No wallet has an id from here on. A declared read of this id plus `n` reserves `n` nonces.
const RESERVATION_BASE: u32 = 1 << 31;

/// Adds a random salt. Two processes that sign the same payment with the same nonce then get different ids, so that
/// they cannot both take one execution for their own.
pub fn add_salt(body: &mut TransactionBody) {
    add_client_fields(body, 0, false);
}

/// Returns a random salt.
pub fn generate_salt() -> u32 {
    rand::random_range(FIRST_SALT..=u32::MAX)
}

/// Adds a salt and `reserved_nonce_count`. `prefers_fields` is [`crate::ClientOptions::uses_transaction_version_3`].
pub(super) fn add_client_fields(body: &mut TransactionBody, reserved_nonce_count: u16, prefers_fields: bool) {
    let salt = generate_salt();
    if prefers_fields || body.get_min_execution_version() >= TRADE_NONCE_RULES_VERSION {
        body.client_fields = Some(ClientFields { salt, reserved_nonce_count });
        return;
    }
    let reservation = (reserved_nonce_count > 0)
        .then(|| Resource::Wallet(WalletId(RESERVATION_BASE + u32::from(reserved_nonce_count))));
    let reads = body.reads.iter().copied().chain([Resource::Asset(AssetId(salt))]).chain(reservation);
    body.reads = ShortList::try_from_iter(reads).expect("an instruction requires at most one read");
}

/// Adds `marker` as a declared read, in every transaction version.
pub(super) fn add_marker(body: &mut TransactionBody, marker: u32) {
    let marker = Resource::Asset(AssetId(marker));
    let reads = body.reads.iter().copied().filter(|resource| *resource != marker).chain([marker]);
    body.reads = ShortList::try_from_iter(reads).expect("an instruction requires at most one read");
}

impl SignedTransaction {
    /// Whether the transaction has `marker`. See [`crate::Wallet::set_marker`].
    pub fn has_marker(&self, marker: u32) -> bool {
        Transaction::decode(&self.bytes)
            .is_ok_and(|transaction| transaction.body.reads.contains(&Resource::Asset(AssetId(marker))))
    }

    /// Returns how many of the following nonces the transaction reserves for its batch.
    pub fn get_reserved_count(&self) -> u64 {
        let Ok(Transaction { body, .. }) = Transaction::decode(&self.bytes) else { return 0 };
        let declared_count = body.reads.iter().find_map(|resource| match resource {
            Resource::Wallet(wallet) => wallet.0.checked_sub(RESERVATION_BASE),
            _ => None,
        });
        body.client_fields
            .map_or(declared_count.unwrap_or(0).into(), |fields| fields.reserved_nonce_count.into())
    }
}

#[cfg(test)]
mod tests {
    use bytemuck::Zeroable;
    use mesa_types::{AccountId, ChainId, Envelope, FIRST_TRADE_NONCE, Instruction, PublicKey, Slot};

    use super::*;

    #[test]
    fn each_version_carries_the_salt_and_the_reservation() {
        let grant = Instruction::GrantTradeKey { key: PublicKey::ZERO };
        for (nonce, instruction, prefers_fields, expected_version) in [
            (0, Instruction::Noop, false, 1),
            (0, Instruction::Noop, true, 3),
            (FIRST_TRADE_NONCE, Instruction::Noop, false, 3),
            (0, grant, false, 3),
        ] {
            let sign_body = |count| {
                let envelope = Envelope {
                    wallet: WalletId(0),
                    nonce,
                    expiry: Slot(9).into(),
                    fee: 1,
                    fee_account: AccountId(0),
                };
                let mut body = TransactionBody::new(envelope, ShortList::default(), instruction.clone());
                add_client_fields(&mut body, count, prefers_fields);
                add_marker(&mut body, FIRST_SALT + 1);
                let (id, bytes) = body.encode_signed(&ChainId::ZERO, |_, _| Zeroable::zeroed());
                SignedTransaction { id, envelope, bytes: bytes.into() }
            };
            let transactions = [0, 0, 2047].map(sign_body);
            assert_eq!(transactions.each_ref().map(SignedTransaction::get_reserved_count), [0, 0, 2047]);
            assert_eq!(transactions[0].bytes[0], expected_version);
            assert_eq!([1, 2].map(|offset| transactions[2].has_marker(FIRST_SALT + offset)), [true, false]);
            assert_ne!(transactions[0].id, transactions[1].id);
        }
    }
}
