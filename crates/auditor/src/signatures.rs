//! Ed25519 verification under ZIP-215, with code that the primary executor does not use.
//!
//! Batches go to the auditor's own verifier. A library takes them on request and on CPUs without AVX2, and verifies
//! single signatures.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;
use mesa_auditor_ed25519::{MAX_BATCH_LENGTH, SignedMessage, create_weight_generator};

use crate::cpu::KERNELS;
use crate::radix_sort::sort_by_index;
use crate::transaction::SIGNER_BYTES;
use crate::{Hash, ZERO};

/// The start of every signed message. The library builds it from a namespace and that namespace's length.
const MESSAGE_PREFIX: &[u8; 5] = b"\x04mesa";
const TRANSACTION_DOMAIN: u8 = 0;
/// A failed batch is retried in groups of the next smaller of these sizes, and at last one signature at a time. No
/// input therefore costs more than four verifications per signature.
const RETRY_GROUP_LENGTHS: [usize; 2] = [512, 32];
/// Below this size a batch is slower than single verifications.
const MIN_BATCH_LENGTH: usize = 4;
/// Bounds on the signatures per thread's batch. Larger batches cost less per signature, and smaller ones use more
/// cores; see `journal/auditor.md`.
const MIN_TASK_SIGNATURES: usize = 384;
const MAX_BATCH_SIGNATURES: usize = 4096;

/// A signature together with what it claims to sign.
#[derive(Clone, Copy)]
pub struct SignedDigest(SignedMessage);

impl SignedDigest {
    /// Claims that `signature` is by `key` over `0x04 || "mesa" || domain || digest`.
    pub fn new(key: &[u8; 32], signature: &[u8; 64], domain: u8, digest: &Hash) -> Self {
        let mut message = [domain; 38];
        message[..5].copy_from_slice(MESSAGE_PREFIX);
        message[6..].copy_from_slice(digest);
        Self(SignedMessage { key: *key, signature: *signature, message })
    }
}

fn decode_for_library(item: &SignedMessage) -> (VerifyingKey, Signature, &[u8]) {
    (
        VerifyingKey::decode(Copying(&item.key)).expect("any 32 bytes decode as a key"),
        Signature::decode(Copying(&item.signature)).expect("any 64 bytes decode as a signature"),
        &item.message[MESSAGE_PREFIX.len()..],
    )
}

fn verify_single(item: &SignedMessage) -> bool {
    let (key, signature, message) = decode_for_library(item);
    key.verify(&MESSAGE_PREFIX[1..], message, &signature)
}

fn verify_with_library(items: &[SignedMessage]) -> bool {
    VerifyingKey::verify_batch(
        &mut create_weight_generator(),
        &items.iter().map(decode_for_library).collect::<Vec<_>>(),
        |_, (public_key, signature, message)| BatchEntry {
            namespace: &MESSAGE_PREFIX[1..],
            message,
            public_key,
            signature,
        },
        &Sequential,
    )
}

static FALSE_BATCH_FAILURE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Returns how many batches failed in this process although each of their signatures passed on retry. Any value but 0
/// means a bug in a verifier or faulty hardware.
pub fn get_false_batch_failure_count() -> u64 {
    FALSE_BATCH_FAILURE_COUNT.load(Ordering::Relaxed)
}

pub fn report_false_batch_failure(signature_count: usize) {
    let failure_count = FALSE_BATCH_FAILURE_COUNT.fetch_add(1, Ordering::Relaxed) + 1;
    if failure_count.is_power_of_two() {
        tracing::error!(
            signature_count,
            failure_count,
            "the auditor rejected a batch whose signatures all passed on retry: a verifier or the hardware is faulty"
        );
    }
}

/// A function that returns whether every signature of a batch is valid.
#[derive(Clone, Copy, Debug)]
pub struct Verifier(pub fn(&[SignedMessage]) -> bool);

impl Verifier {
    pub const LIBRARY: Self = Self(verify_with_library);
    pub const FASTEST: Self = Self(|items| match KERNELS.signatures {
        Some(backend) => items.chunks(MAX_BATCH_LENGTH).all(|items| backend.verify_batch(items)),
        None => verify_with_library(items),
    });

    fn verify_batch(self, items: &[SignedMessage]) -> bool {
        if items.len() < MIN_BATCH_LENGTH { items.iter().all(verify_single) } else { self.0(items) }
    }

    /// Returns whether every signature is valid, using the calling thread.
    pub fn verify_all(self, signatures: &[BlockSignature]) -> bool {
        self.verify_batch(&list_items(&sort_by_key_prefix(signatures)))
    }

    fn list_verdicts(self, items: &[SignedMessage]) -> Vec<bool> {
        if self.verify_batch(items) { vec![true; items.len()] } else { self.list_failed_verdicts(items) }
    }

    /// Like `list_verdicts`, for a batch that has failed.
    fn list_failed_verdicts(self, items: &[SignedMessage]) -> Vec<bool> {
        let verdicts: Vec<bool> =
            match RETRY_GROUP_LENGTHS.into_iter().find(|length| items.len() >= 2 * length) {
                Some(length) => items.chunks(length).flat_map(|items| self.list_verdicts(items)).collect(),
                None => items.iter().map(verify_single).collect(),
            };
        if !verdicts.contains(&false) {
            report_false_batch_failure(items.len());
        }
        verdicts
    }

    /// Finds the first invalid signature of a batch that has failed. It costs about one more batch.
    fn find_first_invalid(self, items: &[SignedMessage]) -> Option<usize> {
        let position = self.bisect_batch(items);
        if position.is_none() && !items.is_empty() {
            report_false_batch_failure(items.len());
        }
        position
    }

    fn bisect_batch(self, items: &[SignedMessage]) -> Option<usize> {
        if items.len() < MIN_BATCH_LENGTH {
            return items.iter().position(|item| !verify_single(item));
        }
        let (first_half, second_half) = items.split_at(items.len() / 2);
        let position = if self.verify_batch(first_half) { None } else { self.bisect_batch(first_half) };
        position.or_else(|| Some(first_half.len() + self.bisect_batch(second_half)?))
    }

    /// The negation of `verify_all`, but a single verification confirms each failure.
    pub fn has_invalid_signature(self, signatures: &[BlockSignature]) -> bool {
        let items = list_items(&sort_by_key_prefix(signatures));
        !self.verify_batch(&items) && self.find_first_invalid(&items).is_some()
    }
}

/// Returns whether each signature is valid, using the calling thread.
pub fn verify_signatures(items: &[SignedDigest]) -> Vec<bool> {
    Verifier::FASTEST.list_verdicts(&items.iter().map(|item| item.0).collect::<Vec<_>>())
}

/// Like [`verify_signatures`], with a third-party library only.
pub fn verify_signatures_with_library(items: &[SignedDigest]) -> Vec<bool> {
    Verifier::LIBRARY.list_verdicts(&items.iter().map(|item| item.0).collect::<Vec<_>>())
}

/// One signature of a block's entry.
#[derive(Clone, Copy)]
pub struct BlockSignature<'a> {
    /// The public key and the signature.
    pub signer: &'a [u8; SIGNER_BYTES],
    pub transaction_id: Hash,
    pub entry_index: usize,
}

/// A signature and the first bytes of its key.
type KeyedSignature<'a> = (u32, &'a BlockSignature<'a>);

/// A key is decoded and multiplied once per run of equal keys, so those belong together. A prefix of 18 bits takes two
/// passes, and a collision only splits a run.
fn sort_by_key_prefix<'a>(signatures: &'a [BlockSignature<'a>]) -> Vec<KeyedSignature<'a>> {
    let get_key_prefix =
        |signature: &BlockSignature| bytemuck::pod_read_unaligned::<u32>(&signature.signer[..4]) >> 14;
    let mut signatures: Vec<KeyedSignature> =
        signatures.iter().map(|signature| (get_key_prefix(signature), signature)).collect();
    sort_by_index(&mut signatures, |signature| signature.0);
    signatures
}

/// Returns the `entry_index` of each valid signature. Up to `thread_count - 1` batches at a time run on the global
/// rayon pool, beside one on the calling thread. If `ends_at_invalid`, signatures after the first invalid one may be
/// omitted.
pub fn select_valid_signatures<'a>(
    verifier: Verifier,
    signatures: &'a [BlockSignature<'a>],
    thread_count: usize,
    ends_at_invalid: bool,
) -> Vec<usize> {
    let signatures = sort_by_key_prefix(signatures);
    let task_count = (signatures.len() / MIN_TASK_SIGNATURES).clamp(1, thread_count.max(1));
    // For each task, the entry indexes of its valid signatures, and the signatures that have no verdict yet.
    let mut outputs = vec![(Vec::new(), Vec::new()); task_count];
    let verify_task = |signatures: &[KeyedSignature<'a>]| {
        let batch_length = signatures.len().div_ceil(signatures.len().div_ceil(MAX_BATCH_SIGNATURES).max(1));
        let (mut entry_indexes, mut undecided) = (Vec::with_capacity(signatures.len()), Vec::new());
        for batch in signatures.chunks(batch_length.max(1)) {
            let items = list_items(batch);
            if verifier.verify_batch(&items) {
                entry_indexes.extend(batch.iter().map(|(_, signature)| signature.entry_index));
            } else if ends_at_invalid {
                undecided.extend_from_slice(batch);
            } else {
                let valid =
                    batch.iter().zip(verifier.list_failed_verdicts(&items)).filter(|(_, is_valid)| *is_valid);
                entry_indexes.extend(valid.map(|((_, signature), _)| signature.entry_index));
            }
        }
        (entry_indexes, undecided)
    };
    // Unlike a parallel iterator, this makes no worker wait for another, so none of them delays this block by
    // starting on unrelated jobs in the meantime.
    rayon::in_place_scope(|scope| {
        let mut tasks = split_tasks(&signatures, task_count).into_iter().zip(&mut outputs);
        let own_task = tasks.next();
        for (signatures, output) in tasks {
            scope.spawn(move |_| *output = verify_task(signatures));
        }
        if let Some((signatures, output)) = own_task {
            *output = verify_task(signatures);
        }
    });
    let (entry_indexes, undecided): (Vec<_>, Vec<_>) = outputs.into_iter().unzip();
    let (mut entry_indexes, mut undecided) = (entry_indexes.concat(), undecided.concat());
    sort_by_index(&mut undecided, |(_, signature)| signature.entry_index as u32);
    undecided.truncate(verifier.find_first_invalid(&list_items(&undecided)).unwrap_or(undecided.len()));
    entry_indexes.extend(undecided.iter().map(|(_, signature)| signature.entry_index));
    entry_indexes
}

/// Splits sorted `signatures` into exactly `task_count` runs of about equal cost. A distinct key costs about as much
/// as a signature.
fn split_tasks<'a, 'b>(
    signatures: &'a [KeyedSignature<'b>],
    task_count: usize,
) -> Vec<&'a [KeyedSignature<'b>]> {
    let (mut total_cost, mut previous_prefix) = (0, None);
    let add_cost = |signature: &KeyedSignature| {
        total_cost += 1 + usize::from(previous_prefix.replace(signature.0) != Some(signature.0));
        total_cost
    };
    let cumulative_costs: Vec<usize> = signatures.iter().map(add_cost).collect();
    let find_start =
        |task: usize| cumulative_costs.partition_point(|cost| *cost <= total_cost * task / task_count);
    (0..task_count).map(|task| &signatures[find_start(task)..find_start(task + 1)]).collect()
}

fn list_items(signatures: &[KeyedSignature]) -> Vec<SignedMessage> {
    // Filling each field in place avoids a stall on store forwarding.
    let mut items = vec![SignedDigest::new(&ZERO, &[0; 64], TRANSACTION_DOMAIN, &ZERO).0; signatures.len()];
    for (item, (_, signature)) in items.iter_mut().zip(signatures) {
        item.key.copy_from_slice(&signature.signer[..32]);
        item.signature.copy_from_slice(&signature.signer[32..]);
        item.message[6..].copy_from_slice(&signature.transaction_id);
    }
    items
}

/// Names the verifier of batches and the arithmetic that it uses on this CPU.
pub fn get_backend_name() -> &'static str {
    static NAME: LazyLock<String> = LazyLock::new(|| match KERNELS.signatures {
        Some(backend) => format!("mesa-auditor-ed25519 ({})", backend.get_name()),
        None => "commonware-curve25519".into(),
    });
    &NAME
}

#[cfg(test)]
mod tests {
    use mesa_auditor_ed25519::Backend;

    use super::*;
    use crate::test_support::{derive_key, sign_digest};

    fn sign_items(count: u32) -> Vec<SignedMessage> {
        let sign_item = |index: u32| {
            let (seed, digest) = (index / 3, [index as u8; 32]);
            SignedDigest::new(
                &derive_key(seed),
                &sign_digest(seed, 0, digest).try_into().unwrap(),
                0,
                &digest,
            )
            .0
        };
        (0..count).map(sign_item).collect()
    }

    #[test]
    fn every_batch_verifier_accepts_only_valid_signatures() {
        let mut items = sign_items(300);
        for expected in [true, false] {
            assert_eq!(verify_with_library(&items), expected);
            Backend::list_supported()
                .iter()
                .for_each(|backend| assert_eq!(backend.verify_batch(&items), expected));
            items[77].message[37] ^= 1;
        }
    }

    #[test]
    fn false_batch_failures_are_counted_and_change_no_verdict() {
        let (verifier, mut items) = (Verifier(|_| false), sign_items(20));
        assert_eq!(verifier.list_verdicts(&items), [true; 20]);
        assert_eq!(get_false_batch_failure_count(), 1);
        assert_eq!(verifier.find_first_invalid(&items), None);
        assert_eq!(get_false_batch_failure_count(), 2);
        items[7].message[37] ^= 1;
        assert_eq!(verifier.list_verdicts(&items), Vec::from_iter((0..20).map(|index| index != 7)));
        assert_eq!(verifier.find_first_invalid(&items), Some(7));
        assert_eq!(get_false_batch_failure_count(), 2);
    }

    #[test]
    fn bisection_finds_the_first_invalid_signature() {
        let mut items = sign_items(41);
        assert_eq!(Verifier::FASTEST.bisect_batch(&items), None);
        for position in (0..items.len()).rev() {
            items[position].message[37] ^= 1;
            assert_eq!(Verifier::FASTEST.find_first_invalid(&items), Some(position));
            items[position].message[37] ^= u8::from(position % 5 != 0);
        }
    }
}
