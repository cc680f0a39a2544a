//! Measures Ed25519 verification by batch size, in microseconds per signature and thread.
//!
//! `cargo run --release -p mesa-crypto --example benchmark_signatures -- --threads 8`

#[path = "../tests/support/mod.rs"]
#[allow(dead_code, reason = "`Backend` covers ed25519-zebra")]
mod support;

use std::time::Instant;

use clap::Parser;
use mesa_crypto::{Backend, SignatureCheck, SigningKey, VerdictScope};
use mesa_types::{Hash, SigningDomain};
use rand::RngExt;

const WALLET_COUNT: f64 = 3e6;

/// Returns whether the verdicts for a batch are the expected ones.
type Verifier<'a> = &'a (dyn Fn(&[SignatureCheck]) -> bool + Sync);

#[derive(Parser)]
struct Arguments {
    /// Threads that verify concurrently.
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Batch sizes.
    #[arg(long, value_delimiter = ',', default_value = "1,8,16,27,64,128,256,512,1024,2048,4096")]
    sizes: Vec<usize>,
    /// Rounds, each of which times every verifier once.
    #[arg(long, default_value_t = 9)]
    rounds: usize,
    /// Signatures to generate. A round verifies them all, or 200 batches if that is fewer.
    #[arg(long, default_value_t = 16_384)]
    signatures: usize,
    /// Draw keys from a Zipf distribution (exponent 1) over 3 million wallets. By default all keys differ.
    #[arg(long)]
    zipf: bool,
    /// Time only Mesa's own backends.
    #[arg(long)]
    mesa_only: bool,
    /// Invalidate every Nth signature, and omit commonware, which does not report each verdict.
    #[arg(long, value_name = "N")]
    invalid_every: Option<usize>,
}

fn build_checks(count: usize, use_zipf: bool) -> Vec<SignatureCheck> {
    let build_check = |index: usize| {
        let wallet = if use_zipf { WALLET_COUNT.powf(rand::rng().random()) as usize } else { index };
        let key = SigningKey::from_seed(Hash::digest(&[&wallet.to_le_bytes()]).0);
        let (domain, digest) = (SigningDomain::Transaction, rand::random());
        SignatureCheck {
            public_key: key.get_public_key(),
            signature: key.sign_digest(domain, &digest),
            domain,
            digest,
        }
    };
    (0..count).map(build_check).collect()
}

/// Returns the mean over the threads of the microseconds per signature. The first batch is a warm-up.
fn measure_verifier(
    checks: &[SignatureCheck],
    batch_size: usize,
    thread_count: usize,
    verify: Verifier,
) -> f64 {
    let run_thread = || {
        assert!(verify(&checks[..batch_size]), "wrong verdict");
        let start = Instant::now();
        assert!(checks.chunks_exact(batch_size).all(verify), "wrong verdict");
        start.elapsed().as_secs_f64() * 1e6 / checks.len() as f64
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_thread)).collect();
        threads.into_iter().map(|thread| thread.join().expect("verdicts are right")).sum::<f64>()
            / thread_count as f64
    })
}

fn main() {
    let arguments = Arguments::parse();
    let mut checks =
        build_checks(arguments.sizes.iter().copied().fold(arguments.signatures, usize::max), arguments.zipf);
    if let Some(interval) = arguments.invalid_every {
        checks.iter_mut().step_by(interval).for_each(|check| check.domain = SigningDomain::Vote);
    }
    let verify_with_backend = |backend: Backend| {
        let verify = move |batch: &[SignatureCheck]| {
            let expected = batch.iter().map(|check| check.domain == SigningDomain::Transaction);
            expected.eq(backend.verify_signatures(batch, VerdictScope::All))
        };
        (backend.get_name(), verify)
    };
    let backends = Vec::from_iter(Backend::list_supported().into_iter().map(verify_with_backend));
    let mut verifiers = Vec::from_iter(backends.iter().map(|(name, verify)| (*name, verify as Verifier)));
    if arguments.mesa_only {
        verifiers.retain(|(name, _)| *name != "ed25519-zebra");
    } else if arguments.invalid_every.is_none() {
        verifiers.push(("commonware", &support::verify_with_commonware));
    }

    println!("us per signature and thread: median (minimum - maximum)");
    println!("batch{}", verifiers.iter().map(|(name, _)| format!("{name:>26}")).collect::<String>());
    for &batch_size in &arguments.sizes {
        let checks = &checks[..batch_size * (checks.len() / batch_size).min(200)];
        let mut samples = vec![Vec::new(); verifiers.len()];
        for _ in 0..arguments.rounds {
            for ((_, verify), samples) in verifiers.iter().zip(&mut samples) {
                samples.push(measure_verifier(checks, batch_size, arguments.threads, verify));
            }
        }
        print!("{batch_size:>5}");
        for samples in &mut samples {
            samples.sort_by(f64::total_cmp);
            let (minimum, median, maximum) =
                (samples[0], samples[samples.len() / 2], samples[samples.len() - 1]);
            print!("{:>26}", format!("{median:.2} ({minimum:.2} - {maximum:.2})"));
        }
        println!();
    }
}
