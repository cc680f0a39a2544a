//! The wire and disk formats. Set UPDATE_FIXTURES to rewrite the fixtures after a deliberate change.

mod common;

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use common::*;
use mesa_consensus::*;
use mesa_types::{Confirmation, Hash, SignatureScheme, Slot};

/// Compares `bytes` with the fixture, and checks that truncated and newer encodings are refused.
fn check_format<T: PartialEq + std::fmt::Debug>(
    name: &str,
    value: &T,
    bytes: &[u8],
    decode: impl Fn(&[u8]) -> Result<T, DecodeError>,
) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/{name}.hex"));
    let actual: String = bytes.chunks(48).map(|line| hex::encode(line) + "\n").collect();
    if std::env::var_os("UPDATE_FIXTURES").is_some() {
        std::fs::write(&path, &actual).unwrap();
    }
    assert_eq!(actual, std::fs::read_to_string(path).unwrap(), "{name}");
    assert_eq!(&decode(bytes).unwrap(), value);
    assert!((0..bytes.len()).all(|length| decode(&bytes[..length]).is_err()), "{name}");
    let newer = [&[bytes[0] + 1], &bytes[1..]].concat();
    assert!(matches!(decode(&newer), Err(DecodeError::Version { .. })), "{name}");
}

#[test]
fn encodings_match_their_fixtures() {
    let mut harness = Harness::start_version(SignatureScheme::Bls, 4, 1);
    let mut proposal = harness.sign_block(&harness.build_template(4, None), 3);
    let (ack, certificate) = (build_ack(&proposal), harness.build_certificate(&proposal));
    harness.receive_proposal(&proposal);
    let outputs = harness.receive_message(1, Message::Certificate(certificate.clone()));
    let vote = find_vote(&outputs).unwrap();
    let confirmation = Confirmation { vote, signature: harness.aggregate_shares(1..4, vote) };
    let timeout = Timeout { window: 1, high_slot: Slot(4) };
    let groups = vec![(timeout.high_slot, harness.aggregate_shares(1..4, timeout))];
    let timeout_certificate =
        Arc::new(TimeoutCertificate { window: 1, groups, certificate: (*certificate).clone() });
    let history = SignedHistory {
        proposal: Some((*proposal.block.get_header(), proposal.signature)),
        ..Default::default()
    };
    let messages = vec![
        Message::Ack(Signed {
            statement: ack,
            signature: PartialSignature::Aggregate(harness.aggregate_shares(1..3, ack)),
        }),
        Message::Vote(harness.sign_statement(1, vote)),
        Message::Timeout(harness.sign_statement(1, timeout), certificate.clone()),
        Message::Veto(harness.sign_statement(
            1,
            Veto { slot: ack.slot, block_id: ack.block_id, auditor_result_hash: Hash::ZERO },
        )),
        Message::Certificate(Arc::new(BlockCertificate::Votes(confirmation.clone()))),
        Message::TimeoutCertificate(timeout_certificate.clone()),
        Message::BlockRequest(ack.block_id),
        Message::RangeRequest(RangeRequest { tip_id: ack.block_id, first_height: 1, block_count: 2 }),
        Message::RangeReply(RangeReply {
            first_height: 1,
            block_count: 2,
            first_stored_height: 3,
            tip_height: 4,
        }),
        Message::StartupRequest { nonce: 5 },
        Message::StartupReply(Arc::new(StartupReply {
            nonce: 5,
            certificate: certificate.clone(),
            timeout_certificate: None,
            history,
        })),
        Message::RootRequest { nonce: 6 },
        Message::RootReply { nonce: 6, root_height: 7 },
        Message::RootReplies(Arc::new(vec![(mesa_types::ValidatorId(2), 6, 7)])),
    ];
    check_format("messages", &messages, &Message::encode_list(&messages), Message::decode_list);

    proposal.proofs = Arc::new(Proofs {
        confirmation: Some(confirmation),
        certificate: Some(certificate),
        timeout_certificate: Some(timeout_certificate),
    });
    let decode_proposal =
        |bytes: &[u8]| Proposal::decode(&harness.protocol.get_chain_id(), Bytes::copy_from_slice(bytes));
    check_format("proposal", &proposal, &proposal.encode(), decode_proposal);

    let state = outputs
        .iter()
        .find_map(|output| if let Output::Persist { state, .. } = output { Some(&**state) } else { None })
        .unwrap();
    check_format("safety_state", state, &state.encode(), SafetyState::decode);
}

#[test]
fn a_decoded_proposal_shares_its_payload() {
    let harness = Harness::start(SignatureScheme::Ed25519, 4);
    let bytes = harness.sign_block(&harness.build_template(4, None), 100).encode();
    let decoded = Proposal::decode(&harness.protocol.get_chain_id(), bytes.clone()).unwrap();
    assert_eq!(decoded.block.get_payload().as_ptr_range().end, bytes.as_ptr_range().end);
}
