//! Reads the validator sets and their proofs.

use std::sync::Arc;
use std::time::Duration;

use mesa_api::ReadOptions;
use mesa_api::methods::{GetSetProofs, GetValidators};
use rand::rngs::StdRng;

use super::Session;
use super::transport::Transport;

/// The pause between two reads grows with the response, which lists every validator.
const INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(25);
const MAX_INTERVAL: Duration = Duration::from_secs(10);

pub async fn follow_sets(session: Arc<Session>, mut rng: StdRng) {
    let (transport, mut next_number) = (&session.transport, 1);
    let interval = INTERVAL_PER_VALIDATOR * session.setup.genesis.genesis.validators.len() as u32;
    while session.is_running() {
        let _recorded_result =
            read_sets(transport, transport.select_validator(&mut rng), &mut next_number).await;
        tokio::time::sleep(interval.min(MAX_INTERVAL)).await;
    }
}

/// Reads the current set from `validator`, and then its proofs from `next_number` on, which it advances.
pub async fn read_sets(transport: &Transport, validator: usize, next_number: &mut u32) -> anyhow::Result<()> {
    transport.call_read(validator, &GetValidators {}, ReadOptions::FINALIZED).await?;
    loop {
        let method = GetSetProofs { first_number: *next_number };
        match transport.call_method(validator, &method, Duration::from_secs(5)).await?.value.len() {
            0 => return Ok(()),
            proof_count => *next_number += proof_count as u32,
        }
    }
}
