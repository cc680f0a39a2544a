//! Quorum signatures under both schemes.

use mesa_crypto::{Committee, CommitteeError, QuorumError, SignatureShare, ValidatorKeys};
use mesa_types::confirmation::SignatureData;
use mesa_types::signing::BlsSignature;
use mesa_types::{
    BlockId, Confirmation, Genesis, Hash, PublicKey, QuorumSignature, SignatureScheme, SignerSet,
    SigningDomain, Slot, ValidatorId, Vote,
};

const SCHEMES: [SignatureScheme; 2] = [SignatureScheme::Ed25519, SignatureScheme::Bls];
const DOMAIN: SigningDomain = SigningDomain::Vote;
const DIGEST: [u8; 32] = [9; 32];

fn get_keys(index: u16) -> ValidatorKeys {
    ValidatorKeys::from_seed([index as u8; 32])
}

/// Validator `i` of 12 has stake `i + 1`: the total is 78 and a quorum is 53.
fn build_genesis(scheme: SignatureScheme) -> Genesis {
    Genesis {
        version: 1,
        rules_version: None,
        predecessor: None,
        name: "test".into(),
        state_hash: Hash::ZERO,
        scheme,
        slot_duration_ms: 10,
        window_timeout_ms: 100,
        epoch_length_windows: 10,
        max_block_bytes: 1 << 20,
        validators: (0..12)
            .map(|index| get_keys(index).to_validator_info(u64::from(index) + 1, scheme))
            .collect(),
    }
}

fn sign_shares(
    scheme: SignatureScheme,
    digest: &[u8; 32],
    signers: impl IntoIterator<Item = u16>,
) -> Vec<(ValidatorId, SignatureShare)> {
    signers
        .into_iter()
        .map(|index| (ValidatorId(index), get_keys(index).sign_share(scheme, DOMAIN, digest)))
        .collect()
}

fn build_aggregate(committee: &Committee, signers: impl IntoIterator<Item = u16>) -> QuorumSignature {
    committee.aggregate_shares(&sign_shares(committee.get_scheme(), &DIGEST, signers)).unwrap()
}

fn build_committees() -> [Committee; 2] {
    SCHEMES.map(|scheme| Committee::new(&build_genesis(scheme)).unwrap())
}

#[test]
fn an_aggregate_proves_exactly_its_signers_digest_and_domain() {
    for committee in build_committees() {
        for count in 1..=12 {
            let mut aggregate = build_aggregate(&committee, (0..count).rev());
            let expected_stake = u64::from(count * (count + 1) / 2);
            assert_eq!(committee.verify_aggregate(DOMAIN, &DIGEST, &aggregate), Ok(expected_stake));
            assert_eq!(
                committee.verify_aggregate(DOMAIN, &[0; 32], &aggregate),
                Err(QuorumError::InvalidSignature)
            );
            assert_eq!(
                committee.verify_aggregate(SigningDomain::Ack, &DIGEST, &aggregate),
                Err(QuorumError::InvalidSignature)
            );
            aggregate.signers.insert(ValidatorId(count));
            assert!(committee.verify_aggregate(DOMAIN, &DIGEST, &aggregate).is_err());
        }
    }
}

#[test]
fn a_confirmation_needs_more_than_two_thirds_of_the_stake() {
    let vote = Vote {
        slot: Slot(4),
        block_id: BlockId([1; 32]),
        result_hash: Hash([2; 32]),
        root_id: BlockId([3; 32]),
        root_result_hash: Hash([4; 32]),
    };
    for committee in build_committees() {
        let confirm = |signers: [u16; 6]| {
            let shares =
                sign_shares(committee.get_scheme(), &vote.compute_digest(&committee.get_chain_id()), signers);
            Confirmation { vote, signature: committee.aggregate_shares(&shares).unwrap() }
        };
        let expected = QuorumError::InsufficientStake { expected: 53, actual: 52 };
        assert_eq!(committee.verify_confirmation(&confirm([1, 7, 8, 9, 10, 11])), Err(expected));
        let mut confirmation = confirm([2, 7, 8, 9, 10, 11]);
        assert_eq!(committee.verify_confirmation(&confirmation), Ok(()));
        confirmation.vote.root_result_hash = Hash::ZERO;
        assert_eq!(committee.verify_confirmation(&confirmation), Err(QuorumError::InvalidSignature));
    }
}

#[test]
fn only_disjoint_aggregates_merge() {
    for committee in build_committees() {
        let (first, second) = (build_aggregate(&committee, [0, 5, 9]), build_aggregate(&committee, [1, 11]));
        assert_eq!(
            committee.merge_aggregates([&first, &second]),
            Ok(build_aggregate(&committee, [0, 1, 5, 9, 11]))
        );
        assert_eq!(
            committee.merge_aggregates([&first, &first]),
            Err(QuorumError::DuplicateSigner(ValidatorId(0)))
        );
        assert_eq!(committee.merge_aggregates([]), Err(QuorumError::NoSigners));
    }
}

#[test]
fn an_aggregate_with_an_invalid_share_is_refused() {
    for (committee, other_scheme) in build_committees().into_iter().zip(SCHEMES.into_iter().rev()) {
        let verify_shares = |shares: &[_]| {
            let aggregate = committee.aggregate_shares(shares);
            aggregate.and_then(|aggregate| committee.verify_aggregate(DOMAIN, &DIGEST, &aggregate)).is_ok()
        };
        let mut shares = sign_shares(committee.get_scheme(), &DIGEST, 0..12);
        assert!(verify_shares(&shares));
        shares[2] = sign_shares(committee.get_scheme(), &[0; 32], [2])[0];
        shares[3] = sign_shares(other_scheme, &DIGEST, [3])[0];
        shares[7].1 = SignatureShare::Bls(BlsSignature([0xff; 96]));
        shares[11].0 = ValidatorId(500);
        for (index, share) in shares.iter().enumerate().skip(1) {
            let expected = ![2, 3, 7, 11].contains(&index);
            assert_eq!((verify_shares(&[*share]), verify_shares(&[shares[0], *share])), (expected, expected));
        }
    }
}

#[test]
fn malformed_aggregates_are_rejected() {
    let [ed25519_committee, bls_committee] = build_committees();
    let valid = build_aggregate(&bls_committee, [0, 1]);
    let verify = |committee: &Committee, signers: &SignerSet, data: &SignatureData| {
        committee
            .verify_aggregate(
                DOMAIN,
                &DIGEST,
                &QuorumSignature { signers: signers.clone(), data: data.clone() },
            )
            .unwrap_err()
    };
    assert_eq!(verify(&bls_committee, &SignerSet::new(12), &valid.data), QuorumError::NoSigners);
    assert_eq!(
        verify(&bls_committee, &SignerSet::new(100), &valid.data),
        QuorumError::MalformedSignerSet { validator_count: 12 }
    );
    assert_eq!(
        verify(&ed25519_committee, &valid.signers, &valid.data),
        QuorumError::WrongScheme { expected: SignatureScheme::Ed25519 }
    );
    assert_eq!(
        verify(&ed25519_committee, &valid.signers, &SignatureData::Ed25519(vec![])),
        QuorumError::SignatureCount { expected: 2, actual: 0 }
    );

    let SignatureData::Bls(signature) = valid.data else { panic!("expected a BLS aggregate") };
    let mut infinity = BlsSignature::ZERO;
    infinity.0[0] = 0x40;
    let mut compressed = signature;
    compressed.0[..48]
        .copy_from_slice(&blst::min_sig::Signature::deserialize(&signature.0).unwrap().compress());
    for signature in [BlsSignature::ZERO, infinity, compressed] {
        assert_eq!(
            verify(&bls_committee, &valid.signers, &SignatureData::Bls(signature)),
            QuorumError::InvalidSignature
        );
    }
}

#[test]
fn a_genesis_with_an_unproven_copied_or_weak_key_is_rejected() {
    let genesis = build_genesis(SignatureScheme::Bls);
    let other_identity = genesis.validators[1].bls.unwrap();
    let get_error = |modify: &dyn Fn(&mut mesa_types::ValidatorInfo)| {
        let mut genesis = genesis.clone();
        modify(&mut genesis.validators[4]);
        Committee::new(&genesis).unwrap_err()
    };
    assert_eq!(get_error(&|info| info.key = PublicKey::ZERO), CommitteeError::WeakKey { index: 4 });
    assert_eq!(
        get_error(&|info| info.bls = Some(other_identity)),
        CommitteeError::DuplicateBlsKey { index: 4 }
    );
    let expected = CommitteeError::InvalidBlsIdentity { index: 4 };
    assert_eq!(get_error(&|info| info.bls.as_mut().unwrap().key.0 = [0xff; 96]), expected);
    assert_eq!(
        get_error(&|info| info.bls.as_mut().unwrap().proof_of_possession = other_identity.proof_of_possession),
        expected
    );
}

/// A change of the derivation would make every existing validator key file sign with another BLS key.
#[test]
fn bls_key_derivation_is_stable() {
    let identity = get_keys(0).to_validator_info(1, SignatureScheme::Bls).bls.unwrap();
    let hash = Hash::digest(&[&identity.key.0, &identity.proof_of_possession.0]);
    assert_eq!(hash.to_string(), "f7279e143142aa91a3565a44f99b758d8239ffe39d338b05cc076141cc009206");
}
