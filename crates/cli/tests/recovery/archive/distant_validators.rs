//! An archive in another region than its validators.

use super::forged_reports::proxy::{Faults, Proxy};
use super::*;

const ROUND_TRIP: Duration = Duration::from_millis(300);

#[test]
fn a_distant_archive_becomes_ready_and_answers_finalized_reads_with_every_finalized_payment() {
    let (mut network, mut archive) = (PaymentCluster::start(build_tuning()), Archive::new());
    let upstreams = network.cluster.list_rpc_addresses();
    let proxies = Vec::from_iter(upstreams.iter().map(|upstream| Proxy::start(upstream, None)));
    proxies.iter().for_each(|proxy| proxy.set_faults(Faults { delay: ROUND_TRIP, ..Faults::default() }));
    let addresses = Vec::from_iter(proxies.iter().map(|proxy| proxy.address.clone()));
    archive.start_with_validators(&network.cluster, &addresses, &[]);
    archive.wait_until_status(&network, |status| status.node.readiness == Readiness::Ready);

    network.confirm_payments(0);
    network.assert_has_payments(0);
    let (address, start_time) = (archive.get_address(), Instant::now());
    let read_balance = || async {
        Connection::connect(&address)
            .await?
            .read(&GetBalance { account: BOB_USD }, ReadOptions::FINALIZED)
            .await
    };
    let context = loop {
        match network.runtime.block_on(read_balance()) {
            Ok(response) => break response.context,
            Err(error) => assert!(start_time.elapsed() < WAIT_TIMEOUT, "{error}"),
        }
        std::thread::sleep(ROUND_TRIP);
    };
    assert!(context.height >= network.get_last_payment_height(), "{context:?}");
}
