//! Arbitrary bytes as block entries: both decoders, and both executors on whatever decodes.
#![no_main]

use std::cell::RefCell;

use mesa_differential::{Chain, ExecutorPair, Generator, Profile, Signing};
use mesa_executor::Strategy;
use mesa_types::TransactionBody;
use rand::SeedableRng;
use rand::rngs::StdRng;

const PROFILE: Profile = Profile {
    wallet_count: 4,
    max_entry_count: 100,
    error_rate: 0,
    block_cost_limit: u64::MAX,
    signing: Signing::Simulated,
};

thread_local! {
    static PAIR: RefCell<ExecutorPair> = RefCell::new(build_pair());
}

/// Builds a state that has seats, resting orders and holds.
fn build_pair() -> ExecutorPair {
    let mut pair = ExecutorPair::new(Chain::new(PROFILE.wallet_count, |_| {}), PROFILE.signing);
    let mut random = StdRng::seed_from_u64(0);
    for _ in 0..3 {
        let entries =
            Generator::new(&mut random, PROFILE, &pair.chain).generate_entries(PROFILE.max_entry_count);
        pair.execute_block(pair.chain.build_block(&entries), Strategy::Serial);
    }
    pair
}

/// Reads `bytes` as consecutive bodies and gives each the nonce and keys that the fuzzer could not guess.
fn authorize_bodies(chain: &Chain, mut bytes: &[u8]) -> Vec<Vec<u8>> {
    let mut wallets = chain.tables.wallets.clone();
    let bodies = std::iter::from_fn(|| TransactionBody::decode_prefix(&mut bytes).ok());
    let authorize = |mut body: TransactionBody| {
        if let Some(sender) = wallets.get_mut(body.envelope.wallet.to_index()) {
            body.envelope.nonce = sender.nonce;
            sender.nonce += 1;
        }
        PROFILE.signing.sign_transaction(&body, |id| {
            wallets.get(id.to_index()).map(|wallet| wallet.key).unwrap_or_default()
        })
    };
    bodies.map(authorize).collect()
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    PAIR.with_borrow_mut(|pair| {
        let (bytes, parent) = (&bytes[..bytes.len().min(16_384)], pair.chain.clone());
        let mut entries = authorize_bodies(&parent, bytes);
        // The unchanged input, alone and as a body with one signer, reaches the auditor's decoder even if the
        // primary's decoder refuses it.
        entries.extend([bytes.to_vec(), [bytes, &[0; 96]].concat()]);
        pair.execute_block(parent.build_block(&entries), Strategy::Serial);
        pair.roll_back_to(parent);
    });
});
