//! Reading and replaying a stored bundle.

use mesa_guard::incident::{Incident, IncidentError};

pub const FIXTURE: &[u8] = include_bytes!("../data/lost-write.incident");

#[test]
fn a_stored_bundle_replays() {
    let report = Incident::decode(FIXTURE).unwrap().replay_incident().unwrap();
    assert_eq!(report.first_differing_transaction.unwrap().index, 1);
    assert!(report.replay_matches_auditor && !report.replay_matches_primary);
}

#[test]
fn a_damaged_bundle_is_refused() {
    let flip_bit = |offset: usize| {
        let mut bytes = FIXTURE.to_vec();
        bytes[offset] ^= 4;
        Incident::decode(&bytes).unwrap_err()
    };
    assert!(matches!(flip_bit(0), IncidentError::Magic));
    assert!(matches!(flip_bit(8), IncidentError::Version { actual: 5 }));
    assert!(matches!(flip_bit(100), IncidentError::Checksum { .. }));
    assert!((0..FIXTURE.len()).all(|length| Incident::decode(&FIXTURE[..length]).is_err()));
}
