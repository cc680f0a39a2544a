//! Writes a transaction's salt.
//!
//! Transaction versions 1 and 2 have no such field, and carry it as a declared read of an asset that cannot exist.

use mesa_types::sequence::TRADE_NONCE_RULES_VERSION;
use mesa_types::transaction::ClientFields;
use mesa_types::{AssetId, Resource, ShortList, TransactionBody};

/// No asset has an id from here on.
const FIRST_SALT: u32 = 1 << 16;

/// Adds a random salt. Two processes that sign the same payment with the same nonce then get different ids, so that
/// they cannot both take one execution for their own.
pub fn add_salt(body: &mut TransactionBody) {
    add_salt_field(body, false);
}

/// Returns a random salt.
pub fn generate_salt() -> u32 {
    rand::random_range(FIRST_SALT..=u32::MAX)
}

/// `prefers_fields` is [`crate::ClientOptions::uses_transaction_version_3`].
pub(super) fn add_salt_field(body: &mut TransactionBody, prefers_fields: bool) {
    let salt = generate_salt();
    if prefers_fields || body.get_min_execution_version() >= TRADE_NONCE_RULES_VERSION {
        body.client_fields = Some(ClientFields { salt, reserved_nonce_count: 0 });
        return;
    }
    let reads = body.reads.iter().copied().chain([Resource::Asset(AssetId(salt))]);
    body.reads = ShortList::try_from_iter(reads).expect("an instruction requires at most one read");
}

#[cfg(test)]
mod tests {
    use bytemuck::Zeroable;
    use mesa_types::{
        AccountId, ChainId, Envelope, FIRST_TRADE_NONCE, Instruction, PublicKey, Slot, WalletId,
    };

    use super::*;

    #[test]
    fn each_version_carries_the_salt() {
        let grant = Instruction::GrantTradeKey { key: PublicKey::ZERO };
        for (nonce, instruction, prefers_fields, expected_version) in [
            (0, Instruction::Noop, false, 1),
            (0, Instruction::Noop, true, 3),
            (FIRST_TRADE_NONCE, Instruction::Noop, false, 3),
            (0, grant, false, 3),
        ] {
            let sign_body = || {
                let envelope = Envelope {
                    wallet: WalletId(0),
                    nonce,
                    expiry: Slot(9).into(),
                    fee: 1,
                    fee_account: AccountId(0),
                };
                let mut body = TransactionBody::new(envelope, ShortList::default(), instruction.clone());
                add_salt_field(&mut body, prefers_fields);
                body.encode_signed(&ChainId::ZERO, |_, _| Zeroable::zeroed())
            };
            let ((first_id, bytes), (second_id, _)) = (sign_body(), sign_body());
            assert_eq!(bytes[0], expected_version);
            assert_ne!(first_id, second_id);
        }
    }
}
