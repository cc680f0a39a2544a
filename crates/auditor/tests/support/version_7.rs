//! Encoders for what rules version 7 added, and a chain that runs it.

use super::instructions::{
    Quote, encode_expiring_order, encode_extend_hold, encode_place_hold, encode_schedule_cancel,
};
use super::{CHAIN_ID, Chain, Draft, Receipt, encode, hash_bytes, sign_digest};

pub type ShortHash = [u8; 20];
/// An index and its chain value.
pub type Position = (u64, ShortHash);

pub const LOG_START: Position = (0, [0; 20]);
pub const START_TIME_MS: u64 = 1_800_000_000_000;
/// Covers the required fee of every transaction in the tests.
pub const FEE: u64 = 100;

/// The encoded fields that follow the instruction from transaction version 5.
#[derive(Clone)]
pub struct Envelope {
    pub sequence: Vec<u8>,
    pub identity: Vec<u8>,
    pub attachment: Vec<u8>,
}

impl Envelope {
    pub fn create_empty() -> Self {
        Self { sequence: vec![0], identity: vec![0], attachment: vec![0] }
    }

    /// Payment id `i` is 20 bytes of `i`.
    pub fn from_ids(position: Position, ids: &[u8]) -> Self {
        let identity = encode![1u8, position.0, position.1, ids.len() as u8].into_iter();
        Self {
            identity: identity.chain(ids.iter().flat_map(|id| [*id; 20])).collect(),
            ..Self::create_empty()
        }
    }

    pub fn with_sequence(self, number: u64, deadline_ms: u64) -> Self {
        Self { sequence: encode![1u8, number, deadline_ms], ..self }
    }

    pub fn with_attachment(self, digest: [u8; 32], length: u16) -> Self {
        Self { attachment: [encode![1u8, digest, length], vec![9; length.into()]].concat(), ..self }
    }

    pub fn encode(&self) -> Vec<u8> {
        [&[0; 6][..], &self.sequence, &self.identity, &self.attachment].concat()
    }
}

pub fn hash_short(parts: &[&[u8]]) -> ShortHash {
    *hash_bytes(&parts.concat()).first_chunk().unwrap()
}

pub fn hash_terms(instruction: &[u8]) -> ShortHash {
    hash_short(&[b"mesa-terms", instruction])
}

fn replace_tag(tag: u8, mut instruction: Vec<u8>) -> Vec<u8> {
    instruction[0] = tag;
    instruction
}

pub fn encode_timed_hold(from: u32, to: u32, amount: u64, deadline_ms: u64) -> Vec<u8> {
    replace_tag(37, encode_place_hold(from, to, amount, deadline_ms))
}

pub fn encode_timed_extension(
    from: u32,
    to: u32,
    hold_id: u64,
    added_amount: u64,
    deadline_ms: u64,
) -> Vec<u8> {
    replace_tag(38, encode_extend_hold(from, to, hold_id, added_amount, deadline_ms))
}

pub fn encode_timed_order(quote: Quote, time_in_force: u8, deadline_ms: u64) -> Vec<u8> {
    replace_tag(39, encode_expiring_order(quote, time_in_force, deadline_ms))
}

pub fn encode_timed_cancel(deadline_ms: u64) -> Vec<u8> {
    replace_tag(40, encode_schedule_cancel(deadline_ms))
}

pub fn encode_request(from: u32, to: u32, amount: u64, deadline_ms: u64) -> Vec<u8> {
    replace_tag(41, encode_place_hold(from, to, amount, deadline_ms))
}

pub fn encode_accept_hold(from: u32, to: u32, hold_id: u64, terms_hash: ShortHash) -> Vec<u8> {
    encode![42u8, from, to, hold_id, terms_hash, 0u8]
}

pub fn encode_reject_hold(from: u32, to: u32, hold_id: u64, terms_hash: ShortHash) -> Vec<u8> {
    encode![43u8, from, to, hold_id, terms_hash, *b"AC04"]
}

pub fn encode_set_acceptance(requires_acceptance: bool) -> Vec<u8> {
    encode![44u8, requires_acceptance]
}

pub fn encode_reservation(account: u32, page_count: u32, max_step: u8, max_deposit: u64) -> Vec<u8> {
    encode![45u8, account, page_count, max_step, max_deposit]
}

pub fn encode_release(account: u32, page_count: u32, max_step: u8) -> Vec<u8> {
    encode![46u8, account, page_count, max_step]
}

pub fn encode_cancellation() -> Vec<u8> {
    vec![47]
}

pub fn encode_import(terms_hashes: &[ShortHash]) -> Vec<u8> {
    [&[48, terms_hashes.len() as u8], terms_hashes.as_flattened()].concat()
}

/// An approval under set 0, with `number` as the `proposal_slot`. The validator's key has its id as the seed.
pub fn encode_capacity_approval(number: u32, capacity: [u32; 6], validator: u16) -> Vec<u8> {
    let change = encode![0u32, number, u64::from(number), capacity];
    let digest = hash_bytes(&[b"mesa-capacity", &CHAIN_ID[..], &change].concat());
    [vec![49], change, encode![validator], sign_digest(validator.into(), 8, digest)].concat()
}

pub fn encode_set_registrar(wallet: u32, is_registrar: bool) -> Vec<u8> {
    encode![50u8, wallet, is_registrar]
}

pub fn encode_restrict_opening(is_restricted: bool) -> Vec<u8> {
    encode![51u8, is_restricted]
}

impl Chain {
    pub fn with_version_7() -> Self {
        Self { version: 7, time_ms: START_TIME_MS, ..Self::with_version_3() }
    }

    pub fn draft_enveloped(&self, wallet: u32, instruction: Vec<u8>, envelope: Envelope) -> Draft {
        Draft { fee: FEE, envelope: Some(envelope), ..self.draft_transaction(wallet, instruction) }
    }

    /// Runs one transaction in its own block, and returns its receipt without the `fee` event.
    pub fn run_draft(&mut self, draft: &Draft) -> Receipt {
        let mut receipt = self.run_entries(&[self.sign_draft(draft)]).remove(0);
        if receipt.event_count > 0 {
            receipt.event_count -= 1;
            receipt.events.drain(..21);
        }
        receipt
    }

    pub fn run_with_ids(
        &mut self,
        wallet: u32,
        instruction: Vec<u8>,
        position: Position,
        ids: &[u8],
    ) -> Receipt {
        self.run_draft(&self.draft_enveloped(wallet, instruction, Envelope::from_ids(position, ids)))
    }

    /// Runs `instruction` of the first of `wallets`, which the others cosign.
    pub fn run_signed(&mut self, wallets: &[u32], instruction: Vec<u8>) -> Receipt {
        let signers = wallets.iter().map(|wallet| (*wallet, *wallet)).collect();
        self.run_draft(&Draft {
            signers,
            ..self.draft_enveloped(wallets[0], instruction, Envelope::create_empty())
        })
    }

    /// Reserves `page_count` pages, of at most 255.
    pub fn reserve_pages(&mut self, wallet: u32, page_count: u32) {
        assert_eq!(
            self.run_signed(&[wallet], encode_reservation(3 * wallet, page_count, 255, u64::MAX)).code,
            0
        );
    }

    pub fn get_log_end(&self, wallet: u32) -> Position {
        let log = self.auditor.find_payment_log(wallet).unwrap();
        (log.length, log.chain_value)
    }

    /// Lets validators 0 to 2 approve `capacity`.
    pub fn set_capacity(&mut self, capacity: [u32; 6]) {
        let number = self.auditor.get_limits().number + 1;
        for validator in 0..3 {
            assert_eq!(self.run_signed(&[0], encode_capacity_approval(number, capacity, validator)).code, 0);
        }
    }
}
