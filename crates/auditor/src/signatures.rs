//! Ed25519 verification under ZIP-215, with a library that the primary executor does not use.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;

use crate::Hash;
use crate::radix_sort::sort_by_index;
use crate::transaction::SIGNER_BYTES;

/// The library prefixes the namespace with its length, which yields the specification's `0x04 || "mesa"`.
const NAMESPACE: &[u8] = b"mesa";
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
pub struct SignedDigest {
    key: VerifyingKey,
    signature: Signature,
    message: [u8; 33],
}

impl SignedDigest {
    /// Claims that `signature` is by `key` over `0x04 || "mesa" || domain || digest`.
    pub fn new(key: &[u8; 32], signature: &[u8; 64], domain: u8, digest: &Hash) -> Self {
        let mut message = [domain; 33];
        message[1..].copy_from_slice(digest);
        Self {
            key: VerifyingKey::decode(Copying(key)).expect("any 32 bytes decode as a key"),
            signature: Signature::decode(Copying(signature)).expect("any 64 bytes decode as a signature"),
            message,
        }
    }
}

fn verify_batch(items: &[SignedDigest]) -> bool {
    VerifyingKey::verify_batch(
        &mut rand::rng(),
        items,
        |_, item| BatchEntry {
            namespace: NAMESPACE,
            message: &item.message,
            public_key: &item.key,
            signature: &item.signature,
        },
        &Sequential,
    )
}

/// Returns whether each signature is valid, using the calling thread.
pub fn verify_signatures(items: &[SignedDigest]) -> Vec<bool> {
    if items.len() >= MIN_BATCH_LENGTH && verify_batch(items) {
        vec![true; items.len()]
    } else if let Some(length) = RETRY_GROUP_LENGTHS.into_iter().find(|length| items.len() >= 2 * length) {
        items.chunks(length).flat_map(verify_signatures).collect()
    } else {
        items.iter().map(|item| item.key.verify(NAMESPACE, &item.message, &item.signature)).collect()
    }
}

/// One signature of a block's entry.
#[derive(Clone, Copy)]
pub struct BlockSignature<'a> {
    /// The public key and the signature.
    pub signer: &'a [u8; SIGNER_BYTES],
    pub transaction_id: &'a Hash,
    pub entry_index: usize,
}

/// A signature and the first bytes of its key.
type KeyedSignature<'a> = (u32, BlockSignature<'a>);

/// Returns the `entry_index` of each valid signature. Up to `thread_count - 1` batches at a time run on the global
/// rayon pool, beside one on the calling thread.
pub fn select_valid_signatures(signatures: Vec<BlockSignature>, thread_count: usize) -> Vec<usize> {
    let get_key_prefix =
        |signature: &BlockSignature| bytemuck::pod_read_unaligned::<u32>(&signature.signer[..4]) >> 5;
    let mut signatures: Vec<KeyedSignature> =
        signatures.into_iter().map(|signature| (get_key_prefix(&signature), signature)).collect();
    let task_count = (signatures.len() / MIN_TASK_SIGNATURES).clamp(1, thread_count.max(1));
    // The library decompresses and multiplies a key once per batch, so equal keys belong in the same batch.
    sort_by_index(&mut signatures, |signature| signature.0);
    let mut entry_indexes = vec![Vec::new(); task_count];
    let verify_task = |signatures: &[KeyedSignature]| {
        let batch_length = signatures.len().div_ceil(signatures.len().div_ceil(MAX_BATCH_SIGNATURES).max(1));
        signatures.chunks(batch_length.max(1)).flat_map(select_valid_in_batch).collect()
    };
    // Unlike a parallel iterator, this makes no worker wait for another, so none of them delays this block by
    // starting on unrelated jobs in the meantime.
    rayon::in_place_scope(|scope| {
        let mut tasks = split_tasks(&signatures, task_count).into_iter().zip(&mut entry_indexes);
        let own_task = tasks.next();
        for (signatures, output) in tasks {
            scope.spawn(move |_| *output = verify_task(signatures));
        }
        if let Some((signatures, output)) = own_task {
            *output = verify_task(signatures);
        }
    });
    entry_indexes.concat()
}

/// Splits sorted `signatures` into exactly `task_count` runs of about equal cost. A distinct key costs about as much
/// as a signature.
fn split_tasks<'a>(signatures: &'a [KeyedSignature<'a>], task_count: usize) -> Vec<&'a [KeyedSignature<'a>]> {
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

fn select_valid_in_batch(signatures: &[KeyedSignature]) -> Vec<usize> {
    let decode_signature = |(_, signature): &KeyedSignature| {
        let (key, bytes) = signature.signer.split_at(32);
        let (key, bytes) = (bytemuck::from_bytes(key), bytemuck::from_bytes(bytes));
        SignedDigest::new(key, bytes, TRANSACTION_DOMAIN, signature.transaction_id)
    };
    let verdicts = verify_signatures(&signatures.iter().map(decode_signature).collect::<Vec<_>>());
    let valid = signatures.iter().zip(verdicts).filter(|(_, is_valid)| *is_valid);
    valid.map(|((_, signature), _)| signature.entry_index).collect()
}

/// Names the library and the arithmetic that it selects on this CPU. The library does not report its choice,
/// so this repeats the condition of its pinned version.
pub fn get_backend_name() -> &'static str {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512ifma")
    {
        return "commonware-curve25519 (avx512)";
    }
    if cfg!(target_arch = "aarch64") {
        "commonware-curve25519 (neon)"
    } else {
        "commonware-curve25519 (portable)"
    }
}
