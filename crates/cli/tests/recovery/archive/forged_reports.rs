//! An archive behind an intermediary that alters the validators' unsigned height reports.

#[allow(dead_code, reason = "these tests use a part")]
#[path = "../../wallet_commands/proxy.rs"]
mod proxy;

use std::sync::atomic::{AtomicU64, Ordering};

use proxy::{Faults, Proxy};

use super::*;

static REPORTED_HEIGHT: AtomicU64 = AtomicU64::new(0);

#[test]
#[should_panic(expected = "the archive's finalized read lacks finalized payments")]
fn known_issue_an_intermediary_makes_an_archive_serve_an_outdated_finalized_read() {
    let (mut network, mut archive) = (PaymentCluster::start(build_tuning()), Archive::new());
    let upstreams = network.cluster.list_rpc_addresses();
    let proxies = Vec::from_iter(upstreams.iter().map(|upstream| Proxy::start(upstream, None)));
    let addresses = Vec::from_iter(proxies.iter().map(|proxy| proxy.address.clone()));
    network.confirm_payments(0);
    archive.start_with_validators(&network.cluster, &addresses, &[]);
    archive.assert_has_payments(&network);

    let faults = Faults {
        dropped_method: Some("getRawBlocks"),
        response_alteration: Some(("getSlot", |response| {
            if let Some(height) = response.pointer_mut("/result/context/height") {
                *height = REPORTED_HEIGHT.load(Ordering::SeqCst).into();
            }
        })),
        ..Faults::default()
    };
    proxies.iter().for_each(|proxy| proxy.set_faults(faults));
    // The archive sends one such request at a time, so no earlier one can return the next payments.
    let count_requests =
        || proxies.iter().map(|proxy| proxy.list_parameters("getRawBlocks").len()).sum::<usize>();
    let request_count = count_requests();
    archive.wait_until_status(&network, |_| count_requests() > request_count);
    network.confirm_payments(0);
    network.assert_has_payments(0);

    let start_time = Instant::now();
    let balance = loop {
        REPORTED_HEIGHT
            .store(archive.wait_until_status(&network, |_| true).finalized_height, Ordering::SeqCst);
        match archive.read_value(&network, &GetBalance { account: BOB_USD }, ReadOptions::FINALIZED) {
            Ok(account) => break account.balance,
            Err(error) => assert!(start_time.elapsed() < WAIT_TIMEOUT, "{error}"),
        }
        std::thread::sleep(Duration::from_millis(25));
    };
    let expected = INITIAL_BALANCE + network.payments.len() as u64;
    assert_eq!(balance, expected, "the archive's finalized read lacks finalized payments");
}
