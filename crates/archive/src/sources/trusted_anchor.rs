//! Links the blocks below `trusted_set` to one that it has confirmed, because retired keys can confirm others there.
//!
//! The set's proof is no such anchor. Only its predecessor signs it, and can schedule the same set on a forged chain.

use anyhow::{Context, ensure};
use mesa_api::methods::{GetBlock, GetSlot};
use mesa_api::{ErrorCode, RawBlock, ReadOptions};
use mesa_client::ClientError;
use mesa_types::Slot;
use mesa_validator::node_parts::{LinkKind, LinkedIds};

use super::{Sources, verify_blocks};

impl Sources {
    /// Returns the number of leading blocks of `page` that are ancestors of a confirmed block from `trusted_slot` on.
    pub(super) async fn link_to_trusted_set(
        &mut self,
        first_height: u64,
        page: &[RawBlock],
    ) -> anyhow::Result<usize> {
        let mut ids = match self.trusted_ids.take() {
            Some(ids) => ids,
            None => {
                let (index, is_at_tip) = (self.index, self.is_at_tip);
                let mut result = self.fetch_trusted_anchor().await;
                // The anchor is verified, so a source that has pruned `page` can supply it.
                for other_index in (0..self.endpoints.len()).filter(|other| *other != index) {
                    if result.is_ok() {
                        break;
                    }
                    (self.index, self.next_set_poll_slot) = (other_index, Slot(0));
                    result = self.fetch_trusted_anchor().await.or(result);
                }
                (self.index, self.is_at_tip) = (index, is_at_tip);
                result.with_context(|| {
                    format!(
                        "no source proves a block of trusted_set, which starts at slot {}; list a source that has one, or \
                         remove trusted_set to trust the earlier sets",
                        self.trusted_slot
                    )
                })?
            }
        };
        let result = self.fork_check.link_to_ids(&mut ids, first_height, page).await;
        self.trusted_ids = Some(ids);
        result.context("its blocks are not those below trusted_set")
    }

    /// Returns the verified id of the current source's first block from `trusted_slot` on.
    async fn fetch_trusted_anchor(&mut self) -> anyhow::Result<LinkedIds> {
        if self.index >= self.validator_count {
            self.check_no_conflict().await?;
        }
        let (options, endpoint) =
            (ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS), &mut self.endpoints[self.index]);
        let tip = endpoint.read(&GetSlot {}, options).await?.context;
        ensure!(tip.slot >= self.trusted_slot, "its chain ends at slot {}", tip.slot);
        let (mut low_height, mut height) = (1, tip.height);
        while low_height < height {
            let middle_height = low_height.midpoint(height);
            let is_unavailable = |error: &anyhow::Error| {
                error.downcast_ref().and_then(ClientError::get_code) == Some(ErrorCode::HistoryUnavailable)
            };
            match endpoint.read(&GetBlock { height: Some(middle_height) }, options).await {
                Ok(block) if block.value.slot >= self.trusted_slot => height = middle_height,
                Err(error) if !is_unavailable(&error) => return Err(error),
                _ => low_height = middle_height + 1,
            }
        }
        let mut page = self.fetch_confirmed_page(height).await?;
        page.truncate(page.iter().take_while(|block| block.confirmation.is_none()).count() + 1);
        let slot = page[0].header.slot;
        ensure!(slot >= self.trusted_slot, "its block at height {height} has slot {slot}");
        self.poll_sets(slot, None).await?;
        let blocks = verify_blocks(&self.sets.history, height, page, self.omits_receipts)?;
        let mut ids = LinkedIds::default();
        ids.set_kind(LinkKind::Result);
        let chain_id = self.sets.history.get_latest().get_chain_id();
        ids.insert_id(
            height,
            ids.get_kind().compute_link(&chain_id, blocks[0].block.get_header(), &blocks[0].result).id,
        );
        Ok(ids)
    }
}
