//! BLS12-381 with signatures in G1 and keys in G2, under the proof-of-possession scheme.

use blst::min_sig::{AggregatePublicKey, AggregateSignature, PublicKey, Signature};
use blst::{BLST_ERROR, MultiPoint, blst_scalar};
use mesa_types::SignerSet;
use mesa_types::ValidatorId;
use mesa_types::genesis::BlsIdentity;
use mesa_types::signing::{BlsProofOfPossession, BlsPublicKey, BlsSignature};

pub(crate) use blst::min_sig::SecretKey;

const SIGNATURE_TAG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const PROOF_TAG: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/// Set in the first byte of the encoding of the point at infinity.
const INFINITY_FLAG: u8 = 0x40;

pub(crate) fn derive_secret_key(seed: &[u8; 32]) -> SecretKey {
    SecretKey::key_gen(seed, b"mesa-validator-bls").expect("a 32-byte seed is long enough")
}

pub(crate) fn build_identity(secret_key: &SecretKey) -> BlsIdentity {
    let key = secret_key.sk_to_pk().compress();
    let proof = secret_key.sign(&key, PROOF_TAG, &[]).compress();
    BlsIdentity { key: BlsPublicKey(key), proof_of_possession: BlsProofOfPossession(proof) }
}

pub(crate) fn sign_message(secret_key: &SecretKey, message: &[u8]) -> BlsSignature {
    BlsSignature(secret_key.sign(message, SIGNATURE_TAG, &[]).serialize())
}

/// Decodes an uncompressed point on the curve. Subgroup membership is checked once, on the aggregate.
fn decode_signature(signature: &BlsSignature) -> Option<Signature> {
    Signature::deserialize(&signature.0).ok()
}

/// Adds `signatures`, which is not empty. Returns `None` if one is not a curve point.
pub(crate) fn add_signatures(signatures: &[BlsSignature]) -> Option<BlsSignature> {
    let sum: AggregateSignature = signatures.iter().map(decode_signature).collect::<Option<Vec<_>>>()?.add();
    Some(BlsSignature(sum.to_signature().serialize()))
}

/// The decompressed keys of a committee.
#[derive(Clone, Debug)]
pub(crate) struct KeyTable {
    keys: Vec<PublicKey>,
    sum: AggregatePublicKey,
}

impl KeyTable {
    /// Decompresses the keys, or returns the index of the first one that is not a curve point.
    pub(crate) fn decode(identities: &[BlsIdentity]) -> Result<Self, usize> {
        let keys = identities
            .iter()
            .enumerate()
            .map(|(index, identity)| PublicKey::uncompress(&identity.key.0).map_err(|_| index))
            .collect::<Result<Vec<_>, _>>()?;
        Ok(Self { sum: keys.add(), keys })
    }

    /// Returns the index of the first identity whose key or proof is invalid.
    pub(crate) fn find_invalid_identity(&self, identities: &[BlsIdentity]) -> Option<usize> {
        if verify_proofs(&self.keys, identities) {
            return None;
        }
        (0..identities.len())
            .find(|&index| !verify_proofs(&self.keys[index..=index], &identities[index..=index]))
    }

    /// Verifies that `signature` is the sum of the signatures of `signers` on `message`.
    pub(crate) fn verify_aggregate(
        &self,
        signers: &SignerSet,
        message: &[u8],
        signature: &BlsSignature,
    ) -> bool {
        let (Some(signature), Some(key)) = (decode_signature(signature), self.add_keys(signers)) else {
            return false;
        };
        // Colluding validators can register keys that cancel. `blst` refuses such a sum although every share is
        // valid, and bisection would then find no invalid share. A sum with an honest key never cancels.
        if key.compress()[0] & INFINITY_FLAG != 0 {
            return signature.compress()[0] & INFINITY_FLAG != 0;
        }
        signature.verify(true, message, SIGNATURE_TAG, &[], &key, false) == BLST_ERROR::BLST_SUCCESS
    }

    /// Adds the keys of `signers`. A majority is computed by subtracting the absent keys from the total.
    fn add_keys(&self, signers: &SignerSet) -> Option<PublicKey> {
        let is_majority = signers.iter().count() * 2 > self.keys.len();
        let minority_keys: Vec<PublicKey> = (0..=u16::MAX)
            .zip(&self.keys)
            .filter(|(index, _)| signers.contains(ValidatorId(*index)) != is_majority)
            .map(|(_, key)| *key)
            .collect();
        let minority_sum = (!minority_keys.is_empty()).then(|| minority_keys.add());
        if !is_majority {
            return minority_sum.map(|sum| sum.to_public_key());
        }
        let mut sum = self.sum;
        if let Some(absent_sum) = &minority_sum {
            sum.sub_aggregate(absent_sum);
        }
        Some(sum.to_public_key())
    }
}

/// Checks subgroup membership and a random linear combination of the proofs of possession.
fn verify_proofs(keys: &[PublicKey], identities: &[BlsIdentity]) -> bool {
    let proofs = identities.iter().map(|identity| Signature::uncompress(&identity.proof_of_possession.0));
    let Ok(proofs) = proofs.collect::<Result<Vec<_>, _>>() else { return false };
    let messages: Vec<&[u8]> = identities.iter().map(|identity| &identity.key.0[..]).collect();
    let coefficients: Vec<blst_scalar> = identities
        .iter()
        .map(|_| blst_scalar { b: bytemuck::cast([(rand::random::<u128>() | 1).to_le_bytes(), [0; 16]]) })
        .collect();
    let (keys, proofs): (Vec<_>, Vec<_>) = keys.iter().zip(&proofs).unzip();
    Signature::verify_multiple_aggregate_signatures(
        &messages,
        PROOF_TAG,
        &keys,
        true,
        &proofs,
        true,
        &coefficients,
        128,
    ) == BLST_ERROR::BLST_SUCCESS
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the secret key whose public key is the negation of that of the secret key `value`.
    fn build_negated_key(value: u8) -> SecretKey {
        let order = hex::decode("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001").unwrap();
        let (high, low) = order.split_last_chunk().unwrap();
        let low = u64::from_be_bytes(*low) - u64::from(value);
        SecretKey::from_bytes(&[high, &low.to_be_bytes()].concat()).unwrap()
    }

    fn build_small_key(value: u8) -> SecretKey {
        SecretKey::from_bytes(&[[0; 31].as_slice(), &[value]].concat()).unwrap()
    }

    /// Bisection relies on this: if two halves are valid, so is their sum.
    #[test]
    fn valid_shares_whose_keys_cancel_form_a_valid_aggregate() {
        let keys =
            [build_small_key(1), build_small_key(2), build_negated_key(3), derive_secret_key(&[7; 32])];
        let identities = keys.each_ref().map(build_identity);
        let table = KeyTable::decode(&identities).unwrap();
        assert_eq!(table.find_invalid_identity(&identities), None);
        let shares = keys.each_ref().map(|key| sign_message(key, b"message"));
        let verify_prefix = |signer_count: u16, share_count: usize| {
            let mut signers = SignerSet::new(keys.len());
            (0..signer_count).for_each(|index| assert!(signers.insert(ValidatorId(index))));
            table.verify_aggregate(&signers, b"message", &add_signatures(&shares[..share_count]).unwrap())
        };
        for signer_count in 1..=4 {
            for share_count in 1..=4 {
                let expected = usize::from(signer_count) == share_count;
                assert_eq!(
                    verify_prefix(signer_count, share_count),
                    expected,
                    "{signer_count} {share_count}"
                );
            }
        }
    }
}
