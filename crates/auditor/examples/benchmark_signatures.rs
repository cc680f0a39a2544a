//! Measures one thread's CPU time per signature for each supported backend and for the library, alternately.
//!
//! `cargo run --release -p mesa-auditor --example benchmark_signatures [BATCH_LENGTH]...`
//!
//! Signers follow Zipf's law over 3M wallets, and each batch is sorted by key. The backends share the key cache, so
//! each takes batches of its own. The first half of the batches only warms that cache.

#[path = "../tests/support/mod.rs"]
mod support;

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;
use mesa_auditor_ed25519::{Backend, SignedMessage};
use rand::RngExt;
use rand_distr::Zipf;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROUND_COUNT: usize = 42;

fn sign_item(_: usize) -> SignedMessage {
    let seed = rand::rng().sample(Zipf::new(3e6, 1.0).unwrap()) as u32;
    let digest = rand::random();
    SignedMessage {
        key: support::derive_key(seed),
        signature: support::sign_digest(seed, 0, digest).try_into().unwrap(),
        message: [&b"\x04mesa\0"[..], &digest].concat().try_into().unwrap(),
    }
}

fn verify_with_library(items: &[SignedMessage]) -> bool {
    let decode_item = |item: &SignedMessage| {
        (
            VerifyingKey::decode(Copying(&item.key)).unwrap(),
            Signature::decode(Copying(&item.signature)).unwrap(),
            item.message,
        )
    };
    VerifyingKey::verify_batch(
        &mut rand::rng(),
        &items.iter().map(decode_item).collect::<Vec<_>>(),
        |_, (public_key, signature, message)| BatchEntry {
            namespace: b"mesa",
            message: &message[5..],
            public_key,
            signature,
        },
        &Sequential,
    )
}

fn get_cpu_us() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn main() {
    let mut lengths: Vec<usize> =
        std::env::args().skip(1).map(|text| text.parse().expect("BATCH_LENGTH is not a number")).collect();
    if lengths.is_empty() {
        lengths = vec![4, 32, 400, 1000, 4000];
    }
    let backends: Vec<Option<Backend>> =
        Backend::list_supported().into_iter().map(Some).chain([None]).collect();
    for length in lengths {
        let mut items: Vec<_> =
            (0..ROUND_COUNT * backends.len() * length).into_par_iter().map(sign_item).collect();
        let mut samples = vec![Vec::new(); backends.len()];
        for (number, batch) in items.chunks_mut(length).enumerate() {
            batch.sort_by_key(|item| item.key);
            let (backend, start_us) = (backends[number % backends.len()], get_cpu_us());
            assert!(
                backend.map_or_else(|| verify_with_library(batch), |backend| backend.verify_batch(batch))
            );
            samples[number % backends.len()].push((get_cpu_us() - start_us) / length as f64);
        }
        for (backend, samples) in backends.iter().zip(&mut samples) {
            let samples = &mut samples[ROUND_COUNT / 2..];
            samples.sort_by(f64::total_cmp);
            let [minimum, median, maximum] =
                [0, samples.len() / 2, samples.len() - 1].map(|index| samples[index]);
            let name = backend.map_or("library", Backend::get_name);
            println!("{length:>5} {name:<12} {median:>7.2} us ({minimum:.2} to {maximum:.2})");
        }
    }
}
