//! Sources that are damaged, compacted or incomplete.

use std::path::Path;

use mesa_consensus::SafetyState;
use mesa_recovery::RecoveryOptions;
use mesa_storage::{BlockLog, HistoryReader, LogRecord, Snapshot, StoreConfig, StoredSafetyState};
use mesa_types::Hash;

use crate::support::*;

/// The bytes of a proposal's record before the proposal, and before its header.
const PREFIX_BYTES: usize = 49;
const HEADER_RANGE: std::ops::Range<usize> = 50..171;

/// Passes the log record of `block` to `edit_bytes`.
fn edit_record(source: &Path, block: &TestBlock, edit_bytes: impl FnOnce(&mut [u8])) {
    let proposal = block.proposal.encode();
    edit_file(&find_file(source, ".segment"), |bytes| {
        let start = bytes.windows(proposal.len()).position(|window| window == proposal).unwrap();
        edit_bytes(&mut bytes[start - PREFIX_BYTES..start + proposal.len()]);
    });
}

fn damage_payload(source: &Path, block: &TestBlock) {
    edit_record(source, block, |record| *record.last_mut().unwrap() ^= 1);
}

#[test]
fn a_destroyed_segment_header_and_first_batch_hide_no_other_block() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 40);
    let (source, lagging) = (network.write_source(&chain), network.write_source(&chain[..4]));
    edit_file(&find_file(&source, ".segment"), |bytes| bytes[..1024].fill(0));
    network.assert_recovers(&[&source], &chain);
    edit_file(&find_file(&source, ".segment"), |bytes| bytes[..4096].fill(0xA5));
    network.assert_recovers(&[&source, &lagging], &chain);
    network.assert_loses(&[&source], &[], "shows that slot 43 was certified");
}

#[test]
fn one_changed_byte_outside_a_payload_loses_no_block() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 7);
    for offset in (0..PREFIX_BYTES + chain[4].proposal.encode_prefix().len()).rev().step_by(3).chain([0]) {
        let source = network.write_source(&chain);
        edit_record(&source, &chain[4], |record| record[offset] ^= 0xFF);
        println!("offset {offset}");
        network.assert_recovers(&[&source], &chain);
    }
}

#[test]
fn the_history_fills_a_hole_of_the_log_even_after_a_start_has_cut_its_rows() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 60);
    let source = network.write_source(&chain);
    drop(network.write_history(&source, &chain[..3]));
    let manifest_path = find_file(&source, "manifest");
    let manifest = std::fs::read(&manifest_path).unwrap();
    drop(network.write_history(&source, &chain[..28]));
    // The rows above height 3 are not durable, as after a crash.
    std::fs::write(&manifest_path, manifest).unwrap();
    for block in &chain[12..16] {
        edit_record(&source, block, |record| record[..HEADER_RANGE.end].fill(0));
    }
    network.assert_recovers(&[&source], &chain);
    for _ in 0..2 {
        drop(network.open_store(&source));
        assert!(std::fs::metadata(find_file(&source, "/rows")).unwrap().len() < 500);
        network.assert_recovers(&[&source], &chain);
    }
}

#[test]
fn logs_with_alternating_holes_complete_each_other() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 40);
    let sources = [[4, 24], [14, 34]].map(|indexes| {
        let source = network.write_source(&chain);
        indexes.into_iter().for_each(|index| edit_record(&source, &chain[index], |record| record.fill(0)));
        source
    });
    network.assert_recovers(&[&sources[0], &sources[1]], &chain);
    network.assert_loses(&[&sources[1]], &chain[..14], "shows that slot 43 was certified");
}

#[test]
fn a_destroyed_payload_ends_the_chain_unless_a_snapshot_follows_it() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 70);
    let source = network.write_source(&chain);
    drop(network.write_history(&source, &chain[..38]));
    damage_payload(&source, &chain[19]);
    network.assert_loses(&[&source], &chain[..19], "was certified");
    let snapshot_path = network.write_snapshot(&source, &chain, 30);
    assert_eq!(assert_tip(&network.build_options(&[&source]), &chain).missing_heights, [20..=20]);

    // The log has all that the sidecar had, and a quarantine hides nothing.
    std::fs::remove_file(snapshot_path.with_extension("sidecar")).unwrap();
    network.open_directory(&source).quarantine_snapshot(30).unwrap();
    assert_eq!(assert_tip(&network.build_options(&[&source]), &chain).missing_heights, [20..=20]);
}

#[test]
fn an_acked_block_whose_only_payload_is_destroyed_is_given_up_explicitly() {
    let network = Network::new(4);
    let chain = network.append_block(&network.extend_chain(&[], 9), true, |_| ());
    let (source, mut state) = (network.create_path(), SafetyState::for_genesis(&network.chain_id).encode());
    // The last ACK follows the format version.
    state[1..41].copy_from_slice(&borsh::to_vec(&(chain[9].get_header().slot, chain[9].get_id())).unwrap());
    network.append_to_log(&source, &chain).append_records(&[LogRecord::SafetyState(state.into())]).unwrap();
    network.assert_recovers(&[&source], &chain);
    damage_payload(&source, &chain[9]);
    network.assert_loses(&[&source], &chain[..9], "slot 13 was acked");
}

#[test]
fn an_installed_snapshot_is_kept_without_any_later_block() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 90);
    for block_count in [0, 8] {
        let source = network.write_source(&chain[..block_count]);
        network.write_snapshot(&source, &chain, 50);
        let report = network.assert_loses(&[&source], &chain[..50], "shows that slot 85 was certified");
        assert_eq!(report.missing_heights, [block_count as u64 + 1..=50]);
    }
}

#[test]
fn a_damaged_or_forged_snapshot_is_not_used() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 70);
    let source = network.write_source(&chain);
    for (height, updates_hash) in [(20, false), (30, true)] {
        let path = network.write_snapshot(&source, &chain, height);
        let mut snapshot = Snapshot::read(&path).unwrap();
        snapshot.tables.global.min_fee += 1;
        if updates_hash {
            snapshot.header.state_hash = mesa_ledger::compute_state_hash(&snapshot.tables);
        }
        snapshot.write(&path).unwrap();
    }
    network.assert_recovers(&[&source], &chain);
}

#[test]
fn a_history_without_a_log_contributes_the_blocks_that_a_confirmation_covers() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 43);
    let (source, lagging) = (network.create_path(), network.write_source(&chain[..6]));
    drop(network.write_history(&source, &chain[..40]));
    let report = network.assert_loses(&[&source, &lagging], &chain[..40], "may lack the latest blocks");
    assert_eq!(report.missing_heights, []);
    network.assert_loses(&[&source], &chain[..40], "may lack the latest blocks");
    drop(network.write_history(&source, &chain));
    network.assert_loses(&[&source, &lagging], &chain[..40], "shows that slot 46 was certified");
}

#[test]
fn a_truncated_log_is_used_only_explicitly() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 20);
    let source = network.write_truncated_source(&chain, 10);
    network.assert_loses(&[&source], &chain[..10], "last synced records are unreadable");
}

#[test]
fn a_log_still_counts_as_truncated_after_a_start() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 20);
    let (source, older) = (network.write_truncated_source(&chain, 10), network.write_source(&chain[..12]));
    drop(network.open_store(&source));
    network.assert_loses(&[&source, &older], &chain[..12], "may lack the latest blocks");
    let [first, second] = [1, 2].map(|id| network.bind_owner(network.write_source(&chain), id));
    network.assert_recovers(&[&source, &first, &second], &chain);
    // The validator has recovered.
    network.append_to_log(&source, &chain[10..]);
    network.assert_recovers(&[&source], &chain);
}

#[test]
fn the_rows_that_a_start_has_cut_still_show_finalized_blocks() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 20);
    let source = network.write_source(&chain[..10]);
    drop(network.write_history(&source, &chain[..3]));
    let paths = [find_file(&source, "manifest"), find_file(&source, ".segment")];
    let contents = paths.each_ref().map(|path| std::fs::read(path).unwrap());
    network.append_to_log(&source, &chain[10..]);
    let mut finalized = chain.clone();
    finalized.iter_mut().for_each(|block| block.confirmation = None);
    drop(network.write_history(&source, &finalized));
    // The rows above height 3 are not durable, and the log has lost its end.
    paths.iter().zip(contents).for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
    drop(network.open_store(&source));
    let expected = format!("shows that slot {} was certified", chain[19].get_header().slot);
    network.assert_loses(&[&source], &chain[..10], &expected);
}

#[test]
fn a_recovery_detects_a_log_that_ends_below_its_history_without_a_start() {
    for has_lost_end in [false, true] {
        let network = Network::new(4);
        let chain = network.extend_chain(&[], 20);
        let source = network.write_source(&chain[..10]);
        let paths = [".segment", "watermark"].map(|suffix| find_file(&source, suffix));
        let contents = paths.each_ref().map(|path| std::fs::read(path).unwrap());
        network.append_to_log(&source, &chain[10..]);
        drop(network.write_history(&source, &chain[..12]));
        if has_lost_end {
            paths.iter().zip(contents).for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
            let older = network.write_source(&chain[..12]);
            network.assert_loses(&[&source, &older], &chain[..12], "may lack the latest blocks");
        } else {
            network.assert_recovers(&[&source], &chain);
        }
    }
}

/// Release 0.4.0 replaces a lost log by one whose `prior_height` is 0, and keeps the rows that refer to the former.
#[test]
fn rows_of_a_replaced_log_do_not_make_the_new_one_truncated() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 20);
    let [source, replacement] = [0, 17].map(|start| network.write_source(&chain[start..]));
    drop(network.write_history(&source, &chain[..17]));
    std::fs::remove_dir_all(source.join("log")).unwrap();
    std::fs::rename(replacement.join("log"), source.join("log")).unwrap();
    network.assert_recovers(&[&source, &network.write_source(&chain[..17])], &chain);
}

#[test]
fn a_start_detects_a_log_that_ends_below_its_history() {
    for fault in ["no segment", "no end", "older copy"] {
        let network = Network::new(4);
        let chain = network.extend_chain(&[], 20);
        let source = network.write_source(&chain[..10]);
        drop(network.write_history(&source, &chain[..3]));
        let paths = ["manifest", ".segment", "watermark"].map(|suffix| find_file(&source, suffix));
        let contents = paths.each_ref().map(|path| std::fs::read(path).unwrap());
        network.append_to_log(&source, &chain[10..]);
        drop(network.write_history(&source, &chain));
        paths.iter().zip(contents).for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
        let lost_paths = match fault {
            "no segment" => &paths[1..],
            "no end" => &paths[2..],
            _ => &[],
        };
        lost_paths.iter().for_each(|path| std::fs::remove_file(path).unwrap());
        drop(network.open_store(&source));

        let older = network.write_source(&chain[..12]);
        let options = network.build_minimal_options(&[&source, &older], &chain[..12]);
        assert_refused(run_recovery(&options), "may lack the latest blocks: the log lacks the block");
        let open_log = || BlockLog::open_for_signer(&network.open_directory(&source), 0).unwrap();
        let (mut log, recovered) = open_log();
        assert!(matches!(recovered.safety_state, StoredSafetyState::Lost { .. }), "{fault}");
        // The recovered state survives, although the log still lacks the blocks.
        log.append_records(&[LogRecord::SafetyState("recovered".into())]).unwrap();
        drop((log, recovered));
        assert_eq!(open_log().1.safety_state, StoredSafetyState::Intact("recovered".into()), "{fault}");
    }
}

#[test]
fn earlier_damage_does_not_hide_that_a_log_ends_below_its_history() {
    for has_lost_end in [false, true] {
        let network = Network::new(4);
        let chain = network.extend_chain(&[], 20);
        let source = network.write_source(&chain[..10]);
        let state = LogRecord::SafetyState(SafetyState::for_genesis(&network.chain_id).encode().into());
        network.append_to_log(&source, &[]).append_records(&[state]).unwrap();
        let paths = [".segment", "watermark"].map(|suffix| find_file(&source, suffix));
        let contents = paths.each_ref().map(|path| std::fs::read(path).unwrap());
        network.append_to_log(&source, &chain[10..]);
        drop(network.write_history(&source, &chain[..if has_lost_end { 12 } else { 10 }]));
        paths.iter().zip(contents).for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
        // The row of this block is above the readable log too, but its proposal precedes the last signer state.
        damage_payload(&source, &chain[9]);
        let state = BlockLog::open_for_signer(&network.open_directory(&source), 0).unwrap().1.safety_state;
        if has_lost_end {
            let older = network.write_source(&chain[..12]);
            network.assert_loses(&[&source, &older], &chain[..12], "may lack the latest blocks");
        }
        assert_eq!(matches!(state, StoredSafetyState::Lost { .. }), has_lost_end, "{state:?}");
    }
}

#[test]
fn a_log_that_has_lost_its_last_signer_state_counts_as_truncated_despite_a_later_record() {
    let network = Network::new(4);
    let chain = network.append_block(&network.extend_chain(&[], 10), true, |_| ());
    let source = network.bind_owner(network.write_acking_source(&chain, &chain[10]), 0);
    let confirmation = chain[9].confirmation.clone().unwrap();
    let earlier_source = network.write_source(&chain[..5]);
    let mut log = network.append_to_log(&source, &[]);
    log.append_records(&[LogRecord::Confirmation { height: 10, confirmation }]).unwrap();
    drop(log);
    network.assert_recovers(&[&source], &chain);
    let proposal = chain[10].proposal.encode();
    edit_file(&find_file(&source, ".segment"), |bytes| {
        let signature = borsh::to_vec(&chain[9].confirmation.as_ref().unwrap().signature).unwrap();
        let start = bytes.windows(proposal.len()).position(|window| window == proposal).unwrap();
        let end = bytes.windows(signature.len()).rposition(|window| window == signature).unwrap();
        bytes[start / 512 * 512..end / 512 * 512].fill(0);
    });
    network.assert_loses(&[&source], &chain[..10], "last synced records are unreadable");
    // After a power loss the watermark lags, and only the later batch shows that the damaged one was synced.
    std::fs::copy(earlier_source.join("log/watermark"), source.join("log/watermark")).unwrap();
    network.assert_loses(&[&source], &chain[..10], "last synced records are unreadable");
}

#[test]
fn a_log_without_a_readable_watermark_counts_as_truncated() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 20);
    let [zeroed, deleted] =
        [0, 1].map(|id| network.bind_owner(network.write_truncated_source(&chain, 10), id));
    edit_file(&zeroed.join("log/watermark"), |bytes| bytes.fill(0));
    std::fs::remove_file(deleted.join("log/watermark")).unwrap();
    for source in [&zeroed, &deleted] {
        network.assert_loses(&[source], &chain[..10], "log/watermark is unreadable");
    }
    let [first, second] = [2, 3].map(|id| network.bind_owner(network.write_source(&chain), id));
    network.assert_recovers(&[&zeroed, &deleted, &first, &second], &chain);
}

#[test]
fn the_refusal_for_a_confirmation_of_unknown_signers_names_the_file_of_the_set_proofs() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 10);
    for (signers, expected) in [(&network, "was certified\n"), (&Network::new(4), "its file validator-sets")]
    {
        let mut confirmation = chain[9].confirmation.clone().unwrap();
        confirmation.signature = signers.sign_statement(&confirmation.vote);
        let source = network.write_source(&chain[..5]);
        let records = [LogRecord::Confirmation { height: 10, confirmation }];
        network.append_to_log(&source, &[]).append_records(&records).unwrap();
        network.assert_loses(&[&source], &chain[..5], expected);
    }
}

#[test]
fn a_compacted_segment_is_read_without_its_index() {
    let network = Network::new(4);
    let (chain, source) = (network.extend_chain(&[], 70), network.create_path());
    network.append_to_log(&source, &chain[..30]).start_segment().unwrap();
    network.append_to_log(&source, &chain[30..]);
    network.write_snapshot(&source, &chain, 35);
    let segment_path = find_file(&source, ".segment");
    let store = network.write_history(&source, &chain[..38]);
    while segment_path.exists() {
        store.flush().unwrap();
    }
    drop(store);
    ["snapshots", "history"].iter().for_each(|name| std::fs::remove_dir_all(source.join(name)).unwrap());
    network.assert_recovers(&[&source], &chain);
    edit_file(&find_file(&source, ".compacted"), |bytes| bytes[..100].fill(0));
    network.assert_recovers(&[&source], &chain);
}

#[test]
fn the_archive_has_the_receipts_of_logged_blocks_that_a_snapshot_has_skipped() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 90);
    let (source, lagging) = (network.write_source(&chain), network.write_source(&chain[..12]));
    damage_payload(&source, &chain[9]);
    drop(network.write_history(&lagging, &chain[..7]));
    edit_file(&find_file(&lagging, "/data"), |bytes| {
        *bytes.iter_mut().rfind(|byte| **byte != 0).unwrap() ^= 1
    });
    network.write_snapshot(&source, &chain, 50);
    let options = network.build_options(&[&lagging, &source]);
    assert_eq!(assert_tip(&options, &chain).missing_heights, []);
    let directory = network.open_directory(&options.output_directory.join("predecessor/data"));
    let log = BlockLog::open(&directory, 50).unwrap().0.get_reader();
    let history = HistoryReader::open(&directory, log, &StoreConfig::default()).unwrap();
    for (height, expected) in (1..).zip(&chain[..50]) {
        let actual = history.find_block_without_receipts(height).unwrap().unwrap();
        assert_eq!((&actual.block, actual.result), (&expected.proposal.block, expected.executed.result));
    }
}

#[test]
fn a_directory_of_another_chain_or_kind_is_refused() {
    let (network, other) = (Network::new(4), Network::new(4));
    let source = other.write_source(&other.extend_chain(&[], 3));
    assert_refused(
        run_recovery(&network.build_options(&[&source])),
        &format!("belongs to chain {}", other.chain_id),
    );
    assert_refused(
        run_recovery(&network.build_options(&[&network.directory.get_validator_path(0)])),
        "not a data directory",
    );
}

#[test]
fn an_output_directory_inside_a_source_is_refused() {
    let network = Network::new(4);
    let source = network.write_source(&network.extend_chain(&[], 3));
    let options =
        RecoveryOptions { output_directory: source.join("log/next"), ..network.build_options(&[&source]) };
    assert_refused(run_recovery(&options), "inside the source");
}

/// Unlike the random test on real processes, it also destroys the only copy of a block.
#[test]
fn randomly_damaged_sources_give_every_reachable_block_and_lose_none_silently() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 80);
    let mut outcome_counts = [0; 2];
    for seed in 0..40u8 {
        let mut hash = Hash::digest(&[&[seed]]);
        let mut choose_below = |limit: usize| {
            hash = Hash::digest(&[&hash.0]);
            usize::from(hash.0[0]) % limit
        };
        let (mut sources, mut is_held) = (Vec::new(), vec![false; chain.len()]);
        let (mut snapshot_height, mut certified_height) = (0, 0);
        for _ in 0..=choose_below(3) {
            let blocks = &chain[..chain.len() - choose_below(50)];
            let source = network.write_source(blocks);
            certified_height = certified_height.max(blocks.len());
            if blocks.len() > ROOT_DISTANCE + 10 && choose_below(2) == 0 {
                let height = 10 + choose_below(blocks.len() - ROOT_DISTANCE - 10);
                network.write_snapshot(&source, &chain, height);
                snapshot_height = snapshot_height.max(height);
            }
            for (block, is_held) in blocks.iter().zip(&mut is_held) {
                match choose_below(40) {
                    0 => edit_record(&source, block, |record| record.fill(0xA5)),
                    1 | 2 if block.proposal.block.get_entry_count() > 0 => damage_payload(&source, block),
                    _ => *is_held = true,
                }
            }
            sources.push(source);
        }
        let height =
            snapshot_height + is_held[snapshot_height..].iter().take_while(|is_held| **is_held).count();
        println!("seed {seed}: height {height} of {certified_height}");
        let sources = Vec::from_iter(&sources);
        if height < certified_height {
            network.assert_loses(&sources, &chain[..height], "was certified");
        } else {
            assert_tip(&network.build_options(&sources), &chain[..height]);
        }
        outcome_counts[usize::from(height < certified_height)] += 1;
    }
    assert!(!outcome_counts.contains(&0), "{outcome_counts:?}");
}
