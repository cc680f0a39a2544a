//! Compares what the node reads with the confirmed chain.

use std::ops::RangeInclusive;

use mesa_types::{AccountId, Code, Event};

use super::*;

impl Simulation {
    /// Checks that the log has all that was durable above `snapshot_height`, and returns the heights of its proposals.
    /// What a start has read is durable from then on, because the validator acts on it.
    pub fn check_log(&mut self, recovered: RecoveredLog, snapshot_height: u64) -> Result<BTreeSet<u64>> {
        let expected = std::mem::replace(&mut self.start_height, snapshot_height);
        assert!(
            snapshot_height >= expected || self.has_new_log_damage,
            "the snapshot has height {snapshot_height}, expected at least {expected}"
        );
        let may_lose_state = self.has_new_log_damage || self.is_state_lost;
        self.is_state_lost = matches!(recovered.safety_state, StoredSafetyState::Lost { .. });
        let state = match recovered.safety_state {
            StoredSafetyState::Genesis => 0,
            StoredSafetyState::Intact(bytes) => str::from_utf8(&bytes).unwrap().parse().unwrap(),
            StoredSafetyState::Lost { reason } => {
                assert!(may_lose_state, "the safety state is lost: {reason}");
                self.durable_state
            }
        };
        let expected = self.durable_state..=self.appended_state;
        assert!(expected.contains(&state), "the safety state is {state}, expected {expected:?}");
        self.durable_state = state;
        let mut heights = BTreeSet::new();
        for record in recovered.records {
            if let LogRecord::Proposal { height, bytes, .. } = record? {
                assert!(bytes == MODEL.build_proposal(height), "the proposal at height {height} differs");
                heights.insert(height);
            }
        }
        let missing_height =
            self.logged_heights.range(snapshot_height + 1..).find(|height| !heights.contains(height));
        assert!(
            missing_height.is_none() || self.has_new_log_damage,
            "the log lacks height {missing_height:?}"
        );
        (self.logged_heights, self.has_new_log_damage) = (heights.clone(), false);
        Ok(heights)
    }
}

impl Process<'_> {
    pub fn check_random_reads(&mut self) {
        let last_height = self.get_height(ReadLevel::Confirmed);
        let simulation = &mut *self.simulation;
        let first_height = simulation.random.random_range(1..=last_height + 1);
        let heights = first_height..=last_height.min(first_height + 30);
        simulation.steps.push(format!("read {heights:?}"));
        check_reads(&self.stepped.store, heights, |height| {
            simulation.damaged_heights.contains(&height)
                || height <= simulation.prunable_height
                || simulation.skipped_heights.contains(&height)
        });
    }

    pub fn check_retained_history(&self) {
        let (store, expired_height) = (&self.stepped.store, self.get_expired_height());
        check_reads(store, 1..=expired_height, |height| height <= expired_height);
        check_reads(store, expired_height + 1..=self.get_height(ReadLevel::Confirmed), |_| false);
    }
}

/// Each read of `heights` has the model's answer, or reports as unavailable a height for which `may_be_lost` holds.
pub fn check_reads(store: &ChainStore, heights: RangeInclusive<u64>, may_be_lost: impl Fn(u64) -> bool) {
    let check_answer = |subject: &str, height: u64, is_expected: Result<bool>| match is_expected {
        Err(StorageError::HistoryUnavailable { first_height, last_height })
            if (first_height..=last_height).any(&may_be_lost) => {}
        result => assert!(result == Ok(true), "the comparison of {subject} at height {height} is {result:?}"),
    };
    let (account, mut account_locations) = (AccountId(*heights.start() as u32 % ACCOUNT_COUNT), Vec::new());
    for height in heights.clone() {
        let expected = MODEL.get_block(height);
        let is_expected = |stored: StoredBlock| {
            (&stored.block, stored.result, &stored.receipts)
                == (&expected.block, expected.result, &expected.receipts)
        };
        check_answer(
            "the block",
            height,
            store.read_block(height).map(|stored| stored.is_some_and(is_expected)),
        );
        for (index, receipt) in (0..).zip(expected.receipts.iter()) {
            let location = ReceiptLocation { height, index };
            if (index as usize) < expected.block.get_entry_count() && receipt.get_code() != Code::WrongNonce {
                let record = store.find_transaction(&receipt.get_id());
                check_answer(
                    "a lookup",
                    height,
                    record.map(|record| record.is_some_and(|record| record.get_location() == location)),
                );
            }
            let is_posting = |event| matches!(event, Event::Fee(change) | Event::Debit(change) | Event::Credit(change) if change.account == account);
            account_locations.extend(receipt.iter_events().any(is_posting).then_some(location));
        }
    }
    let locations = list_account_locations(store, account, heights.clone());
    check_answer("an account's pages", *heights.start(), locations.map(|actual| actual == account_locations));
}

fn list_account_locations(
    store: &ChainStore,
    account: AccountId,
    heights: RangeInclusive<u64>,
) -> Result<Vec<ReceiptLocation>> {
    let mut request =
        PageRequest { level: ReadLevel::Confirmed, heights, cursor: None, is_descending: false, limit: 25 };
    let mut locations = Vec::new();
    loop {
        let page = store.list_by_account(account, &request)?;
        locations.extend(page.records.iter().map(TransactionRecord::get_location));
        request.cursor = page.next_cursor;
        if request.cursor.is_none() {
            return Ok(locations);
        }
    }
}
