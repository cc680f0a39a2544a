//! The block trees of the model, and the proposals and certificates of one tree.

use std::sync::Arc;

use bytes::Bytes;
use mesa_consensus::window::{get_window, is_first_slot};
use mesa_consensus::{
    Ack, Authenticator, BlockCertificate, BlockTemplate, Proposal, Protocol, Restore, Statement, Timeout,
    TimeoutCertificate,
};
use mesa_types::block::FIRST_RULES_VERSION;
use mesa_types::{
    BlockId, Confirmation, Hash, QuorumSignature, ScheduledSet, SetProof, Slot, ValidatorId, Vote,
};

use super::{Bounds, HONEST_COUNT};
use crate::guard::compute_result_hash;
use crate::scenario::Scenario;
use crate::signatures::FakeAuthenticator;
use crate::validator_sets::build_scheduled_set;

/// The key of every honest validator in the model. They never receive each other's single signatures.
pub(super) const SIGNER: FakeAuthenticator =
    FakeAuthenticator { validator: ValidatorId(0), validator_count: HONEST_COUNT + 1, set_number: 0 };

/// The first window of the second validator set.
pub(super) const CHANGE_WINDOW: u64 = 2;
/// The block that schedules it.
pub(super) const CHANGE_BLOCK: u8 = 1;

/// One block of a tree. Other blocks are named by index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BlockShape {
    /// The block's slot.
    pub slot: u8,
    /// Its parent.
    pub parent: u8,
    /// Its `confirmed` ancestor.
    pub confirmed: u8,
}

/// Lists the trees that have a fork and obey B1. Blocks are sorted, which removes most isomorphic copies.
pub(super) fn enumerate_trees(bounds: &Bounds) -> Vec<Vec<BlockShape>> {
    let genesis_slot = Slot::GENESIS.0 as u8;
    let prefix = (0..=bounds.prefix).map(|index| BlockShape {
        slot: genesis_slot + index,
        parent: index.saturating_sub(1),
        confirmed: 0,
    });
    let mut trees = vec![prefix.collect::<Vec<_>>()];
    if let Some(tree) = &bounds.tree {
        return vec![[trees[0].as_slice(), tree].concat()];
    }
    for _ in 0..bounds.blocks {
        trees = trees
            .iter()
            .flat_map(|tree| list_next_blocks(bounds, tree).map(|shape| [tree.as_slice(), &[shape]].concat()))
            .collect();
    }
    trees.retain(|tree| (1..).zip(&tree[1..]).any(|(index, shape)| shape.parent != index - 1));
    trees
}

fn list_next_blocks<'a>(bounds: &'a Bounds, tree: &'a [BlockShape]) -> impl Iterator<Item = BlockShape> + 'a {
    let end_slot = ((bounds.windows + 1) * Slot::PER_WINDOW) as u8;
    let candidates = (0..).zip(tree).flat_map(move |(parent, shape): (u8, _)| {
        let slots = (shape.slot + 1..end_slot)
            .filter(|slot| *slot == shape.slot + 1 || is_first_slot(Slot((*slot).into())));
        let confirmed = [
            Some(shape.confirmed),
            ((bounds.finalization || bounds.set_change) && parent > 0).then_some(parent),
        ];
        slots.flat_map(move |slot| {
            confirmed.into_iter().flatten().map(move |confirmed| BlockShape { slot, parent, confirmed })
        })
    });
    candidates
        .filter(|shape| *shape >= tree[tree.len() - 1] && shape.slot > Slot::GENESIS.0 as u8 + bounds.prefix)
}

struct Entry {
    shape: BlockShape,
    id: BlockId,
    result_hash: Hash,
    /// The block and its ancestors, as a bit mask.
    lineage: u16,
    proposal: Option<Proposal>,
}

/// Everything that the adversary can send about one tree to the validators of one set.
pub(super) struct Universe {
    pub protocol: Arc<Protocol>,
    /// Whether [`CHANGE_BLOCK`] schedules the second set.
    pub has_change: bool,
    entries: Vec<Entry>,
}

/// Builds the second set's proof. The model enables its validators once a valid one exists, so it verifies none.
fn build_set_proof() -> Arc<SetProof> {
    let ScheduledSet { set, opening } = build_scheduled_set(1, CHANGE_WINDOW, &[0, 0, 0, 0, 1, 1, 1, 1]);
    let (block_id, result_hash) = Default::default();
    let vote =
        Vote { slot: Slot::GENESIS, block_id, result_hash, root_id: block_id, root_result_hash: result_hash };
    let confirmation = Confirmation { vote, signature: SIGNER.sign_as_all(&Default::default(), vote) };
    Arc::new(SetProof { set, opening, results: Vec::new(), confirmation })
}

impl Universe {
    pub fn new(bounds: &Bounds, tree: Vec<BlockShape>, set_number: u32) -> Self {
        let mut genesis = Scenario::new(0, HONEST_COUNT + 1).build_genesis();
        if bounds.set_change {
            genesis.epoch_length_windows = CHANGE_WINDOW;
        }
        let has_change = bounds.set_change
            && get_window(Slot(tree[usize::from(CHANGE_BLOCK)].slot.into())) < CHANGE_WINDOW;
        let protocol =
            Protocol::new(&genesis).with_min_delay(1).with_proofs((set_number > 0).then(build_set_proof));
        let protocol =
            if bounds.finalization || bounds.set_change { protocol.with_tower_depth(1) } else { protocol };
        let Restore { base_id, base_result_hash, .. } = Restore::from_genesis(&protocol, None);
        let mut entries = vec![Entry {
            shape: tree[0],
            id: base_id,
            result_hash: base_result_hash,
            lineage: 1,
            proposal: None,
        }];
        for (index, shape) in tree.into_iter().enumerate().skip(1) {
            let parent = &entries[usize::from(shape.parent)];
            let template = BlockTemplate {
                rules_version: bounds.rules_version,
                slot: Slot(shape.slot.into()),
                height: parent.lineage.count_ones().into(),
                parent_id: parent.id,
                confirmed_id: entries[usize::from(shape.confirmed)].id,
                timestamp_ms: parent
                    .proposal
                    .as_ref()
                    .map_or(0, |parent| parent.block.get_header().timestamp_ms),
                max_payload_bytes: 0,
                pending_ancestors: Vec::new(),
            };
            // Ids break ties between the blocks of a slot, so they ascend by index under every rules version.
            let block = (template.timestamp_ms..)
                .map(|timestamp_ms| {
                    BlockTemplate { timestamp_ms, ..template.clone() }
                        .build_block(&protocol.get_chain_id(), Bytes::new())
                })
                .map(|block| block.expect("an empty block is valid"))
                .find(|block| usize::from(block.get_id().0[0] >> 4) == index)
                .expect("the timestamps are unbounded");
            let (id, window) = (block.get_id(), get_window(template.slot));
            // The parent's version selects the schedule, and genesis has the first version.
            let leader = match &parent.proposal {
                Some(parent) if !is_first_slot(template.slot) => parent.leader,
                Some(_) if bounds.rules_version > FIRST_RULES_VERSION => protocol.get_shuffled_leader(window),
                _ => protocol.get_base_leader(window),
            };
            let signature = FakeAuthenticator { validator: leader, ..SIGNER }.sign_proposal(id);
            let proposal = Some(Proposal { block, leader, signature, proofs: Arc::default() });
            let result_hash = compute_result_hash(parent.result_hash, id);
            entries.push(Entry { shape, id, result_hash, lineage: parent.lineage | 1 << index, proposal });
        }
        Self { protocol: Arc::new(protocol), has_change, entries }
    }

    /// Returns the id of the validator at `index` in this universe's set.
    pub fn get_validator(&self, index: usize) -> ValidatorId {
        self.protocol.get_stakes(u64::MAX).list_members()[index]
    }

    pub fn select_blocks_before_change(&self) -> u16 {
        let count =
            self.entries.partition_point(|entry| get_window(Slot(entry.shape.slot.into())) < CHANGE_WINDOW);
        (1 << count) - 1
    }

    /// Whether one of the `confirmed` blocks yields a proof of the second set.
    pub fn finalizes_change(&self, confirmed: u16) -> bool {
        self.has_change
            && self
                .iter_members(self.get_roots(confirmed & self.select_blocks_before_change()))
                .any(|root| root.lineage & 1 << CHANGE_BLOCK != 0)
    }

    fn sign_as_quorum<S: Statement>(&self, statement: S) -> QuorumSignature {
        SIGNER
            .with_set(self.protocol.get_set(statement.get_window()))
            .sign_as_all(&self.protocol.get_chain_id(), statement)
    }

    fn get_entry(&self, block: u8) -> &Entry {
        &self.entries[usize::from(block)]
    }

    fn iter_members(&self, mask: u16) -> impl Iterator<Item = &Entry> + Clone {
        (0..)
            .zip(&self.entries)
            .filter(move |(index, _): &(u8, _)| mask & 1 << index != 0)
            .map(|(_, entry)| entry)
    }

    pub fn count_blocks(&self) -> u8 {
        self.entries.len() as u8
    }

    pub fn get_shape(&self, block: u8) -> BlockShape {
        self.get_entry(block).shape
    }

    pub fn find_block(&self, id: BlockId) -> u8 {
        self.entries.iter().position(|entry| entry.id == id).expect("the core names only blocks of the tree")
            as u8
    }

    pub fn get_result_hash(&self, block: u8) -> Hash {
        self.get_entry(block).result_hash
    }

    pub fn get_roots(&self, confirmed: u16) -> u16 {
        self.iter_members(confirmed).fold(0, |roots, entry| roots | 1 << entry.shape.confirmed)
    }

    /// Whether no chain contains all of `blocks`.
    pub fn has_conflict(&self, blocks: u16) -> bool {
        self.entries.iter().all(|entry| blocks & !entry.lineage != 0)
    }

    pub fn get_proposal(&self, block: u8) -> Proposal {
        self.get_entry(block).proposal.clone().expect("genesis is never delivered")
    }

    /// Returns the proposal of `block` with the signature of the member that follows its leader.
    pub fn sign_as_other_member(&self, block: u8) -> Proposal {
        let proposal = self.get_proposal(block);
        let members = self.protocol.get_stakes(get_window(proposal.block.get_header().slot)).list_members();
        let leader = *members.iter().find(|member| **member > proposal.leader).unwrap_or(&members[0]);
        let signature =
            FakeAuthenticator { validator: leader, ..SIGNER }.sign_proposal(proposal.block.get_id());
        Proposal { leader, signature, ..proposal }
    }

    pub fn build_certificate(&self, block: u8) -> BlockCertificate {
        let entry = self.get_entry(block);
        if block == 0 {
            return BlockCertificate::Genesis(entry.id);
        }
        let ack = Ack { slot: Slot(entry.shape.slot.into()), block_id: entry.id };
        BlockCertificate::Acks(ack, self.sign_as_quorum(ack))
    }

    pub fn build_confirmation(&self, block: u8) -> BlockCertificate {
        let entry = self.get_entry(block);
        let root = self.get_entry(entry.shape.confirmed);
        let vote = Vote {
            slot: Slot(entry.shape.slot.into()),
            block_id: entry.id,
            result_hash: entry.result_hash,
            root_id: root.id,
            root_result_hash: root.result_hash,
        };
        BlockCertificate::Votes(Confirmation { vote, signature: self.sign_as_quorum(vote) })
    }

    /// Builds a timeout certificate whose highest `high_slot` is that of `block`.
    pub fn build_timeout_certificate(&self, window: u8, block: u8) -> TimeoutCertificate {
        let certificate = self.build_certificate(block);
        let timeout = Timeout { window: window.into(), high_slot: certificate.get_slot() };
        let groups = vec![(timeout.high_slot, self.sign_as_quorum(timeout))];
        TimeoutCertificate { window: timeout.window, groups, certificate }
    }
}
