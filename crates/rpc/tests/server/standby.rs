//! The standby copies of `streamTransactions`.

use bytes::Bytes;
use mesa_api::ErrorCode;
use mesa_client::{ForwarderEvent, ForwarderOptions, StreamEvent, open_stream, start_forwarder};
use mesa_rpc::{Resource, RpcConfig};

use crate::chain::TestChain;
use crate::support::*;

fn build_gateway_config() -> RpcConfig {
    RpcConfig { accepts_standby: true, ..build_config() }
}

#[tokio::test]
async fn copy_is_not_admitted_and_ends_only_with_its_own_signature_or_a_timeout() {
    let fixture = Fixture::start_on(TestChain::new("test", 6), build_gateway_config()).await;
    let [early, late, guessed, rival, absent] =
        [1, 2, 3, 4, 5].map(|wallet| fixture.sign_transfer(wallet, 0, 5));
    let mut unsigned = guessed.to_vec();
    *unsigned.last_mut().unwrap() ^= 1;
    let superseded = fixture.sign_transfer(4, 0, 6);
    let other_body = [&absent[..absent.len() - 16], &late[late.len() - 16..]].concat();
    let (mut sender, mut receiver) = open_stream(&fixture.server.address).await.unwrap();
    let block = fixture.chain.store_block(&[late.clone(), early.clone(), guessed, rival]);
    sender.send_standby_copies(0, [&late[..], &unsigned, &superseded, &absent, &other_body]).await.unwrap();
    sender.set_early_outcomes(true);
    sender.send_standby_copies(5, [&early[..], b"malformed"]).await.unwrap();
    let StreamEvent::Refusals(refusals) = receiver.receive_event().await.unwrap() else {
        panic!("no refusal")
    };
    assert_eq!((refusals.sequences, refusals.error.get_name()), (vec![6], ErrorCode::Malformed));
    assert_eq!(fixture.chain.take_ready_transactions(), [] as [Bytes; 0]);

    fixture.chain.notify_early_receipts(&block, &[], |_| ());
    fixture.chain.notify_servers(&block);
    for expected in [(vec![5], vec![1]), (vec![0], vec![0])] {
        let StreamEvent::Outcomes(outcomes) = receiver.receive_event().await.unwrap() else {
            panic!("no outcome")
        };
        assert_eq!(((outcomes.sequences, outcomes.entry_indexes), outcomes.superseded), (expected, vec![]));
    }
    let receive_refusals = async {
        loop {
            match receiver.receive_event().await.unwrap() {
                StreamEvent::Refusals(refusals) => break refusals,
                event => assert!(matches!(event, StreamEvent::Finalized(_)), "{event:?}"),
            }
        }
    };
    let mut refusals = fixture.run_with_blocks(receive_refusals).await;
    refusals.sequences.sort_unstable();
    assert_eq!((refusals.sequences, refusals.error.get_name()), (vec![1, 2, 3, 4], ErrorCode::Timeout));
    assert_eq!(
        (fixture.get_usage(Resource::AwaitedTransactions), fixture.chain.mismatches.lock().len()),
        (0, 0)
    );
}

#[tokio::test]
async fn forwarder_sends_standby_copies_only_to_gateways() {
    for config in [build_gateway_config(), build_config()] {
        let first = Fixture::start_with(config.clone()).await;
        let second = Fixture::start_on(first.chain.clone(), config.clone()).await;
        let addresses = [&first.server.address, &second.server.address];
        let options = ForwarderOptions { hedge_delay: TEST_TIMEOUT, ..Default::default() };
        let (forwarder, mut events) = start_forwarder(&addresses, first.chain.chain_id, options).unwrap();
        wait_until(|| forwarder.get_statistics().preferred_count > 0).await;
        // The first transactions may precede the measurement of the second node.
        let mut repeated_count = 0;
        for nonce in 0..if config.accepts_standby { 1000 } else { 5 } {
            forwarder.submit_transaction(nonce, first.sign_transfer(1, nonce, 1)).unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            let mut has_ended = false;
            while !has_ended {
                for event in first.run_with_blocks(events.receive_events()).await {
                    match event {
                        ForwarderEvent::Ended { .. } => has_ended = true,
                        ForwarderEvent::Repeated { .. } => repeated_count += 1,
                        event => assert!(matches!(event, ForwarderEvent::Finalized(_)), "{event:?}"),
                    }
                }
            }
            if repeated_count > 0 {
                break;
            }
        }
        assert_eq!(
            (repeated_count > 0, forwarder.get_statistics().hedged_count),
            (config.accepts_standby, 0)
        );
    }
}
