//! An exhaustive model of one payment id: the ledger's rules, and the ways in which a library obtains a position.
//!
//! Two workers and one delayed transaction pay or cancel the id, while other ids are recorded, records are evicted,
//! workers lose their positions, nodes lie, and recoveries drop the end of the log. Eviction is arbitrary, which covers
//! pages, a capacity of 0, and the records of one batch that evict each other.
//!
//! A chain value covers a transaction id, so nobody can predict it. A position is therefore either on the chain or
//! invalid forever. Terms only turn a duplicate into a conflict, and are omitted.

use std::collections::{HashSet, VecDeque};

/// Other ids and failures are appended only below this length.
const MAX_LOG_LENGTH: usize = 4;
const CREATION_TIME: u8 = 1;

/// How a worker obtains its first position.
#[derive(Clone, Copy, PartialEq)]
enum Start {
    /// A chosen id starts at index 0.
    IndexZero,
    /// The caller stores any position that a node reports, before the id's first use.
    Stored,
    /// The caller asks a node again after it has lost the stored position.
    Recreated,
    /// The worker hashes a record that is older than the request's fixed creation time.
    CreationTime { hashes_record: bool, refuses_future_time: bool },
    /// A gateway reports a position below which its index has no record of the id.
    GatewayIndex { is_honest: bool, is_complete: bool },
    /// An earlier release has paid the id, and a migration imports it before any worker starts.
    Imported { repeats_after_recovery: bool },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Violation {
    PaidTwice,
    CancelledIdPaid,
    PaidIdCancelled,
    FailureNotFinal,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Outcome {
    OtherId,
    Failed,
    Applied,
    Imported,
    Cancelled,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Record {
    outcome: Outcome,
    time: u8,
}

/// `None` is an invalid position, or none at all.
type Position = Option<usize>;

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    records: Vec<Record>,
    first_index: usize,
    block_time: u8,
    /// The outer `None` means that the id has not been created or imported yet.
    stored_position: Option<Position>,
    /// Two workers and a delayed transaction.
    positions: [Position; 3],
}

const DELAYED_INDEX: usize = 2;

impl State {
    fn has_outcome(&self, outcome: Outcome) -> bool {
        self.records.iter().any(|record| record.outcome == outcome)
    }

    fn find_next_record(&self, start_index: usize) -> Option<usize> {
        (start_index..self.records.len()).find(|&index| self.records[index].outcome != Outcome::OtherId)
    }

    fn find_latest_record(&self, start_index: usize) -> Option<usize> {
        (start_index..self.records.len()).rfind(|&index| self.records[index].outcome != Outcome::OtherId)
    }

    fn append_record(&self, outcome: Outcome) -> Self {
        let mut state = self.clone();
        state.records.push(Record { outcome, time: self.block_time });
        state
    }

    /// The check of a payment id in the specification.
    fn is_admitted(&self, position: usize, is_payment: bool) -> bool {
        let is_repeated = self.find_latest_record(self.first_index).is_some_and(|index| {
            self.records[index].outcome != Outcome::Failed || (is_payment && index >= position)
        });
        !is_repeated && position >= self.first_index
    }

    fn execute_request(&self, start: Start, position: usize, outcome: Outcome) -> Result<Self, Violation> {
        let is_paid = self.has_outcome(Outcome::Applied) || matches!(start, Start::Imported { .. });
        match outcome {
            Outcome::Applied if is_paid => Err(Violation::PaidTwice),
            Outcome::Applied if self.has_outcome(Outcome::Cancelled) => Err(Violation::CancelledIdPaid),
            Outcome::Applied if self.find_next_record(position).is_some() => Err(Violation::FailureNotFinal),
            Outcome::Cancelled if is_paid => Err(Violation::PaidIdCancelled),
            _ => Ok(self.append_record(outcome)),
        }
    }

    fn recover_chain(&self, start: Start, record_count: usize) -> Self {
        let keep_position = |position: Position| position.filter(|&index| index <= record_count);
        let mut state = Self {
            records: self.records[..record_count].to_vec(),
            first_index: 0,
            block_time: self.block_time,
            stored_position: self.stored_position.map(keep_position),
            positions: [keep_position(self.positions[0]), keep_position(self.positions[1]), None],
        };
        if start == (Start::Imported { repeats_after_recovery: true }) {
            (state.stored_position, state.positions) = (None, [None; 3]);
        }
        state
    }

    fn list_start_positions(&self, start: Start) -> Vec<usize> {
        let is_possible = |&index: &usize| match start {
            Start::IndexZero => index == 0,
            Start::Stored | Start::Imported { .. } => self.stored_position == Some(Some(index)),
            Start::Recreated => true,
            Start::CreationTime { hashes_record, refuses_future_time } => {
                (!refuses_future_time || self.block_time >= CREATION_TIME)
                    && (!hashes_record || index == 0 || self.records[index - 1].time < CREATION_TIME)
            }
            Start::GatewayIndex { is_honest, is_complete } => {
                let first_indexed = if is_complete { 0 } else { self.first_index };
                !is_honest || self.find_next_record(first_indexed).is_none_or(|found| found >= index)
            }
        };
        (0..=self.records.len()).filter(is_possible).collect()
    }

    /// The positions that a worker at `position` can reach. Hashing a forged record yields `None`.
    fn list_worker_positions(&self, start: Start, position: Position) -> Vec<Position> {
        let mut indexes = self.list_start_positions(start);
        if let Some(index) = position {
            indexes.extend(index..=self.find_next_record(index).unwrap_or(self.records.len()));
            // An explicit retry hashes any failure record of the id, onto a chain value that a node reports.
            indexes.extend(
                (1..=self.records.len()).filter(|end| self.records[end - 1].outcome == Outcome::Failed),
            );
        }
        indexes.into_iter().map(Some).chain([None]).collect()
    }

    fn list_successors(&self, start: Start) -> Result<Vec<Self>, Violation> {
        let length = self.records.len();
        let mut states = vec![
            Self { first_index: length.min(self.first_index + 1), ..self.clone() },
            Self { block_time: CREATION_TIME, ..self.clone() },
        ];
        if length < MAX_LOG_LENGTH {
            states.push(self.append_record(Outcome::OtherId));
        }
        states.extend((0..=length).map(|record_count| self.recover_chain(start, record_count)));
        if self.stored_position.is_none() {
            match start {
                Start::Stored => states.extend(
                    (0..=length).map(|index| Self { stored_position: Some(Some(index)), ..self.clone() }),
                ),
                Start::Imported { .. } if !self.has_outcome(Outcome::Imported) => {
                    states.push(self.append_record(Outcome::Imported));
                }
                _ => states.push(Self { stored_position: Some(Some(0)), ..self.clone() }),
            }
            return Ok(states);
        }
        for (index, &position) in self.positions.iter().enumerate() {
            let mut set_position = |index: usize, position| {
                let mut state = self.clone();
                state.positions[index] = position;
                states.push(state);
            };
            if index != DELAYED_INDEX {
                set_position(DELAYED_INDEX, position);
                for next_position in self.list_worker_positions(start, position) {
                    set_position(index, next_position);
                }
            }
            let Some(position) = position else { continue };
            for outcome in [Outcome::Applied, Outcome::Failed, Outcome::Cancelled] {
                let has_room = length < MAX_LOG_LENGTH + if outcome == Outcome::Failed { 0 } else { 2 };
                if has_room && self.is_admitted(position, outcome != Outcome::Cancelled) {
                    states.push(self.execute_request(start, position, outcome)?);
                }
            }
        }
        Ok(states)
    }
}

/// Returns every reachable state, or the violation with the shortest trace.
fn search_states(start: Start) -> Result<HashSet<State>, Violation> {
    let mut visited = HashSet::from([State::default()]);
    let mut queue = VecDeque::from([State::default()]);
    while let Some(state) = queue.pop_front() {
        for successor in state.list_successors(start)? {
            if !visited.contains(&successor) {
                visited.insert(successor.clone());
                queue.push_back(successor);
            }
        }
    }
    Ok(visited)
}

#[test]
fn each_documented_start_pays_at_most_once() {
    for start in [
        Start::IndexZero,
        Start::Stored,
        Start::CreationTime { hashes_record: true, refuses_future_time: true },
        Start::GatewayIndex { is_honest: true, is_complete: true },
    ] {
        let states = search_states(start).unwrap();
        for outcome in [Outcome::Applied, Outcome::Cancelled] {
            let is_reached = |state: &State| {
                state.has_outcome(outcome)
                    && state.has_outcome(Outcome::Failed)
                    && state.first_index == state.records.len()
            };
            assert!(states.iter().any(is_reached));
        }
    }
}

#[test]
fn an_import_must_be_repeated_after_a_recovery() {
    let states = search_states(Start::Imported { repeats_after_recovery: true }).unwrap();
    assert!(states.iter().any(|state| state.has_outcome(Outcome::Imported) && state.positions[0].is_some()));
    assert_eq!(
        search_states(Start::Imported { repeats_after_recovery: false }).err(),
        Some(Violation::PaidTwice)
    );
}

#[test]
fn each_condition_of_a_start_is_necessary() {
    for start in [
        Start::Recreated,
        Start::CreationTime { hashes_record: false, refuses_future_time: true },
        Start::CreationTime { hashes_record: true, refuses_future_time: false },
        Start::GatewayIndex { is_honest: false, is_complete: true },
        Start::GatewayIndex { is_honest: true, is_complete: false },
    ] {
        assert_eq!(search_states(start).err(), Some(Violation::PaidTwice));
    }
}
