//! An archive behind an intermediary that alters the validators' height reports.

#[allow(dead_code, reason = "these tests use a part")]
#[path = "../../wallet_commands/proxy.rs"]
pub mod proxy;

use std::sync::Mutex;

use mesa_client::api::methods::{GetBlock, GetSignedHeight};
use mesa_client::api::{Commitment, RpcError};
use proxy::{Alteration, Faults, Proxy};
use serde_json::{Value, json};

use super::*;

/// The result whose block the intermediary claims.
static OLD_REPORT: Mutex<Value> = Mutex::new(Value::Null);

fn replay_report(response: &mut Value) {
    *response = json!({"jsonrpc": "2.0", "id": response["id"], "result": *OLD_REPORT.lock().unwrap()});
}

fn lower_height(response: &mut Value) {
    if let Some(result) = response.get_mut("result") {
        let report = OLD_REPORT.lock().unwrap();
        result["context"] = report["context"].clone();
        result["value"]["blockId"] = report["value"]["blockId"].clone();
    }
}

pub(super) fn deny_method(response: &mut Value) {
    let error = RpcError::new(ErrorCode::MethodNotFound, "the method does not exist");
    *response = json!({"jsonrpc": "2.0", "id": response["id"], "error": error});
}

#[test]
fn an_intermediary_cannot_make_an_archive_serve_an_outdated_finalized_read() {
    let (mut network, mut archive) = (PaymentCluster::start(build_tuning()), Archive::new());
    let upstreams = network.cluster.list_rpc_addresses();
    let proxies = Vec::from_iter(upstreams.iter().map(|upstream| Proxy::start(upstream, None)));
    let addresses = Vec::from_iter(proxies.iter().map(|proxy| proxy.address.clone()));
    network.confirm_payments(0);
    archive.start_with_validators(&network.cluster, &addresses, &[]);
    archive.assert_has_payments(&network);

    let set_faults = |faults| proxies.iter().for_each(|proxy| proxy.set_faults(faults));
    let count_requests =
        |method| proxies.iter().map(|proxy| proxy.list_parameters(method).len()).sum::<usize>();
    let alterations: [Alteration; 2] = [lower_height, deny_method];
    for alteration in alterations {
        // The archive sends one such request at a time, so no earlier one can return the next payments.
        set_faults(Faults { dropped_method: Some("getRawBlocks"), ..Faults::default() });
        let request_count = count_requests("getRawBlocks");
        archive.wait_until_status(&network, |_| count_requests("getRawBlocks") > request_count);
        let height = archive.wait_until_status(&network, |_| true).finalized_height;
        let block = archive
            .read_value(
                &network,
                &GetBlock { height: Some(height) },
                ReadOptions::FINALIZED.with_min_slot(Slot::GENESIS),
            )
            .unwrap();
        let context = json!({"slot": block.slot, "height": height, "commitment": "finalized"});
        *OLD_REPORT.lock().unwrap() = json!({"context": context, "value": {"blockId": block.id}});
        set_faults(Faults {
            dropped_method: Some("getRawBlocks"),
            response_alteration: Some(("getSignedHeight", alteration)),
            ..Faults::default()
        });
        network.confirm_payments(0);
        network.assert_has_payments(0);

        let result = archive.read_value(&network, &GetBalance { account: BOB_USD }, ReadOptions::FINALIZED);
        assert!(
            result.is_err(),
            "the archive answered a finalized read without finalized payments: {result:?}"
        );
        assert_eq!(count_requests("getSlot"), 0, "the archive requested an unsigned report");
        set_faults(Faults::default());
        archive.assert_has_payments(&network);
    }

    // A report that validator 0 signed for another nonce must not add its stake to that of validator 1.
    *OLD_REPORT.lock().unwrap() = network.runtime.block_on(async {
        let method = GetSignedHeight { nonce: Default::default(), commitment: Commitment::Confirmed };
        json!(Connection::connect(&upstreams[0]).await.unwrap().call(&method).await.unwrap())
    });
    for (index, alteration) in [(0, replay_report as Alteration), (2, deny_method), (3, deny_method)] {
        proxies[index].set_faults(Faults {
            response_alteration: Some(("getSignedHeight", alteration)),
            ..Faults::default()
        });
    }
    archive.wait_until_status(&network, |status| status.node.readiness == Readiness::CatchingUp);
}

fn replace_block_id(block: &mut Value) {
    block["id"] = "01".repeat(32).into();
    block["resultHash"] = "01".repeat(32).into();
}

/// The intermediaries make validators 0 to 2 answer as they would after a restart that has abandoned the blocks of 3.
#[test]
fn a_catch_up_takes_no_block_from_a_validator_that_the_others_contradict() {
    let (mut network, mut archive) = (PaymentCluster::start(build_tuning()), Archive::new());
    let upstreams = network.cluster.list_rpc_addresses();
    let proxies = Vec::from_iter(upstreams.iter().map(|upstream| Proxy::start(upstream, None)));
    let addresses = Vec::from_iter(proxies.iter().map(|proxy| proxy.address.clone()));
    let set_faults = |faults| proxies[..3].iter().for_each(|proxy| proxy.set_faults(faults));
    network.confirm_payments(0);
    archive.start_with_validators(&network.cluster, &addresses, &[]);
    let response_alteration = Some(("getBlock", deny_method as Alteration));
    for faults in [
        // They have other blocks, or have not confirmed the block of one that has.
        Faults { alteration: Some(("getBlock", replace_block_id)), ..Faults::default() },
        Faults { response_alteration, ..Faults::default() },
    ] {
        archive.assert_has_payments(&network);
        archive.kill_process();
        set_faults(faults);
        network.confirm_payments(0);
        let height = network.get_last_payment_height();
        let assert_unstored = |status: &Status| {
            assert!(status.confirmed_height < height, "the archive has stored a block that the others deny");
        };
        let log_path = archive.get_path("log");
        std::fs::remove_file(&log_path).unwrap();
        archive.start_with_validators(&network.cluster, &addresses, &[]);
        archive.wait_until_status(&network, |status| {
            assert_unstored(status);
            std::fs::read_to_string(&log_path).unwrap().contains("no source supplies")
        });
        set_faults(Faults::default());
    }
    archive.assert_has_payments(&network);
}
