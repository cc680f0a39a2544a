//! Carries frames through both machines' network stacks and one TCP connection.

use std::time::Duration;

use mesa_emulation::TcpLink;
use mesa_network::Channel;
use mesa_network::forwarding::{is_forwarding_frame, list_enclosed_frames};

use super::DeploymentEvent;
use crate::simulation::{Event, Simulation};
use crate::transport::Frame;

/// One direction of the connection between two processes.
pub(super) struct Link {
    /// Each frame with the number of packets that it adds, which is 0 if it shares the previous frame's write.
    tcp: TcpLink<(Frame, u32)>,
    /// When the I/O thread ends its last write.
    write_time: Duration,
    /// The time of the earliest queued [`DeploymentEvent::PollLink`].
    poll_time: Option<Duration>,
}

impl Simulation {
    /// Returns the length that `frame` has with real transactions.
    pub(crate) fn compute_real_length(&self, frame: &Frame) -> usize {
        let Some(deployment) = &self.scenario.deployment else { return frame.bytes.len() };
        let parts = match is_forwarding_frame(&frame.bytes) {
            true => list_enclosed_frames(&frame.bytes),
            false => vec![(frame.channel, frame.bytes.len())],
        };
        let parts = parts
            .into_iter()
            .filter(|(channel, _)| matches!(channel, Channel::Transaction | Channel::Repair));
        frame.bytes.len()
            + parts.map(|(_, length)| length * (deployment.get_weight() as usize - 1)).sum::<usize>()
    }

    /// Whether a further frame shares the write of the previous one. It never does without a deployment.
    pub(crate) fn has_pending_write(&self, from: usize, to: usize) -> bool {
        self.deployment.links.get(&(from, to)).is_some_and(|link| link.write_time > self.now)
    }

    /// Sends a frame that its I/O thread writes at `write_time`. Without a loss, it spends `delay` between the machines.
    pub(crate) fn write_to_link(
        &mut self,
        from: usize,
        to: usize,
        write_time: Duration,
        delay: Duration,
        frame: Frame,
    ) {
        let (round_trip, byte_count) =
            (self.network.get_round_trip(from, to), self.compute_real_length(&frame));
        let create_link =
            || Link { tcp: TcpLink::new(round_trip), write_time: Duration::ZERO, poll_time: None };
        let packet_count = u32::from(!self.has_pending_write(from, to));
        self.deployment.links.entry((from, to)).or_insert_with(create_link).write_time = write_time;
        self.deployment.write_count += u64::from(packet_count);
        let mut send_time = self.charge_network_stack(from, packet_count, byte_count).max(write_time);
        // A pause can interrupt a broadcast.
        if let Some((_, duration)) =
            self.deployment.next_pauses.get(&from).filter(|(start, _)| *start < send_time)
        {
            send_time += *duration;
        }
        let (send_time, loss) = (send_time + delay - round_trip / 2, self.get_deployment().packet_loss);
        let link = self.deployment.links.get_mut(&(from, to)).expect("the link exists");
        link.tcp.push_write(send_time, (frame, packet_count), byte_count, loss, &mut self.random);
        self.poll_link(from, to);
    }

    /// Passes the frames that have arrived to the receiver's network stack, and schedules the next arrival.
    pub(super) fn poll_link(&mut self, from: usize, to: usize) {
        loop {
            let link = self.deployment.links.get_mut(&(from, to)).expect("the link exists");
            let Some(((frame, packet_count), _)) = link.tcp.pop_arrived(self.now) else {
                let queued_time = link.poll_time.filter(|time| *time > self.now);
                let arrival_time = link.tcp.get_next_arrival();
                if let Some(time) =
                    arrival_time.filter(|time| queued_time.is_none_or(|queued| *time < queued))
                {
                    link.poll_time = Some(time);
                    self.schedule_event(time, Event::Deployment(DeploymentEvent::PollLink(from, to)));
                }
                return;
            };
            let time = self.charge_network_stack(to, packet_count, self.compute_real_length(&frame));
            self.schedule_event(time, Event::Arrival { process: to, frame });
        }
    }
}
