//! Keeps another archive's abandoned blocks out of the log.
//!
//! A confirmation stays valid after a restart has abandoned its block (rule R4), and an archive that stored such blocks
//! may have the only copy of the pruned ones before them. A validator's answer is unverified, so it only shortens a page.

use std::time::{Duration, Instant};

use mesa_api::methods::GetRawBlocks;
use mesa_api::{ErrorCode, ReadOptions, Response};
use mesa_client::ClientError;
use mesa_storage::StoredBlock;
use mesa_types::{ChainId, Slot, ValidatorId};

use crate::sources::Endpoint;

/// After no validator has answered, pages are not checked for this long, because each attempt can time out.
const RETRY_DELAY: Duration = Duration::from_secs(30);

pub(crate) struct ForkCheck {
    validators: Vec<Endpoint>,
    index: usize,
    retry_time: Instant,
}

impl ForkCheck {
    pub fn new(chain_id: ChainId, validator_addresses: &[String]) -> Self {
        let addresses = (0..).zip(validator_addresses).filter(|(_, address)| !address.is_empty());
        let validators = addresses
            .map(|(id, address)| Endpoint::new(address, Some((chain_id, ValidatorId(id)))))
            .collect();
        Self { validators, index: 0, retry_time: Instant::now() }
    }

    /// Shortens the consecutive `blocks` until a validator does not contradict them.
    pub async fn remove_abandoned_blocks(&mut self, blocks: &mut Vec<StoredBlock>) {
        let mut failure_count = 0;
        while !blocks.is_empty() && Instant::now() >= self.retry_time {
            match has_other_block(&mut self.validators[self.index], blocks).await {
                Ok(false) => return,
                Ok(true) => {
                    blocks.truncate(blocks.len() / 2);
                    failure_count = 0;
                }
                Err(_) => failure_count += 1,
            }
            // One faulty validator must not refuse every page.
            self.index = (self.index + 1) % self.validators.len();
            if failure_count == self.validators.len() {
                self.retry_time = Instant::now() + RETRY_DELAY;
            }
        }
    }
}

/// Whether `validator` has another block than `blocks` at the highest height that both have.
async fn has_other_block(validator: &mut Endpoint, blocks: &[StoredBlock]) -> anyhow::Result<bool> {
    let first_height = blocks[0].block.get_header().height;
    let mut height = first_height + blocks.len() as u64 - 1;
    for _ in 0..2 {
        let method = GetRawBlocks { first_height: height, limit: Some(1), omit_receipts: true };
        let Response { context, value } =
            match validator.read(&method, ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS)).await {
                // A restart never abandons a pruned block.
                Err(error)
                    if error.downcast_ref().and_then(ClientError::get_code)
                        == Some(ErrorCode::HistoryUnavailable) =>
                {
                    return Ok(false);
                }
                result => result?,
            };
        match value.first() {
            Some(block) => return Ok(block.result != blocks[(height - first_height) as usize].result),
            None if (first_height..height).contains(&context.height) => height = context.height,
            None => break,
        }
    }
    Ok(false)
}
