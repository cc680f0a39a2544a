//! Prints the microseconds per signature of both verifiers, on distinct keys. Requires AVX-512 IFMA:
//!
//! `RUSTFLAGS="-C target-feature=+avx512f,+avx512bw,+avx512dq,+avx512ifma" cargo run --release`

use std::time::Instant;

use ed25519_simd::{VerifyInput, Zip215Verifier};
use mesa_crypto::{SignatureCheck, SigningKey, verify_signatures};
use mesa_types::{SigningDomain, build_signed_message};

fn main() {
    let (domain, digest) = (SigningDomain::Transaction, [1; 32]);
    let message = build_signed_message(domain, &digest);
    let checks: Vec<_> = (0..8192)
        .map(|_| SigningKey::generate())
        .map(|key| SignatureCheck {
            public_key: key.get_public_key(),
            signature: key.sign_digest(domain, &digest),
            domain,
            digest,
        })
        .collect();
    let inputs: Vec<_> = checks
        .iter()
        .map(|check| VerifyInput {
            public_key: check.public_key.0,
            signature: check.signature.0,
            message: &message,
        })
        .collect();
    let mut verifier = Zip215Verifier::new();
    for batch_size in [8, 16, 27, 128, 1024] {
        let (mut mesa_samples, mut simd_samples) = (Vec::new(), Vec::new());
        let mut verdicts = vec![false; batch_size];
        let signature_count = (checks.len() / batch_size * batch_size) as f64;
        for _ in 0..15 {
            let start = Instant::now();
            assert!(checks.chunks_exact(batch_size).all(|batch| !verify_signatures(batch).contains(&false)));
            mesa_samples.push(start.elapsed().as_secs_f64() * 1e6 / signature_count);
            let start = Instant::now();
            for batch in inputs.chunks_exact(batch_size) {
                verifier.verify_batch(batch, &mut verdicts);
                assert!(!verdicts.contains(&false));
            }
            simd_samples.push(start.elapsed().as_secs_f64() * 1e6 / signature_count);
        }
        for (name, mut samples) in [("mesa-crypto", mesa_samples), ("ed25519-simd", simd_samples)] {
            samples.sort_by(f64::total_cmp);
            println!("{batch_size:>5} {name:<13} {:.2} ({:.2} - {:.2})", samples[7], samples[0], samples[14]);
        }
    }
}
