use mesa_crypto::ValidatorKeys;
use mesa_node::feed::protocol::VotedRoot;
use mesa_testnet::{NetworkDirectory, TestNetwork};

use super::*;

/// A quorum needs 7.
const STAKES: [u64; 4] = [3, 3, 2, 1];

/// Three rounds, whose nonces and start times in milliseconds are their indexes.
struct Fixture {
    committee: Committee,
    rounds: OpenRounds,
    start_time: Instant,
}

fn derive_keys(index: usize) -> ValidatorKeys {
    ValidatorKeys::from_seed([index as u8; 32])
}

impl Fixture {
    fn new() -> Self {
        let temporary = tempfile::tempdir().unwrap();
        let mut genesis =
            TestNetwork::new_local(4).write_genesis(&NetworkDirectory::new(temporary.path())).unwrap();
        for (index, validator) in genesis.validators.iter_mut().enumerate() {
            (validator.key, validator.stake) = (derive_keys(index).get_public_key(), STAKES[index]);
        }
        let (mut rounds, start_time) = (OpenRounds::default(), Instant::now());
        for index in 0..3 {
            rounds.start_round(Hash([index; 32]), start_time + Duration::from_millis(index.into()), 4);
        }
        Self { committee: Committee::new(&genesis).unwrap(), rounds, start_time }
    }

    fn sign_report(&self, signer_index: usize, round_index: u8, height: u64, set_number: u32) -> RootReport {
        let (nonce, root) = (Hash([round_index; 32]), VotedRoot { height, set_number });
        let digest = root.compute_digest(&self.committee.get_chain_id(), nonce);
        let signature =
            derive_keys(signer_index).get_signing_key().sign_digest(SigningDomain::Height, &digest);
        RootReport { nonce, root, signature }
    }

    fn send_report(&mut self, validator_index: usize, round_index: u8, height: u64) {
        self.rounds.record_report(validator_index, self.sign_report(validator_index, round_index, height, 0));
    }

    fn take_passed_round(&mut self, finalized_height: u64) -> Option<u128> {
        Some((self.rounds.take_passed_time(&self.committee, finalized_height)? - self.start_time).as_millis())
    }
}

#[test]
fn round_passes_once_the_roots_that_a_quorum_signed_after_its_start_are_finalized() {
    let mut fixture = Fixture::new();
    fixture.send_report(0, 1, 10);
    fixture.send_report(0, 2, 10);
    fixture.send_report(1, 2, 10);
    // Exactly 2/3 of the stake have replied.
    assert_eq!(fixture.take_passed_round(10), None);
    fixture.send_report(2, 2, u64::MAX);
    fixture.send_report(3, 0, 10);
    fixture.send_report(3, 1, 11);
    assert_eq!(
        [9, 10, 10, 11, 99].map(|height| fixture.take_passed_round(height)),
        [None, Some(0), None, Some(1), None]
    );
}

#[test]
fn forged_replayed_or_later_set_report_does_not_count() {
    let fixture = Fixture::new();
    let report = fixture.sign_report(2, 0, 11, 0);
    for false_report in [
        fixture.sign_report(1, 0, 10, 0),
        RootReport { root: VotedRoot { height: 10, set_number: 0 }, ..report },
        fixture.sign_report(2, 9, 10, 0),
        RootReport { nonce: report.nonce, ..fixture.sign_report(2, 9, 10, 0) },
        fixture.sign_report(2, 0, 10, 1),
    ] {
        let mut fixture = Fixture::new();
        (0..2).for_each(|index| fixture.send_report(index, 0, 10));
        fixture.rounds.record_report(2, false_report);
        assert_eq!(fixture.take_passed_round(10), None, "{false_report:?}");
        fixture.send_report(3, 0, 10);
        assert_eq!(fixture.take_passed_round(10), Some(0), "{false_report:?}");
    }
}
