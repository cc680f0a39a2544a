//! Measures signing and the operations of a committee, in milliseconds on one thread.
//!
//! `cargo run --release -p mesa-crypto --example benchmark_committee`

use std::hint::black_box;
use std::time::Instant;

use mesa_crypto::{Committee, SigningKey, ValidatorKeys};
use mesa_types::{Genesis, Hash, SignatureScheme, SigningDomain, ValidatorId};

/// Prints the median of `repeat_count` runs, and returns the last result.
fn measure_operation<T>(name: &str, repeat_count: usize, operation: impl Fn() -> T) -> T {
    let mut result = None;
    let mut samples = Vec::new();
    for _ in 0..repeat_count {
        let start = Instant::now();
        result = Some(black_box(operation()));
        samples.push(start.elapsed());
    }
    samples.sort();
    println!("  {name:<34}{:>10.3}", samples[repeat_count / 2].as_secs_f64() * 1e3);
    result.expect("repeat_count is positive")
}

fn main() {
    let (domain, digest) = (SigningDomain::Vote, [1; 32]);
    measure_operation("SigningKey::from_seed", 1001, || SigningKey::from_seed(digest));
    let schemes = [SignatureScheme::Ed25519, SignatureScheme::Bls];
    for (scheme, validator_count) in
        [40u16, 1000, 3000].into_iter().flat_map(|count| schemes.map(|scheme| (scheme, count)))
    {
        println!("{scheme:?}, {validator_count} validators");
        let keys: Vec<_> = (0..validator_count).map(|_| ValidatorKeys::new(SigningKey::generate())).collect();
        let genesis = Genesis {
            version: 1,
            rules_version: None,
            predecessor: None,
            name: "benchmark".into(),
            state_hash: Hash::ZERO,
            scheme,
            slot_duration_ms: 10,
            window_timeout_ms: 100,
            epoch_length_windows: 10,
            max_block_bytes: 1 << 20,
            validators: keys.iter().map(|keys| keys.to_validator_info(1, scheme)).collect(),
        };
        measure_operation("from_verified_genesis", 3, || Committee::from_verified_genesis(&genesis).unwrap());
        let committee = measure_operation("Committee::new", 3, || Committee::new(&genesis).unwrap());
        measure_operation("sign_share", 101, || keys[0].sign_share(scheme, domain, &digest));
        let shares: Vec<_> = (0..committee.get_quorum_stake() as u16)
            .zip(&keys)
            .map(|(index, keys)| (ValidatorId(index), keys.sign_share(scheme, domain, &digest)))
            .collect();
        measure_operation("verify_aggregate, one share", 21, || {
            committee
                .verify_aggregate(domain, &digest, &committee.aggregate_shares(&shares[..1]).unwrap())
                .unwrap()
        });
        let quorum = measure_operation("aggregate_shares, smallest quorum", 21, || {
            committee.aggregate_shares(&shares).unwrap()
        });
        measure_operation("verify_quorum", 21, || committee.verify_quorum(domain, &digest, &quorum).unwrap());
    }
}
