//! Verifies the signatures of one admission batch on several threads, so that one core does not limit a connection.

use std::sync::LazyLock;

use mesa_crypto::{SignatureCheck, verify_signatures};
use rayon::{ThreadPool, ThreadPoolBuilder};

/// A full batch of 256 has three such chunks. Shorter ones would spend more on the fixed cost of a batch equation.
const MIN_CHUNK_SIGNATURES: usize = 80;

/// A quarter of the cores, like the submission threads. In the global pool, a flood of submissions would queue ahead of
/// the checks for which a vote waits.
static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let builder = ThreadPoolBuilder::new().num_threads(rayon::current_num_threads().div_ceil(4));
    builder
        .thread_name(|index| format!("rpc-verify-{index}"))
        .build()
        .expect("the process can start a thread")
});

/// Returns one verdict for each of `checks`, in order. The calling thread verifies the first chunk.
pub(crate) fn verify_in_parallel(checks: &[SignatureCheck]) -> Vec<bool> {
    if checks.len() < 2 * MIN_CHUNK_SIGNATURES {
        return verify_signatures(checks);
    }
    let chunk_count = (checks.len() / MIN_CHUNK_SIGNATURES).min(1 + POOL.current_num_threads());
    let (chunk_length, mut verdicts) = (checks.len().div_ceil(chunk_count), vec![false; checks.len()]);
    let verify_chunk =
        |(checks, verdicts): (_, &mut [bool])| verdicts.copy_from_slice(&verify_signatures(checks));
    POOL.in_place_scope(|scope| {
        let mut chunks = checks.chunks(chunk_length).zip(verdicts.chunks_mut(chunk_length));
        let first_chunk = chunks.next();
        chunks.for_each(|chunk| scope.spawn(move |_| verify_chunk(chunk)));
        first_chunk.into_iter().for_each(verify_chunk);
    });
    verdicts
}

#[cfg(test)]
mod tests {
    use mesa_crypto::SigningKey;
    use mesa_types::SigningDomain;

    use super::*;

    #[test]
    fn each_verdict_has_the_index_of_its_signature() {
        let (key, domain) = (SigningKey::from_seed([1; 32]), SigningDomain::Transaction);
        let (public_key, signature) = (key.get_public_key(), key.sign_digest(domain, &[0; 32]));
        for check_count in [0, 2 * MIN_CHUNK_SIGNATURES - 1, 2 * MIN_CHUNK_SIGNATURES, 509] {
            let expected = Vec::from_iter((0..check_count).map(|index| index % 47 != 3));
            let checks = Vec::from_iter(expected.iter().map(|is_valid| SignatureCheck {
                public_key,
                signature,
                domain,
                digest: [u8::from(!is_valid); 32],
            }));
            assert_eq!(verify_in_parallel(&checks), expected);
        }
    }
}
