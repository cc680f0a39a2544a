//! Each injected bug is vetoed before a result is released.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use mesa_differential::{Chain, Signing, build_payment_id, get_account};
use mesa_guard::incident::{Incident, RecordKey, ReplayReport};
use mesa_guard::{AuditObserver, Fault, FaultKind, GuardEvent};
use mesa_types::{
    ExecutedBlock, Funding, Hash, Identity, Instruction, Leg, MarketId, Quote, Reference, SelfTrade, Side,
    Slot, TimeInForce,
};

use crate::division::append_noops;
use crate::replay::build_logged;
use crate::support::{TestGuard, append_block, append_random_block, assert_same_result, build_genesis};

const LEDGER_FAULTS: [&str; 6] =
    ["stale-read", "early-release", "lost-write", "wrong-merkle-node", "program-bug", "wrong-receipt"];

/// Each fault that changes no hash, with a part of its halt reason.
const OUTPUT_FAULTS: [(&str, &str); 5] = [
    ("delta-missing-record", "a delta without record"),
    ("delta-extra-record", "a delta with the unchanged record"),
    ("delta-wrong-record", "a delta with a wrong record"),
    ("delta-missing-market", "a delta without record 0 of table Markets"),
    ("unhashed-code", "a receipt at index 0"),
];

/// With this many extra entries, a block runs on the executors' threads. With none, it runs on one thread.
const PADDING_COUNT: usize = 14;

/// Appends a block in which every fault has an opportunity. Entry 5 has an invalid signature.
fn append_target_block(chain: &mut Chain, padding_count: usize) -> ExecutedBlock {
    let transfer = |from, to| {
        let leg = Leg { from: get_account(from, 1), to: get_account(to, 1), amount: 50 };
        (from, Instruction::Transfer { leg, reference: Reference::default() })
    };
    let order = Instruction::PlaceOrder {
        market: MarketId(0),
        quote: Quote { client_order_id: chain.height, side: Side::Buy, price: 1, quantity: 10 },
        time_in_force: TimeInForce::Gtc,
        self_trade: SelfTrade::CancelResting,
        funding: Funding::Seat,
    };
    let deposit = Instruction::Deposit { market: MarketId(0), account: get_account(4, 0), amount: 100 };
    let instructions =
        [(5, Instruction::Noop), transfer(1, 2), transfer(3, 1), (4, deposit), (4, order), transfer(6, 7)];
    let padding = vec![(8, Instruction::Noop); padding_count];
    let mut entries = chain.sign_all(Signing::Real, instructions.into_iter().chain(padding));
    *entries[5].last_mut().unwrap() ^= 1;
    append_block(chain, &entries)
}

fn inject_fault(test: &TestGuard, kind: &str, from_slot: Slot, repeat_interval_transactions: Option<u64>) {
    test.guard
        .inject_fault(Fault { kind: kind.parse().unwrap(), from_slot, repeat_interval_transactions })
        .unwrap();
}

/// Starts a guard whose fault begins after one block, and runs that block.
fn start_with_fault(kind: &str) -> (TestGuard, Chain) {
    start_from_genesis(build_genesis(), kind)
}

fn start_from_genesis(mut chain: Chain, kind: &str) -> (TestGuard, Chain) {
    let test = TestGuard::start(&chain);
    inject_fault(&test, kind, Slot(chain.slot.0 + 2), None);
    test.assert_executes(&append_target_block(&mut chain, PADDING_COUNT));
    (test, chain)
}

fn replay_incident(test: &TestGuard, slot: Slot) -> ReplayReport {
    let bytes = std::fs::read(test.directory.path().join(format!("incidents/slot-{slot}.incident"))).unwrap();
    Incident::decode(&bytes).unwrap().replay_incident().unwrap()
}

#[track_caller]
fn assert_veto_settles(test: &TestGuard, expected: &ExecutedBlock) {
    let events = test.execute_block(expected);
    let [
        GuardEvent::Veto { auditor_result_hash, .. },
        GuardEvent::RerunAgreed { result_hash, .. },
        GuardEvent::Executed(actual),
    ] = &events[..]
    else {
        panic!("events are {events:?}, expected Veto, RerunAgreed and Executed");
    };
    assert_eq!([*auditor_result_hash, *result_hash], [expected.result.compute_hash(); 2]);
    assert_same_result(actual, expected);
}

#[test]
fn the_bundle_of_a_repeated_payment_id_replays() {
    let mut chain = Chain { rules_version: 7, ..build_genesis() };
    let test = TestGuard::start(&chain);
    let reservation = Instruction::ReservePaymentLog {
        account: get_account(1, 0),
        page_count: 1,
        max_step: 1,
        max_deposit: 9,
    };
    let entries = chain.sign_all(Signing::Real, [(1, reservation)]);
    test.assert_executes(&append_block(&mut chain, &entries));
    let append_payments = |chain: &mut Chain, id_numbers: [u64; 2]| {
        let wallet = chain.tables.wallets[1];
        let entries = Vec::from_iter((wallet.nonce..).zip(id_numbers).map(|(nonce, id_number)| {
            let leg = Leg { from: get_account(1, 1), to: get_account(2, 1), amount: 50 };
            let mut body =
                chain.build_body(1, nonce, Instruction::Transfer { leg, reference: Reference::default() });
            body.set_deadline(1).identity =
                Identity::new(Default::default(), [build_payment_id(id_number)]).unwrap();
            Signing::Real.sign_transaction(&body, |_| wallet.key)
        }));
        append_block(chain, &entries)
    };
    test.assert_executes(&append_payments(&mut chain, [1, 2]));
    inject_fault(&test, "wrong-receipt", Slot(chain.slot.0 + 1), None);
    assert!(matches!(test.execute_block(&append_payments(&mut chain, [2, 3]))[0], GuardEvent::Veto { .. }));
    let report = replay_incident(&test, chain.slot);
    assert_eq!(report.first_differing_transaction.unwrap().index, 1);
    assert!(report.replay_matches_auditor && !report.replay_matches_primary);
}

#[test]
fn a_scheduler_race_is_settled_and_execution_resumes_serially() {
    for padding_count in [0, PADDING_COUNT] {
        assert_race_settles("scheduler-race", padding_count, 1);
        assert_race_settles("first-pass-race", padding_count, 4);
    }
}

fn assert_race_settles(kind: &str, padding_count: usize, first_wrong_index: u32) {
    let (test, mut chain) = start_with_fault(kind);
    assert_veto_settles(&test, &append_target_block(&mut chain, padding_count));
    let report = replay_incident(&test, chain.slot);
    assert_eq!(report.first_differing_transaction.unwrap().index, first_wrong_index);
    assert!(report.replay_matches_auditor && !report.replay_matches_primary);

    test.assert_executes(&append_target_block(&mut chain, padding_count));
    let status = test.guard.get_status();
    assert_eq!((status.is_serial, status.parallel_block_count, status.veto_count), (true, 1, 1));
    test.guard.enable_parallel().unwrap();
    test.assert_executes(&append_target_block(&mut chain, padding_count));
    assert_eq!(test.guard.get_status().parallel_block_count, 2);
}

#[test]
fn a_race_gives_every_validator_the_same_wrong_result_and_recurs() {
    let wrong_hashes = [(); 3].map(|()| {
        let mut chain = build_genesis();
        let test = TestGuard::start(&chain);
        inject_fault(&test, "scheduler-race", Slot(0), Some(200));
        let mut wrong_hashes = Vec::new();
        for seed in 0..12 {
            let expected = append_random_block(&mut chain, seed);
            let events = test.execute_block(&expected);
            let Some(GuardEvent::Executed(actual)) = events.last() else { panic!("events are {events:?}") };
            assert_same_result(actual, &expected);
            if events.len() > 1 {
                let report = replay_incident(&test, chain.slot);
                assert!(report.replay_matches_auditor);
                wrong_hashes.push(report.primary_result_hash);
            }
        }
        wrong_hashes
    });
    assert!(wrong_hashes[0].len() >= 3, "{wrong_hashes:?}");
    assert!(wrong_hashes.iter().all(|hashes| *hashes == wrong_hashes[0]));
}

#[test]
fn a_transient_fault_is_settled() {
    [0, PADDING_COUNT].into_iter().for_each(assert_transient_faults_settle);
}

fn assert_transient_faults_settle(padding_count: usize) {
    for kind in LEDGER_FAULTS.into_iter().chain(OUTPUT_FAULTS.map(|(kind, _)| kind)) {
        let (test, mut chain) = start_with_fault(&format!("transient-{kind}"));
        assert_veto_settles(&test, &append_target_block(&mut chain, padding_count));
        test.assert_executes(&append_target_block(&mut chain, padding_count));
        test.assert_tip(&chain);
    }
}

#[test]
fn a_persistent_bug_halts_and_its_bundle_names_the_first_differing_transaction() {
    [0, PADDING_COUNT].into_iter().for_each(assert_persistent_bugs_halt);
}

fn assert_persistent_bugs_halt(padding_count: usize) {
    // The fault, the expected index, and whether a correct build replays to the auditor's result.
    for (kind, expected_index, is_auditor_correct) in [
        ("stale-read", Some(2), true),
        ("early-release", Some(0), true),
        ("lost-write", Some(1), true),
        ("wrong-merkle-node", None, true),
        ("program-bug", Some(4), true),
        ("wrong-receipt", Some(1), true),
        ("forged-signature", Some(5), true),
        ("auditor-bug", Some(0), false),
        ("create-value", Some(1), false),
    ] {
        let (test, mut chain) = start_with_fault(kind);
        let (parent, expected) = (chain.clone(), append_target_block(&mut chain, padding_count));
        let events = test.execute_block(&expected);
        let [GuardEvent::Veto { auditor_result_hash, .. }, GuardEvent::Halted(reason)] = &events[..] else {
            panic!("{kind}: events are {events:?}, expected Veto and Halted");
        };
        assert_eq!(*auditor_result_hash == expected.result.compute_hash(), is_auditor_correct, "{kind}");
        assert_eq!(test.guard.get_status().halt_reason.as_ref(), Some(reason));

        let report = replay_incident(&test, chain.slot);
        assert_eq!(
            report.first_differing_transaction.map(|difference| difference.index),
            expected_index,
            "{kind}"
        );
        assert_eq!(report.replay_matches_auditor, is_auditor_correct, "{kind}");
        assert_eq!(report.auditor_refusal.is_some(), kind == "create-value", "{kind}");
        assert_eq!(*auditor_result_hash == Hash::ZERO, kind == "create-value", "{kind}");
        if kind == "lost-write" {
            let keys: Vec<_> = report.record_differences.iter().map(|difference| difference.key).collect();
            assert_eq!(keys, [RecordKey::Account(get_account(2, 1).0)]);
        }

        assert!(test.execute_block(&expected).is_empty(), "{kind}: a halted guard executes nothing");
        assert!(test.base.wait_for_next_height(Duration::ZERO), "{kind}: a halted guard blocks no committer");
        test.assert_tip(&parent);
        TestGuard::start(&parent).assert_executes(&expected);
    }
}

#[test]
fn a_bug_in_the_auditors_overlay_releases_no_later_result() {
    for kind in ["auditor-early-release", "auditor-wrong-overlay", "auditor-skipped-undo"] {
        for has_gate in [true, false] {
            let (test, mut chain) = start_with_fault(kind);
            if !has_gate {
                inject_fault(&test, "remove-gate", Slot(0), None);
            }
            let mut sibling_chain = chain.clone();
            test.assert_executes(&append_target_block(&mut chain, PADDING_COUNT));
            let executed = match kind {
                "auditor-skipped-undo" => append_target_block(&mut sibling_chain, 0),
                _ => append_target_block(&mut chain, PADDING_COUNT),
            };
            let events = test.execute_block(&executed);
            assert!(events.is_empty(), "{kind}: events are {events:?}, expected none");
            assert_eq!(test.mismatches.try_iter().count(), 1, "{kind}");
        }
    }
}

#[test]
fn wrong_receipts_or_records_under_the_right_hash_are_vetoed() {
    for (kind, expected_reason) in OUTPUT_FAULTS {
        let (test, mut chain) = start_with_fault(kind);
        let (parent, expected) = (chain.clone(), append_target_block(&mut chain, PADDING_COUNT));
        let events = test.execute_block(&expected);
        let [GuardEvent::Veto { auditor_result_hash, .. }, GuardEvent::Halted(reason)] = &events[..] else {
            panic!("{kind}: events are {events:?}, expected Veto and Halted");
        };
        assert!(reason.contains(expected_reason), "{kind}: {reason}");
        let report = replay_incident(&test, chain.slot);
        assert_eq!([report.primary_result_hash, *auditor_result_hash], [expected.result.compute_hash(); 2]);
        assert!(report.replay_matches_auditor && !report.replay_matches_primary, "{kind}");
        test.assert_tip(&parent);
    }
}

#[test]
fn proofs_between_overlapping_blocks_come_from_agreed_results() {
    let mut chain = build_genesis();
    let test = TestGuard::start(&chain);
    inject_fault(&test, "transient-lost-write", Slot(chain.slot.0 + 3), None);
    let blocks: Vec<_> = (0..6).map(|_| append_target_block(&mut chain, PADDING_COUNT)).collect();
    let (release, blocked) = crossbeam_channel::bounded::<()>(0);
    test.guard.prove_account(get_account(0, 0), move |_| assert!(blocked.recv().is_err())).unwrap();
    let (sender, proofs) = crossbeam_channel::unbounded();
    for executed in &blocks {
        let sender = sender.clone();
        test.guard.execute_block(executed.block.clone()).unwrap();
        test.guard
            .prove_account(get_account(2, 1), move |proof| sender.send(proof.unwrap().result).unwrap())
            .unwrap();
    }
    drop((release, sender));
    assert_eq!(Vec::from_iter(proofs), Vec::from_iter(blocks.iter().map(|executed| executed.result)));
    assert_eq!(test.guard.get_status().veto_count, 1);
}

/// Queues eight blocks and their finalizations before the guard takes the first. The fault starts at the third.
fn execute_overlapping_blocks(kind: &str) -> (TestGuard, Vec<Chain>, Vec<ExecutedBlock>) {
    let mut chain = build_genesis();
    let test = TestGuard::start(&chain);
    inject_fault(&test, kind, Slot(chain.slot.0 + 4), None);
    let root = append_target_block(&mut chain, PADDING_COUNT);
    test.assert_executes(&root);
    let (blocks, chains): (Vec<_>, Vec<_>) =
        (0..8).map(|_| (append_target_block(&mut chain, PADDING_COUNT), chain.clone())).unzip();
    let (release, blocked) = crossbeam_channel::bounded::<()>(0);
    test.guard.prove_account(get_account(0, 0), move |_| assert!(blocked.recv().is_err())).unwrap();
    for (index, executed) in blocks.iter().enumerate() {
        test.guard.execute_block(executed.block.clone()).unwrap();
        match index {
            3 => test.guard.finalize_block(root.block.get_id()).unwrap(),
            6 => test.guard.finalize_block(blocks[4].block.get_id()).unwrap(),
            _ => {}
        }
    }
    drop(release);
    (test, chains, blocks)
}

#[test]
fn blocks_that_ran_after_a_vetoed_block_run_again_once_it_is_settled() {
    let transient_kinds = LEDGER_FAULTS.map(|kind| format!("transient-{kind}"));
    for kind in transient_kinds.iter().map(String::as_str).chain(["scheduler-race"]) {
        let (test, chains, blocks) = execute_overlapping_blocks(kind);
        let mut events = test.take_events();
        let dispute = Vec::from_iter(events.drain(2..4));
        assert!(matches!(dispute[..], [GuardEvent::Veto { .. }, GuardEvent::RerunAgreed { .. }]), "{kind}");
        assert_eq!(events.len(), blocks.len(), "{kind}");
        for (event, expected) in events.iter().zip(&blocks) {
            let GuardEvent::Executed(actual) = event else { panic!("event is {event:?}, expected Executed") };
            assert_same_result(actual, expected);
        }
        assert!(replay_incident(&test, chains[2].slot).replay_matches_auditor, "{kind}");
        test.assert_tip(&chains[7]);
    }
}

#[test]
fn a_halt_releases_no_later_block_and_returns_to_the_last_agreed_one() {
    for kind in LEDGER_FAULTS.into_iter().chain(["forged-signature", "auditor-bug", "create-value"]) {
        let (test, chains, _) = execute_overlapping_blocks(kind);
        let events = test.take_events();
        assert!(
            matches!(
                events[..],
                [
                    GuardEvent::Executed(_),
                    GuardEvent::Executed(_),
                    GuardEvent::Veto { .. },
                    GuardEvent::Halted(_)
                ]
            ),
            "{kind}: events are {events:?}"
        );
        test.assert_tip(&chains[1]);
    }
}

#[test]
fn without_the_gate_a_race_releases_a_wrong_result() {
    let (test, mut chain) = start_with_fault("scheduler-race");
    inject_fault(&test, "remove-gate", Slot(0), None);
    let expected = append_target_block(&mut chain, PADDING_COUNT);
    let events = test.execute_block(&expected);
    let [GuardEvent::Executed(actual)] = &events[..] else {
        panic!("events are {events:?}, expected Executed")
    };
    assert_ne!(actual.result, expected.result);
}

#[test]
fn a_recheck_that_finds_another_result_halts() {
    let mut chain = build_genesis();
    let test = TestGuard::start(&chain);
    let executed = append_target_block(&mut chain, PADDING_COUNT);
    test.assert_executes(&executed);
    inject_fault(&test, "program-bug", Slot(0), None);
    test.guard.recheck_block(executed.block.get_id()).unwrap();
    assert!(matches!(test.take_events()[..], [GuardEvent::Veto { .. }, GuardEvent::Halted(_)]));
}

#[test]
fn a_stall_changes_no_result() {
    let (test, mut chain) = start_with_fault("stall:20");
    test.assert_executes(&append_target_block(&mut chain, PADDING_COUNT));
    assert!(test.guard.get_status().stage_times.total_us >= 20_000);
}

#[test]
fn an_unknown_fault_name_is_refused() {
    for name in ["", "stall", "stall:x", "transient-scheduler-race"] {
        assert!(name.parse::<FaultKind>().unwrap_err().to_string().contains("expected scheduler-race"));
    }
}

#[test]
fn the_bundle_format_matches_its_fixture() {
    let (test, mut chain) = start_from_genesis(Chain { rules_version: 1, ..build_genesis() }, "lost-write");
    test.execute_block(&append_target_block(&mut chain, PADDING_COUNT));
    let bytes = std::fs::read(test.directory.path().join("incidents/slot-5.incident")).unwrap();
    assert!(bytes == crate::incidents::FIXTURE);
}

#[test]
fn a_later_veto_of_the_same_slot_keeps_every_earlier_bundle() {
    let (first, mut chain) = start_with_fault("lost-write");
    let (parent, expected) = (chain.clone(), append_target_block(&mut chain, PADDING_COUNT));
    first.execute_block(&expected);
    let directory = first.directory.path().join("incidents");
    let read_bundles = || -> BTreeMap<_, _> {
        let entries = std::fs::read_dir(&directory).unwrap().map(Result::unwrap);
        entries.map(|entry| (entry.file_name(), std::fs::read(entry.path()).unwrap())).collect()
    };
    // A restart on the same build adds no copy of its bundle.
    for (kind, expected_count) in
        [("lost-write", 1), ("auditor-bug", 2), ("auditor-bug", 2), ("stale-read", 3)]
    {
        let (earlier_bundles, restarted) = (read_bundles(), TestGuard::start(&parent));
        std::os::unix::fs::symlink(&directory, restarted.directory.path().join("incidents")).unwrap();
        inject_fault(&restarted, kind, chain.slot, None);
        assert!(matches!(restarted.execute_block(&expected)[..], [_, GuardEvent::Halted(_)]));
        let bundles = read_bundles();
        assert_eq!(bundles.len(), expected_count, "{kind}");
        assert!(earlier_bundles.iter().all(|(name, bytes)| bundles[name] == *bytes), "{kind}");
        assert!(bundles.values().all(|bytes| Incident::decode(bytes).is_ok()), "{kind}");
    }
}

/// A node's panic hook stops the thread that panicked, and ends the process later.
#[test]
fn the_veto_does_not_wait_for_an_executor_that_has_stopped_in_a_later_block() {
    for is_replayed in [false, true] {
        let (test, mut chain) = start_with_fault("transient-unhashed-code");
        let blocks = [(); 3].map(|()| append_noops(&mut chain, 32, false));
        let wrong_id = blocks[0].block.get_id();
        let (release_wrong_block, wrong_block_gate) = crossbeam_channel::bounded::<()>(0);
        let (release_later_blocks, later_block_gate) = crossbeam_channel::bounded::<()>(0);
        let observe_audit: AuditObserver = Arc::new(move |_, block| {
            let gate = if block.get_id() == wrong_id { &wrong_block_gate } else { &later_block_gate };
            gate.recv().unwrap_err();
            Box::new(drop)
        });
        test.guard.set_audit_observer(observe_audit).unwrap();
        let initial_count = test.guard.get_status().uncached_signature_count;
        for (index, executed) in blocks.iter().enumerate() {
            match is_replayed && index < 2 {
                true => test.guard.replay_block(executed.block.clone(), build_logged(&blocks[1])).unwrap(),
                false => test.guard.execute_block(executed.block.clone()).unwrap(),
            }
        }
        // The guard verifies the third block only after it has started the second.
        let signature_count = if is_replayed { 32 } else { 3 * 32 };
        while test.guard.get_status().uncached_signature_count < initial_count + signature_count {
            std::thread::sleep(Duration::from_millis(1));
        }
        drop(release_wrong_block);
        let event = test.receive_event();
        drop(release_later_blocks);
        assert!(
            matches!(event, Some(GuardEvent::Veto { block_id, .. }) if block_id == wrong_id),
            "event is {event:?} with is_replayed {is_replayed}, expected the veto"
        );
        let events = test.take_events();
        let Some(GuardEvent::Executed(last)) = events.last() else { panic!("events are {events:?}") };
        assert_same_result(last, &blocks[2]);
    }
}
