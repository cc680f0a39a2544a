//! `streamTransactions` reports each sequence number at most once and with its true outcome. Unless the client
//! asked for early outcomes, it reports in block order and after the validator's own execution.

use std::collections::HashMap;

use mesa_api::{BlockOutcomes, ErrorCode, IdPrefix, RpcError, ServerMessage};
use mesa_types::TransactionId;

use super::responses::is_defect_error;
use crate::observations::{Call, Observations, SocketRequest, Source};
use crate::replay::Replay;
use crate::report::CheckReport;

/// One connection with a `streamTransactions` request.
struct Stream<'a> {
    ids_by_sequence: HashMap<u64, TransactionId>,
    early_outcomes: bool,
    messages: &'a [(Source, ServerMessage)],
    /// The reads on this connection that have no `minContextSlot`, and so show the validator's own height.
    reads: Vec<&'a Call>,
}

impl Stream<'_> {
    /// Finds a read that was sent after the notification at `source` arrived, and whose context is below `height`.
    fn find_lagging_read(&self, source: Source, height: u64) -> Option<&Call> {
        self.iter_later_reads(source).find(|read| read.context.height < height)
    }

    fn iter_later_reads(&self, source: Source) -> impl Iterator<Item = &Call> {
        // A read for an earlier notification may have started within the same microsecond.
        self.reads.iter().copied().filter(move |read| read.invoked_us > source.time_us)
    }

    fn iter_blocks(&self) -> impl Iterator<Item = (Source, &BlockOutcomes)> {
        self.messages.iter().filter_map(|(source, message)| match message {
            ServerMessage::Outcomes(block) => Some((*source, block)),
            _ => None,
        })
    }
}

fn list_streams(observations: &Observations) -> Vec<Stream<'_>> {
    let mut reads_by_connection = HashMap::<_, Vec<_>>::new();
    for call in &observations.calls {
        if let Some((connection, options)) = call.connection.zip(call.options)
            && options.min_context_slot.is_none()
        {
            reads_by_connection.entry(connection).or_default().push(call);
        }
    }
    let mut streams = Vec::new();
    for (connection, socket) in &observations.sockets {
        if let SocketRequest::Stream { first_sequence, ref ids, early_outcomes } = socket.request {
            let ids_by_sequence = (first_sequence..).zip(ids.iter().copied()).collect();
            let reads = reads_by_connection.remove(connection).unwrap_or_default();
            streams.push(Stream { ids_by_sequence, early_outcomes, messages: &socket.messages, reads });
        }
    }
    streams
}

/// What a notification says about one sequence number. The `usize` is its index in the block's parallel lists.
enum Outcome<'a> {
    Executed(&'a BlockOutcomes, usize),
    Superseded(&'a BlockOutcomes, usize),
    Expired(&'a BlockOutcomes, usize),
    Refused(&'a RpcError),
}

impl Outcome<'_> {
    /// Describes how the id in the outcome differs from `id`, if it does. A refusal has none.
    fn find_id_defect(&self, id: TransactionId) -> Option<String> {
        let actual = match *self {
            Self::Executed(block, index) => block.ids.get(index),
            Self::Superseded(block, index) => block.superseded_ids.get(index),
            Self::Expired(block, index) => block.expired_ids.get(index),
            Self::Refused(_) => return None,
        };
        let is_match = actual.is_some_and(|IdPrefix(prefix)| id.0.starts_with(prefix));
        (!is_match).then(|| format!("has id {actual:?}, expected the start of {id}"))
    }
}

fn list_outcomes(message: &ServerMessage) -> Vec<(u64, Outcome<'_>)> {
    match message {
        ServerMessage::Outcomes(block) => {
            let executed = block.sequences.iter().enumerate();
            (executed.map(|(index, sequence)| (*sequence, Outcome::Executed(block, index))))
                .chain(
                    block
                        .superseded
                        .iter()
                        .zip(0..)
                        .map(|(sequence, index)| (*sequence, Outcome::Superseded(block, index))),
                )
                .chain(
                    block
                        .expired
                        .iter()
                        .zip(0..)
                        .map(|(sequence, index)| (*sequence, Outcome::Expired(block, index))),
                )
                .collect()
        }
        ServerMessage::Refusals(refusals) => {
            refusals.sequences.iter().map(|sequence| (*sequence, Outcome::Refused(&refusals.error))).collect()
        }
        _ => Vec::new(),
    }
}

/// Describes how `outcome` of the transaction `id` differs from the chain, if it does.
fn find_outcome_defect(
    observations: &Observations,
    replay: &Replay<'_>,
    id: TransactionId,
    outcome: Outcome<'_>,
    source: Source,
) -> Option<String> {
    let signed = observations.transactions.get(&id)?;
    let envelope = signed.body.envelope;
    let execution =
        replay.find_record(&id).map(|record| (record.height, record.entry_index, record.receipt.code as u16));
    match outcome {
        Outcome::Executed(block, index) => {
            let fields = block.entry_indexes.get(index).zip(block.codes.get(index));
            let actual = fields.map(|(entry_index, code)| (block.height, *entry_index, *code));
            let is_unresolved = execution.is_none() && block.height > replay.complete_height;
            (actual.is_none() || actual != execution && !is_unresolved)
                .then(|| format!("has (height, entry index, code) {actual:?}, expected {execution:?}"))
        }
        Outcome::Refused(error) if error.get_name() != ErrorCode::Expired => {
            let invoked_us = signed.submission_times_us.iter().copied().min().unwrap_or(0);
            (signed.defect.is_none()
                && is_defect_error(observations, replay, &signed.body, error, (invoked_us, source)))
            .then(|| format!("is valid, but was refused with {error}"))
        }
        _ if execution.is_some() => {
            Some(format!("is reported as superseded or expired, but executed as {execution:?}"))
        }
        Outcome::Superseded(block, _) => {
            let next_nonce =
                replay.get_state(block.height)?.find_next_nonce(envelope.wallet, envelope.nonce)?;
            (envelope.nonce >= next_nonce).then(|| {
                format!(
                    "is superseded at height {}, where its nonce {} is unconsumed",
                    block.height, envelope.nonce
                )
            })
        }
        Outcome::Expired(block, _) => (block.slot < envelope.expiry.get_last_slot()).then(|| {
            format!(
                "is expired in slot {}, expected at least {}",
                block.slot,
                envelope.expiry.get_last_slot()
            )
        }),
        Outcome::Refused(_) => None,
    }
}

/// Checks the outcomes on the streams whose flag equals `early_outcomes`.
fn check_outcomes(
    observations: &Observations,
    replay: &Replay<'_>,
    report: &mut CheckReport,
    early_outcomes: bool,
) {
    for stream in
        list_streams(observations).into_iter().filter(|stream| stream.early_outcomes == early_outcomes)
    {
        let mut unreported = stream.ids_by_sequence;
        for (source, message) in stream.messages {
            for (sequence, outcome) in list_outcomes(message) {
                let defect = match unreported.remove(&sequence) {
                    Some(id) => outcome
                        .find_id_defect(id)
                        .or_else(|| find_outcome_defect(observations, replay, id, outcome, *source)),
                    None => Some("is unknown or reported twice".to_owned()),
                };
                report.require_none(defect.map(|defect| format!("{source}: sequence {sequence} {defect}")));
            }
        }
    }
}

/// A stream without `earlyOutcomes` reports each sequence number at most once, with its true outcome.
pub fn check_stream_outcomes(observations: &Observations, replay: &Replay<'_>, report: &mut CheckReport) {
    check_outcomes(observations, replay, report, false);
}

/// So does a stream with `earlyOutcomes`: an early outcome is as certain as any other.
pub fn check_early_outcomes(observations: &Observations, replay: &Replay<'_>, report: &mut CheckReport) {
    check_outcomes(observations, replay, report, true);
}

/// A block has one `outcomes` notification, in block order and after the validator's own execution. With `earlyOutcomes`
/// it may have two, at any time. A `finalized` notification follows the validator's own execution in both cases.
pub fn check_stream_order(observations: &Observations, _: &Replay<'_>, report: &mut CheckReport) {
    for stream in list_streams(observations) {
        for (source, message) in stream.messages {
            let height = match message {
                ServerMessage::Outcomes(block) if !stream.early_outcomes => block.height,
                ServerMessage::Finalized(watermark) => watermark.height,
                _ => continue,
            };
            if stream.iter_later_reads(*source).next().is_some() {
                report.require_none(stream.find_lagging_read(*source, height).map(|read| {
                    format!(
                        "{}: the height is {}, expected at least {height} of {source}",
                        read.source, read.context.height
                    )
                }));
            }
        }
        let mut heights = Vec::new();
        for (source, block) in stream.iter_blocks() {
            // A retry names its original block, so only a transaction that no other request has carried shows the order.
            let is_first_submission = |sequence: &u64| {
                let signed =
                    stream.ids_by_sequence.get(sequence).and_then(|id| observations.transactions.get(id));
                signed.is_some_and(|signed| {
                    signed.submission_times_us.iter().filter(|time_us| **time_us <= source.time_us).count()
                        == 1
                })
            };
            if block.sequences.iter().any(is_first_submission) {
                let is_permitted = if stream.early_outcomes {
                    heights.iter().filter(|height| **height == block.height).count() < 2
                } else {
                    heights.last() < Some(&block.height)
                };
                report.require_condition(is_permitted, || {
                    format!(
                        "{source}: height {} follows {heights:?}, and earlyOutcomes is {}",
                        block.height, stream.early_outcomes
                    )
                });
                heights.push(block.height);
            }
        }
    }
}

/// Counts the `outcomes` notifications that a later read on their connection shows to be ahead of the validator's state.
pub fn count_early_notifications(observations: &Observations) -> usize {
    let count_notifications = |stream: &Stream<'_>| {
        stream
            .iter_blocks()
            .filter(|(source, block)| stream.find_lagging_read(*source, block.height).is_some())
            .count()
    };
    list_streams(observations).iter().map(count_notifications).sum()
}
