//! Work follows changes instead of subscribers, and the postings feed has every change of a balance once.

use std::time::Duration;

use futures_util::SinkExt;
use mesa_api::methods::{GetHistory, GetPostings};
use mesa_api::{Commitment, ErrorCode, Posting, PostingFilter, ReadOptions, Topic, Update};
use mesa_client::{Client, Cursor, Subscription};
use mesa_rpc::{Resource, RpcConfig};
use mesa_storage::ReceiptLocation;
use mesa_types::*;
use serde_json::json;

use crate::access::build_guardians;
use crate::chain::ROOT_DEPTH;
use crate::support::*;

fn build_topic(accounts: &[u32]) -> Topic {
    Topic::Accounts { accounts: accounts.iter().copied().map(AccountId).collect() }
}

fn confirm_transfers(fixture: &Fixture, wallet: u32, nonces: std::ops::Range<u64>) -> u64 {
    fixture.chain.confirm_block(&Vec::from_iter(nonces.map(|nonce| fixture.sign_transfer(wallet, nonce, 1))))
}

/// Moves every earlier block out of the memory of the server and of the auditor.
fn store_blocks(fixture: &Fixture) -> u64 {
    fixture.confirm_empty_blocks(ROOT_DEPTH + 100);
    fixture.chain.store.flush().unwrap();
    fixture.chain.confirm_block(&[])
}

/// Returns the updates up to `height`, without heartbeats.
async fn collect_updates(subscription: &mut Subscription, height: u64) -> Vec<(u64, Update)> {
    let mut updates = Vec::new();
    while subscription.get_cursor() < Some(height) {
        let notification = subscription.receive_notification().await.unwrap();
        updates.extend(
            Some((notification.context.height, notification.update)).filter(|pair| pair.1 != Update::Slot),
        );
    }
    updates
}

#[tokio::test]
async fn subscriptions_without_a_match_need_no_read_thread() {
    let fixture = Fixture::start_with(RpcConfig { read_threads: 1, ..build_config() }).await;
    let (client, gate) = (fixture.connect_client().await, Gate::new());
    let mut idle = client.subscribe(build_topic(&[5]), Commitment::Confirmed, None).await.unwrap();
    let (blocked_count, mut socket) = (block_reads(&fixture, &gate), open_socket(&fixture).await);
    socket.send(encode_call("getGenesisBalance", json!({"account": 1})).into()).await.unwrap();
    wait_until(|| *blocked_count.lock() == 1).await;
    let height = confirm_transfers(&fixture, 1, 0..500);
    let updates = tokio::time::timeout(Duration::from_secs(60), collect_updates(&mut idle, height)).await;
    gate.open();
    assert_eq!(updates.unwrap(), []);
}

#[tokio::test]
async fn dispatcher_and_index_yield_the_updates_of_a_scan() {
    let fixture = Fixture::start().await;
    let client = fixture.connect_client().await;
    let (account_lists, mut live) = ([&[5][..], &[3], &[7, 4], &[1, 5, 999]], Vec::new());
    for accounts in account_lists {
        live.push(client.subscribe(build_topic(accounts), Commitment::Confirmed, None).await.unwrap());
    }
    // Account 5 has no posting, so only the index of rules version 5 has its events.
    let (from, to) = (AccountId(3), AccountId(5));
    for (round, rules_version) in (0..).zip([4, 5, 5]) {
        fixture.chain.controls.lock().rules_version = Some(rules_version);
        let sign = |nonce, instruction| {
            fixture.sign_envelope(Envelope { fee: 1000, ..build_envelope(1, nonce) }, instruction)
        };
        let (leg, hold_id) = (Leg { from, to, amount: 1 }, round);
        let hold = Instruction::PlaceHold { leg, expiry_slot: Slot(10_000), reference: Reference::default() };
        fixture.chain.confirm_block(&[sign(hold_id, hold), fixture.sign_transfer(0, 200 * round, 1)]);
        fixture.confirm_empty_blocks(5);
        confirm_transfers(&fixture, 0, 200 * round + 1..200 * (round + 1));
        fixture.chain.confirm_block(&[fixture.sign_instruction(
            2,
            round,
            Instruction::VoidHold { from, to, hold_id },
        )]);
    }
    let height = store_blocks(&fixture);
    for ((accounts, live), expected_count) in account_lists.into_iter().zip(&mut live).zip([6, 6, 9, 9]) {
        // A replay of fewer blocks than accounts reads every block.
        let padded = Vec::from_iter(accounts.iter().copied().chain(1000..1900));
        let replay = async |accounts| {
            let mut subscription =
                client.subscribe(build_topic(accounts), Commitment::Confirmed, Some(0)).await.unwrap();
            collect_updates(&mut subscription, height).await
        };
        let expected = replay(&padded[..]).await;
        assert_eq!(expected.len(), expected_count, "accounts {accounts:?}");
        assert!(replay(accounts).await == expected, "the index differs for accounts {accounts:?}");
        assert!(
            collect_updates(live, height).await == expected,
            "the dispatcher differs for accounts {accounts:?}"
        );
    }
}

#[tokio::test]
async fn old_record_is_verified_with_its_group_of_receipts() {
    let fixture = Fixture::start().await;
    let height = confirm_transfers(&fixture, 1, 0..300);
    store_blocks(&fixture);
    for (index, expected_count) in [(0, 16), (47, 16), (300, 13)] {
        let verify_group = |change: fn(&mut mesa_storage::ReceiptGroup)| {
            let mut group =
                fixture.chain.store.read_receipt_group(ReceiptLocation { height, index }).unwrap();
            change(&mut group);
            let (summary, receipts) =
                (group.summary, Vec::from_iter(group.receipts.iter().map(Vec::as_slice)));
            let reference = &fixture.chain.reference;
            let nodes =
                reference.verify_group_nodes(&summary.header.encode(), &summary.result, group.nodes)?;
            reference.verify_receipt_group(&nodes, index, &receipts)
        };
        let verified = verify_group(|_| {}).unwrap();
        assert!(verified.contains_receipt(height, index) && !verified.contains_receipt(height, index ^ 16));
        assert_eq!(verified.count_receipts(), expected_count);
        assert!(verify_group(|group| group.receipts[3][50] ^= 1).is_none());
        assert!(verify_group(|group| group.receipts.swap(0, 1)).is_none());
        assert!(verify_group(|group| group.nodes[5][0] ^= 1).is_none());
        let (store, location) = (&fixture.chain.store, ReceiptLocation { height, index });
        assert_eq!(
            store.read_group_receipts(location),
            Some(store.read_receipt_group(location).unwrap().receipts)
        );
    }
    let request: GetHistory = serde_json::from_value(json!({"account": 3, "limit": 1000})).unwrap();
    assert_eq!(fixture.connect_client().await.call(&request).await.unwrap().value.items.len(), 300);
}

#[tokio::test]
async fn subscriptions_share_a_socket_and_an_unread_one_blocks_no_other() {
    let fixture = Fixture::start().await;
    let client = fixture.connect_client().await;
    let subscribe = async |topic| client.subscribe(topic, Commitment::Confirmed, None).await.unwrap();
    let mut unread = subscribe(build_topic(&[7])).await;
    let mut others = futures_util::future::join_all((0..99).map(|_| subscribe(Topic::Slots))).await;
    // The fixture and the client each have a connection for calls.
    assert_eq!(fixture.get_server().get_statistics().connection_count, 2 + 2);
    for block in 0..8 {
        let height = confirm_transfers(&fixture, 1, 2000 * block..2000 * (block + 1));
        assert_eq!(others[0].receive_notification().await.unwrap().context.height, height);
    }
    wait_until(|| fixture.get_usage(Resource::Subscriptions) == 99).await;
    assert!(collect_updates(&mut unread, 8).await.iter().map(|pair| pair.0).eq(1..=8));
    drop(others);
    wait_until(|| fixture.get_usage(Resource::Subscriptions) == 1).await;
}

async fn read_feed(client: &Client, filter: PostingFilter, heights: std::ops::Range<u64>) -> Vec<Posting> {
    let (mut cursor, mut postings) = (Cursor::from_height(heights.start), Vec::new());
    let mut feed = client.open_posting_feed(filter, Commitment::Confirmed, cursor).await.unwrap();
    while cursor.height < heights.end {
        let batch = feed.receive_batch().await.unwrap();
        assert!(
            batch
                .postings
                .iter()
                .all(|posting| (cursor.height + 1..=batch.cursor.height).contains(&posting.height))
        );
        postings.extend(batch.postings);
        cursor = batch.cursor;
    }
    postings
}

#[tokio::test]
async fn postings_are_decoded_and_filtered_alike_in_pages_and_notifications() {
    let fixture = Fixture::start().await;
    fixture.chain.controls.lock().rules_version = Some(7);
    let guardians = ShortList::try_from_iter([WalletId(0)]).unwrap();
    let instruction = Instruction::SetGuardians { guardians, threshold: 1, requires_approval: false };
    fixture
        .chain
        .confirm_block(&[fixture.sign_envelope(Envelope { fee: 1000, ..build_envelope(2, 0) }, instruction)]);
    let client = fixture.connect_client().await;
    // A row is its two indexes, type, wallet, account, asset, amount and counterparty.
    let cases = [
        (Some(0), None, "1 0 fee 2 4 0 1 null, 1 1 debit 2 5 1 9 3"),
        (Some(0), Some(1), "1 1 debit 2 5 1 9 3"),
        (None, Some(0), "0 0 fee 1 2 0 1 null, 1 0 fee 2 4 0 1 null, 3 0 credit 0 0 0 2 null"),
        (
            None,
            Some(1),
            "0 1 debit 1 3 1 5 3, 0 2 credit 3 7 1 5 1, 1 1 debit 2 5 1 9 3, 1 2 credit 3 7 1 9 2",
        ),
        (Some(1), None, ""),
    ];
    // The third entry is rejected.
    let transfers = [(1, 0, 5), (2, 1, 9), (2, 1, 8)];
    fixture.chain.confirm_block(
        &transfers.map(|(wallet, nonce, amount)| fixture.sign_transfer(wallet, nonce, amount)),
    );
    for _ in ["in memory", "stored"] {
        for (guardian, asset, expected) in cases {
            let filter = PostingFilter { guardian: guardian.map(WalletId), asset: asset.map(AssetId) };
            let postings = read_feed(&client, filter, 1..2).await;
            let names =
                ["entryIndex", "eventIndex", "type", "wallet", "account", "asset", "amount", "counterparty"];
            let rows =
                postings.iter().map(|posting| names.map(|name| json!(posting)[name].to_string()).join(" "));
            assert_eq!(Vec::from_iter(rows).join(", ").replace('"', ""), expected);
            let mut subscription =
                client.subscribe(Topic::Postings(filter), Commitment::Confirmed, Some(1)).await.unwrap();
            let expected =
                Vec::from_iter((!postings.is_empty()).then_some((2, Update::Postings { postings })));
            assert_eq!(collect_updates(&mut subscription, 2).await, expected);
        }
        store_blocks(&fixture);
    }
    let feed = client.open_posting_feed(
        PostingFilter::default(),
        Commitment::Confirmed,
        Cursor::from_height(u64::MAX),
    );
    assert_eq!(feed.await.err().unwrap().get_code(), Some(ErrorCode::InvalidParams));
}

#[tokio::test]
async fn guardian_filter_selects_a_former_customer_up_to_its_removal() {
    let fixture = Fixture::start().await;
    fixture.chain.controls.lock().rules_version = Some(7);
    let sign_policy = |wallet, nonce, guardian, threshold| {
        let guardians = ShortList::try_from_iter([WalletId(guardian)]).unwrap();
        let instruction = Instruction::SetGuardians { guardians, threshold, requires_approval: false };
        fixture.sign_envelope(Envelope { fee: 1000, ..build_envelope(wallet, nonce) }, instruction)
    };
    // The last entry fails, so wallet 1 never has guardian 0.
    fixture.chain.confirm_block(&[
        sign_policy(2, 0, 3, 1),
        fixture.sign_transfer(2, 1, 1),
        sign_policy(1, 0, 0, 2),
    ]);
    // Wallet 2 has guardian 0 for a part of one block, whose delta has no policy of it.
    fixture.chain.confirm_block(&[
        sign_policy(2, 2, 0, 1),
        fixture.sign_transfer(2, 3, 2),
        sign_policy(2, 4, 3, 1),
        fixture.sign_transfer(2, 5, 3),
        sign_policy(1, 1, 3, 1),
    ]);
    fixture.chain.confirm_block(&[fixture.sign_transfer(2, 6, 4)]);
    let (client, filter) =
        (fixture.connect_client().await, PostingFilter { guardian: Some(WalletId(0)), asset: None });
    for _ in ["in memory", "stored"] {
        let request: GetPostings = serde_json::from_value(json!({"afterHeight": 0, "guardian": 0})).unwrap();
        let page = client.read(&request, ReadOptions::CONFIRMED).await.unwrap().value;
        let expected = [(1, 0, 0), (1, 1, 0), (1, 1, 1), (2, 0, 0), (2, 1, 0), (2, 1, 1), (2, 2, 0)];
        assert_eq!(Vec::from_iter(page.items.iter().map(Posting::get_position)), expected);
        let mut subscription =
            client.subscribe(Topic::Postings(filter), Commitment::Confirmed, Some(1)).await.unwrap();
        let notification = subscription.receive_notification().await.unwrap();
        assert_eq!(notification.update, Update::Postings { postings: page.items[3..].to_vec() });
        assert_eq!([page.complete_after_height, notification.complete_after_height], [Some(0); 2]);
        store_blocks(&fixture);
    }
}

/// Returns the wallet of each debit for guardian 0 after `after_height`.
async fn read_debited_customers(fixture: &Fixture, after_height: u64) -> Result<Vec<u32>, Option<ErrorCode>> {
    let mut request: GetPostings =
        serde_json::from_value(json!({"afterHeight": after_height, "guardian": 0, "asset": 1})).unwrap();
    let mut wallets = Vec::new();
    loop {
        let page = fixture
            .connection
            .read(&request, ReadOptions::CONFIRMED)
            .await
            .map_err(|error| error.get_code())?
            .value;
        wallets.extend(page.items.iter().map(|posting| posting.wallet.0));
        request.cursor = page.next_cursor;
        if request.cursor.is_none() {
            return Ok(wallets);
        }
    }
}

#[tokio::test]
async fn former_customer_is_selected_behind_many_removals_by_other_wallets() {
    let fixture = Fixture::start().await;
    fixture.chain.controls.lock().rules_version = Some(7);
    let sign_policy = |wallet, nonce: u64| {
        fixture.sign_instruction(wallet, nonce, build_guardians(&[0][..usize::from(nonce.is_multiple_of(2))]))
    };
    fixture.chain.confirm_block(&[sign_policy(1, 0)]);
    fixture.chain.confirm_block(&[sign_policy(1, 1), sign_policy(1, 2), fixture.sign_transfer(1, 3, 5)]);
    let flood = |nonces: std::ops::Range<u64>| {
        fixture.chain.confirm_block(&Vec::from_iter(nonces.map(|nonce| sign_policy(2, nonce))))
    };
    flood(0..2500);
    fixture.chain.confirm_block(&[
        fixture.sign_transfer(1, 4, 5),
        sign_policy(1, 5),
        fixture.sign_transfer(1, 6, 5),
    ]);
    flood(2500..5000);
    let height =
        fixture.chain.confirm_block(&[fixture.sign_transfer(1, 7, 5), fixture.sign_transfer(2, 5000, 5)]);
    // The second read extends the cached removals to earlier blocks, and the third one to later blocks.
    assert_eq!(read_debited_customers(&fixture, height - 1).await, Ok(vec![]));
    assert_eq!(read_debited_customers(&fixture, 0).await, Ok(vec![1, 1]));
    fixture.chain.confirm_block(&[sign_policy(1, 8), sign_policy(1, 9)]);
    assert_eq!(read_debited_customers(&fixture, 0).await, Ok(vec![1; 4]));
}

#[tokio::test]
async fn guardian_filter_refuses_an_earlier_version_that_may_have_a_former_customer() {
    let fixture = Fixture::start().await;
    fixture.chain.controls.lock().rules_version = Some(6);
    let sign_policy = |wallet, nonce, guardians: &[u32]| {
        fixture.sign_instruction(wallet, nonce, build_guardians(guardians))
    };
    fixture.chain.confirm_block(&[
        sign_policy(1, 0, &[0]),
        fixture.sign_transfer(1, 1, 5),
        sign_policy(1, 2, &[]),
    ]);
    fixture.chain.confirm_block(&[sign_policy(2, 0, &[0]), fixture.sign_transfer(2, 1, 5)]);
    fixture.chain.controls.lock().rules_version = Some(7);
    fixture.chain.confirm_block(&[fixture.sign_transfer(1, 3, 5), sign_policy(2, 2, &[])]);
    assert_eq!(read_debited_customers(&fixture, 0).await, Err(Some(ErrorCode::HistoryUnavailable)));
    assert_eq!(read_debited_customers(&fixture, 1).await, Ok(vec![2]));
}

#[tokio::test]
async fn feed_has_each_posting_once_across_pages_and_a_failover() {
    let fixture = Fixture::start().await;
    let first_server = fixture.chain.start_server(build_config());
    let client =
        Client::connect(&[&first_server.address, &fixture.server.address], build_options()).await.unwrap();
    // The ranges grow over the empty blocks, and then have several pages. The first block alone exceeds a page.
    fixture.confirm_empty_blocks(300);
    confirm_transfers(&fixture, 1, 0..7000);
    (7..20).for_each(|block| _ = confirm_transfers(&fixture, 1, 1000 * block..1000 * (block + 1)));
    let mut cursor = Cursor::from_height(0);
    let mut feed =
        client.open_posting_feed(PostingFilter::default(), Commitment::Confirmed, cursor).await.unwrap();
    let (mut balances, mut first_server) = (Vec::new(), Some(first_server));
    while balances.len() < 20_005 {
        if cursor.height >= feed.get_tip_height() {
            first_server.take_if(|_| balances.len() == 20_003);
            confirm_transfers(&fixture, 1, balances.len() as u64..balances.len() as u64 + 1);
        }
        let batch = feed.receive_batch().await.unwrap();
        balances.extend(
            batch.postings.iter().filter(|posting| posting.account.0 == 7).map(|posting| posting.balance),
        );
        cursor = batch.cursor;
    }
    assert!(first_server.is_none() && balances.iter().copied().eq(balances[0]..balances[0] + 20_005));
}

#[tokio::test]
async fn posting_with_a_wrong_owner_or_receipt_is_not_sent() {
    let faults: [fn(&mut ExecutedBlock); 2] = [
        |block| {
            std::sync::Arc::make_mut(&mut block.delta)
                .accounts
                .0
                .iter_mut()
                .for_each(|pair| pair.1.wallet.0 = 0)
        },
        |block| {
            let mut bytes = block.receipts.as_bytes().to_vec();
            // The amount of the first event.
            bytes[45] ^= 2;
            block.receipts = ReceiptList::decode(bytes).unwrap();
        },
    ];
    for fault in faults {
        let fixture = Fixture::start().await;
        fixture.chain.controls.lock().store_fault = Some(fault);
        confirm_transfers(&fixture, 1, 0..1);
        fixture.chain.controls.lock().store_fault = None;
        fixture.confirm_empty_blocks(ROOT_DEPTH);
        let request: GetPostings = serde_json::from_value(json!({"afterHeight": 0})).unwrap();
        let result = fixture.open_connection().await.read(&request, ReadOptions::CONFIRMED).await;
        assert_eq!(result.unwrap_err().get_code(), Some(ErrorCode::InternalError));
        assert_eq!(std::mem::take(&mut *fixture.chain.mismatches.lock()).len(), 1);
    }
}

#[tokio::test]
async fn pipelined_confirmed_reads_are_answered_in_order_without_tasks() {
    let fixture = Fixture::start().await;
    let mut socket = open_socket(&fixture).await;
    for account in (0..8).cycle().take(800) {
        let call = encode_call("getBalance", json!({"account": account, "commitment": "confirmed"}));
        socket.feed(call.into()).await.unwrap();
    }
    socket.flush().await.unwrap();
    for account in (0..8).cycle().take(800) {
        assert_eq!(receive_json(&mut socket).await["result"]["value"]["id"], account);
    }
}
