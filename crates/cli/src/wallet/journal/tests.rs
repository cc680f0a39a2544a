use mesa_types::WalletId;

use super::*;

const PAYOUT_V1: &str = include_str!("../../../tests/fixtures/payout-v1.journal");
const PAYER: WalletId = WalletId(1);

fn parse_fixture_line(index: usize) -> serde_json::Value {
    serde_json::from_str(PAYOUT_V1.lines().nth(index).unwrap()).unwrap()
}

/// Returns a directory with one transaction record of version 1.
fn open_state(root: &Path) -> StateDirectory {
    let chain_id: ChainId =
        serde_json::from_value(parse_fixture_line(0)["header"]["chain_id"].take()).unwrap();
    let record =
        serde_json::json!({ "version": 1, "transaction": parse_fixture_line(1)["signed"]["transaction"] });
    std::fs::create_dir(root.join(chain_id.to_string())).unwrap();
    std::fs::write(root.join(format!("{chain_id}/id.json")), record.to_string()).unwrap();
    StateDirectory::open(root, chain_id, &[])
}

fn open_journal(state: &StateDirectory) -> Journal {
    let [journal] = state.open_interrupted(PAYER).unwrap().1.try_into().ok().unwrap();
    journal
}

fn assert_error<T>(result: anyhow::Result<T>, expected: &str) {
    let message = format!("{:#}", result.err().expect(expected));
    assert!(message.contains(expected), "{message}");
}

#[test]
fn version_1_transaction_record_becomes_an_interrupted_journal() {
    let root = tempfile::tempdir().unwrap();
    let state = open_state(root.path());
    for _ in 0..2 {
        let journal = open_journal(&state);
        assert_eq!(journal.get_transaction().envelope.nonce, 12);
        assert!(!journal.path.with_file_name("id.json").exists());
    }
}

#[test]
fn torn_last_line_is_overwritten() {
    for torn_line in [&b"{\"ended\":["[..], &[&b"{\"ended\":["[..], &[0; 4096], b"]}\n"].concat()] {
        let root = tempfile::tempdir().unwrap();
        let state = open_state(root.path());
        open_journal(&state).file.write_all(torn_line).unwrap();
        open_journal(&state).append_record(Record::Repeated).unwrap();
        assert!(open_journal(&state).journal_state.is_repeated);
    }
}

#[test]
fn corrupt_and_unreadable_journals_are_refused_and_locked_ones_skipped() {
    let root = tempfile::tempdir().unwrap();
    let state = open_state(root.path());
    let Journal { path, file, .. } = open_journal(&state);
    assert!(state.open_interrupted(PAYER).unwrap().1.is_empty());
    drop(file);
    let text = std::fs::read_to_string(&path).unwrap();
    for (old, new, expected) in [("signed", "sighed", "line 2 is invalid"), (":2}", ":4}", "version is 4")] {
        std::fs::write(&path, text.replacen(old, new, 1)).unwrap();
        assert_error(state.open_interrupted(PAYER), expected);
    }
    std::fs::remove_file(&path).unwrap();
    std::fs::create_dir(&path).unwrap();
    assert_error(state.open_interrupted(PAYER), "cannot lock");
}
