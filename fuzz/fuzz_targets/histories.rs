//! The input makes every choice of the transaction generator, and of forks, rollbacks and restarts.
#![no_main]

use mesa_differential::{Profile, Scenario, Signing, maximize_balances};
use rand::RngCore;

/// The approximate input length that one block consumes.
const BYTES_PER_BLOCK: usize = 200;

/// Yields one input byte per `u32`, so that a mutation changes one choice. The input repeats when it ends.
struct InputRandom<'a>(std::iter::Cycle<std::slice::Iter<'a, u8>>);

impl RngCore for InputRandom<'_> {
    fn next_u32(&mut self) -> u32 {
        self.0.next().copied().unwrap_or_default().into()
    }

    fn next_u64(&mut self) -> u64 {
        u64::from_le_bytes(std::array::from_fn(|_| self.next_u32() as u8))
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        bytes.fill_with(|| self.next_u32() as u8);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let [error_rate, cost_limit, variant, choices @ ..] = bytes else { return };
    let profile = Profile {
        wallet_count: 4,
        max_entry_count: 15,
        error_rate: error_rate / 4,
        block_cost_limit: 100 * u64::from(*cost_limit),
        signing: Signing::Simulated,
    };
    let scenario = Scenario {
        profile,
        block_count: 1 + choices.len() / BYTES_PER_BLOCK,
        activation_height: u64::from(variant % 16),
        configure_genesis: if *variant >= 128 { maximize_balances } else { |_| {} },
    };
    scenario.run_history(&mut InputRandom(choices.iter().cycle()));
});
