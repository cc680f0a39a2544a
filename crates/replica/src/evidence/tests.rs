use std::sync::Arc;
use std::time::Duration;

use mesa_consensus::{Ack, BlockCertificate, Input, Message, PartialSignature, Signed, Statement, Veto};
use mesa_crypto::{Committee, ValidatorKeys};
use mesa_types::{
    BlockHeader, BlockId, Confirmation, Genesis, Hash, QuorumSignature, SignatureScheme, SigningDomain, Slot,
    ValidatorId, Vote,
};

use super::detector::REPORT_INTERVAL;
use super::*;
use crate::test_blocks::build_block;

const SLOT: Slot = Slot(8);

struct Network {
    keys: Vec<ValidatorKeys>,
    committee: Committee,
}

impl Network {
    fn new(name: &str, scheme: SignatureScheme) -> Self {
        let keys: Vec<_> = (1..=4).map(|seed| ValidatorKeys::from_seed([seed; 32])).collect();
        let genesis = Genesis {
            version: 1,
            rules_version: None,
            predecessor: None,
            name: name.into(),
            state_hash: Hash::ZERO,
            scheme,
            slot_duration_ms: 16,
            window_timeout_ms: 200,
            epoch_length_windows: 1_000,
            max_block_bytes: 1 << 20,
            validators: keys.iter().map(|keys| keys.to_validator_info(1, scheme)).collect(),
        };
        Self { committee: Committee::new(&genesis).unwrap(), keys }
    }

    fn sign_share<S: Statement>(&self, signer: u16, statement: S) -> mesa_crypto::SignatureShare {
        let digest = statement.compute_digest(&self.committee.get_chain_id());
        self.keys[usize::from(signer)].sign_share(self.committee.get_scheme(), S::DOMAIN, &digest)
    }

    fn sign_statement<S: Statement>(&self, signer: u16, statement: S) -> Signed<S> {
        let signature = PartialSignature::Share(ValidatorId(signer), self.sign_share(signer, statement));
        Signed { statement, signature }
    }

    fn sign_jointly<S: Statement>(&self, signers: &[u16], statement: S) -> QuorumSignature {
        let shares = signers.iter().map(|signer| (ValidatorId(*signer), self.sign_share(*signer, statement)));
        self.committee.aggregate_shares(&shares.collect::<Vec<_>>()).unwrap()
    }

    fn sign_proposal(&self, signer: u16, slot: u64, timestamp_ms: u64) -> Claim {
        let header = BlockHeader { timestamp_ms, ..*build_block(slot, 1).get_header() };
        let block_id = header.compute_id(&self.committee.get_chain_id());
        let key = self.keys[usize::from(signer)].get_signing_key();
        let signature = key.sign_digest(SigningDomain::Proposal, &block_id.0);
        Claim::Proposal { header, leader: ValidatorId(signer), signature }
    }

    fn confirm_vote(&self, signers: &[u16], vote: Vote) -> Confirmation {
        Confirmation { vote, signature: self.sign_jointly(signers, vote) }
    }

    fn verify_claims(&self, claims: [Claim; 2]) -> Result<(Offense, Vec<u16>), EvidenceError> {
        let accusation = Evidence(claims).verify(&self.committee)?;
        Ok((accusation.offense, accusation.validators.iter().map(|validator| validator.0).collect()))
    }

    /// Returns the outcome of verifying each conflict that `detector` has found.
    fn verify_conflicts(&self, detector: &mut ConflictDetector) -> Vec<Option<(Offense, Vec<u16>)>> {
        std::iter::from_fn(|| detector.take_conflict()).map(|pair| self.verify_claims(pair.0).ok()).collect()
    }
}

fn build_ack(block: u8) -> Ack {
    Ack { slot: SLOT, block_id: BlockId([block; 32]) }
}

fn build_vote(block: u8, result: u8) -> Vote {
    let (block_id, result_hash) = (BlockId([block; 32]), Hash([result; 32]));
    Vote { slot: SLOT, block_id, result_hash, root_id: BlockId::ZERO, root_result_hash: Hash::ZERO }
}

fn build_veto(block: u8, result: u8) -> Veto {
    Veto { slot: SLOT, block_id: BlockId([block; 32]), auditor_result_hash: Hash([result; 32]) }
}

fn list_offenses(network: &Network) -> Vec<([Claim; 2], Offense, Vec<u16>)> {
    let confirmation = Claim::Confirmation(network.confirm_vote(&[0, 1, 2], build_vote(1, 1)));
    let sign_vote = |result| Claim::Vote(network.sign_statement(3, build_vote(1, result)));
    let certify_block = |signers: &[u16], block| {
        let signature = PartialSignature::Aggregate(network.sign_jointly(signers, build_ack(block)));
        Claim::Ack(Signed { statement: build_ack(block), signature })
    };
    let veto = Claim::Veto(network.sign_statement(3, build_veto(1, 2)));
    vec![
        ([0, 1].map(|time| network.sign_proposal(3, 8, time)), Offense::DoubleProposal, vec![3]),
        ([1, 2].map(|id| Claim::Ack(network.sign_statement(3, build_ack(id)))), Offense::DoubleAck, vec![3]),
        ([certify_block(&[0, 1, 2], 1), certify_block(&[1, 2, 3], 2)], Offense::DoubleAck, vec![1, 2]),
        ([1, 2].map(sign_vote), Offense::DoubleVote, vec![3]),
        ([sign_vote(2), confirmation.clone()], Offense::WrongVote, vec![3]),
        ([confirmation, veto], Offense::WrongVeto, vec![3]),
    ]
}

#[test]
fn each_offense_is_proven_on_its_own_chain_only() {
    for scheme in [SignatureScheme::Ed25519, SignatureScheme::Bls] {
        let (network, other_network) = (Network::new("first", scheme), Network::new("second", scheme));
        for (claims, offense, validators) in list_offenses(&network) {
            assert_eq!(network.verify_claims(claims.clone()), Ok((offense, validators)));
            let outcome = other_network.verify_claims(claims);
            assert!(matches!(outcome, Err(EvidenceError::InvalidSignature { index: 0, .. })));
        }
    }
}

#[test]
fn no_changed_byte_makes_a_proof_accuse_another_validator() {
    let network = Network::new("first", SignatureScheme::Ed25519);
    for (claims, _, validators) in list_offenses(&network) {
        let bytes = borsh::to_vec(&Evidence(claims)).unwrap();
        for index in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            if let Ok(Evidence(claims)) = borsh::from_slice(&changed) {
                let outcome = network.verify_claims(claims);
                assert!(outcome.is_err(), "byte {index} of the proof against {validators:?}: {outcome:?}");
            }
        }
    }
}

#[test]
fn pairs_that_a_correct_validator_signs_prove_nothing() {
    let network = Network::new("first", SignatureScheme::Bls);
    let sign_ack = |signer, ack| Claim::Ack(network.sign_statement(signer, ack));
    let sign_vote = |signer, vote| Claim::Vote(network.sign_statement(signer, vote));
    let confirmation = Claim::Confirmation(network.confirm_vote(&[0, 1, 2], build_vote(1, 1)));
    let pairs = [
        [network.sign_proposal(3, 8, 0), network.sign_proposal(3, 8, 0)],
        [network.sign_proposal(3, 8, 0), network.sign_proposal(3, 9, 0)],
        [network.sign_proposal(3, 8, 0), network.sign_proposal(2, 8, 1)],
        [sign_ack(3, build_ack(1)), sign_ack(3, build_ack(1))],
        [sign_ack(3, build_ack(1)), sign_ack(2, build_ack(2))],
        [sign_ack(3, build_ack(1)), sign_ack(3, Ack { slot: Slot(9), ..build_ack(2) })],
        [sign_ack(3, build_ack(1)), sign_vote(3, build_vote(2, 2))],
        [sign_vote(3, build_vote(1, 1)), sign_vote(3, build_vote(1, 1))],
        [sign_vote(3, build_vote(1, 1)), sign_vote(3, build_vote(2, 2))],
        [sign_vote(3, build_vote(1, 1)), sign_vote(2, build_vote(1, 2))],
        [sign_vote(3, build_vote(2, 2)), confirmation.clone()],
        [Claim::Veto(network.sign_statement(3, build_veto(1, 1))), confirmation.clone()],
        // A zero hash says that the auditor refused the block.
        [Claim::Veto(network.sign_statement(3, build_veto(1, 0))), confirmation],
    ];
    for (index, claims) in pairs.into_iter().enumerate() {
        assert_eq!(network.verify_claims(claims), Err(EvidenceError::NoConflict), "pair {index}");
    }
    let minority = Claim::Confirmation(network.confirm_vote(&[0, 1], build_vote(1, 2)));
    let outcome = network.verify_claims([sign_vote(3, build_vote(1, 1)), minority]);
    assert!(matches!(outcome, Err(EvidenceError::InvalidSignature { index: 1, .. })));
}

fn deliver_message(detector: &mut ConflictDetector, now: Duration, from: u16, message: Message) {
    detector.observe_input(now, &Input::Message { from: ValidatorId(from), message });
}

#[test]
fn a_flood_of_forgeries_is_reported_once_and_hides_no_offense() {
    let (network, now) = (Network::new("first", SignatureScheme::Ed25519), Duration::ZERO);
    let mut detector = ConflictDetector::new(4);
    deliver_message(&mut detector, now, 1, Message::Ack(network.sign_statement(1, build_ack(1))));
    let forged = network.sign_jointly(&[1], build_ack(0));
    for block in 2..200 {
        let certificate = Arc::new(BlockCertificate::Acks(build_ack(block), forged.clone()));
        deliver_message(&mut detector, now, 3, Message::Certificate(certificate));
        let distant = Ack { slot: Slot(SLOT.0 + 97 * u64::from(block)), ..build_ack(1) };
        deliver_message(&mut detector, now, 3, Message::Ack(network.sign_statement(3, distant)));
    }
    assert_eq!(network.verify_conflicts(&mut detector), [None]);
    deliver_message(&mut detector, now, 1, Message::Ack(network.sign_statement(1, build_ack(2))));
    assert_eq!(network.verify_conflicts(&mut detector), [Some((Offense::DoubleAck, vec![1]))]);
}

#[test]
fn dissent_is_found_before_and_after_the_confirmation_once_per_interval() {
    let network = Network::new("first", SignatureScheme::Ed25519);
    let mut detector = ConflictDetector::new(4);
    let send_vote = |detector: &mut _, now, signer, result| {
        let vote = Message::Vote(network.sign_statement(signer, build_vote(1, result)));
        deliver_message(detector, now, signer, vote);
    };
    (0..3).for_each(|signer| send_vote(&mut detector, Duration::ZERO, signer, 1));
    send_vote(&mut detector, Duration::ZERO, 3, 2);
    assert_eq!(network.verify_conflicts(&mut detector), []);
    detector.observe_confirmation(&network.confirm_vote(&[0, 1, 2], build_vote(1, 1)));
    assert_eq!(network.verify_conflicts(&mut detector), [Some((Offense::WrongVote, vec![3]))]);
    send_vote(&mut detector, REPORT_INTERVAL / 2, 3, 2);
    assert_eq!(network.verify_conflicts(&mut detector), []);
    send_vote(&mut detector, REPORT_INTERVAL, 3, 2);
    assert_eq!(network.verify_conflicts(&mut detector), [Some((Offense::WrongVote, vec![3]))]);
}
