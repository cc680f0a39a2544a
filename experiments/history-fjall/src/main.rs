//! Inserts the five index entries of each transfer into fjall, in one unsynced batch per block.
//!
//! `time target/release/history-fjall DIRECTORY TRANSACTION_COUNT`

use std::time::Instant;

use rand::Rng;

const BLOCK_TRANSACTIONS: u64 = 8000;

fn draw_zipf_index(count: u32) -> u32 {
    (f64::from(count).powf(rand::rng().random()) as u64 * 1_000_003 % u64::from(count)) as u32
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [path, transaction_count] = arguments.as_slice() else {
        return Err("expected DIRECTORY TRANSACTION_COUNT".into());
    };
    let keyspace = fjall::Config::new(path).temporary(true).manual_journal_persist(true).open()?;
    let index = keyspace.open_partition("index", fjall::PartitionCreateOptions::default())?;
    let start = Instant::now();
    for block in 0..transaction_count.parse::<u64>()? / BLOCK_TRANSACTIONS {
        let mut batch = keyspace.batch();
        for ordinal in block * BLOCK_TRANSACTIONS..(block + 1) * BLOCK_TRANSACTIONS {
            let wallet = draw_zipf_index(3_000_000);
            let [id, nonce] = rand::random::<[u32; 2]>().map(|hash| 1 << 31 | hash >> 2);
            for key in [id, nonce, wallet * 6, wallet * 6 + 1, draw_zipf_index(20_000_000)] {
                batch.insert(&index, (u64::from(key) << 32 | ordinal).to_be_bytes(), []);
            }
        }
        batch.commit()?;
    }
    println!("inserted in {:.1?}; {} bytes on disk", start.elapsed(), keyspace.disk_space());
    Ok(())
}
