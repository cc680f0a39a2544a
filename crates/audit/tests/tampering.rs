//! Audits a mock validator that serves an honest history, or one with a single alteration.

#[path = "../../auditor/tests/support/mod.rs"]
mod support;

use futures_util::{SinkExt, StreamExt};
use mesa_api::encoding::Base64;
use mesa_api::{ErrorCode, RpcError};
use mesa_audit::{AuditError, EncodedBlock, Progress, Replay, Report, StartError, audit_history};
use mesa_auditor::{Auditor, Genesis, Head};
use serde_json::{Value, json};
use support::instructions::encode_transfer;
use support::{Chain, build_snapshot, build_versioned_block, derive_key, encode, seal_snapshot, sign_digest};
use tokio::net::TcpListener;

const BLOCK_COUNT: u64 = 9;
const PAGE_LENGTH: usize = 2;

/// Nine blocks of one transfer each, at slots 10, 20 and so on. Heights 3 and 4 have no confirmation of their own.
/// The confirmation at each height finalizes the block two below it.
struct History {
    genesis_json: String,
    /// Indexed by height, as is `heads`.
    snapshots: Vec<Vec<u8>>,
    heads: Vec<Head>,
    blocks: Vec<EncodedBlock>,
}

fn wrap_bytes(bytes: Vec<u8>) -> Base64 {
    Base64(bytes.into())
}

fn flip_bit(field: &mut Base64, offset: usize) {
    let mut bytes = field.0.to_vec();
    bytes[offset] ^= 1;
    *field = wrap_bytes(bytes);
}

fn sign_confirmation(head: &Head, root: &Head, signer_count: u32) -> Option<Base64> {
    let vote = encode![
        head.slot,
        head.block_id,
        head.compute_result_hash(),
        root.block_id,
        root.compute_result_hash()
    ];
    let digest = blake3::keyed_hash(&head.chain_id, &vote).into();
    let signatures = (0..signer_count).flat_map(|index| sign_digest(100 + index, 3, digest)).collect();
    Some(wrap_bytes([vote, encode![1u32, (1u8 << signer_count) - 1, 0u8, signer_count], signatures].concat()))
}

/// Executes a transfer of `amount` in a child of the chain's head.
fn append_block(chain: &mut Chain, amount: u64) -> EncodedBlock {
    append_versioned_block(chain, 1, amount)
}

fn append_versioned_block(chain: &mut Chain, version: u8, amount: u64) -> EncodedBlock {
    append_dated_block(chain, version, 0, amount)
}

fn append_dated_block(chain: &mut Chain, version: u8, timestamp_ms: u64, amount: u64) -> EncodedBlock {
    let parent = chain.auditor.get_head();
    let entry = chain.sign_draft(&chain.draft_transaction(1, encode_transfer(4, 7, amount)));
    let (mut header, payload) = build_versioned_block(version, &parent, 10 * (parent.height + 1), &[entry]);
    header[81..89].copy_from_slice(&timestamp_ms.to_le_bytes());
    let result = chain
        .auditor
        .execute_block(&chain.auditor.get_checker().check_block(&header, &payload).unwrap())
        .unwrap();
    EncodedBlock {
        header: wrap_bytes(header),
        payload: wrap_bytes(payload),
        result: wrap_bytes(encode![
            parent.compute_result_hash(),
            result.block_id,
            result.state_hash,
            result.receipts_hash
        ]),
        receipts: wrap_bytes(result.receipt_bytes),
        confirmation: None,
    }
}

impl History {
    fn build_chain() -> Self {
        let mut snapshot = build_snapshot(&[0, 1, 2, 3].map(derive_key), 3, u64::MAX);
        let validators = [100, 101, 102, 103]
            .map(|seed| json!({"stake": 1, "key": hex::encode(derive_key(seed)), "bls": null}));
        let genesis_json = json!({
            "version": 1, "name": "test", "state_hash": hex::encode(&snapshot[124..156]), "scheme": "ed25519",
            "slot_duration_ms": 20, "window_timeout_ms": 400, "epoch_length_windows": 64, "max_block_bytes": 16384,
            "validators": validators,
        })
        .to_string();
        let head = Genesis::parse_json(genesis_json.as_bytes()).unwrap().get_head();
        snapshot[12..92].copy_from_slice(&encode![head.chain_id, head.slot, head.height, head.block_id]);
        let mut history =
            Self { genesis_json, snapshots: vec![snapshot], heads: vec![head], blocks: Vec::new() };
        let mut chain = history.load_chain(0);
        for height in 1..=BLOCK_COUNT as usize {
            let mut block = append_block(&mut chain, 1);
            history.heads.push(chain.auditor.get_head());
            history.snapshots.push(chain.write_snapshot());
            if ![3, 4].contains(&height) {
                block.confirmation =
                    sign_confirmation(&history.heads[height], &history.heads[height.saturating_sub(2)], 3);
            }
            history.blocks.push(block);
        }
        history
    }

    fn load_chain(&self, height: usize) -> Chain {
        Chain { auditor: Auditor::load_snapshot(&self.snapshots[height][..]).unwrap(), ..Chain::new() }
    }

    fn start_replay(&self, height: usize) -> Result<Replay, StartError> {
        Replay::new(
            Genesis::parse_json(self.genesis_json.as_bytes()).unwrap(),
            mesa_audit::Clock::from_genesis_json(self.genesis_json.as_bytes()).unwrap(),
            self.load_chain(height).auditor,
        )
    }

    fn build_page(&self, first_height: u64, confirmed_height: u64) -> Value {
        let confirmed_blocks = self.blocks.iter().take(confirmed_height as usize);
        let blocks: Vec<_> = confirmed_blocks.skip(first_height as usize - 1).take(PAGE_LENGTH).collect();
        let context =
            json!({"slot": 10 * confirmed_height, "height": confirmed_height, "commitment": "confirmed"});
        json!({"result": {"context": context, "value": blocks}})
    }

    async fn audit_once(self, start_height: usize) -> (Result<(), AuditError>, Report) {
        let mut replay = self.start_replay(start_height).unwrap();
        let address =
            start_server(move |first_height| Some(self.build_page(first_height, BLOCK_COUNT))).await;
        (audit_history(&mut replay, &address, false, |_| ()).await, replay.get_report().clone())
    }
}

/// Answers each request with `respond(firstHeight)`, or closes the connection if that is `None`.
async fn start_server(mut respond: impl FnMut(u64) -> Option<Value> + Send + 'static) -> String {
    let chain_id = History::build_chain().heads[0].chain_id;
    start_rpc_server(move |request| match request["params"]["firstHeight"].as_u64() {
        Some(first_height) => respond(first_height),
        None => Some(build_status(chain_id)),
    })
    .await
}

fn build_status(chain_id: [u8; 32]) -> Value {
    let context = json!({"slot": 0, "height": 0, "commitment": "confirmed"});
    json!({"result": {"context": context, "value": {"chainId": hex::encode(chain_id)}}})
}

/// Answers each request with `respond(request)`, or closes the connection if that is `None`.
async fn start_rpc_server(mut respond: impl FnMut(&Value) -> Option<Value> + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        loop {
            let mut socket =
                tokio_tungstenite::accept_async(listener.accept().await.unwrap().0).await.unwrap();
            while let Some(Ok(message)) = socket.next().await
                && let Ok(request) = serde_json::from_slice::<Value>(&message.into_data())
                && let Some(mut response) = respond(&request)
            {
                (response["jsonrpc"], response["id"]) = ("2.0".into(), request["id"].clone());
                if socket.send(response.to_string().into()).await.is_err() {
                    break;
                }
            }
        }
    });
    address
}

#[tokio::test(flavor = "multi_thread")]
async fn honest_history_passes_from_genesis_and_from_a_snapshot() {
    for (start_height, block_count, confirmation_count) in [(0, 9, 7), (3, 6, 5)] {
        let history = History::build_chain();
        let state_hash = hex::encode(history.heads[9].state_hash);
        let (outcome, report) = history.audit_once(start_height).await;
        outcome.unwrap();
        assert_eq!(
            (report.block_count, report.entry_count, report.confirmation_count),
            (block_count, block_count, confirmation_count)
        );
        assert_eq!(
            (report.confirmed_slot, report.finalized_height, report.state_hash),
            (Some(90), Some(7), Some(state_hash))
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_alteration_is_found_at_its_height() {
    type Alteration = fn(&mut History);
    let cases: [(&str, Alteration); 14] = [
        ("payload hash", |history| flip_bit(&mut history.blocks[5].payload, 9)),
        ("parent_id", |history| flip_bit(&mut history.blocks[5].header, 17)),
        ("served block_id", |history| flip_bit(&mut history.blocks[5].header, 81)),
        ("served receipt 0", |history| flip_bit(&mut history.blocks[5].receipts, 50)),
        ("served state_hash", |history| flip_bit(&mut history.blocks[5].result, 64)),
        ("served result has 0 bytes", |history| history.blocks[5].result = Base64::default()),
        ("its height is 7", |history| drop(history.blocks.remove(5))),
        ("invalid signature", |history| flip_bit(history.blocks[5].confirmation.as_mut().unwrap(), 200)),
        ("hold stake 2", |history| {
            history.blocks[5].confirmation = sign_confirmation(&history.heads[6], &history.heads[4], 2)
        }),
        ("confirmed block_id", |history| {
            history.blocks[5].confirmation = history.blocks[4].confirmation.clone()
        }),
        // A different, correctly executed block under the real confirmation.
        ("confirmed block_id", |history| {
            let confirmation = history.blocks[5].confirmation.take();
            history.blocks[5] = EncodedBlock { confirmation, ..append_block(&mut history.load_chain(5), 2) };
        }),
        // Every validator signs a wrong result, as they would with a shared bug.
        ("confirmed result_hash", |history| {
            let head = Head { state_hash: [1; 32], ..history.heads[6] };
            history.blocks[5].confirmation = sign_confirmation(&head, &history.heads[4], 4);
        }),
        ("confirmed slot", |history| {
            history.blocks[5].confirmation =
                sign_confirmation(&Head { slot: 61, ..history.heads[6] }, &history.heads[4], 4);
        }),
        ("root_result_hash", |history| {
            let root = Head { state_hash: [1; 32], ..history.heads[4] };
            history.blocks[5].confirmation = sign_confirmation(&history.heads[6], &root, 4);
        }),
    ];
    for (cause, alter) in cases {
        let mut history = History::build_chain();
        alter(&mut history);
        let (outcome, report) = history.audit_once(0).await;
        let Err(AuditError::Finding(finding)) = outcome else { panic!("{outcome:?}, expected {cause}") };
        assert!(finding.height == 6 && finding.cause.contains(cause), "{finding}, expected {cause}");
        assert_eq!(report.confirmed_height, Some(5));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_without_a_confirmation_are_never_reported_as_verified() {
    let mut history = History::build_chain();
    history.blocks[2] = append_block(&mut history.load_chain(2), 2);
    let (outcome, report) = history.audit_once(0).await;
    assert!(matches!(outcome, Err(AuditError::Finding(_))), "{outcome:?}");
    assert_eq!((report.confirmed_height, report.entry_count), (Some(2), 2));

    let mut history = History::build_chain();
    history.blocks[8] = append_block(&mut history.load_chain(8), 2);
    assert!(matches!(history.audit_once(0).await.0, Err(AuditError::Unconfirmed(9))));

    let mut history = History::build_chain();
    history.blocks.truncate(6);
    assert!(matches!(history.audit_once(0).await.0, Err(AuditError::MissingBlock { height: 7, .. })));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_falling_rules_version_is_found() {
    let mut history = History::build_chain();
    let mut chain = history.load_chain(0);
    history.blocks = [1, 2, 2, 1].map(|version| append_versioned_block(&mut chain, version, 1)).into();
    let (outcome, _) = history.audit_once(0).await;
    let Err(AuditError::Finding(finding)) = outcome else { panic!("{outcome:?}, expected a finding") };
    assert_eq!((finding.height, &*finding.cause), (4, "its rules version is 1, expected at least 2"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_falling_time_is_found_from_rules_version_5() {
    // Blocks of version 4 are one slot apart, and the median ignores the last one's timestamp.
    let medians = (1..=64).map(|height| (4, 20 * height)).chain([(4, 0), (5, 1_299)]);
    let chains = [(vec![(4, 9_000), (4, 1_000), (5, 9_500), (5, 9_499)], 9_500), (medians.collect(), 1_300)];
    for (headers, min_time_ms) in chains {
        let history = History::build_chain();
        let mut chain = history.load_chain(0);
        let blocks =
            headers.iter().map(|(version, time_ms)| append_dated_block(&mut chain, *version, *time_ms, 1));
        let finding = history.start_replay(0).unwrap().replay_blocks(&Vec::from_iter(blocks)).unwrap_err();
        let expected =
            format!("its time is {}, expected at least the preceding block's {min_time_ms}", min_time_ms - 1);
        assert_eq!((finding.height, finding.cause), (headers.len() as u64, expected));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn forged_snapshots_are_refused() {
    let mut history = History::build_chain();
    for height in [0, 5] {
        // Replaces a byte of wallet 0's key.
        history.snapshots[height][216] ^= 1;
        seal_snapshot(&mut history.snapshots[height]);
    }
    history.snapshots[1][12] ^= 1;
    assert!(matches!(history.start_replay(0), Err(StartError::WrongGenesisState)));
    assert!(matches!(history.start_replay(1), Err(StartError::WrongChain { .. })));
    let (outcome, report) = history.audit_once(5).await;
    assert!(matches!(outcome, Err(AuditError::Finding(_))) && report.confirmed_height.is_none());
    assert!(matches!(History::build_chain().audit_once(9).await.0, Err(AuditError::Unconfirmed(9))));
}

#[tokio::test(flavor = "multi_thread")]
async fn following_survives_a_disconnection_and_stops_at_a_wrong_block() {
    let mut history = History::build_chain();
    flip_bit(&mut history.blocks[8].receipts, 50);
    let mut replay = history.start_replay(0).unwrap();
    let mut request_count = 0;
    let address = start_server(move |first_height| {
        request_count += 1;
        (request_count != 4).then(|| history.build_page(first_height, request_count - 1))
    })
    .await;
    let mut retry_count = 0;
    let count_retries =
        |progress: Progress| retry_count += usize::from(matches!(progress, Progress::Retrying(_)));
    let outcome = audit_history(&mut replay, &address, true, count_retries).await;
    assert!(matches!(outcome, Err(AuditError::Finding(finding)) if finding.slot == Some(90)));
    assert_eq!((retry_count, replay.get_report().confirmed_height), (1, Some(8)));
}

#[tokio::test(flavor = "multi_thread")]
async fn pruned_history_ends_even_a_following_audit() {
    let address =
        start_server(|_| Some(json!({"error": RpcError::new(ErrorCode::HistoryUnavailable, "pruned")})))
            .await;
    let outcome =
        audit_history(&mut History::build_chain().start_replay(0).unwrap(), &address, true, |_| ()).await;
    assert!(matches!(outcome, Err(AuditError::HistoryUnavailable(_))), "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn following_ends_when_a_restore_replaces_the_chain() {
    let history = History::build_chain();
    let (mut replay, mut is_restored) = (history.start_replay(0).unwrap(), false);
    let address = start_rpc_server(move |request| match request["params"]["firstHeight"].as_u64() {
        None => Some(build_status(if is_restored { [7; 32] } else { history.heads[0].chain_id })),
        Some(first_height) if is_restored => Some(history.build_page(first_height, 0)),
        Some(first_height) => {
            is_restored = first_height > BLOCK_COUNT;
            (!is_restored).then(|| history.build_page(first_height, BLOCK_COUNT))
        }
    })
    .await;
    let check_progress = |progress: Progress| {
        let is_waiting = matches!(progress, Progress::Replayed { served_height: 0, .. });
        assert!(!is_waiting, "the audit waits for a block of another chain");
    };
    let message = audit_history(&mut replay, &address, true, check_progress).await.unwrap_err().to_string();
    assert!(message.contains(&format!("serves chain {}", hex::encode([7; 32]))), "{message}");
    assert_eq!(replay.get_report().confirmed_height, Some(BLOCK_COUNT));
}

#[test]
fn replay_verifies_with_the_library() {
    // The text includes the address of the verifying function.
    let checker = History::build_chain().start_replay(0).unwrap().get_checker();
    assert_eq!(format!("{checker:?}"), format!("{:?}", checker.with_library_verifier()));
}

#[test]
fn an_audit_that_compared_no_answer_fails() {
    let outcome = mesa_audit::require_compared_answers(&mut History::build_chain().start_replay(0).unwrap());
    assert!(matches!(outcome, Err(AuditError::NothingCompared(0))), "{outcome:?}");
}

#[test]
fn parallel_ranges_find_a_wrong_block_and_a_snapshot_that_does_not_follow_from_the_genesis() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let audit_in_ranges = |history: History| {
        let history = std::sync::Arc::new(history);
        let served = history.clone();
        let address = runtime.block_on(start_rpc_server(move |request| {
            Some(match request["params"]["firstHeight"].as_u64() {
                Some(first_height) => served.build_page(first_height, BLOCK_COUNT),
                None if request["method"] == "getStatus" => build_status(served.heads[0].chain_id),
                // There is no later validator set.
                None => served.build_page(BLOCK_COUNT + 1, BLOCK_COUNT),
            })
        }));
        let start_replay = |height| Ok::<_, AuditError>(history.start_replay(height as _).unwrap());
        let genesis_json = history.genesis_json.as_bytes();
        let mut replay =
            mesa_audit::audit_ranges(&runtime, genesis_json, &address, &[2, 5, 7], 2, start_replay)?;
        runtime
            .block_on(audit_history(&mut replay, &address, false, |_| ()))
            .map(|()| replay.get_report().clone())
    };
    let report = audit_in_ranges(History::build_chain()).unwrap();
    let expected = runtime.block_on(History::build_chain().audit_once(0)).1;
    assert_eq!(json!(report), json!(expected));

    let mut history = History::build_chain();
    flip_bit(&mut history.blocks[4].receipts, 50);
    let outcome = audit_in_ranges(history);
    assert!(matches!(&outcome, Err(AuditError::Finding(finding)) if finding.height == 5), "{outcome:?}");

    let mut history = History::build_chain();
    history.snapshots[7][216] ^= 1;
    seal_snapshot(&mut history.snapshots[7]);
    let outcome = audit_in_ranges(history);
    assert!(matches!(outcome, Err(AuditError::WrongSnapshot(7))), "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ended_chain_passes_only_if_it_is_served_up_to_exactly_its_last_block() {
    for (served_height, expected) in [
        (6, Some("serves blocks up to height 6, but the successor has ended the chain at height 7")),
        (7, None),
        (8, Some("the successor has ended the chain at height 7")),
    ] {
        let history = History::build_chain();
        let mut replay = history.start_replay(0).unwrap();
        replay.set_last_result(7, history.heads[7].compute_result_hash());
        let address =
            start_server(move |first_height| Some(history.build_page(first_height, served_height))).await;
        let message =
            audit_history(&mut replay, &address, false, |_| ()).await.err().map(|error| error.to_string());
        assert_eq!(message.is_some(), expected.is_some(), "{message:?}");
        assert!(
            message.iter().zip(expected).all(|(message, expected)| message.contains(expected)),
            "{message:?}"
        );
    }
}
