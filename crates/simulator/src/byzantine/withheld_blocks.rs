//! Withholds shards, so that only some peers can rebuild a block, or only late.

use rand::Rng;

use super::{Behavior, Context, Packet, Transmission};
use crate::from_millis;
use crate::network::draw_duration;

pub(super) struct WithheldBlocks;

impl Behavior for WithheldBlocks {
    fn rewrite_transmission(
        &mut self,
        context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        match (&transmission.packet, transmission.to) {
            (Packet::Proposal(_), Some(_)) => Vec::new(),
            (Packet::Proposal(_), None) => {
                let max_delay = from_millis(if context.random.random_bool(0.3) { 300 } else { 0 });
                let validators = context.iter_validators();
                let send = |to| {
                    let delay = draw_duration(context.random, max_delay);
                    context.random.random_bool(0.7).then(|| Transmission {
                        to: Some(to),
                        delay,
                        ..transmission.clone()
                    })
                };
                validators.filter_map(send).collect()
            }
            _ => vec![transmission],
        }
    }
}
