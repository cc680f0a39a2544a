//! Exhaustive exploration of the real core at small bounds.
//!
//! There are four equal validators. One is Byzantine and signs everything, so two honest signatures make a quorum. The
//! adversary also signs for every leader, controls delivery, and fires timers at any moment. The three honest
//! validators are interchangeable, so a global state is a sorted triple, and each local transition runs on the real
//! core once. Steps that sign nothing are folded into the next one that does (see `observation`).
//!
//! With [`Bounds::set_change`], four other validators form a second set, which acts once the first has finalized it.
//!
//! Local states are identified by 64-bit hashes. `tests/simulator/model.rs` runs the search under every rules version.

mod blocks;
mod observation;
mod validator;

use std::sync::OnceLock;

use mesa_consensus::SafetyRule;
use mesa_types::block::LATEST_RULES_VERSION;
use rayon::prelude::*;
use rustc_hash::FxHashSet;

pub use blocks::BlockShape;
use blocks::{CHANGE_WINDOW, Universe, enumerate_trees};
use observation::{Environment, Observation, ObservationId, ObservationTable};
pub use validator::Action;
use validator::StateTable;

const HONEST_COUNT: usize = 3;
/// With the Byzantine validator's signature, this many honest ones are a quorum.
const HONEST_QUORUM: usize = 2;

/// The size of the model.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Bounds {
    /// The rules version of every block.
    #[arg(long, default_value_t = LATEST_RULES_VERSION, value_parser = clap::value_parser!(u8).range(1..=LATEST_RULES_VERSION as i64))]
    pub rules_version: u8,
    /// The number of blocks in each tree, besides the prefix.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(2..=6))]
    pub blocks: u8,
    /// The number of windows. Timers fire in all but the last.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..=4))]
    pub windows: u64,
    /// The number of blocks at the start of window 1 that all have acked, so that trees reach a window's last slot.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..=3))]
    pub prefix: u8,
    /// The total number of crashes with an intact disk.
    #[arg(long, default_value_t = 0)]
    pub restarts: u8,
    /// The total number of disk losses.
    #[arg(long, default_value_t = 0)]
    pub wipes: u8,
    /// Checks finalized blocks instead of confirmed ones. Blocks may name their parent as `confirmed`, which is
    /// then their root.
    #[arg(long)]
    pub finalization: bool,
    /// The first block schedules a disjoint validator set for window 2. Blocks may name their parent as `confirmed`,
    /// which is then their root.
    #[arg(long)]
    pub set_change: bool,
    /// A block may also arrive with the signature of a member that its receiver does not expect as the leader (A5).
    #[arg(long)]
    pub other_signers: bool,
    /// Replaces the enumeration with one tree, given without genesis.
    #[arg(skip)]
    pub tree: Option<Vec<BlockShape>>,
    /// The indexes of blocks whose certificates nobody receives, which keeps a long `tree` tractable.
    #[arg(skip)]
    pub withheld_certificates: Vec<u8>,
    /// Rules that the honest validators do not enforce.
    #[arg(skip)]
    pub removed_rules: Vec<SafetyRule>,
}

/// The size of a search that found no conflict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    /// The number of block trees.
    pub tree_count: usize,
    /// The number of global states.
    pub state_count: usize,
    /// The number of those states in which a block is confirmed, or finalized if that is checked.
    pub settled_state_count: usize,
    /// The number of states in which the second validator set has confirmed a block.
    pub changed_state_count: usize,
}

/// A shortest run in which two conflicting blocks settle.
#[derive(Clone, Debug)]
pub struct Counterexample {
    /// The block tree. Index 0 is genesis.
    pub tree: Vec<BlockShape>,
    /// The steps at which an honest validator signed or crashed.
    pub actions: Vec<Action>,
}

/// The honest validators of each set.
type GlobalState = [[ObservationId; HONEST_COUNT]; 2];

/// Explores every forked tree within `bounds`.
pub fn check_model(bounds: &Bounds) -> Result<Coverage, Counterexample> {
    let counterexample = OnceLock::new();
    let coverages: Vec<_> = enumerate_trees(bounds)
        .into_par_iter()
        .map(|tree| explore_tree(bounds, tree, &counterexample))
        .collect();
    let coverage = Coverage {
        tree_count: coverages.len(),
        state_count: coverages.iter().map(|coverage| coverage.state_count).sum(),
        settled_state_count: coverages.iter().map(|coverage| coverage.settled_state_count).sum(),
        changed_state_count: coverages.iter().map(|coverage| coverage.changed_state_count).sum(),
    };
    counterexample.into_inner().map_or(Ok(coverage), Err)
}

/// Searches breadth-first, until this search or another one sets `counterexample`.
fn explore_tree(
    bounds: &Bounds,
    tree: Vec<BlockShape>,
    counterexample: &OnceLock<Counterexample>,
) -> Coverage {
    let universes: Vec<_> = (0..=u32::from(bounds.set_change))
        .map(|set_number| Universe::new(bounds, tree.clone(), set_number))
        .collect();
    let mut tables: Vec<_> =
        universes.iter().map(|universe| ObservationTable::new(StateTable::new(bounds, universe))).collect();
    let universe = &universes[0];
    // Each state with the index of its predecessor and the action that led to it.
    let mut visited = vec![(GlobalState::default(), 0, Action::FireTimer)];
    let mut known: FxHashSet<GlobalState> = visited.iter().map(|(state, ..)| *state).collect();
    let (mut index, mut settled_state_count, mut changed_state_count) = (0, 0, 0);
    while let Some(&(state, ..)) = visited.get(index)
        && counterexample.get().is_none()
    {
        let observations: [_; 2] = std::array::from_fn(|set| {
            state[set].map(|id| tables[set.min(tables.len() - 1)].get_observation(id))
        });
        let [first_confirmed, second_confirmed] =
            observations.map(|members| find_quorums(members.map(|member| member.signed.votes)));
        let confirmed = first_confirmed | second_confirmed;
        changed_state_count += usize::from(second_confirmed != 0);
        let settled = if bounds.finalization { universe.get_roots(confirmed) } else { confirmed };
        settled_state_count += usize::from(settled & !1 != 0);
        if universe.has_conflict(settled) {
            let steps = std::iter::successors(Some(index), |index| Some(visited[*index].1))
                .take_while(|index| *index > 0);
            let mut actions: Vec<_> = steps.map(|index| visited[index].2).collect();
            actions.reverse();
            counterexample.get_or_init(|| Counterexample { tree, actions });
            break;
        }
        let active_set_count = if universe.finalizes_change(first_confirmed) { 2 } else { 1 };
        for (set, members) in state.into_iter().enumerate().take(active_set_count) {
            for position in (0..HONEST_COUNT)
                .filter(|position| *position == 0 || members[position - 1] != members[*position])
            {
                let environment = build_environment(bounds, universe, &observations[..=set], position);
                for (action, id) in tables[set].list_successors(members[position], environment) {
                    let mut next = state;
                    next[set][position] = *id;
                    next[set].sort_unstable();
                    if known.insert(next) {
                        visited.push((next, index, *action));
                    }
                }
            }
        }
        index += 1;
    }
    Coverage { tree_count: 1, state_count: visited.len(), settled_state_count, changed_state_count }
}

/// Returns the bits that at least [`HONEST_QUORUM`] of the masks have.
fn find_quorums([first, second, third]: [u16; HONEST_COUNT]) -> u16 {
    first & second | first & third | second & third
}

/// Returns what the adversary can do to the validator at `position` in the last of `sets`, given everything that has been signed.
fn build_environment(
    bounds: &Bounds,
    universe: &Universe,
    sets: &[[Observation; HONEST_COUNT]],
    position: usize,
) -> Environment {
    let observations = sets[sets.len() - 1];
    // The validator counts the windows before the change under the first set, and the others under its own.
    let find_valid_quorums = |select_mask: fn(Observation) -> u16| {
        let earlier_blocks = universe.select_blocks_before_change();
        find_quorums(sets[0].map(select_mask)) & earlier_blocks
            | find_quorums(observations.map(select_mask)) & !earlier_blocks
    };
    // Certificates below the end of the prefix lie on every fork, so they are left out.
    let prefix_interior = (1u16 << bounds.prefix) - 1;
    let withheld = bounds.withheld_certificates.iter().fold(prefix_interior, |mask, block| mask | 1 << block);
    let certified = find_valid_quorums(|observation| observation.signed.acks) & !withheld | 1;
    let find_switch_parents = |window: usize| {
        let is_justified = |block: &u8| {
            let signers = if (window as u64) < CHANGE_WINDOW { &sets[0] } else { &observations };
            let high_slots = signers.iter().filter_map(|observation| observation.signed.timeouts[window]);
            high_slots.filter(|slot| *slot <= universe.get_shape(*block).slot).count() >= HONEST_QUORUM
        };
        (0..universe.count_blocks()).filter(is_justified).fold(0, |mask, block| mask | 1 << block) & certified
    };
    let can_wipe = observations.iter().map(|observation| observation.wipe_count).sum::<u8>() < bounds.wipes;
    Environment {
        certified,
        confirmed: find_valid_quorums(|observation| observation.signed.votes),
        switch_parents: std::array::from_fn(find_switch_parents),
        can_restart: observations.iter().map(|observation| observation.restart_count).sum::<u8>()
            < bounds.restarts,
        wipe_replies: can_wipe
            .then(|| [1, 2].map(|offset| observations[(position + offset) % HONEST_COUNT].reply)),
    }
}
