//! An archive that copies blocks from another while no validator can report the chain.

use mesa_client::api::limits::MAX_PAGE_ITEMS;

use super::*;

/// Starts a network of one validator, and an archive that has more than `min_height` blocks. Returns its height too.
fn start_source(min_height: u64) -> (PaymentCluster, Archive, u64) {
    let mut layout = TestNetwork { tuning: build_tuning(), ..TestNetwork::new_local(1) };
    layout.parameters.slot_duration_ms = Some(5);
    let network = PaymentCluster::resume(LocalCluster::create(PROGRAM, layout).unwrap(), Vec::new());
    let (mut source, mut height) = (Archive::new(), 0);
    source.start_process(&network.cluster, &[]);
    while height <= min_height {
        let status = source.wait_until_status(&network, |status| status.confirmed_height > height + 100);
        height = status.confirmed_height;
    }
    (network, source, height)
}

#[test]
fn a_trusted_result_lets_an_archive_copy_several_pages_while_no_validator_answers() {
    let (mut network, source, height) = start_source(2 * MAX_PAGE_ITEMS as u64);
    network.cluster.kill_all().unwrap();
    let mut archive = Archive::new();
    archive.extra_settings = format_trusted_results(&network, &source.get_address());
    archive.start_process(&network.cluster, &[source.get_address()]);
    archive.wait_until_status(&network, |status| status.confirmed_height >= height);
}

#[test]
fn validators_with_empty_disks_do_not_stop_the_exchange_between_archives() {
    let (mut network, mut source) = (PaymentCluster::start(build_tuning()), Archive::new());
    source.start_process(&network.cluster, &[]);
    network.confirm_payments(0);
    source.assert_has_payments(&network);
    network.cluster.kill_all().unwrap();
    (0..VALIDATOR_COUNT).for_each(|index| network.cluster.wipe_validator(index).unwrap());
    network.cluster.start_stopped().unwrap();
    for index in 0..VALIDATOR_COUNT {
        network.cluster.wait_until_status(index, |_| true).unwrap();
    }
    let (mut archive, height) = (Archive::new(), network.get_last_payment_height());
    archive.extra_settings = format_trusted_results(&network, &source.get_address());
    archive.start_process(&network.cluster, &[source.get_address()]);
    archive.wait_until_status(&network, |status| status.confirmed_height >= height);
}

#[cfg(feature = "fault-injection")]
#[test]
fn reports_of_stale_validators_do_not_make_an_archive_current() {
    use mesa_client::api::StaleCause;
    use mesa_client::api::methods::GetSlot;

    let (mut network, mut archive) = (PaymentCluster::start(build_tuning()), Archive::new());
    crate::guard::halt_validators(&mut network);
    archive.start_process(&network.cluster, &[]);
    archive.wait_until_status(&network, |_| true);
    let connection = network.runtime.block_on(Connection::connect(&archive.get_address())).unwrap();
    let (options, start_time) = (ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS), Instant::now());
    loop {
        let response =
            network.runtime.block_on(connection.read_with_staleness(&GetSlot {}, options)).unwrap();
        let stale = response.stale.expect("the archive marks its answers while every validator is stale");
        if stale.cause == StaleCause::Stalled {
            break;
        }
        assert!(start_time.elapsed() < WAIT_TIMEOUT, "{stale:?}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[cfg(feature = "fault-injection")]
#[test]
fn the_start_of_an_archive_ends_while_the_validators_are_halted() {
    let (mut network, mut archive) = (PaymentCluster::start(build_tuning()), Archive::new());
    crate::guard::halt_validators(&mut network);
    // The path of the archive's directory can exceed the limit for a socket's.
    let socket_path = network.cluster.get_directory().get_path().join("notify.sock");
    let socket = std::os::unix::net::UnixDatagram::bind(&socket_path).unwrap();
    socket.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    archive.notify_socket_path = Some(socket_path);
    archive.start_process(&network.cluster, &[]);
    let mut buffer = [0; 1024];
    let receive_message = || {
        let length = socket.recv(&mut buffer).ok()?;
        Some(String::from_utf8_lossy(&buffer[..length]).into_owned())
    };
    assert!(std::iter::from_fn(receive_message).any(|message| message.contains("READY=1")));
}
