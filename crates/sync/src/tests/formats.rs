//! The verification and the encoding of messages.

use super::*;

#[test]
fn a_batch_is_accepted_only_if_every_part_is_confirmed() {
    let chain = Chain::new();
    let verify = |tamper: fn(&mut Vec<BatchBlock>, &mut Vec<BlockResult>, &mut Confirmation)| {
        let (mut blocks, mut confirmation) = (chain.blocks[..2].to_vec(), chain.build_confirmation());
        let mut results = chain.blocks[1..].iter().map(|block| block.summary.result).collect();
        tamper(&mut blocks, &mut results, &mut confirmation);
        verify_batch(&chain.build_sets(), &(1..3), blocks, (&results, &confirmation), ReceiptCheck::Verify)
            .map(|blocks| blocks.len())
    };
    assert_eq!(verify(|_, _, _| {}).unwrap(), 2);
    assert!(verify(|blocks, _, _| blocks.clear()).is_err());
    assert!(verify(|blocks, _, _| drop(blocks.remove(0))).is_err());
    assert!(verify(|blocks, _, _| blocks[0].payload = vec![0, 0]).is_err());
    assert!(verify(|blocks, _, _| blocks[0].receipts[0] ^= 1).is_err());
    assert!(verify(|blocks, _, _| blocks[0].summary.header.timestamp_ms = 1).is_err());
    assert!(verify(|blocks, _, _| blocks[0].summary.result.state_hash.0[0] = 1).is_err());
    assert!(verify(|blocks, _, confirmation| blocks[0].confirmation = Some(confirmation.clone())).is_err());
    assert!(verify(|_, results, _| results.truncate(1)).is_err());
    assert!(verify(|_, _, confirmation| confirmation.vote.slot.0 += 1).is_err());
}

#[test]
fn a_confirmation_covers_no_block_above_its_slot() {
    let chain = Chain::new();
    let mut summary = chain.blocks[2].summary;
    for (slot, is_valid) in [(summary.header.slot, true), (chain.blocks[1].summary.header.slot, false)] {
        summary.header.slot = slot;
        let confirmation = chain.confirm_block(&summary);
        let result = verify_batch(
            &chain.build_sets(),
            &(1..4),
            chain.blocks.clone(),
            (&[], &confirmation),
            ReceiptCheck::Verify,
        );
        assert_eq!(result.is_ok(), is_valid, "a confirmation at slot {slot}");
    }
}

#[test]
fn fetched_blocks_must_link_to_the_stored_ones_at_both_ends() {
    let has_link = |fork_height, stored_heights: &[u64]| {
        let (source, mut local_chain) = (Chain::with_fork(6, fork_height), Chain::with_height(9));
        local_chain.blocks.retain(|block| stored_heights.contains(&block.summary.header.height));
        let (blocks, confirmation) = (source.blocks[3..].to_vec(), source.build_confirmation());
        let blocks =
            verify_batch(&source.build_sets(), &(4..7), blocks, (&[], &confirmation), ReceiptCheck::Verify)
                .unwrap();
        check_adjacent_blocks(&local_chain, &blocks).is_ok()
    };
    assert!(has_link(7, &[3, 6, 7]));
    assert!(!has_link(3, &[3]));
    assert!(!has_link(5, &[3, 6]));
    assert!(!has_link(5, &[3, 7]));
}

#[test]
fn encodings_match_fixtures() {
    let request =
        SyncMessage::Request(Request { id: 2, object: Object::Blocks { heights: 3..4 }, offset: 5 });
    let reply = SyncMessage::Reply(Reply { id: 2, chunk: Some(Chunk { object_length: 3, bytes: vec![4] }) });
    let fixtures = [
        (request, "0100020000000000000003030000000000000004000000000000000500000000000000"),
        (reply, "010102000000000000000103000000000000000100000004"),
    ];
    for (message, expected) in fixtures {
        assert_eq!(hex::encode(message.encode()), expected);
        assert_eq!(SyncMessage::decode(&message.encode()).unwrap(), message);
    }
    assert_eq!(
        SyncMessage::decode(&[2]).unwrap_err().to_string(),
        "sync message version is Some(2), expected 1"
    );
    let chain = Chain::new();
    let batch = BlockBatch::Blocks {
        confirmation: chain.build_confirmation(),
        blocks: chain.blocks,
        results: vec![],
    };
    let objects =
        encode(&(batch, BlockBatch::Gap { next_height: 1 }, SnapshotOffer { height: 2, length: 3 }));
    assert_eq!(
        Hash::digest(&[&objects]).to_string(),
        "ef62afa919afbc6110eb8b6ef637046071d78858d3bdd7b9f4948b7ce085c878"
    );
}

#[test]
fn objects_keep_the_tags_of_earlier_builds() {
    let objects = [
        Object::Offers,
        Object::Sidecar { height: 1 },
        Object::Snapshot { height: 1 },
        Object::Blocks { heights: 1..2 },
        Object::Headers { heights: 1..2 },
        Object::Results { heights: 1..2 },
        Object::Checkpoints { numbers: 1..2 },
    ];
    assert_eq!(objects.each_ref().map(|object| encode(object)[0]), [0, 1, 2, 3, 4, 7, 8]);
    for object in objects {
        assert_eq!(borsh::from_slice::<Object>(&encode(&object)).unwrap(), object);
    }
}
