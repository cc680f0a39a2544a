use mesa_types::{Slot, WalletId};

use super::*;

const PAYOUT_V1: &str = include_str!("../../../tests/fixtures/payout-v1.journal");
const PAYER: WalletId = WalletId(1);

fn parse_fixture_line(index: usize) -> serde_json::Value {
    serde_json::from_str(PAYOUT_V1.lines().nth(index).unwrap()).unwrap()
}

fn open_state(root: &Path) -> StateDirectory {
    let chain_id = serde_json::from_value(parse_fixture_line(0)["header"]["chain_id"].take()).unwrap();
    StateDirectory::open(root, chain_id, &[])
}

fn import_text(root: &Path, text: &str, payer: WalletId) -> anyhow::Result<Journal> {
    std::fs::write(root.join("v1.journal"), text).unwrap();
    let mut journal = open_state(root).open_payout(payer, "wages")?;
    journal.import_payout_journal(&root.join("v1.journal"), payer).map(|()| journal)
}

fn assert_error<T>(result: anyhow::Result<T>, expected: &str) {
    let message = format!("{:#}", result.err().expect(expected));
    assert!(message.contains(expected), "{message}");
}

#[test]
fn version_1_payout_is_imported_without_its_torn_last_line() {
    let applied = Some(FinalOutcome::Applied { slot: Slot(1409) });
    for (torn_byte_count, second_ending) in [(0, applied.clone()), (5, None)] {
        let root = tempfile::tempdir().unwrap();
        import_text(root.path(), &PAYOUT_V1[..PAYOUT_V1.len() - torn_byte_count], PAYER).unwrap();
        let journal = open_state(root.path()).open_payout(PAYER, "wages").unwrap();
        let attempts = journal.journal_state.attempts.into_iter();
        let rows: Vec<_> =
            attempts.map(|attempt| (attempt.row.unwrap().payment.amount, attempt.ending)).collect();
        assert_eq!(rows, [(125_050, applied.clone()), (725, second_ending)]);
    }
}

#[test]
fn version_1_transaction_record_becomes_an_interrupted_journal() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join(open_state(root.path()).chain_id.to_string());
    let record =
        serde_json::json!({ "version": 1, "transaction": parse_fixture_line(1)["signed"]["transaction"] });
    std::fs::create_dir(&directory).unwrap();
    std::fs::write(directory.join("id.json"), record.to_string()).unwrap();
    for _ in 0..2 {
        let (_lock, journals) = open_state(root.path()).open_interrupted(PAYER).unwrap();
        let transactions = journals.iter().flat_map(|journal| journal.journal_state.list_unresolved());
        assert_eq!(Vec::from_iter(transactions.map(|transaction| transaction.envelope.nonce)), [12]);
        assert!(!directory.join("id.json").exists());
    }
}

#[test]
fn torn_last_line_is_overwritten() {
    for torn_line in [&b"{\"signed\":["[..], &[&b"{\"signed\":["[..], &[0; 4096], b"]}\n"].concat()] {
        let root = tempfile::tempdir().unwrap();
        import_text(root.path(), PAYOUT_V1, PAYER).unwrap().file.write_all(torn_line).unwrap();
        let open_journal = || open_state(root.path()).open_payout(PAYER, "wages").unwrap();
        let decisions = Decisions { end_height: Some(7), ..Decisions::default() };
        open_journal().append_record(Record::Decisions(decisions)).unwrap();
        let journal_state = open_journal().journal_state;
        assert_eq!((journal_state.attempts.len(), journal_state.decisions.end_height), (2, Some(7)));
    }
}

#[test]
fn corrupt_foreign_locked_and_unreadable_journals_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let (root, state) = (directory.path(), open_state(directory.path()));
    assert_error(import_text(root, &PAYOUT_V1.replacen("signed", "sighed", 1), PAYER), "line 2 is invalid");
    assert_error(import_text(root, PAYOUT_V1, WalletId(2)), "its payer is wallet 1");
    let mut journal = import_text(root, PAYOUT_V1, PAYER).unwrap();
    journal.mark_pending(&state).unwrap();
    let Journal { path, file, .. } = journal;
    assert_error(state.open_payout(PAYER, "wages"), "already running");
    assert!(state.open_interrupted(PAYER).unwrap().1.is_empty());
    drop(file);
    let text = std::fs::read_to_string(&path).unwrap();
    for (old, new, expected) in [("signed", "sighed", "line 2 is invalid"), (":3,", ":4,", "version is 4")] {
        std::fs::write(&path, text.replacen(old, new, 1)).unwrap();
        assert_error(state.open_interrupted(PAYER), expected);
    }
    std::fs::remove_file(&path).unwrap();
    std::fs::create_dir(&path).unwrap();
    assert_error(state.open_interrupted(PAYER), "cannot lock");
}

#[test]
fn reported_payout_without_an_ending_stays_interrupted_until_a_restore() {
    let directory = tempfile::tempdir().unwrap();
    let (root, state) = (directory.path(), open_state(directory.path()));
    import_text(root, &PAYOUT_V1[..PAYOUT_V1.len() - 5], PAYER).unwrap().mark_pending(&state).unwrap();
    let successor = StateDirectory::open(root, ChainId::ZERO, &[state.chain_id]);
    for (current, expected_count) in [(&state, 1), (&successor, 0)] {
        state.open_interrupted(PAYER).unwrap().1.remove(0).mark_reported(current);
        assert_eq!(state.open_interrupted(PAYER).unwrap().1.len(), expected_count);
    }
}
