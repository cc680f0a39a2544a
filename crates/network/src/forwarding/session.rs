//! Authenticates the envelopes between two processes, so that a relay can only drop or delay them.
//!
//! Each process sends its peer a secret over their TLS connection. Both secrets give one key for each direction, so a
//! restart of either process invalidates all earlier envelopes.

use super::wire::Secret;

const KEY_CONTEXT: &str = "mesa forwarding key, version 1";

fn derive_key(sender_secret: &Secret, receiver_secret: &Secret) -> [u8; 32] {
    blake3::derive_key(KEY_CONTEXT, [*sender_secret, *receiver_secret].as_flattened())
}

fn compute_tag(key: &[u8; 32], sequence: u64, digest: &blake3::Hash) -> u128 {
    let mut hasher = blake3::Hasher::new_keyed(key);
    let hash = hasher.update(digest.as_bytes()).update(&sequence.to_le_bytes()).finalize();
    u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

pub(super) struct Session {
    pub peer_secret: Secret,
    send_key: [u8; 32],
    receive_key: [u8; 32],
    highest_sequence: u64,
    /// Bit i is set if the envelope `highest_sequence - i` has arrived. Older ones are refused.
    received_mask: u128,
}

impl Session {
    pub fn new(own_secret: &Secret, peer_secret: Secret) -> Self {
        Self {
            peer_secret,
            send_key: derive_key(own_secret, &peer_secret),
            receive_key: derive_key(&peer_secret, own_secret),
            highest_sequence: 0,
            received_mask: 0,
        }
    }

    /// Returns the tag of our envelope `sequence`.
    pub fn sign_envelope(&self, sequence: u64, digest: &blake3::Hash) -> u128 {
        compute_tag(&self.send_key, sequence, digest)
    }

    /// Whether the peer computed `tag`.
    pub fn verify_envelope(&self, sequence: u64, digest: &blake3::Hash, tag: u128) -> bool {
        compute_tag(&self.receive_key, sequence, digest) == tag
    }

    /// Records the arrival of a verified envelope, and returns whether it is the first one with this `sequence`.
    pub fn record_sequence(&mut self, sequence: u64) -> bool {
        let convert_distance = |distance: u64| distance.try_into().unwrap_or(u32::MAX);
        if sequence > self.highest_sequence {
            let distance = convert_distance(sequence - self.highest_sequence);
            (self.highest_sequence, self.received_mask) =
                (sequence, self.received_mask.unbounded_shl(distance));
        }
        let bit = 1_u128.unbounded_shl(convert_distance(self.highest_sequence - sequence));
        let is_new = bit & !self.received_mask != 0;
        self.received_mask |= bit;
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_sequence_within_the_window_is_accepted_once() {
        let mut session = Session::new(&[1; 32], [2; 32]);
        let sequences = [5, 3, 5, 3, 132, 5, 6, 4, u64::MAX, 132, u64::MAX];
        let actual = sequences.map(|sequence| u8::from(session.record_sequence(sequence)));
        assert_eq!(actual, [1, 1, 0, 0, 1, 0, 1, 0, 1, 0, 0]);
    }

    #[test]
    fn tag_is_valid_for_one_direction_sequence_and_pair_of_processes() {
        let (sender, receiver) = (Session::new(&[1; 32], [2; 32]), Session::new(&[2; 32], [1; 32]));
        let digest = blake3::hash(b"content");
        let tag = sender.sign_envelope(7, &digest);
        assert!(receiver.verify_envelope(7, &digest, tag));
        assert!(!receiver.verify_envelope(8, &digest, tag));
        assert!(!receiver.verify_envelope(7, &blake3::hash(b"other content"), tag));
        assert!(!sender.verify_envelope(7, &digest, tag));
        assert!(!Session::new(&[3; 32], [1; 32]).verify_envelope(7, &digest, tag));
    }
}
