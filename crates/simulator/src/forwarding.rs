//! Runs the real forwarder between the router and the links, if the scenario is a mesh with several sites.

use std::time::Duration;

use bytes::Bytes;
use mesa_crypto::Committee;
use mesa_network::Channel;
use mesa_network::forwarding::{
    Forwarder, ForwardingFrame, ForwardingOptions, ForwardingStatistics, PeerFrame,
};
use mesa_types::{Hash, ValidatorId};

use crate::simulation::{LocalEvent, Simulation};
use crate::transport::Frame;

/// Makes every validator id of `committee` a neighbor, as a broadcast of the simulator does.
pub(crate) fn set_neighbors(forwarder: &mut Forwarder, committee: &Committee) {
    forwarder.set_neighbors(committee.get_set().members.iter().map(|member| Some(member.info.key)));
}

impl Simulation {
    pub(crate) fn get_forwarding_options(&self) -> Option<ForwardingOptions> {
        let has_sites =
            self.network.get_round_trip(0, self.processes.len() - 1) > self.network.get_round_trip(0, 0);
        self.scenario.forwarding.filter(|_| has_sites && self.network.topology.get_grid().is_none())
    }

    pub(crate) fn create_forwarder(&self, index: usize, committee: &Committee) -> Option<Forwarder> {
        let (process, options) = (&self.processes[index], self.get_forwarding_options()?);
        let secret = Hash::digest(&[&index.to_le_bytes(), &process.incarnation.to_le_bytes()]).0;
        let mut forwarder = Forwarder::new(process.get_validator(), secret, options);
        set_neighbors(&mut forwarder, committee);
        Some(forwarder)
    }

    /// Returns the routes and the totals of a running process that has a forwarder.
    pub fn get_forwarding_statistics(&self, process: usize) -> Option<ForwardingStatistics> {
        Some(self.processes[process].running.as_ref()?.forwarder.as_ref()?.get_statistics())
    }

    /// Returns the frames of `operation`, or `None` if the process sends all frames directly.
    pub(crate) fn run_forwarder(
        &mut self,
        index: usize,
        operation: impl FnOnce(&mut Forwarder, Duration, &mut Vec<PeerFrame>),
    ) -> Option<Vec<PeerFrame>> {
        let (reading, mut frames) = (self.processes[index].read_clock(self.now), Vec::new());
        let forwarder = self.get_running(index).forwarder.as_mut();
        operation(forwarder.filter(|forwarder| forwarder.has_several_sites())?, reading, &mut frames);
        Some(frames)
    }

    /// Sends a frame on the route to the validator `to`.
    pub(crate) fn send_frame(&mut self, index: usize, to: ValidatorId, channel: Channel, bytes: Bytes) {
        if self.drops_blocks && matches!(channel, Channel::Shard | Channel::Repair) {
            return;
        }
        let frames = self.run_forwarder(index, |forwarder, now, output| {
            forwarder.send_frame(now, to, channel, bytes.clone(), output)
        });
        match frames {
            Some(frames) => frames.into_iter().for_each(|frame| self.write_frame(index, frame)),
            None => self.write_frame(index, (to, channel, bytes)),
        }
    }

    /// Handles a report or an envelope, and returns the frames that it has for the process.
    pub(crate) fn open_forwarding_frame(&mut self, index: usize, frame: Frame) -> Vec<PeerFrame> {
        let (reading, mut copies) = (self.processes[index].read_clock(self.now), Vec::new());
        let (Some(forwarder), Some(decoded)) =
            (&mut self.get_running(index).forwarder, ForwardingFrame::decode(frame.bytes))
        else {
            return Vec::new();
        };
        let frames = forwarder.receive_frame(reading, frame.from, frame.channel, decoded, &mut copies);
        for (to, channel, bytes) in copies {
            let rewritten = self.apply_behaviors(index, |behaviors, context| {
                let rewrite = |behavior: &mut Box<dyn crate::byzantine::Behavior>| {
                    behavior.rewrite_relayed_envelope(context, to, &bytes)
                };
                behaviors.iter_mut().find_map(rewrite).unwrap_or(vec![(Duration::ZERO, bytes)])
            });
            for (delay, bytes) in rewritten {
                match delay {
                    Duration::ZERO => self.write_frame(index, (to, channel, bytes)),
                    _ => {
                        self.schedule_local(index, self.now + delay, LocalEvent::Write((to, channel, bytes)))
                    }
                }
            }
        }
        frames
    }
}
