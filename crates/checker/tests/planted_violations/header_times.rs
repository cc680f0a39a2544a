//! Violations of the block times of rules version 5, in a recording whose headers are edited to claim that version.

use crate::editing::{FIXTURE_PATH, History};

/// Returns the first violation of `block_times` if the recorder's clock is `offset_ms` ahead of the recording's.
fn find_violation(offset_ms: i64) -> String {
    let mut history = History::load_file(FIXTURE_PATH);
    history.replace_rules_versions(5);
    history.header.start_unix_ms = history.header.start_unix_ms.saturating_add_signed(offset_ms);
    let check = history.check_history().checks.into_iter().find(|check| check.name == "block_times");
    check.unwrap().violations.remove(0)
}

/// The dates are checked first, so they have passed.
#[test]
fn a_median_in_place_of_the_headers_time() {
    let violation = find_violation(0);
    assert!(violation.contains("has time"), "{violation}");
}

#[test]
fn transactions_that_are_dated_three_seconds_early_or_late() {
    for offset_ms in [3_000, -3_000] {
        let violation = find_violation(offset_ms);
        assert!(violation.contains("by the recorder's clock"), "{violation}");
    }
}
