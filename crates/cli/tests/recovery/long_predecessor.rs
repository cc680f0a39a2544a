//! The commands read an ended chain whose slots are far above those of its successor.

#[allow(dead_code, clippy::duplicate_mod, reason = "other tests include it too, and use the rest")]
#[path = "../wallet_commands/proxy.rs"]
mod proxy;

use self::proxy::Proxy;
use crate::successor_clients::{SealedArchive, start_validator};

#[test]
fn commands_send_no_slot_of_the_ended_chain_to_its_successor() {
    let mut first = start_validator();
    first.wait_for_blocks(0, 1000);
    first.confirm_payments(0);
    first.cluster.kill_all().unwrap();
    first.write_successor("second", &first.format_sources([0])).unwrap();
    let directory = first.cluster.get_directory().get_path().join("second");
    let archive = SealedArchive::start(&directory, &directory, &[]).unwrap();
    let second = first.start_successor("second");
    let proxy = Proxy::start(&second.cluster.get_rpc_address(0), None);
    let options =
        format!("--rpc {} --old-archive {} --state-dir state --trust-node", proxy.address, archive.address);
    let (id, record) = first.payments.last().unwrap();
    for (command, expected) in [
        ("statement 2".to_owned(), ",transfer,1,,0.01,1000000.20,"),
        ("history 2".to_owned(), "0.01  1000000.20"),
        (format!("transaction {id}"), "credit 0.01 USD: wallet 2"),
    ] {
        let text = first.try_command(&format!("{command} {options}")).unwrap();
        assert!(text.contains(expected), "mesa {command} printed:\n{text}");
    }
    // On a slow machine, the successor may have reached that slot meanwhile.
    let requests = proxy.list_parameters("getBalances");
    assert!(!requests.is_empty());
    assert!(requests.iter().all(|request| request["minContextSlot"] != record.slot.0), "{requests:?}");
}
