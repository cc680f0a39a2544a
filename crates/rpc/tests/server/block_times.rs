//! The served block times on both sides of the activation of rules version 5.

use mesa_api::methods::{FindHeight, GetBlock};
use mesa_api::{ErrorCode, ReadOptions};
use mesa_objects::HistoryStoreOptions;
use mesa_storage::{HistoryStoreConfig, StoreConfig};
use mesa_types::ChainId;

use crate::chain::TestChain;
use crate::support::*;

/// Exceeds the server's cache of times, so the first blocks' are read from the store.
const BLOCK_COUNT: u64 = 1_400;
/// The fixture's timestamps rise by 1,000 ms per block, and its slots last 1 ms. A median of 65 lags by 32 blocks.
const MEDIAN_LAG_MS: u64 = 32 * 999;

async fn build_chain(activation_height: u64, store_config: StoreConfig) -> Fixture {
    let chain = TestChain::with_stakes("test", 4, 0, |_| {}, store_config, &[9, 1]);
    let fixture = Fixture::start_on(chain, build_config()).await;
    for (rules_version, block_count) in [(4, activation_height - 1), (5, BLOCK_COUNT + 1 - activation_height)]
    {
        fixture.chain.controls.lock().rules_version = Some(rules_version);
        fixture.confirm_empty_blocks(block_count);
    }
    fixture.chain.store.flush().unwrap();
    fixture
}

async fn read_time(fixture: &Fixture, height: u64) -> u64 {
    let method = GetBlock { height: Some(height) };
    fixture.connection.read(&method, ReadOptions::CONFIRMED).await.unwrap().value.timestamp_ms
}

async fn find_height(fixture: &Fixture, timestamp_ms: u64) -> Result<Option<u64>, Option<ErrorCode>> {
    let response = fixture.connection.read(&FindHeight { timestamp_ms }, ReadOptions::CONFIRMED).await;
    response.map(|response| response.value).map_err(|error| error.get_code())
}

#[tokio::test]
async fn blocks_before_the_activation_keep_their_medians() {
    let fixture = build_chain(200, StoreConfig::default()).await;
    for height in (180..220).rev().chain([BLOCK_COUNT]) {
        let expected = 1_000 * height - if height < 200 { MEDIAN_LAG_MS } else { 0 };
        assert_eq!(read_time(&fixture, height).await, expected, "height {height}");
        assert_eq!(find_height(&fixture, expected).await, Ok(Some(height)));
    }
    assert_eq!(find_height(&fixture, 199_000).await, Ok(Some(200)));
}

#[tokio::test]
async fn the_first_block_above_pruned_history_has_a_time() {
    let store_config = StoreConfig {
        history_retention_blocks: Some(1_100),
        snapshot_interval_blocks: 100,
        snapshot_period_slots: 1,
        ..Default::default()
    };
    let fixture = build_chain(1, store_config).await;
    let get_first_height = || fixture.chain.store.list_history_gaps().first().map(|gap| gap.end);
    // Pruning stops at the older snapshot, and a block starts no snapshot while another is being written.
    wait_until(|| {
        fixture.confirm_empty_blocks(1);
        get_first_height().is_some()
    })
    .await;
    // Pruning may advance during the reads.
    let (height, answers) = loop {
        let height = get_first_height().unwrap();
        let time_ms = fixture.get_server().get_block_time(height).ok();
        let answers = (
            time_ms,
            find_height(&fixture, 1_000 * height + 1).await,
            find_height(&fixture, 1_000 * height).await,
        );
        if get_first_height() == Some(height) {
            break (height, answers);
        }
    };
    // A pruned block may have the same time as the first stored one.
    assert_eq!(
        answers,
        (Some(1_000 * height), Ok(Some(height + 1)), Err(Some(ErrorCode::HistoryUnavailable)))
    );
}

#[tokio::test]
async fn a_search_for_a_retained_time_succeeds_while_the_history_store_is_unreadable() {
    let (directory, prefix) = (tempfile::tempdir().unwrap(), ChainId([1; 32]));
    let location = directory.path().display().to_string();
    let options = HistoryStoreOptions { location, is_writer: true, cache_bytes: 0, ..Default::default() };
    let config = options.build_config(prefix).unwrap();
    let store_config = StoreConfig {
        history_store: Some(HistoryStoreConfig { limits_pruning: true, volume_blocks: 100, ..config }),
        history_retention_blocks: Some(400),
        snapshot_interval_blocks: 100,
        snapshot_period_slots: 1,
        ..Default::default()
    };
    let fixture = build_chain(1, store_config).await;
    fixture.confirm_empty_blocks(BLOCK_COUNT);
    let store = &fixture.chain.store;
    let get_last_height = || store.get_position(mesa_storage::ReadLevel::Confirmed).height;
    // A search starts with the middle block, which must be pruned.
    wait_until(|| {
        fixture.confirm_empty_blocks(1);
        store.get_pruned_time(1..=get_last_height() * 2 / 3).is_some()
    })
    .await;
    store.prune_history().unwrap();
    let path = directory.path().join(prefix.to_string());
    std::fs::rename(path.join("blocks"), path.join("moved")).unwrap();
    for height in [get_last_height() - 399, get_last_height()] {
        assert_eq!(find_height(&fixture, 1_000 * height).await, Ok(Some(height)));
    }
    assert_eq!(find_height(&fixture, 1_000 * get_last_height() + 1).await, Ok(None));
    for height in [1, 5, get_last_height() / 2] {
        assert_eq!(find_height(&fixture, 1_000 * height).await, Err(Some(ErrorCode::HistoryUnavailable)));
    }
}
