//! Schedules the scenario's validator sets on the simulated ledger, and starts and stops processes as operators would.

use std::sync::Arc;
use std::time::Duration;

use mesa_consensus::window::{get_first_slot, get_window};
use mesa_consensus::{Input, Protocol, Window};
use mesa_replica::Event;
use mesa_types::validator_set::{MIN_DELAY_WINDOWS, wrap_assets_root};
use mesa_types::{
    Block, Hash, Member, ScheduledSet, SetOpening, SetProof, ShortList, Slot, ValidatorInfo, ValidatorSet,
};
use rand::Rng;

use crate::checkers::Violation;
use crate::disk::Disk;
use crate::forwarding::set_neighbors;
use crate::scenario::{Fault, Scenario, derive_key};
use crate::simulation::{self, Simulation};

/// A removed validator is stopped this many windows after its last one.
const RETIREMENT_WINDOWS: u64 = 16;
/// Far more than the windows before a set's start take, even if faulty leaders waste a third of them.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) fn build_validator_infos(stakes: &[u64]) -> impl Iterator<Item = ValidatorInfo> {
    let stakes = stakes.iter().copied().enumerate();
    stakes.map(|(index, stake)| ValidatorInfo { stake, key: derive_key(index).get_public_key(), bls: None })
}

/// Builds a set, and a state that holds nothing else.
pub(crate) fn build_scheduled_set(number: u32, start_window: Window, stakes: &[u64]) -> ScheduledSet {
    let members =
        build_validator_infos(stakes).map(|info| Member { info, address: ShortList::default() }).collect();
    let set = ValidatorSet { number, start_slot: get_first_slot(start_window), min_fee: 0, members };
    let mut opening = SetOpening::default();
    opening.commitment.assets.root = wrap_assets_root(&Hash::ZERO, &Hash::ZERO, &set.compute_hash());
    ScheduledSet { set, opening }
}

/// The part of a [`Scenario`] that decides which blocks schedule a set.
#[derive(Clone)]
pub(crate) struct SetPlan {
    later_stakes: Vec<Vec<u64>>,
    epoch_length_windows: u64,
}

impl SetPlan {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            later_stakes: scenario.later_stakes.clone(),
            epoch_length_windows: scenario.epoch_length_windows,
        }
    }

    /// Once the set `number` has reached its `start_slot`, one block in 16 schedules the next, so forks differ in it.
    pub fn schedule_set(&self, block: &Block, number: u32, start_slot: Slot) -> Option<ScheduledSet> {
        let slot = block.get_header().slot;
        let stakes = self
            .later_stakes
            .get(number as usize)
            .filter(|_| slot >= start_slot && block.get_id().0[0] < 16)?;
        let earliest_window = get_window(slot) + u64::from(MIN_DELAY_WINDOWS);
        Some(build_scheduled_set(
            number + 1,
            earliest_window.next_multiple_of(self.epoch_length_windows),
            stakes,
        ))
    }
}

impl Simulation {
    /// Returns the last validator set that any process has adopted.
    pub fn get_latest_set(&self) -> &ValidatorSet {
        self.protocol.get_latest_set()
    }

    /// Returns the window of the highest confirmed block.
    pub fn get_confirmed_window(&self) -> Window {
        self.list_confirmed_headers().last().map_or(0, |header| get_window(header.slot))
    }

    /// Runs until a block in `window` or later is confirmed.
    pub fn run_to_window(&mut self, window: Window) -> Result<(), Violation> {
        self.run_until(&format!("window {window} is not reached"), |simulation| {
            simulation.get_confirmed_window() >= window
        })
    }

    /// Runs until a process has adopted the set `number`, and returns that set's first window.
    pub fn run_to_adoption(&mut self, number: u32) -> Result<Window, Violation> {
        self.run_until(&format!("validator set {number} is not adopted"), |simulation| {
            simulation.get_latest_set().number >= number
        })?;
        Ok(self.protocol.get_set_proof(number).map_or(0, |proof| get_window(proof.set.start_slot)))
    }

    fn run_until(&mut self, failure: &str, condition: impl Fn(&Self) -> bool) -> Result<(), Violation> {
        let deadline = self.now + CHANGE_TIMEOUT;
        while !condition(self) {
            if self.now >= deadline {
                return Err(Violation::Liveness {
                    description: format!("{failure} after {CHANGE_TIMEOUT:?}"),
                });
            }
            self.run_for(self.scenario.slot_duration)?;
        }
        Ok(())
    }

    /// Runs `faults` once per change: while it is being scheduled, or from shortly before its set starts.
    pub fn run_across_changes(&mut self, faults: &[(Duration, Fault)]) -> Result<crate::Report, Violation> {
        for number in 1..=self.scenario.later_stakes.len() as u32 {
            if self.random.random_bool(0.7) {
                let window = self.run_to_adoption(number)? - self.random.random_range(1..=20);
                self.run_to_window(window)?;
            }
            self.scenario.faults =
                faults.iter().map(|(time, fault)| (self.now + *time, fault.clone())).collect();
            for (time, fault) in self.scenario.faults.clone() {
                self.schedule_event(time, simulation::Event::Fault(Box::new(fault)));
            }
            self.run_to_completion()?;
            let window = self.run_to_adoption(number)?;
            self.run_to_window(window)?;
        }
        self.run_to_completion()
    }

    pub(crate) fn has_stake(&self, index: usize, window: Window) -> bool {
        self.protocol.get_stakes(window).get_stake(self.processes[index].get_validator()) > 0
    }

    /// Whether the process's validator is joining, is a member, or has just left.
    pub(crate) fn is_needed(&self, index: usize) -> bool {
        let window = self.get_confirmed_window();
        [window.saturating_sub(RETIREMENT_WINDOWS), window, Window::MAX]
            .into_iter()
            .any(|window| self.has_stake(index, window))
    }

    pub(crate) fn adopt_set(&mut self, index: usize, proof: &Arc<SetProof>) -> Result<(), Violation> {
        match self.protocol.get_set_proof(proof.set.number) {
            Some(known) if known.set != proof.set => {
                return Err(Violation::ConflictingSets { process: index, number: proof.set.number });
            }
            Some(_) => {}
            None => Protocol::append_proof(&mut self.protocol, proof),
        }
        Protocol::append_proof(&mut self.processes[index].disk.protocol, proof);
        let committee = self.build_committee(&proof.set);
        let running = self.get_running(index);
        running.mempool.set_committee(committee.clone());
        running.forwarder.iter_mut().for_each(|forwarder| set_neighbors(forwarder, &committee));
        running.dissemination.set_committee(committee);
        let route = running.router.route_set_proof(proof);
        route.into_iter().try_for_each(|route| self.follow_route(index, route))
    }

    pub(crate) fn build_committee(&self, set: &ValidatorSet) -> Arc<mesa_crypto::Committee> {
        match set.number {
            0 => self.committee.clone(),
            _ => Arc::new(self.committee.with_proven_set(set.clone()).expect("the simulated keys are valid")),
        }
    }

    /// Starts joining validators on empty disks and stops removed ones. A validator whose known peers have all stopped
    /// is given its next set proof, which the real process fetches from its bootstrap peers.
    pub(crate) fn operate_validators(&mut self) -> Result<(), Violation> {
        for index in 0..self.processes.len() {
            let is_needed = self.is_needed(index);
            match (std::mem::replace(&mut self.processes[index].is_deployed, is_needed), is_needed) {
                (false, true) => {
                    self.processes[index].disk = Disk::new(self.protocol.clone(), self.genesis_state, None);
                    self.processes[index].is_recovering = true;
                    self.start_process(index)?;
                }
                (true, false) => self.stop_process(index),
                _ => self.supply_unreachable_proof(index)?,
            }
        }
        Ok(())
    }

    fn supply_unreachable_proof(&mut self, index: usize) -> Result<(), Violation> {
        let known = &self.processes[index].disk.protocol;
        let mut peers = known.get_stakes(Window::MAX).list_members().iter().map(|peer| peer.to_index());
        let can_serve =
            |peer: usize| self.processes[peer].is_honest && self.processes[peer].running.is_some();
        if let Some(proof) = self.protocol.get_set_proof(known.get_latest_set().number + 1).cloned()
            && !peers.any(|peer| peer != index && can_serve(peer))
            && let Some(running) = &mut self.processes[index].running
        {
            running.queue.push_local(Event::Input(Input::SetProof(proof)));
            self.advance_process(index)?;
        }
        Ok(())
    }
}
