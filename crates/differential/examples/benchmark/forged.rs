//! Times the primary's stateless stage on blocks with invalid signatures.

use mesa_differential::{CHAIN_ID, Chain};
use mesa_executor::{PreparedBlock, Strategy};
use mesa_types::Block;
use mesa_types::block::{FIRST_RULES_VERSION, LATEST_RULES_VERSION};

use crate::get_cpu_time;

/// Prints the CPU time for `block` with every n-th entry forged, under each rules version.
pub fn measure_forged_blocks(genesis: &Chain, block: &Block, repeat_count: usize) {
    for period in [usize::MAX, 1, 128, 1_600, block.get_entry_count()] {
        let mut entries = Vec::from_iter(block.iter_entries().map(<[u8]>::to_vec));
        for entry in entries.iter_mut().skip(period - 1).step_by(period) {
            // The lowest byte of s, so that the encoding stays valid.
            let index = entry.len() - 32;
            entry[index] ^= 1;
        }
        for rules_version in FIRST_RULES_VERSION..=LATEST_RULES_VERSION {
            let block = Chain {
                tables: Default::default(),
                rules_version,
                genesis: genesis.genesis.clone(),
                ..*genesis
            }
            .build_block(&entries);
            let durations = Vec::from_iter((0..repeat_count).map(|_| {
                let start_time = get_cpu_time();
                PreparedBlock::new(&CHAIN_ID, block.clone(), Strategy::Serial);
                get_cpu_time() - start_time
            }));
            println!("{} forged, version {rules_version}: {durations:.1?}", entries.len() / period);
        }
    }
}
