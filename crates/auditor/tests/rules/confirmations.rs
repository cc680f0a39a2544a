//! The chain id and both confirmation schemes.

use blst::min_sig::{AggregateSignature, SecretKey};
use mesa_auditor::{ConfirmationError, Genesis, GenesisError, ValidatorSet};
use serde_json::{Value, json};

use crate::support::*;

/// Validators 1 and 2 together hold exactly 2/3.
const STAKES: [u64; 4] = [1, 3, 3, 2];

fn derive_bls_key(index: u32) -> SecretKey {
    SecretKey::key_gen(&[index as u8; 32], &[]).unwrap()
}

/// Returns the JSON and the bytes whose hash is the chain id.
fn build_genesis(scheme: u8) -> (Value, Vec<u8>) {
    let mut bytes = encode![
        *b"mesa-genesis",
        1u32,
        4u32,
        *b"test",
        [5u8; 32],
        scheme,
        20u64,
        400u64,
        64u64,
        1000u32,
        4u32
    ];
    let mut validators = Vec::new();
    for (index, stake) in (0..).zip(STAKES) {
        bytes.extend(encode![stake, derive_key(index), scheme]);
        let bls = (scheme == 1).then(|| {
            let key = derive_bls_key(index).sk_to_pk().compress();
            let proof = derive_bls_key(index)
                .sign(&key, b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_", &[])
                .compress();
            bytes.extend(encode![key, proof]);
            json!({"key": hex::encode(key), "proof_of_possession": hex::encode(proof)})
        });
        validators.push(json!({"stake": stake, "key": hex::encode(derive_key(index)), "bls": bls}));
    }
    let scheme_name = ["ed25519", "bls"][usize::from(scheme)];
    let genesis = json!({
        "version": 1, "name": "test", "state_hash": hex::encode([5; 32]), "scheme": scheme_name, "slot_duration_ms": 20,
        "window_timeout_ms": 400, "epoch_length_windows": 64, "max_block_bytes": 1000, "validators": validators,
    });
    (genesis, bytes)
}

fn parse_genesis(json: &Value) -> Result<Genesis, GenesisError> {
    Genesis::parse_json(json.to_string().as_bytes())
}

fn build_confirmation(genesis: &Genesis, scheme: u8, signers: &[u32], set: Option<&ValidatorSet>) -> Vec<u8> {
    let vote = encode![9u64, [1u8; 32], [2u8; 32], [3u8; 32], [4u8; 32]];
    let digest: [u8; 32] = blake3::keyed_hash(&genesis.get_head().chain_id, &vote).into();
    let digest = set.map_or(digest, |set| hash_bytes(&encode![digest, set.compute_hash()]));
    let signatures = if scheme == 0 {
        let signatures = signers.iter().flat_map(|index| sign_digest(*index, 3, digest));
        encode![signers.len() as u32].into_iter().chain(signatures).collect()
    } else {
        let (message, tag) =
            (encode![*b"\x04mesa\x03", digest], b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_");
        let signatures: Vec<_> =
            signers.iter().map(|index| derive_bls_key(*index).sign(&message, tag, &[])).collect();
        let aggregate = AggregateSignature::aggregate(&signatures.iter().collect::<Vec<_>>(), false).unwrap();
        aggregate.to_signature().serialize().to_vec()
    };
    let bitmap: u8 = signers.iter().map(|index| 1 << index).sum();
    [vote, encode![1u32, bitmap, scheme], signatures].concat()
}

#[test]
fn confirmation_needs_over_two_thirds_and_every_byte_intact() {
    for scheme in [0, 1] {
        let (json, bytes) = build_genesis(scheme);
        let genesis = parse_genesis(&json).unwrap();
        assert_eq!(genesis.get_head().chain_id, hash_bytes(&bytes));
        let confirmation = build_confirmation(&genesis, scheme, &[0, 1, 2], None);
        let vote = genesis.verify_confirmation(&confirmation).unwrap();
        assert_eq!((vote.slot, vote.result_hash, vote.root_id), (9, [2; 32], [3; 32]));
        for offset in 0..confirmation.len() {
            let mut corrupted = confirmation.clone();
            corrupted[offset] ^= 8;
            assert!(genesis.verify_confirmation(&corrupted).is_err(), "offset {offset}");
            assert!(genesis.verify_confirmation(&confirmation[..offset]).is_err(), "length {offset}");
        }
        let find_error = |scheme, signers| {
            genesis.verify_confirmation(&build_confirmation(&genesis, scheme, signers, None)).err()
        };
        assert_eq!(
            find_error(scheme, &[1, 2]),
            Some(ConfirmationError::InsufficientStake { signed_stake: 6, total_stake: 9 })
        );
        assert_eq!(find_error(scheme, &[0, 1, 2, 4]), Some(ConfirmationError::Malformed));
        assert_eq!(find_error(1 - scheme, &[0, 1, 2]), Some(ConfirmationError::Malformed));
    }
}

#[test]
fn bls_key_without_proof_of_possession_is_refused() {
    let (mut json, _) = build_genesis(1);
    json["validators"][2]["bls"]["proof_of_possession"] =
        json["validators"][1]["bls"]["proof_of_possession"].clone();
    assert!(matches!(parse_genesis(&json), Err(GenesisError::InvalidBlsKey(2))));
}

#[test]
fn confirmation_is_bound_to_the_set_of_its_slot() {
    for scheme in [0, 1] {
        let mut genesis = parse_genesis(&build_genesis(scheme).0).unwrap();
        let mut set = ValidatorSet { number: 1, start_slot: 9, ..genesis.get_validators().build_set() };
        set.members[3].stake = 0;
        let old = build_confirmation(&genesis, scheme, &[0, 1, 2], None);
        let new = build_confirmation(&genesis, scheme, &[1, 2], Some(&set));
        genesis.add_set(&ValidatorSet { number: 2, start_slot: 10, ..set.clone() });
        assert_eq!(genesis.verify_confirmation(&old), Err(ConfirmationError::UnknownSet(9)));
        genesis.add_set(&set);
        assert_eq!(genesis.verify_confirmation(&old), Err(ConfirmationError::InvalidSignature));
        assert_eq!(genesis.verify_confirmation(&new).unwrap().slot, 9);
    }
}
