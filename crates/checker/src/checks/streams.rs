//! `streamTransactions` reports each sequence number at most once, with its true outcome.

use std::collections::HashMap;

use mesa_api::{ErrorCode, ServerMessage};

use crate::observations::{Observations, SocketRequest};
use crate::replay::Replay;
use crate::report::CheckReport;

/// What a notification says about one sequence number.
#[derive(Debug, PartialEq)]
enum Outcome {
    Executed { height: u64, entry_index: Option<u32>, code: Option<u16> },
    NeverExecutes,
    Undetermined,
}

fn list_outcomes(message: &ServerMessage) -> Vec<(u64, Outcome)> {
    match message {
        ServerMessage::Outcomes(block) => {
            let executed = block.sequences.iter().enumerate().map(|(index, sequence)| {
                let (entry_index, code) =
                    (block.entry_indexes.get(index).copied(), block.codes.get(index).copied());
                (*sequence, Outcome::Executed { height: block.height, entry_index, code })
            });
            let ended = block.superseded.iter().chain(&block.expired);
            executed.chain(ended.map(|sequence| (*sequence, Outcome::NeverExecutes))).collect()
        }
        ServerMessage::Refusals(refusals) => {
            let is_expired = refusals.error.get_name() == ErrorCode::Expired;
            let build_outcome = || if is_expired { Outcome::NeverExecutes } else { Outcome::Undetermined };
            refusals.sequences.iter().map(|sequence| (*sequence, build_outcome())).collect()
        }
        _ => Vec::new(),
    }
}

pub fn check_stream_outcomes(observations: &Observations, replay: &Replay<'_>, report: &mut CheckReport) {
    for socket in observations.sockets.values() {
        let SocketRequest::Stream { first_sequence, ids } = &socket.request else { continue };
        let mut unreported: HashMap<_, _> = (*first_sequence..).zip(ids).collect();
        for (source, message) in &socket.messages {
            for (sequence, outcome) in list_outcomes(message) {
                let Some(id) = unreported.remove(&sequence) else {
                    report.require_condition(false, || {
                        format!("{source}: sequence {sequence} is unknown or reported twice")
                    });
                    continue;
                };
                let expected = match replay.find_record(id) {
                    _ if outcome == Outcome::Undetermined => continue,
                    Some(record) => Outcome::Executed {
                        height: record.height,
                        entry_index: Some(record.entry_index),
                        code: Some(record.receipt.code as u16),
                    },
                    None if replay.complete_height == u64::MAX => Outcome::NeverExecutes,
                    None => continue,
                };
                report.require_equal(*source, &format!("the outcome of {id}"), &outcome, &expected);
            }
        }
    }
}
