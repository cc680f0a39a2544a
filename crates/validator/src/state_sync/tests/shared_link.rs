//! A backfill on a link that consensus needs too.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use super::*;

const END_HEIGHT: u64 = 4_000;

struct SharedLink {
    heights: MissingHeights,
    is_catching_up: AtomicBool,
    requests: Mutex<Vec<Object>>,
}

impl BackfillTarget for SharedLink {
    fn list_heights(&self) -> Vec<Range<u64>> {
        self.heights.list_heights()
    }

    fn find_block_id(&self, kind: LinkKind, height: u64) -> Option<BlockId> {
        self.heights.find_block_id(kind, height)
    }

    fn store_blocks(&self, blocks: &[StoredBlock]) -> anyhow::Result<()> {
        self.heights.store_blocks(blocks)
    }

    fn record_unavailable_heights(&self, heights: Range<u64>) -> bool {
        panic!("{heights:?} were given up")
    }

    fn is_catching_up(&self) -> bool {
        self.is_catching_up.load(Ordering::Relaxed)
    }
}

/// Backfills from four peers. A request for an object that `is_saturating` starts a catch-up, which ends after the step.
/// Returns each step's requests, and whether a lag during the step is replayed.
fn run_backfill(is_saturating: fn(&Object) -> bool) -> Vec<(Vec<Object>, bool)> {
    let (chain, (handle, queues)) = (Arc::new(Chain::with_height(END_HEIGHT)), SyncHandle::new());
    let target = Arc::new(SharedLink {
        heights: MissingHeights(Mutex::new(vec![Range { start: 1, end: END_HEIGHT }]), chain.clone()),
        is_catching_up: AtomicBool::new(false),
        requests: Mutex::default(),
    });
    let (peer_chain, link) = (chain.clone(), target.clone());
    let answer_request = move |peer, frame: bytes::Bytes| {
        let Request { id, object, .. } = decode_request(&frame);
        link.is_catching_up.fetch_or(is_saturating(&object), Ordering::Relaxed);
        link.requests.lock().push(object.clone());
        let Object::Blocks { heights } = object else {
            return assert!(answer_header_request(&peer_chain, &handle, peer, &frame));
        };
        let blocks = peer_chain.blocks[heights.start as usize - 1..heights.end as usize - 1].to_vec();
        let confirmation = peer_chain.confirm_block(&blocks[blocks.len() - 1].summary);
        send_object(&handle, peer, id, encode(&BlockBatch::Blocks { blocks, results: vec![], confirmation }));
    };
    // Replies are queued before the fetcher waits, so no request is overdue.
    let mut fetcher = Fetcher::new(Arc::new(answer_request), queues.replies, Duration::from_secs(600));
    let (mut backfill, peers) = (Backfill::new(ValidatorId(9), None), [0, 1, 2, 3].map(ValidatorId));
    let mut steps = Vec::new();
    while !target.list_heights().is_empty() {
        assert!(steps.len() < 1_000, "{:?} remain", target.list_heights());
        let start_time = Instant::now();
        backfill.run_step(&*target, &mut fetcher, &chain.build_sets(), &peers).unwrap();
        target.is_catching_up.store(false, Ordering::Relaxed);
        let requests = std::mem::take(&mut *target.requests.lock());
        steps.push((requests, backfill.throttle.is_replay_preferred(start_time)));
    }
    steps
}

fn count_blocks(object: &Object) -> u64 {
    if let Object::Blocks { heights } = object { heights.end - heights.start } else { 0 }
}

#[test]
fn a_backfill_yields_the_link_to_each_catch_up_and_requests_nothing_twice() {
    let steps = run_backfill(|_| true);
    let block_counts: Vec<u64> =
        steps.iter().map(|(requests, _)| requests.iter().map(count_blocks).sum()).collect();
    assert_eq!(block_counts.iter().sum::<u64>(), END_HEIGHT - 1);
    let first_index = block_counts.iter().position(|count| *count > 0).unwrap();
    assert!(first_index > 0, "the header walk continued during a catch-up");
    for (index, (requests, is_replay_preferred)) in steps.iter().enumerate().skip(first_index + 1) {
        assert!(requests.len() == 1 && block_counts[index] <= 16, "step {index} requested {requests:?}");
        assert!(is_replay_preferred, "a snapshot would widen the gap after step {index}");
    }
}

#[test]
fn a_throttled_backfill_doubles_its_batches_after_each_step_without_a_catch_up() {
    let steps = run_backfill(|object| matches!(object, Object::Blocks { heights } if heights.start == 1));
    let batch_lengths = steps.iter().map(|(requests, _)| requests.iter().map(count_blocks).max().unwrap());
    assert_eq!(Vec::from_iter(batch_lengths), [256, 16, 32]);
}
