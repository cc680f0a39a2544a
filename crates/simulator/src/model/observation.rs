//! Folds the steps that no other validator can observe.
//!
//! Signatures only accumulate, so whatever can be delivered stays deliverable. A step that signs nothing can
//! therefore wait until just before that validator's next signature or crash. The search tracks, for each
//! validator, the set of local states that it can be in right after its last observable step.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};

use super::validator::{Action, Local, LocalId, Reply, SignedSet, StateTable};

pub(super) type ObservationId = u32;

/// What the other validators and the adversary know about one validator.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Observation {
    pub signed: SignedSet,
    pub restart_count: u8,
    pub wipe_count: u8,
    /// Its R2 reply as of its last observable step, which is the least informed one that it can give.
    pub reply: Option<Reply>,
}

/// What can be delivered or done to one validator. Blocks are bit masks.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Environment {
    pub certified: u16,
    pub confirmed: u16,
    /// For each window, the blocks at whose slot a timeout certificate can have its highest `high_slot`.
    pub switch_parents: [u16; 5],
    pub can_restart: bool,
    /// The other honest validators' R2 replies, if another disk may be lost.
    pub wipe_replies: Option<[Option<Reply>; 2]>,
}

pub(super) struct ObservationTable<'a> {
    states: StateTable<'a>,
    sets: Vec<(Observation, Vec<LocalId>)>,
    ids_by_set: FxHashMap<Vec<LocalId>, ObservationId>,
    successors: FxHashMap<(ObservationId, Environment), Vec<(Action, ObservationId)>>,
}

impl<'a> ObservationTable<'a> {
    /// Id 0 is the initial state.
    pub fn new(states: StateTable<'a>) -> Self {
        let (sets, ids_by_set, successors) = Default::default();
        let mut table = Self { states, sets, ids_by_set, successors };
        table.intern_set(vec![0]);
        table
    }

    pub fn get_observation(&self, id: ObservationId) -> Observation {
        self.sets[id as usize].0
    }

    fn observe_state(&self, id: LocalId) -> Observation {
        let Local { signed, restart_count, wipe_count, reply, .. } = *self.states.get_state(id);
        Observation {
            signed,
            restart_count,
            wipe_count,
            reply: reply.filter(|_| wipe_count < self.states.bounds.wipes),
        }
    }

    fn intern_set(&mut self, mut set: Vec<LocalId>) -> ObservationId {
        set.sort_unstable();
        let observation = self.observe_state(set[0]);
        *self.ids_by_set.entry(set).or_insert_with_key(|set| {
            self.sets.push((observation, set.clone()));
            self.sets.len() as ObservationId - 1
        })
    }

    /// Returns the results of any number of unobservable steps followed by one observable step.
    pub fn list_successors(
        &mut self,
        id: ObservationId,
        environment: Environment,
    ) -> &[(Action, ObservationId)] {
        if !self.successors.contains_key(&(id, environment)) {
            let (before, mut frontier) = self.sets[id as usize].clone();
            let mut reached: FxHashSet<LocalId> = frontier.iter().copied().collect();
            let mut outcomes: BTreeMap<Observation, (Action, Vec<LocalId>)> = BTreeMap::new();
            while let Some(local) = frontier.pop() {
                for action in self.list_actions(local, &environment) {
                    let next = self.states.apply_action(local, action);
                    // A validator that waits for more replies is the same as one that takes no further step.
                    if self.states.get_state(next).lacks_replies || !reached.insert(next) {
                        continue;
                    }
                    let after = self.observe_state(next);
                    if (Observation { reply: before.reply, ..after }) == before {
                        frontier.push(next);
                    } else {
                        outcomes.entry(after).or_insert((action, Vec::new())).1.push(next);
                    }
                }
            }
            let successors =
                outcomes.into_values().map(|(action, set)| (action, self.intern_set(set))).collect();
            self.successors.insert((id, environment), successors);
        }
        &self.successors[&(id, environment)]
    }

    fn list_actions(&self, id: LocalId, environment: &Environment) -> Vec<Action> {
        let (local, universe) = (self.states.get_state(id), self.states.universe);
        let mut actions = Vec::new();
        let mut add = |is_enabled: bool, action| actions.extend(is_enabled.then_some(action));
        for block in 0..universe.count_blocks() {
            let (bit, can_receive) = (1 << block, local.can_receive(universe, block));
            add(can_receive, Action::DeliverBlock { block });
            add(can_receive && self.states.bounds.other_signers, Action::DeliverCopy { block });
            add(can_receive && environment.can_restart, Action::CrashBeforeFsync { block });
            add(environment.certified & bit != 0 && block > 0, Action::DeliverCertificate { block });
            add(environment.confirmed & bit != 0, Action::DeliverConfirmation { block });
            for (window, parents) in (0..).zip(environment.switch_parents) {
                add(parents & bit != 0, Action::DeliverTimeoutCertificate { window, block });
            }
        }
        add(local.window < self.states.bounds.windows, Action::FireTimer);
        add(environment.can_restart, Action::Restart);
        if let Some([first, second]) = environment.wipe_replies {
            [[first, second], [first, None], [second, None]]
                .into_iter()
                .for_each(|replies| add(true, Action::Wipe { replies }));
        }
        actions
    }
}
