//! Cursors of a chain whose recovery has lost blocks.

use std::path::PathBuf;

use mesa_client::api::methods::{GetBlock, GetPostings};
use mesa_client::api::{Commitment, ErrorCode, PostingFilter, ReadOptions, Topic};
use mesa_client::{Client, ClientOptions, Connection, Cursor};
use mesa_storage::SnapshotHeader;
use mesa_testnet::NetworkDirectory;
use mesa_types::predecessor::Predecessor;
use mesa_types::{BlockId, Slot};

use crate::successor_clients::{SealedArchive, start_validator, write_early_successor};
use crate::support::list_files;

const EXPORT: &str = "export postings --cursor-file cursor --out rows";

#[test]
fn an_ended_chain_accepts_only_the_cursor_of_a_kept_block() {
    let mut network = start_validator();
    let address = network.cluster.get_rpc_address(0);
    network.confirm_payments(0);
    network.wait_for_blocks(0, 2);
    // The history keeps the confirmation of no empty block that closely follows a payment.
    let (last_height, options) =
        (network.get_last_payment_height() + 2, ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS));
    let read_block = async {
        Connection::connect(&address).await?.read(&GetBlock { height: Some(last_height) }, options).await
    };
    let last_block = network.runtime.block_on(read_block).unwrap().value;
    network.confirm_payments(0);
    // Above a snapshot, the archive would replay the block with its confirmation.
    let snapshot_directory = network.get_data_path(0).join("snapshots");
    let is_later =
        |path: &PathBuf| SnapshotHeader::read(path).is_ok_and(|header| header.height > last_height + 64);
    let has_later_snapshots =
        |_: &_| list_files(&snapshot_directory, "snapshot").iter().filter(|path| is_later(path)).count() >= 2;
    network.cluster.wait_until_status(0, has_later_snapshots).unwrap();
    network.try_command(&format!("{EXPORT} --rpc {address}")).unwrap();
    let directory = write_early_successor(&mut network, "next");
    let mut genesis = NetworkDirectory::new(&directory).read_genesis().unwrap();
    genesis.predecessor = genesis.predecessor.map(|old| Predecessor {
        height: last_height,
        result_hash: last_block.result_hash,
        ..old
    });
    std::fs::write(directory.join("genesis.json"), serde_json::to_vec(&genesis).unwrap()).unwrap();
    let archive = SealedArchive::start(&directory, &directory, &[]).unwrap();

    let confirmed_height = network.runtime.block_on(async {
        let client_options = ClientOptions { allows_ended_chain: true, ..ClientOptions::default() };
        let client = Client::connect(&[&archive.address], client_options).await.unwrap();
        let (chain_id, end) = (client.get_genesis().chain_id, client.get_genesis().end.as_ref().unwrap());
        let confirmed_height = end.get_confirmed_height();
        assert!(confirmed_height < last_height);
        for (height, block_id, is_kept) in [
            (confirmed_height, None, true),
            (last_height, Some(last_block.id), true),
            (last_height, Some(BlockId::ZERO), false),
            (last_height, None, false),
            (last_height + 1, Some(last_block.id), false),
        ] {
            let cursor = Cursor { block_id, ..Cursor::new(chain_id, height) };
            let errors = [
                client.subscribe_after(Topic::Slots, Commitment::Finalized, Some(cursor)).await.err(),
                client.open_posting_feed(PostingFilter::default(), Commitment::Finalized, cursor).await.err(),
            ];
            let expected = (!is_kept).then(|| end.build_cursor_error(height).into());
            assert_eq!(errors, [expected.clone(), expected], "{cursor:?}");
        }
        let request: GetPostings =
            serde_json::from_value(serde_json::json!({"afterHeight": last_height + 1})).unwrap();
        assert_eq!(
            client.read(&request, options).await.unwrap_err().get_code(),
            Some(ErrorCode::InvalidParams)
        );
        confirmed_height
    });

    let message = network.try_command(&format!("{EXPORT} --rpc {}", archive.address)).unwrap_err();
    assert!(
        message.contains(&format!("discard what was read above height {confirmed_height},")),
        "{message}"
    );
    let remedy = format!("{EXPORT}-2 --after-height {confirmed_height} --rpc {}", archive.address)
        .replace("cursor ", "cursor-2 ");
    for _ in 0..2 {
        assert!(network.try_command(&remedy).unwrap().contains(&format!("up to height {last_height} ")));
    }
}

#[test]
fn an_export_of_a_successor_needs_the_chain_of_its_height() {
    let mut network = start_validator();
    network.cluster.kill_all().unwrap();
    let chain_id = network.write_successor("next", &network.format_sources([0])).unwrap().chain_id;
    let mut successor = network.start_successor("next");
    successor.wait_for_blocks(0, 40);
    let command = format!("{EXPORT} --after-height 1 --rpc {}", successor.cluster.get_rpc_address(0));
    assert!(successor.try_command(&command).unwrap_err().contains("pass --after-chain"));
    assert!(
        successor
            .try_command(&format!("{command} --after-chain {chain_id}"))
            .unwrap()
            .contains(&chain_id.to_string())
    );
}
