//! The unfinalized blocks, and the confirmed chain below them.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use mesa_types::block::FIRST_RULES_VERSION;
use mesa_types::block_time::HEADER_TIME_RULES_VERSION;
use mesa_types::{Block, BlockId, Hash, Slot, ValidatorId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::config::Restore;
use crate::lockout::Lineage;
use crate::message::Proposal;
use crate::protocol::Protocol;
use crate::schedule::Reputation;
use crate::suspicion::SUBSTITUTE_RULES_VERSION;
use crate::window::{Window, get_next_slot, get_window, is_first_slot};

/// A block further above its `confirmed` ancestor has no transactions (B3).
const MAX_LOADED_DEPTH: u64 = 32;
const RETAINED_ANCESTORS: u64 = 32;

/// Why a block cannot join the tree.
#[derive(Debug, thiserror::Error)]
pub(crate) enum LinkError {
    #[error("its parent is not an unfinalized block or the last finalized one")]
    MissingParent,
    #[error("its leader is validator {actual}, expected validator {expected} (rule B1)")]
    WrongLeader { expected: ValidatorId, actual: ValidatorId },
    #[error("it breaks rule {0}")]
    BrokenRule(&'static str),
}

/// A block whose ancestors are all known.
#[derive(Clone, Debug)]
pub(crate) struct Node {
    pub id: BlockId,
    pub rules_version: u8,
    pub slot: Slot,
    pub height: u64,
    pub parent_id: BlockId,
    pub confirmed_id: BlockId,
    pub confirmed_height: u64,
    /// The validator that signed our copy. From rules version 5, a faulty member can sign another leader's block.
    pub leader: ValidatorId,
    /// `None` for the base that the core started from.
    pub proposal: Option<Proposal>,
    /// When the block arrived, or for our own block, when it was due.
    pub received_at: Duration,
    /// The host's uptime when the block joined the tree.
    pub arrival_uptime_ms: u64,
    pub timestamp_ms: u64,
    /// Whether `timestamp_ms` equals the parent's.
    pub repeats_timestamp: bool,
    /// Our own result, once both executors have agreed.
    pub result_hash: Option<Hash>,
    /// Once it is executed: the first slot of the last validator set that its chain scheduled since the core's start, or 0.
    pub set_start_slot: Slot,
    /// Whether we may have promised to serve the block.
    pub is_acked: bool,
    /// Whether a tie-break has re-run the block (H2).
    pub is_rechecked: bool,
    /// False once the block conflicts with a confirmed block.
    pub is_viable: bool,
    pub reputation: Reputation,
}

impl Node {
    /// # Panics
    /// For the base, which no caller executes, reports or serves.
    pub fn get_proposal(&self) -> &Proposal {
        self.proposal.as_ref().expect("every block above the base has a proposal")
    }

    pub fn get_payload_length(&self) -> usize {
        self.proposal.as_ref().map_or(0, |proposal| proposal.block.get_payload().len())
    }

    pub fn clone_block(&self) -> Block {
        self.get_proposal().block.clone()
    }
}

/// The blocks that descend from the last finalized block (the base), including the base.
#[derive(Clone)]
pub(crate) struct BlockTree {
    protocol: Arc<Protocol>,
    nodes: FxHashMap<BlockId, Node>,
    by_slot: BTreeSet<(Slot, BlockId)>,
    /// The confirmed chain, from the oldest finalized block that the schedule or a tower reads.
    confirmed_chain: VecDeque<(Slot, BlockId)>,
    confirmed_first_height: u64,
    base_id: BlockId,
    insertion_count: u64,
    /// The results of the blocks just below the base, newest first. A late vote names one of them as its root.
    recent_results: VecDeque<Option<Hash>>,
}

impl BlockTree {
    /// `restore` has been validated.
    pub fn new(protocol: Arc<Protocol>, restore: &Restore) -> Self {
        let chain_id = protocol.chain_id;
        let mut confirmed_chain: VecDeque<_> =
            restore.headers.iter().rev().map(|header| (header.slot, header.compute_id(&chain_id))).collect();
        if restore.headers.last().is_none_or(|oldest| oldest.height == 1) {
            confirmed_chain.push_front((Slot::GENESIS, BlockId(chain_id.0)));
        }
        let header = restore.headers.first();
        let (slot, height) = header.map_or((Slot::GENESIS, 0), |header| (header.slot, header.height));
        let confirmed_id = header.map_or(restore.base_id, |header| header.confirmed_id);
        let confirmed_first_height = height + 1 - confirmed_chain.len() as u64;
        let confirmed_index = confirmed_chain.iter().position(|(_, id)| *id == confirmed_id).unwrap_or(0);
        let mut blocks: Vec<_> =
            restore.headers.iter().map(|header| (header.slot, header.rules_version)).collect();
        blocks.extend((confirmed_first_height == 0).then_some((Slot::GENESIS, FIRST_RULES_VERSION)));
        let base = Node {
            id: restore.base_id,
            rules_version: blocks[0].1,
            slot,
            height,
            parent_id: header.map_or(BlockId::ZERO, |header| header.parent_id),
            confirmed_id,
            confirmed_height: confirmed_first_height + confirmed_index as u64,
            leader: ValidatorId(0),
            proposal: None,
            received_at: Duration::ZERO,
            arrival_uptime_ms: 0,
            timestamp_ms: header.map_or(protocol.genesis_time_ms, |header| header.timestamp_ms),
            repeats_timestamp: false,
            result_hash: Some(restore.base_result_hash),
            set_start_slot: Slot(0),
            is_acked: true,
            is_rechecked: false,
            is_viable: true,
            reputation: Reputation::new(&protocol, blocks.iter().copied()),
        };
        let (nodes, by_slot) = Default::default();
        let recent_results = restore.ancestor_result_hashes.iter().copied().map(Some).collect();
        let mut tree = Self {
            protocol,
            nodes,
            by_slot,
            confirmed_chain,
            confirmed_first_height,
            base_id: restore.base_id,
            insertion_count: 0,
            recent_results,
        };
        let leader = tree.compute_base_leader(restore, &blocks);
        tree.add_node(Node { leader, ..base });
        tree
    }

    /// Returns the leader of the base's own window, who also leads its remaining slots. `blocks` are the slots and rules
    /// versions of the base and its ancestors.
    fn compute_base_leader(&self, restore: &Restore, blocks: &[(Slot, u8)]) -> ValidatorId {
        let window = get_window(blocks[0].0);
        let parent = restore.headers.iter().find(|header| get_window(header.slot) < window);
        // The headers cover every root that S1 accepts, so a root that they lack is too old.
        let confirmed_index = parent
            .and_then(|parent| self.confirmed_chain.iter().position(|(_, id)| *id == parent.confirmed_id));
        let root_index =
            confirmed_index.and_then(|index| (index + 1).checked_sub(self.protocol.tower_depth as usize));
        let root_slot = root_index.map_or(Slot(0), |index| self.confirmed_chain[index].0);
        let ancestors = blocks.iter().copied().skip_while(|(slot, _)| get_window(*slot) == window);
        Reputation::new(&self.protocol, ancestors).get_leader(&self.protocol, window, root_slot, |_| true)
    }

    pub fn set_protocol(&mut self, protocol: Arc<Protocol>) {
        self.protocol = protocol;
    }

    pub fn get(&self, id: BlockId) -> Option<&Node> {
        self.nodes.get(&id)
    }

    /// Returns the number of blocks that have joined the tree since the start.
    pub fn count_insertions(&self) -> u64 {
        self.insertion_count
    }

    pub fn get_mut(&mut self, id: BlockId) -> Option<&mut Node> {
        self.nodes.get_mut(&id)
    }

    /// Returns the last finalized block.
    pub fn get_base(&self) -> &Node {
        &self.nodes[&self.base_id]
    }

    /// Returns the highest block in the tree that is known to be confirmed.
    pub fn get_confirmed_tip(&self) -> &Node {
        &self.nodes[&self.confirmed_chain[self.confirmed_chain.len() - 1].1]
    }

    /// Returns the confirmed block at `height`, unless that is below the base.
    pub fn get_confirmed_node(&self, height: u64) -> Option<&Node> {
        self.get(self.get_confirmed_entry(height)?.1)
    }

    fn get_confirmed_entry(&self, height: u64) -> Option<(Slot, BlockId)> {
        self.confirmed_chain
            .get(usize::try_from(height.checked_sub(self.confirmed_first_height)?).ok()?)
            .copied()
    }

    /// Returns our result for the block `id` at `height`, which is in the tree or a recent ancestor of the base.
    pub fn get_result_hash(&self, id: BlockId, height: u64) -> Option<Hash> {
        match self.get_base().height.checked_sub(height + 1) {
            Some(index) => *self.recent_results.get(index as usize)?,
            None => self.get(id)?.result_hash,
        }
    }

    pub fn is_confirmed(&self, node: &Node) -> bool {
        self.get_confirmed_entry(node.height).is_some_and(|(_, id)| id == node.id)
    }

    /// Iterates over the blocks at or above `slot`, in slot order.
    pub fn iter_from(&self, slot: Slot) -> impl DoubleEndedIterator<Item = &Node> {
        self.by_slot.range((slot, BlockId::ZERO)..).map(|(_, id)| &self.nodes[id])
    }

    /// Iterates over `node` and its ancestors, down to the base.
    pub fn iter_ancestors<'a>(&'a self, node: &'a Node) -> impl Iterator<Item = &'a Node> {
        std::iter::successors(Some(node), |node| self.get(node.parent_id))
    }

    /// Iterates over the height, slot and id of `node` and its ancestors, including those below the base.
    fn iter_entries<'a>(&'a self, node: &'a Node) -> impl Iterator<Item = (u64, Slot, BlockId)> {
        let base_height = self.get(self.base_id).map_or(node.height, |base| base.height);
        let finalized = (self.confirmed_first_height..base_height).rev();
        let finalized = finalized
            .filter_map(|height| self.get_confirmed_entry(height).map(|(slot, id)| (height, slot, id)));
        self.iter_ancestors(node).map(|node| (node.height, node.slot, node.id)).chain(finalized)
    }

    /// Returns the slot and id of `node` or of its ancestor at `height`.
    pub fn get_ancestor(&self, node: &Node, height: u64) -> Option<(Slot, BlockId)> {
        let node = self.iter_ancestors(node).find(|node| node.height <= height || self.is_confirmed(node))?;
        match node.height.cmp(&height) {
            std::cmp::Ordering::Less => None,
            std::cmp::Ordering::Equal => Some((node.slot, node.id)),
            std::cmp::Ordering::Greater => self.get_confirmed_entry(height),
        }
    }

    /// Whether `node` is `ancestor` or descends from it.
    pub fn descends_from(&self, node: &Node, ancestor: &Node) -> bool {
        self.get_ancestor(node, ancestor.height).is_some_and(|(_, id)| id == ancestor.id)
    }

    /// Returns the height of the block that a confirmation of `node` finalizes (L1).
    pub fn get_root_height(&self, node: &Node) -> u64 {
        (node.confirmed_height + 1).saturating_sub(self.protocol.tower_depth)
    }

    pub fn get_lineage<'a>(&'a self, node: &'a Node) -> impl Lineage + 'a {
        NodeLineage { tree: self, node }
    }

    /// Returns the leader of `window` on the chain where its first block is a child of `parent` (S1).
    pub fn get_leader(
        &self,
        window: Window,
        parent: &Node,
        is_eligible: impl Fn(ValidatorId) -> bool,
    ) -> ValidatorId {
        let root_slot =
            self.get_ancestor(parent, self.get_root_height(parent)).map_or(Slot(0), |(slot, _)| slot);
        parent.reputation.get_leader(&self.protocol, window, root_slot, is_eligible)
    }

    /// Adds `proposal`, whose signature is valid and whose parent is in the tree, if it obeys B1 to B5.
    /// Whether its `confirmed` ancestor really is confirmed, and whether a substitute may lead, is left to the ACK rules.
    pub fn insert(
        &mut self,
        proposal: Proposal,
        received_at: Duration,
        arrival_uptime_ms: u64,
    ) -> Result<&mut Node, LinkError> {
        let header = *proposal.block.get_header();
        let parent = self.get(header.parent_id).ok_or(LinkError::MissingParent)?;
        let (follows_parent, leader) = if is_first_slot(header.slot) {
            (header.slot > parent.slot, self.get_leader(get_window(header.slot), parent, |_| true))
        } else {
            (header.slot == get_next_slot(parent.slot), parent.leader)
        };
        if !follows_parent || header.height != parent.height + 1 {
            return Err(LinkError::BrokenRule("B1"));
        }
        let is_substitute = parent.rules_version >= SUBSTITUTE_RULES_VERSION
            && self.protocol.get_stakes(get_window(header.slot)).get_stake(proposal.leader) > 0;
        if proposal.leader != leader && !is_substitute {
            return Err(LinkError::WrongLeader { expected: leader, actual: proposal.leader });
        }
        if header.rules_version < parent.rules_version {
            return Err(LinkError::BrokenRule("U1"));
        }
        // The time of a parent below rules version 5 is a median, which is left to the ACK rule (U5).
        let is_parent_time = parent.rules_version >= HEADER_TIME_RULES_VERSION || parent.height == 0;
        if is_parent_time && header.get_time_ms().is_some_and(|time_ms| time_ms < parent.timestamp_ms) {
            return Err(LinkError::BrokenRule("B5"));
        }
        let mut candidates =
            self.iter_entries(parent).take_while(|(height, ..)| *height >= parent.confirmed_height);
        let (confirmed_height, ..) =
            candidates.find(|(.., id)| *id == header.confirmed_id).ok_or(LinkError::BrokenRule("B2"))?;
        drop(candidates);
        if proposal.block.get_payload().len() > self.get_payload_limit(header.height, confirmed_height) {
            return Err(LinkError::BrokenRule("B3 or B4"));
        }
        let ancestor_slots = self.iter_entries(parent).map(|(_, slot, _)| slot);
        let reputation =
            parent.reputation.extend_chain(&self.protocol, header.slot, header.rules_version, ancestor_slots);
        let node = Node {
            id: proposal.block.get_id(),
            rules_version: header.rules_version,
            slot: header.slot,
            height: header.height,
            parent_id: header.parent_id,
            confirmed_id: header.confirmed_id,
            confirmed_height,
            leader: proposal.leader,
            proposal: Some(proposal),
            received_at,
            arrival_uptime_ms,
            timestamp_ms: header.timestamp_ms,
            repeats_timestamp: header.timestamp_ms == parent.timestamp_ms,
            result_hash: None,
            set_start_slot: Slot(0),
            is_acked: false,
            is_rechecked: false,
            is_viable: parent.is_viable && parent.height >= self.get_confirmed_tip().height,
            reputation,
        };
        Ok(self.add_node(node))
    }

    /// Returns the payload limit of a block (B3, B4).
    pub fn get_payload_limit(&self, height: u64, confirmed_height: u64) -> usize {
        if height - confirmed_height > MAX_LOADED_DEPTH { 0 } else { self.protocol.max_block_bytes }
    }

    fn add_node(&mut self, node: Node) -> &mut Node {
        self.insertion_count += 1;
        self.by_slot.insert((node.slot, node.id));
        self.nodes.entry(node.id).or_insert(node)
    }

    fn remove_node(&mut self, id: BlockId) {
        if let Some(node) = self.nodes.remove(&id) {
            self.by_slot.remove(&(node.slot, id));
        }
    }

    /// Extends the confirmed chain to the viable block `id`, and marks the blocks that conflict with it.
    pub fn confirm_block(&mut self, id: BlockId) {
        let previous_tip_slot = self.get_confirmed_tip().slot;
        let new_nodes = self.iter_ancestors(&self.nodes[&id]).take_while(|node| !self.is_confirmed(node));
        let new_entries: Vec<_> = new_nodes.map(|node| (node.slot, node.id)).collect();
        self.confirmed_chain.extend(new_entries.into_iter().rev());
        let tip_height = self.get_confirmed_tip().height;
        let affected: Vec<_> = self.iter_from(previous_tip_slot).map(|node| node.id).collect();
        for id in affected {
            let node = &self.nodes[&id];
            let is_viable = if node.height <= tip_height {
                self.is_confirmed(node)
            } else {
                self.nodes[&node.parent_id].is_viable
            };
            self.nodes.entry(id).and_modify(|node| node.is_viable = is_viable);
        }
    }

    /// Makes the confirmed block `id` the base, and drops everything that does not descend from it.
    pub fn finalize_block(&mut self, id: BlockId) {
        let base_height = self.nodes[&id].height;
        for height in self.get_base().height..base_height {
            self.recent_results.push_front(self.get_confirmed_node(height).and_then(|node| node.result_hash));
        }
        self.recent_results.truncate(RETAINED_ANCESTORS as usize);
        self.base_id = id;
        let is_obsolete = |node: &&Node| {
            node.height < base_height || (!node.is_viable && !self.descends_from(node, self.get_base()))
        };
        let obsolete: Vec<_> = self.nodes.values().filter(is_obsolete).map(|node| node.id).collect();
        obsolete.into_iter().for_each(|id| self.remove_node(id));
        let (base_slot, root_height) = (self.get_base().slot, self.get_root_height(self.get_base()));
        while self.confirmed_first_height < root_height
            && !self.protocol.needs_parent(self.confirmed_chain[1].0, base_slot)
        {
            self.confirmed_chain.pop_front();
            self.confirmed_first_height += 1;
        }
    }

    /// Drops the forks in which `is_expendable` holds for every block.
    pub fn prune_forks(&mut self, is_expendable: impl Fn(&Node) -> bool) {
        let (mut parents, mut expendable) = (FxHashSet::default(), Vec::new());
        for node in self.iter_from(Slot(0)).rev().filter(|node| !self.is_confirmed(node)) {
            if !parents.contains(&node.id) && is_expendable(node) {
                expendable.push(node.id);
            } else {
                parents.insert(node.parent_id);
            }
        }
        expendable.into_iter().for_each(|id| self.remove_node(id));
    }
}

struct NodeLineage<'a> {
    tree: &'a BlockTree,
    node: &'a Node,
}

impl Lineage for NodeLineage<'_> {
    fn get_height(&self) -> u64 {
        self.node.height
    }

    fn get_confirmed_height(&self) -> u64 {
        self.node.confirmed_height
    }

    fn get_entry(&self, height: u64) -> Option<(Slot, BlockId)> {
        self.tree.get_ancestor(self.node, height)
    }
}
